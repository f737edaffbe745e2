package nodelog

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/log/logfile"
)

func TestRelocatedRecordsSurviveAPowerLoss(t *testing.T) {
	openLog := func(disk *memfs.Disk, directory string) *Log {
		files := disk.NewProcess(nil)
		file, err := logfile.Open(files, directory, 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, file.Close()) })
		log, err := Open(files, directory, &localLeader{Log: file}, 0, nil)
		require.NoError(t, err)
		return log
	}
	disk := memfs.NewDisk(1 << 30)
	log := openLog(disk, "/log/0000000001")
	lagging, busy := newTenantModel(t, log), newTenantModel(t, log)
	lagging.commit(t, 1, 100)
	busy.commit(t, 1, 10_000)
	closeEpoch(t, log)
	log = openLog(disk, "/log/0000000002")
	log.RemoveTenant(busy.id)
	require.NoError(t, log.Reclaim(t.Context(), 0))
	require.NotContains(t, disk.ListFiles(), "/log/0000000001/000000000000.log")

	lagging.attach(t, openLog(disk.CloneDurable(), "/log/0000000003"), 1)
	lagging.requireRecords(t, 0)
}

func TestRelocationSkipsRecordsThatAreReleasedAfterTheirSelection(t *testing.T) {
	root := t.TempDir()
	log := openEpoch(t, root, 1)
	compacted, partlyCompacted, removed := newTenantModel(t, log), newTenantModel(t, log), newTenantModel(t, log)
	for range 3 {
		for _, tenant := range []*tenantModel{compacted, partlyCompacted, removed} {
			tenant.commit(t, 2, 100)
		}
	}
	closeEpoch(t, log)
	log = openEpoch(t, root, 2)
	compacted.attach(t, log, 3)
	partlyCompacted.attach(t, log, 3)
	shipAll(t, log)
	ranges, retainedBytes := log.findShippedRanges(log.End())
	require.Len(t, ranges, 3)

	compacted.log.Release(3)
	partlyCompacted.log.Release(1)
	log.RemoveTenant(removed.id)
	require.NoError(t, log.relocateAndRemove(t.Context(), ranges, retainedBytes))
	require.NoFileExists(t, filepath.Join(root, "log/0000000001/000000000000.log"))
	partlyCompacted.commit(t, 1, 100)
	partlyCompacted.requireRecords(t, 1)

	closeEpoch(t, log)
	partlyCompacted.attach(t, openEpoch(t, root, 3), 4)
	partlyCompacted.requireRecords(t, 1)
}

func TestRelocationOfOnlyReleasedRecordsLeavesNoLog(t *testing.T) {
	root := t.TempDir()
	log := openEpoch(t, root, 1)
	tenant := newTenantModel(t, log)
	tenant.commit(t, 1, 100)
	shipAll(t, log)
	ranges, retainedBytes := log.findShippedRanges(log.End())
	tenant.log.Release(1)
	require.NoError(t, log.relocateAndRemove(t.Context(), ranges, retainedBytes))
	require.Empty(t, log.earlier)
}
