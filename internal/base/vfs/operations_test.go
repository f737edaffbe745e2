package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

func TestCreateDirectoryIsDurableAfterAnInterruptedAttempt(t *testing.T) {
	const directory = "/data/log/epoch"
	for killedCallCount := range 12 {
		for seed := range uint64(20) {
			disk := memfs.NewDisk(0)
			callCount := 0
			var killed *memfs.Process
			killed = disk.NewProcess(func(memfs.Call) error {
				if callCount++; callCount > killedCallCount {
					killed.Kill()
				}
				return nil
			})
			_ = vfs.CreateDirectory(killed, directory) // It fails unless the kill comes after its last call.

			require.NoError(t, vfs.CreateDirectory(disk.NewProcess(nil), directory))
			disk.CutPower(seed)
			_, err := disk.NewProcess(nil).Stat(directory)
			require.NoError(t, err, "killed after %d calls, seed %d", killedCallCount, seed)
		}
	}
}
