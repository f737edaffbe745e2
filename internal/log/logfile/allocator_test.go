package logfile

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

func TestLogSurvivesAShortageOfDescriptors(t *testing.T) {
	var isExhausted atomic.Bool
	log, err := Open(memfs.NewDisk(0).NewProcess(func(call memfs.Call) error {
		if isExhausted.Load() && call.Operation == memfs.Open && strings.HasSuffix(call.Path, "000000000000.log") {
			return syscall.EMFILE
		}
		return nil
	}), "/log", 0)
	require.NoError(t, err)
	defer log.Close()
	_, _, err = log.Append([]byte("accepted"))
	require.NoError(t, err)

	isExhausted.Store(true)
	_, err = log.Sync()
	require.ErrorIs(t, err, ErrAllocation)
	require.False(t, IsNoSpace(err))
	isExhausted.Store(false)
	syncLog(t, log)
	requireFrames(t, log, map[uint64][]byte{0: []byte("accepted")}, 100)
}
