package main

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dropCapabilities affects only the test's thread, which ends with the test.
func dropCapabilities(t *testing.T, mask uint32) {
	runtime.LockOSThread()
	header, data := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	require.NoError(t, unix.Capget(&header, &data[0]))
	data[0].Effective &^= mask
	data[0].Permitted &^= mask
	require.NoError(t, unix.Capset(&header, &data[0]))
}

func TestOpenFileOfAnotherUserIsNotReplacedWithoutTheLeaseCapability(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	path := filepath.Join(t.TempDir(), "app.db")
	application, err := os.Create(path)
	require.NoError(t, err)
	require.NoError(t, application.Chown(65534, 65534))
	dropCapabilities(t, 1<<unix.CAP_LEASE)
	require.ErrorContains(t, checkDatabaseOutputPath(path, true), "its next write would damage the output")
	require.NoError(t, application.Close())
	require.NoError(t, checkDatabaseOutputPath(path, true))

	dropCapabilities(t, 1<<unix.CAP_SETUID)
	require.ErrorContains(t, checkDatabaseOutputPath(path, true), "cannot tell")
}

func TestDescriptorsOfAFileAreCounted(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "app.db"))
	require.NoError(t, err)
	info, err := file.Stat()
	require.NoError(t, err)
	require.Positive(t, countDescriptors(info))
	require.NoError(t, file.Close())
	require.Zero(t, countDescriptors(info))
}
