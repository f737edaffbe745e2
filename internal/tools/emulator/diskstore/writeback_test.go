package diskstore

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// slowDisk takes a second for each step of a writeback.
type slowDisk struct {
	vfs.FS
	submittedBytes atomic.Int64
}

type slowFile struct {
	vfs.File
	disk *slowDisk
}

func (d *slowDisk) OpenFile(path string, flags int) (vfs.File, error) {
	file, err := d.FS.OpenFile(path, flags)
	return slowFile{file, d}, err
}

func (f slowFile) Writeback(_ vfs.WritebackMode, _, length int64) error {
	f.disk.submittedBytes.Add(length)
	time.Sleep(time.Second)
	return nil
}

func TestLargeExtentsReachTheDiskOneStepAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, disk := openStore(t, t.TempDir()), &slowDisk{FS: vfs.OS}
		store.writeback = startWriteback(t.Context(), disk)
		large := strings.Repeat("x", 2*writebackStepBytes)
		for name, content := range map[string]string{"small": "x", "first": large, "second": large, "deleted": large} {
			require.NoError(t, store.Put(name, stageContent(t, store, content), acceptAny))
		}
		require.NoError(t, store.Delete("deleted"))
		time.Sleep(writebackDelay - time.Second/2)
		for _, expectedStepCount := range []int{0, 1, 2, 3, 4, 4} {
			require.EqualValues(t, expectedStepCount*writebackStepBytes, disk.submittedBytes.Load())
			time.Sleep(time.Second)
		}
	})
}
