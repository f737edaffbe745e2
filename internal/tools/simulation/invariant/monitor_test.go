package invariant

import (
	"fmt"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

var first, restarted, second = Process{"a", 1}, Process{"a", 2}, Process{"b", 1}

// fixture has two nodes, and a tenant that node a owns.
type fixture struct {
	*Monitor
	t       *testing.T
	disks   map[string]*memfs.Disk
	current *manifest.Manifest
	faults  history.History
	kinds   []string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, disks: map[string]*memfs.Disk{"a": memfs.NewDisk(0), "b": memfs.NewDisk(0)}}
	f.Monitor = New(Options{
		DataDirectory: "/data",
		GetDisk:       func(node string) *memfs.Disk { return f.disks[node] },
		GetFaults:     func() history.History { return f.faults },
		Report:        func(violation history.Violation) { f.kinds = append(f.kinds, violation.Kind) },
	})
	f.current = &manifest.Manifest{Tenant: chain.NewTenantID(), Generations: []manifest.Generation{{ID: "first"}}}
	f.changeOwner("a", 0, 0)
	return f
}

func (f *fixture) changeManifest(change func(*manifest.Manifest)) {
	f.current = f.current.Clone()
	change(f.current)
	f.BeforeManifestWrite("a", f.current)
}

func (f *fixture) changeOwner(node string, startTxid chain.Txid, closedTime chain.Time) {
	f.changeManifest(func(next *manifest.Manifest) {
		next.Owner = manifest.Ownership{
			Stream: chain.StreamID{Node: node}, Epoch: next.Owner.Epoch + 1, Start: newPosition(startTxid), ClosedTime: closedTime,
		}
	})
}

func newPosition(txid chain.Txid) chain.Position {
	return chain.Position{Txid: txid, Time: 1, PageCount: 2, Checksum: chain.Checksum{Lo: 1}}
}

func (f *fixture) formatSegmentKey(lastTxid chain.Txid) string {
	return fmt.Sprintf("%ssegments/1-to%d", f.current.Tenant.KeyPrefix(), lastTxid)
}

// commitSegment replaces the tenant's segments with one of the txids 1 to lastTxid.
func (f *fixture) commitSegment(lastTxid chain.Txid) {
	f.changeManifest(func(next *manifest.Manifest) {
		next.Garbage = append(next.Garbage, manifest.NewSegmentGarbage(next.Generations[0].Segments))
		next.Generations[0].Segments = []segment.Ref{
			{FirstTxid: 1, Last: newPosition(lastTxid), Objects: []chain.ObjectRef{{Key: f.formatSegmentKey(lastTxid)}}},
		}
	})
}

// writeLog returns the file that holds the commit of txid.
func (f *fixture) writeLog(directory string, txid chain.Txid) string {
	log, err := logfile.Open(f.disks["a"].NewProcess(nil), directory, 0)
	require.NoError(f.t, err)
	record := chain.Record{Position: newPosition(txid), Final: true}
	_, _, err = log.Append(nodelog.AppendEntry(nil,
		&nodelog.Entry{Kind: nodelog.KindRecord, Tenant: f.current.Tenant, Record: record}))
	require.NoError(f.t, err)
	_, err = log.Sync()
	require.NoError(f.t, err)
	require.NoError(f.t, log.Close())
	return path.Join(directory, "000000000000.log")
}

func (f *fixture) getTenantPath(name string) string {
	return path.Join("/data/tenants", f.current.Tenant.String(), name)
}

func (f *fixture) installSparse(node string, txid chain.Txid) {
	require.NoError(f.t, pagestore.InstallSparse(f.disks[node].NewProcess(nil), f.getTenantPath(""), 512, newPosition(txid)))
}

// checkRule runs a scenario with its safeguard, which must pass, and without it, which must report kind.
func checkRule(t *testing.T, kind string, runScenario func(f *fixture, isSafe bool)) {
	safe, unsafe := newFixture(t), newFixture(t)
	runScenario(safe, true)
	runScenario(unsafe, false)
	assert.Empty(t, safe.kinds)
	assert.Equal(t, []string{kind}, unsafe.kinds)
}

func TestMergeInputGoesOnlyAfterAReadOfTheCommittedOutput(t *testing.T) {
	checkRule(t, "unread_replacement", func(f *fixture, isSafe bool) {
		f.commitSegment(1)
		f.RecordRead(first, f.formatSegmentKey(1))
		f.RecordRead(first, f.formatSegmentKey(2))
		f.commitSegment(2)
		f.RecordRead(second, f.formatSegmentKey(2))
		if isSafe {
			f.RecordRead(first, f.formatSegmentKey(2))
		}
		f.BeforeObjectDeletion("a", f.formatSegmentKey(1))
	})
}

