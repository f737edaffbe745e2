package nodelog

import (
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
