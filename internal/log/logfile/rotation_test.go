package logfile

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

func TestPowerLossAtAnyCallOfARotationAndTrimKeepsTheEndAndTheLaterFrames(t *testing.T) {
	disk := memfs.NewDisk(0)
	var mutex sync.Mutex
	var images []*memfs.Disk
	isRecording := false
	files := disk.NewProcess(func(memfs.Call) error {
		mutex.Lock()
		defer mutex.Unlock()
		for seed := uint64(0); isRecording && seed < 3; seed++ {
			images = append(images, disk.CloneAfterPowerLoss(seed))
		}
		return nil
	})
	setRecording := func(value bool) {
		mutex.Lock()
		defer mutex.Unlock()
		isRecording = value
	}
	log, err := Open(files, "/log", 0)
	require.NoError(t, err)
	released, later := bytes.Repeat([]byte("released"), 100), []byte("later")
	_, end, err := log.Append(released)
	require.NoError(t, err)
	syncLog(t, log)
	_, _, err = log.Append(later) // It is not durable, so it belongs to the next file.
	require.NoError(t, err)

	setRecording(true)
	boundary, err := log.Rotate()
	require.NoError(t, err)
	require.Equal(t, end, boundary)
	require.NoError(t, log.TrimBefore(boundary))
	setRecording(false)
	for _, image := range append(images, disk.CloneDurable()) {
		reopened, err := Open(image.NewProcess(nil), "/log", 0)
		require.NoError(t, err)
		require.Equal(t, end, reopened.End())
		require.NoError(t, reopened.Close())
	}

	syncLog(t, log)
	require.NoError(t, log.Close())
	for _, path := range disk.ListFiles() {
		content, err := vfs.ReadFile(files, path)
		require.NoError(t, err)
		require.False(t, bytes.Contains(content, released), path)
	}
	reopened, err := Open(disk.CloneDurable().NewProcess(nil), "/log", 0)
	require.NoError(t, err)
	requireFrames(t, reopened, map[uint64][]byte{end: later}, MaxPayloadSize)
}
