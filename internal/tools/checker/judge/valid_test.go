package judge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

var validHistories = map[string]func(*fixture){
	"an unanswered write was applied": func(f *fixture) {
		setFailure(f.addWrite(), history.Unknown, history.CodeTransport)
		f.addView(history.KindRead, 3)
		f.addWrite()
	},
	"an unanswered write was not applied": func(f *fixture) {
		setFailure(f.addWrite(), history.Unknown, history.CodeTransport)
		f.states = f.states[:4]
		f.addWrite()
	},
	"an unanswered in-place restore was applied": func(f *fixture) {
		setFailure(f.addRestoreInPlace(1), history.Unknown, history.CodeOutcomeUnknown)
		f.addWrite()
		f.addFile(history.KindRestore, 4)
		f.addFile(history.KindRestore, 5)
	},
	"a reset copies a txid of the source": func(f *fixture) { f.addResetFork(2, 2) },
	"a vacuum takes a txid": func(f *fixture) {
		f.addEvent(history.KindVacuum).Reply.Txid = 4
		f.states = append(f.states, f.states[3])
		f.addFile(history.KindRestore, 4)
	},
	"hundreds of reads overlap all writes": func(f *fixture) {
		for range partitionTxidCount + 100 {
			f.addView(history.KindRead, f.addWrite().Reply.Txid).End += time.Hour
		}
	},
	"an unpublished point is refused": func(f *fixture) {
		f.addWrite()
		setFailure(f.addReceipt(history.KindRestore, 4), history.Refused, history.CodeNotBackedUp)
	},
	"a restore fails during a store fault": func(f *fixture) {
		f.addFault(history.ClassStore, "store_outage")
		setFailure(f.addReceipt(history.KindRestore, 2), history.Refused, history.CodeUnavailable)
	},
	"a damaged segment is named and its range is listed": func(f *fixture) {
		f.addClusterEvent(history.KindDamage).Key = segmentKey
		f.addFinalLoss()
		f.addDamageFailure(segmentKey)
	},
	"a time is uncertain after a clock fault": func(f *fixture) {
		f.header.IsExternal = true
		f.addFault(history.ClassExternal, "clock_step")
		setFailure(f.addTimestampAnswer(getCommitTime(2), 2), history.Refused, history.CodeTimestampUncertain)
	},
	"a time is uncertain after the crash of every node": func(f *fixture) {
		f.addFault(history.ClassProcess, "kill_all")
		setFailure(f.addTimestampAnswer(getCommitTime(2), 2), history.Refused, history.CodeTimestampUncertain)
	},
	"a pack is lost after a move": func(f *fixture) {
		f.addEvent(history.KindMove)
		f.addClusterEvent(history.KindDamage).Key = packKey
		f.addFinalLoss()
	},
	"a store fault tears a manifest copy": func(f *fixture) {
		f.addFault(history.ClassStore, "store_partial")
		f.addCopyReport(manifestKey, history.CodeObjectCorrupt)
	},
	"a move supersedes a repair": func(f *fixture) {
		f.addReportedDamage(manifestKey)
		f.addUnansweredMove("node-2")
		f.addRepairListing(true, false)
	},
	"two changes of owner supersede a repair and its replacement": func(f *fixture) {
		f.addReportedDamage(manifestKey)
		f.addStatus(history.KindStatus, 3).Owner = "node-2"
		f.addStatus(history.KindStatus, 3).Owner = "node-3"
		f.addRepairListing(true, true, false)
	},
	"a move and its reversal supersede a repair and its replacement": func(f *fixture) {
		f.addReportedDamage(manifestKey)
		f.addUnansweredMove("node-2")
		f.addUnansweredMove("node-1")
		f.addRepairListing(true, true, false)
	},
	"an external fault supersedes a repair": func(f *fixture) {
		f.header.IsExternal = true
		f.addCopyReport(manifestKey, history.CodeObjectCorrupt)
		f.addRepairListing(true, false)
		f.addFault(history.ClassExternal, "power_loss")
	},
	"a failure of the owner supersedes a repair": func(f *fixture) {
		f.addReportedDamage(manifestKey)
		f.addFault(history.ClassProcess, "kill").Node = "node-1"
		f.addRepairListing(true, false)
	},
	"a concurrent verification reports the findings of a repeated one": func(f *fixture) {
		f.addClusterEvent(history.KindDamage).Key = manifestKey
		f.addEvent(history.KindVerify).End += time.Minute
		f.addRepairListing(false)
		f.addCopyReport(manifestKey, history.CodeObjectMissing)
	},
	"each reported copy has a repair": func(f *fixture) {
		f.addReportedDamage(nameKey)
		f.addReportedDamage(streamIndexKey)
		f.addReportedDamage(nameKey)
		f.addRepairListing(false, false, false)
	},
	"an unanswered verification repairs a name binding": func(f *fixture) {
		f.addClusterEvent(history.KindDamage).Key = nameKey
		setFailure(f.addEvent(history.KindVerify), history.Unknown, history.CodeTransport)
		f.addRepairListing(false)
	},
	"a scheduled check repairs an archive": func(f *fixture) {
		f.addClusterEvent(history.KindDamage).Key = archiveKey
		f.addRepairListing(false)
	},
	"a verified tenant moves to a stream with a damaged index": func(f *fixture) {
		f.addClusterEvent(history.KindDamage).Key = streamIndexKey
		f.addEvent(history.KindVerify)
		f.addEvent(history.KindMove)
		f.addCopyReport(streamIndexKey, history.CodeObjectMissing)
	},
	"a repair of data and its lost range stay listed": func(f *fixture) {
		f.addRepairedPack().Lost = history.Ranges{{FromTxid: 2, ToTxid: 2}}
		f.addRepairListing(false)
		f.addFinalLoss()
	},
	"further damage to data has a further repair": func(f *fixture) {
		f.addRepairedPack()
		f.addClusterEvent(history.KindDamage).Key = segmentKey
		f.addRepairListing(false, false)
		f.addFinalLoss()
	},
	"damage overlaps a network fault": func(f *fixture) {
		f.header.Minimums.OverlappingDamageCount = 1
		f.addFault(history.ClassNetwork, "partition_node")
		f.addReportedDamage(nameKey)
	},
	"a node refuses to start on a full disk": func(f *fixture) {
		f.addFault(history.ClassDisk, history.FaultFullDisk)
		f.addFullDiskExit("exit status 1")
	},
}