func TestLogGoesOnlyAfterItsProcessHasReadTheSegmentOrRelocatedTheCommit(t *testing.T) {
	for _, safeguard := range []func(*fixture){
		func(f *fixture) { f.RecordRead(restarted, f.formatSegmentKey(1)) },
		func(f *fixture) { f.writeLog("/data/log/1.relocated-1", 1) },
	} {
		checkRule(t, "unread_replacement", func(f *fixture, isSafe bool) {
			filePath := f.writeLog("/data/log/1", 1)
			f.writeLog("/data/replicas/1", 1)
			f.commitSegment(1)
			f.RecordRead(first, f.formatSegmentKey(1))
			if isSafe {
				safeguard(f)
			}
			f.BeforeFileCall(restarted, memfs.Call{Operation: memfs.Remove, Path: filePath})
		})
	}
}

func TestOnlyDamageToTheSameOrALaterOwnLogExcusesItsRemoval(t *testing.T) {
	for excusing, unrelated := range map[string]string{"log/2.relocated-1": "log/1.relocated-1", "log/3": "replicas/3"} {
		checkRule(t, "unread_replacement", func(f *fixture, isSafe bool) {
			filePath := f.writeLog("/data/log/2", 1)
			f.commitSegment(1)
			damagedPath := path.Join("/data", map[bool]string{true: excusing, false: unrelated}[isSafe], "000000000000.log")
			f.faults.DiskFaults = []history.DiskFault{{Node: "a", Kind: history.LogDamage, Path: damagedPath}}
			f.BeforeFileCall(restarted, memfs.Call{Operation: memfs.Remove, Path: filePath})
		})
	}
}

func TestPinGoesOnlyAfterAReadOfTheForksSnapshot(t *testing.T) {
	checkRule(t, "unread_replacement", func(f *fixture, isSafe bool) {
		fork := &manifest.Manifest{Tenant: chain.NewTenantID(), Generations: []manifest.Generation{{
			Parent:   &manifest.Parent{Tenant: f.current.Tenant},
			Snapshot: &manifest.Snapshot{Chunks: []chain.ObjectRef{{Key: "chunk"}}},
		}}}
		f.changeManifest(func(next *manifest.Manifest) { next.Pins = []manifest.Pin{{Fork: fork.Tenant}} })
		f.BeforeManifestWrite("b", fork)
		f.RecordRead(second, "chunk")
		if isSafe {
			f.RecordRead(first, "chunk")
		}
		f.changeManifest(func(next *manifest.Manifest) { next.Pins = nil })
	})
}

func TestOwnershipStartsAtTheClosedTime(t *testing.T) {
	checkRule(t, "closed_time_reopened", func(f *fixture, isSafe bool) {
		f.RecordClosedTime(f.current.Tenant, 10)
		f.changeOwner("b", 0, map[bool]chain.Time{true: 10, false: 9}[isSafe])
	})
}

func TestEpochOpensWithEveryCopy(t *testing.T) {
	checkRule(t, "epoch_without_copies", func(f *fixture, isSafe bool) {
		f.writeLog("/data/log/0000000001-0000000002", 1)
		if isSafe {
			require.NoError(t, vfs.CreateDirectory(f.disks["b"].NewProcess(nil), "/data/replicas/a-0000000001-0000000002"))
		}
		f.BeforeIndexWrite(chain.StreamID{Node: "a", Number: 1},
			&pack.Index{State: pack.StateOpen, Epoch: 2, Replicas: []string{"b"}})
	})
}

func TestRetiredDatabaseOutlastsTheOwnersHydration(t *testing.T) {
	checkRule(t, "retired_copy_deleted", func(f *fixture, isSafe bool) {
		f.installSparse("b", 5)
		f.changeOwner("b", 5, 0)
		f.BeforeFileCall(first, memfs.Call{Operation: memfs.Rename, Path: f.getTenantPath(""), NewPath: "/data/retired/copy"})
		if isSafe {
			f.BeforeFileCall(second, memfs.Call{Operation: memfs.Remove, Path: f.getTenantPath(sparseFileName)})
		}
		f.BeforeFileCall(first, memfs.Call{Operation: memfs.Remove, Path: "/data/retired/copy/" + pagestore.DatabaseFileName})
	})
}

func TestRolledBackFilesBecomeNoStandby(t *testing.T) {
	checkRule(t, "stale_copy_continued", func(f *fixture, isSafe bool) {
		f.installSparse("a", map[bool]chain.Txid{true: 5, false: 4}[isSafe])
		f.changeOwner("a", 5, 0)
		f.BeforeFileCall(first, memfs.Call{Operation: memfs.Create, Path: f.getTenantPath(standbyMarker)})
	})
}

