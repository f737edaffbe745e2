package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCloseReleasesALockWhoseDescriptorWasCopied(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	for range 2 {
		file, err := OS.OpenFile(path, os.O_RDWR|os.O_CREATE)
		require.NoError(t, err)
		require.NoError(t, file.TryLock())
		// A child process has such a copy between fork and exec.
		copied, err := unix.FcntlInt(file.(interface{ Fd() uintptr }).Fd(), unix.F_DUPFD_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Close(copied)) })
		require.NoError(t, file.Close())
	}
}