func TestValidHistoriesPass(t *testing.T) {
	for name, extend := range validHistories {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			extend(f)
			assert.Empty(t, f.buildReport().Violations)
		})
	}
}

func TestReportCountsOnlyWhatWasCompared(t *testing.T) {
	f := newFixture(t)
	f.addFile(history.KindExport, 3)
	f.addFile(history.KindRestore, 3)
	f.addFile(history.KindDownload, 2)
	f.addTimestampAnswer(getCommitTime(3).Add(-1), 2)
	f.addTimestampAnswer(getCommitTime(0), 0) // The time of txid 1 is unknown.
	f.addFault(history.ClassNetwork, "partition_node")
	f.addFault(history.ClassStore, "store_abort")
	report := f.buildReport()
	assert.Empty(t, report.Violations)
	assert.Equal(t, []int{1, 2, 1, 1, 1}, []int{report.TenantCount, report.RestoreCount, report.ExportComparisonCount, report.TimestampCount, report.FaultCount})
}

// addDestroyedTxid makes the last txid unrestorable, and returns a restore of a later write.
func (f *fixture) addDestroyedTxid() *history.Event {
	f.addClusterEvent(history.KindDamage).Key = segmentKey
	failed := f.addEvent(history.KindDownload)
	failed.Point.Txid = new(f.getLastTxid())
	setFailure(failed, history.Refused, history.CodeObjectMissing)
	failed.Error.Key = segmentKey
	for range model.LedgerLength {
		setFailure(f.addWrite(), history.Unknown, history.CodeTransport)
	}
	return f.addFile(history.KindRestore, f.getLastTxid())
}

func TestContentAfterADestroyedVacuumIsStillCompared(t *testing.T) {
	f := newFixture(t)
	f.states = append(f.states, f.states[3])
	f.addEvent(history.KindVacuum).Reply.Txid = 4
	restored := f.addDestroyedTxid()
	assert.Empty(t, f.buildReport().Violations)

	restored.Reply.File.ContentHash = "wrong"
	assert.Equal(t, map[Check]int{CheckContent: 1}, f.buildReport().ViolationCounts)
}

func TestRestoreAfterADestroyedUnansweredWriteIsCountedSeparately(t *testing.T) {
	f := newFixture(t)
	setFailure(f.addWrite(), history.Unknown, history.CodeTransport)
	f.addDestroyedTxid()

	report := f.buildReport()
	assert.Empty(t, report.Violations)
	assert.Equal(t, []int{0, 1}, []int{report.RestoreCount, report.UndeterminedRestoreCount})
}
