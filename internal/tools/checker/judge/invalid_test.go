package judge

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

var rootGeneration = history.Generation{ID: "g1"}

var invalidHistories = map[Check]map[string]func(*fixture){
	CheckTxidMeaning: {
		"an acknowledged txid is reused": func(f *fixture) {
			f.states = f.states[:3]
			f.addWrite()
		},
		"a write is applied twice": func(f *fixture) {
			f.states = append(f.states, f.states[3].AddWrite(history.LedgerRow{Txid: 4, OperationID: f.events[3].OperationID}))
			f.addView(history.KindRead, 4)
		},
		"a write was never sent": func(f *fixture) {
			f.states = append(f.states, f.states[3].AddWrite(history.LedgerRow{Txid: 4, OperationID: 9}))
			f.addView(history.KindRead, 4)
		},
		"a txid has no request":   func(f *fixture) { f.addStatus(history.KindStatus, 3).CommitTxid = 4 },
		"a txid is out of bounds": func(f *fixture) { f.addStatus(history.KindStatus, 3).CommitTxid = 1 << 60 },
		"a checksum changes": func(f *fixture) {
			f.addReceipt(history.KindResolve, 2)
			f.addReceipt(history.KindResolve, 2).Reply.Checksum = "other"
		},
		"a refused in-place restore is applied": func(f *fixture) {
			setFailure(f.addRestoreInPlace(1), history.Refused, history.CodeUnavailable)
			f.addView(history.KindRead, 4)
		},
	},
	CheckRefusedRequest: {
		"a write is applied": func(f *fixture) {
			setFailure(f.addWrite(), history.Refused, history.CodeUnavailable)
			f.addWrite()
		},
		"a fork exists": func(f *fixture) {
			setFailure(f.addFork(2), history.Refused, history.CodeUnavailable)
			f.addGenerations("fork", history.Generation{BaseTxid: 2, Parent: history.Parent{Tenant: "shop", Txid: 2}})
		},
	},
	CheckLinearizability: {
		"a read is stale": func(f *fixture) { f.addView(history.KindRead, 2) },
		"a read sees a later write": func(f *fixture) {
			read := f.addEvent(history.KindRead)
			read.Reply = f.addWrite().Reply
		},
		"a fork of the latest commit is stale": func(f *fixture) { f.addFork(2).Point = history.Point{} },
	},
	CheckContent: {
		"a query of a past txid has the rows of another": func(f *fixture) {
			query := f.addView(history.KindPastRead, 1)
			query.Point.Txid, query.Reply.Txid = new(int64(2)), 2
		},
		"a reset leaves the fork's own content": func(f *fixture) { f.addResetFork(2, 1) },
		"a restore has wrong rows":              func(f *fixture) { f.addFile(history.KindRestore, 2).Reply.File.ContentHash = "other" },
		"a restore is malformed":                func(f *fixture) { f.addFile(history.KindRestore, 2).Reply.File.Problem = "malformed" },
		"a restore has another txid":            func(f *fixture) { f.addFile(history.KindRestore, 2).Point.Txid = new(int64(3)) },
		"a read lacks a write":                  func(f *fixture) { f.addView(history.KindRead, 2).Reply.Txid = 3 },
		"an in-place restore misses its point": func(f *fixture) {
			f.addRestoreInPlace(1)
			f.states[4] = f.states[2]
			f.addWrite()
		},
		"a fork has a later write of its source": func(f *fixture) {
			f.addFork(2)
			read := f.addView(history.KindRead, 3)
			read.Tenant, read.Reply.Txid = "fork", 2
		},
	},
	CheckBytes: {
		"a restore differs from the export": func(f *fixture) {
			f.addFile(history.KindExport, 3)
			f.addFile(history.KindRestore, 3).Reply.File.ByteHash = "other"
		},
		"a fork differs from its source": func(f *fixture) {
			f.addFile(history.KindExport, 3)
			f.addFork(3)
			export := f.addFile(history.KindExport, 3)
			export.Tenant, export.Reply.File.ByteHash = "fork", "other"
		},
		"an in-place restore differs from its point": func(f *fixture) {
			f.addFile(history.KindRestore, 1)
			f.addRestoreInPlace(1)
			f.addFile(history.KindExport, 4).Reply.File.ByteHash = "other"
		},
	},
	CheckPosition: {
		"it decreases":          func(f *fixture) { f.addStatus(history.KindPosition, 2) },
		"it exceeds the commit": func(f *fixture) { f.addStatus(history.KindStatus, 4) },
		"a sync returns early": func(f *fixture) {
			f.addWrite()
			f.addStatus(history.KindSync, 3)
		},
	},
	CheckTimestamp: {
		"a query of a past time reads a later commit": func(f *fixture) {
			f.addReceipt(history.KindResolve, 3)
			f.addView(history.KindPastRead, 3).Point.Timestamp = new(getCommitTime(2))
		},
		"an answer is too late": func(f *fixture) { f.addTimestampAnswer(getCommitTime(2).Add(-1), 2) },
		"an answer is rounded down": func(f *fixture) {
			f.addTimestampAnswer(getCommitTime(3), 2)
			f.addReceipt(history.KindResolve, 3)
		},
		"an answer changes": func(f *fixture) {
			f.addTimestampAnswer(getCommitTime(9), 3)
			f.addWrite()
			f.addTimestampAnswer(getCommitTime(9), 4)
		},
		"commit time decreases": func(f *fixture) {
			f.addReceipt(history.KindResolve, 2)
			f.addReceipt(history.KindResolve, 3).Reply.Timestamp = getCommitTime(1)
		},
	},
	CheckRestorable: {
		"a published txid is not backed up": func(f *fixture) {
			setFailure(f.addReceipt(history.KindRestore, 3), history.Refused, history.CodeNotBackedUp)
		},
		"a published time is not backed up": func(f *fixture) {
			f.addStatus(history.KindStatus, 3).BackupTime = getCommitTime(5)
			setFailure(f.addTimestampAnswer(getCommitTime(5), 3), history.Refused, history.CodeNotBackedUp)
		},
		"a time is uncertain although no fault concerned a clock": func(f *fixture) {
			f.header.IsExternal = true
			f.addFault(history.ClassExternal, "partition")
			setFailure(f.addTimestampAnswer(getCommitTime(2), 2), history.Refused, history.CodeTimestampUncertain)
		},
		"a time is uncertain after the crash of one node": func(f *fixture) {
			f.addFault(history.ClassProcess, "kill").Node = "node-1"
			setFailure(f.addTimestampAnswer(getCommitTime(2), 2), history.Refused, history.CodeTimestampUncertain)
		},
		"a time is uncertain after a crash of the store": func(f *fixture) {
			f.addFault(history.ClassStore, "store_kill")
			setFailure(f.addTimestampAnswer(getCommitTime(2), 2), history.Refused, history.CodeTimestampUncertain)
		},
		"a time after the recovery from a crash of every node is uncertain": func(f *fixture) {
			f.addFault(history.ClassProcess, "kill_all").End -= time.Second
			f.addWrite()
			f.addReceipt(history.KindResolve, 4)
			setFailure(f.addTimestampAnswer(getCommitTime(4), 4), history.Refused, history.CodeTimestampUncertain)
		},
		"a time long before a crash of every node is uncertain": func(f *fixture) {
			f.addStatus(history.KindStatus, 3).BackupTime = getCommitTime(3)
			for range clockCheckDelay / time.Second {
				f.addView(history.KindRead, 3)
			}
			f.addFault(history.ClassProcess, "kill_all")
			setFailure(f.addTimestampAnswer(getCommitTime(2), 2), history.Refused, history.CodeTimestampUncertain)
		},
		"a retained txid has expired": func(f *fixture) {
			setFailure(f.addReceipt(history.KindDownload, 1), history.Refused, history.CodePointExpired)
		},
		"a restore needs a node": func(f *fixture) {
			f.addFault(history.ClassProcess, "kill_all")
			setFailure(f.addReceipt(history.KindRestore, 3), history.Refused, history.CodeUnavailable)
		},
		"the latest point is old": func(f *fixture) { f.addFile(history.KindRestore, 2).Point = history.Point{} },
		"a tenant disappears": func(f *fixture) {
			setFailure(f.addEvent(history.KindRead), history.Refused, history.CodeTenantNotFound)
		},
		"one damaged copy fails a restore": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = archiveKey
			f.addDamageFailure(archiveKey)
		},
		"a partial file remains": func(f *fixture) {
			setFailure(f.addReceipt(history.KindRestore, 4), history.Refused, history.CodeNotBackedUp).Reply.LeftoverFiles = []string{"restored.db"}
		},
	},
	CheckDamageReport: {
		"an intact object is missing": func(f *fixture) { f.addDamageFailure(segmentKey) },
		"an intact object is bypassed": func(f *fixture) {
			f.addFile(history.KindRestore, 2).Reply.Warnings = []string{"bypassed " + segmentKey}
		},
		"a manifest copy is bad without a fault": func(f *fixture) {
			f.addCopyReport(manifestKey, history.CodeObjectCorrupt)
		},
		"a corrupt read is taken for a bad manifest copy": func(f *fixture) {
			f.addFault(history.ClassStore, "store_corrupt_read")
			f.addCopyReport(manifestKey, history.CodeObjectCorrupt)
		},
		"a torn upload is taken for a missing copy": func(f *fixture) {
			f.addFault(history.ClassStore, history.FaultPartialUpload)
			f.addCopyReport(manifestKey, history.CodeObjectMissing)
		},
		"another tenant's manifest is named": func(f *fixture) {
			f.addFault(history.ClassStore, history.FaultPartialUpload)
			f.addCopyReport("dev/tenants/other-id/manifest.0", history.CodeObjectCorrupt)
		},
		"an unanswered verification repairs without a cause": func(f *fixture) {
			setFailure(f.addEvent(history.KindVerify), history.Unknown, history.CodeTransport)
			f.addRepairListing(false)
		},
		"a range is lost without damage": (*fixture).addFinalLoss,
		"a repair has no cause": func(f *fixture) {
			f.addRepairListing(false)
		},
		"a repeated verification omits the damage that it repaired": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = manifestKey
			f.addEvent(history.KindVerify).End += time.Second
			f.addUnansweredMove("node-2")
			f.addRepairListing(true, false)
		},
		"a completed repair is repeated after a move": func(f *fixture) {
			f.addReportedDamage(manifestKey)
			f.addUnansweredMove("node-2")
			f.addRepairListing(false, false)
		},
		"a superseded repair has two replacements": func(f *fixture) {
			f.addReportedDamage(manifestKey)
			f.addUnansweredMove("node-2")
			f.addRepairListing(true, false, false)
		},
		"a repair is superseded although nothing affects its owner": func(f *fixture) {
			f.addReportedDamage(manifestKey)
			f.addFault(history.ClassStore, "store_timeout")
			f.addFault(history.ClassProcess, "kill").Node = "node-2"
			f.addUnansweredMove("node-1")
			f.addUnansweredMove("node-2").Outcome = history.Refused
			f.addRepairListing(true, false)
		},
		"one move supersedes three repairs": func(f *fixture) {
			f.addReportedDamage(manifestKey)
			f.addUnansweredMove("node-2")
			f.addRepairListing(true, true, true, false)
		},
		"a repair is superseded while another node cannot reach the store": func(f *fixture) {
			f.addReportedDamage(manifestKey)
			f.addFault(history.ClassNetwork, history.FaultStorePartition).Node = "node-2"
			f.addRepairListing(true, false)
		},
		"a running cluster supersedes a repair without a fault": func(f *fixture) {
			f.header.IsExternal = true
			f.addCopyReport(manifestKey, history.CodeObjectCorrupt)
			f.addRepairListing(true, false)
		},
		"a repair precedes the damage that a concurrent verification reports": func(f *fixture) {
			f.addEvent(history.KindVerify).End += time.Minute
			f.addRepairListing(false)
			f.addReportedDamage(manifestKey)
		},
		"a repeated verification repairs twice what two concurrent ones report": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = manifestKey
			f.addEvent(history.KindVerify).End += time.Minute
			f.addRepairListing(false, false)
			f.addCopyReport(manifestKey, history.CodeObjectMissing)
			f.events[len(f.events)-1].End += time.Minute
			f.addCopyReport(manifestKey, history.CodeObjectMissing)
		},
		"the only move precedes the superseded repair": func(f *fixture) {
			f.addUnansweredMove("node-2")
			f.addStatus(history.KindStatus, 3).Generation = "g1"
			f.addReportedDamage(manifestKey)
			f.addRepairListing(true, false)
		},
		"the only move follows the replacement": func(f *fixture) {
			f.addReportedDamage(manifestKey)
			f.addStatus(history.KindStatus, 3).Generation = "g3"
			f.addUnansweredMove("node-2")
			f.addRepairListing(true, false)
		},
		"a damaged archive copy loses a range": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = archiveKey
			f.addFinalLoss()
		},
		"a damaged stream index copy loses a range": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = streamIndexKey
			f.addFinalLoss()
		},
		"a reported archive copy has two repairs": func(f *fixture) {
			f.addReportedDamage(archiveKey)
			f.addRepairListing(false, false)
		},
		"a scheduled check starts a generation for a name binding": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = nameKey
			f.addRepairListing(false)
		},
		"an unanswered verification repairs a copy that was repaired before": func(f *fixture) {
			f.addReportedDamage(manifestKey)
			setFailure(f.addEvent(history.KindVerify), history.Unknown, history.CodeTransport)
			f.addRepairListing(false, false)
		},
		"a verified pack is repaired again": func(f *fixture) {
			f.addRepairedPack()
			f.addRepairListing(false, false)
		},
		"a range is lost after the verification": func(f *fixture) {
			f.addRepairedPack()
			f.addFinalLoss()
		},
		"a stream index copy is reported twice": func(f *fixture) {
			f.addReportedDamage(streamIndexKey)
			f.addCopyReport(streamIndexKey, history.CodeObjectMissing)
		},
		"a verification misses a damaged segment": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = segmentKey
			f.addEvent(history.KindVerify)
			f.addCopyReport(segmentKey, history.CodeObjectMissing)
		},
		"an error names only the key": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = segmentKey
			f.addDamageFailure(segmentKey).Error.Message = segmentKey
		},
		"a lost range is not listed": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = segmentKey
			f.addClusterEvent(history.KindAudit)
			f.addStatus(history.KindStatus, 3)
			f.addDamageFailure(segmentKey)
		},
	},
	CheckLogRetention: {
		"a pack is lost after damage to a record copy": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = nameKey
			f.addClusterEvent(history.KindDamage).Key = packKey
			f.addFinalLoss()
		},
		"a pack is lost during a store fault": func(f *fixture) {
			f.addFault(history.ClassStore, history.FaultRefusedUploads)
			f.addClusterEvent(history.KindDamage).Key = packKey
			f.addFinalLoss()
		},
		"a pack is not uploaded again": func(f *fixture) {
			f.addClusterEvent(history.KindDamage).Key = packKey
			f.addFinalLoss()
		},
	},
	CheckParentLink: {
		"a generation has no parent": func(f *fixture) { f.addGenerations("shop", rootGeneration, history.Generation{ID: "g2", BaseTxid: 2}) },
		"a rewind names a generation that ends before its target": func(f *fixture) {
			root := history.Parent{Tenant: "shop", Generation: rootGeneration.ID, Txid: 1}
			target := history.Parent{Tenant: "shop", Generation: rootGeneration.ID, Txid: 2}
			f.addGenerations("shop", rootGeneration, history.Generation{ID: "g2", BaseTxid: 1, Parent: root},
				history.Generation{ID: "g3", Reason: "rewind", BaseTxid: 3, Parent: target})
		},
		"a fork names an absent generation": func(f *fixture) {
			f.addFork(2)
			f.addGenerations("shop", rootGeneration)
			f.addGenerations("fork", history.Generation{
				BaseTxid: 2, BaseTime: getCommitTime(2), BaseChecksum: "checksum-2", Parent: history.Parent{Tenant: "shop", Generation: "g9", Txid: 2},
			})
		},
		"a base has a wrong checksum": func(f *fixture) {
			f.addReceipt(history.KindResolve, 0)
			f.addGenerations("shop", rootGeneration)
		},
	},
	CheckLiveness: {"a wait times out": func(f *fixture) { f.addClusterEvent(history.KindLiveness) }},
	CheckProcessExit: {
		"a node panics on a full disk": func(f *fixture) {
			f.addFault(history.ClassDisk, history.FaultFullDisk)
			f.addFullDiskExit("exit status 2")
		},
		"a node fills its own disk": func(f *fixture) { f.addFullDiskExit("exit status 1") },
	},
	CheckCoverage: {
		"too few writes":   func(f *fixture) { f.header.Minimums.WriteCount = 4 },
		"too few restores": func(f *fixture) { f.header.Minimums.RestoreCount = 1 },
		"too few tenants":  func(f *fixture) { f.header.Minimums.TenantCount = 1 },
		"too few faults":   func(f *fixture) { f.header.Minimums.FaultCount = 1 },
		"no fork":          func(f *fixture) { f.header.Minimums.RequestKinds = []history.Kind{history.KindFork} },
		"damage overlaps only a store fault": func(f *fixture) {
			f.header.Minimums.OverlappingDamageCount = 1
			f.addFault(history.ClassProcess, "kill")
			f.addFault(history.ClassStore, "store_abort")
			f.addReportedDamage(nameKey)
		},
	},
}

func TestInvalidHistoriesFailTheirCheck(t *testing.T) {
	for check, histories := range invalidHistories {
		for name, falsify := range histories {
			t.Run(string(check)+"/"+name, func(t *testing.T) {
				f := newFixture(t)
				falsify(f)
				assert.Contains(t, slices.Collect(maps.Keys(f.buildReport().ViolationCounts)), check)
			})
		}
	}
}

func TestHistoryWithoutAnAuditFails(t *testing.T) {
	f := newFixture(t)
	f.addEvent(history.KindVacuum).Reply.Txid = 4 // Only the audit would show this txid again.
	report, err := judgeEvents(f.header, f.events)
	require.NoError(t, err)
	assert.Equal(t, map[Check]int{CheckCoverage: 1}, report.ViolationCounts)
}