func TestRetiredDatabaseGoesOnlyAfterAReadOfASnapshot(t *testing.T) {
	checkRule(t, "unread_replacement", func(f *fixture, isSafe bool) {
		chunkKey := f.current.Tenant.KeyPrefix() + "snapshots/first/0"
		f.RecordRead(first, chunkKey)
		f.BeforeFileCall(first, memfs.Call{Operation: memfs.Rename, Path: f.getTenantPath(""), NewPath: "/data/retired/copy"})
		require.NoError(t, pagestore.InstallSparse(f.disks["a"].NewProcess(nil), "/data/retired/copy", 512, newPosition(5)))
		f.RecordRead(map[bool]Process{true: first, false: second}[isSafe], chunkKey)
		f.BeforeFileCall(first, memfs.Call{Operation: memfs.Remove, Path: "/data/retired/copy/" + pagestore.DatabaseFileName})
	})
}

func TestRetiredDatabaseWithAnInlineSnapshotGoesOnlyAfterAReadOfASegment(t *testing.T) {
	checkRule(t, "unread_replacement", func(f *fixture, isSafe bool) {
		const retiredDirectory = "/data/retired/copy"
		f.changeManifest(func(next *manifest.Manifest) {
			next.Generations[0].Snapshot = &manifest.Snapshot{Inline: []byte("page")}
		})
		f.commitSegment(5)
		f.RecordRead(first, f.formatSegmentKey(5))
		f.BeforeFileCall(first, memfs.Call{Operation: memfs.Rename, Path: f.getTenantPath(""), NewPath: retiredDirectory})
		require.NoError(t, pagestore.InstallSparse(f.disks["a"].NewProcess(nil), retiredDirectory, 512, newPosition(5)))
		f.RecordRead(map[bool]Process{true: first, false: second}[isSafe], f.formatSegmentKey(5))
		databasePath := path.Join(retiredDirectory, pagestore.DatabaseFileName)
		f.BeforeFileCall(first, memfs.Call{Operation: memfs.Remove, Path: databasePath})
	})
}

func TestPinOfASharedForkStaysUntilItHasExpired(t *testing.T) {
	checkRule(t, "needed_data_released", func(f *fixture, isSafe bool) {
		fork := &manifest.Manifest{Tenant: chain.NewTenantID(), Generations: []manifest.Generation{
			{Parent: &manifest.Parent{Tenant: f.current.Tenant}, IsShared: true},
		}}
		if isSafe {
			fork.ExpiredAt = 1
		}
		f.changeManifest(func(next *manifest.Manifest) { next.Pins = []manifest.Pin{{Fork: fork.Tenant}} })
		f.BeforeManifestWrite("b", fork)
		f.changeManifest(func(next *manifest.Manifest) { next.Pins = nil })
	})
}

func TestChunkOfAPendingSnapshotIsNoGarbage(t *testing.T) {
	checkRule(t, "needed_data_released", func(f *fixture, isSafe bool) {
		key := f.current.Tenant.KeyPrefix() + map[bool]string{true: "snapshots/other/0", false: "snapshots/first/0"}[isSafe]
		f.changeManifest(func(next *manifest.Manifest) { next.Garbage = []manifest.Garbage{{Keys: []string{key}}} })
	})
}

func TestPackAfterASealDoesNotConfirmItsSlot(t *testing.T) {
	checkRule(t, "seal_overrun", func(f *fixture, isSafe bool) {
		f.RecordPack(&pack.Pack{ID: pack.ID{Epoch: 1, Sequence: 5}, SealedIndex: &pack.Index{}})
		f.RecordPack(&pack.Pack{ID: pack.ID{Epoch: 1, Sequence: 6}, ConfirmedSequence: map[bool]uint64{true: 4, false: 5}[isSafe]})
	})
}

func TestLogIsWrittenAgainAfterAFailedSync(t *testing.T) {
	checkRule(t, "failed_fsync_trusted", func(f *fixture, isSafe bool) {
		const filePath = "/data/log/1/1.log"
		content, err := vfs.ReadFile(f.disks["a"].NewProcess(nil), f.writeLog("/data/log/1", 1))
		require.NoError(t, err)
		failing := f.disks["a"].NewProcess(func(call memfs.Call) error {
			return map[memfs.Operation]error{memfs.Sync: syscall.EIO}[call.Operation]
		})
		require.NoError(t, vfs.WriteFile(failing, filePath, content))
		require.NoError(t, f.disks["a"].NewProcess(nil).Sync(path.Dir(filePath)))
		require.Error(t, failing.Sync(filePath))
		f.RecordFailedSync("a", filePath)
		if isSafe {
			require.NoError(t, vfs.WriteFile(failing, filePath, content))
		}
		f.BeforeFileCall(restarted, memfs.Call{Operation: memfs.Sync, Path: filePath})
	})
}
