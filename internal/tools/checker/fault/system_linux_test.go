package fault

import (
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPeerSocketBelongsToTheProcessThatDialed(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp4", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	inode, err := findPeerSocket(accepted)
	require.NoError(t, err)
	assert.True(t, hasSocket(os.Getpid(), inode))
	require.NoError(t, dialed.Close())
	assert.False(t, hasSocket(os.Getpid(), inode))
}

func TestFullDiskRefusesWritesUntilItHeals(t *testing.T) {
	created, err := createDisk(filepath.Join(t.TempDir(), "disk"))
	require.NoError(t, err)
	defer func() { assert.NoError(t, created.removeMount()) }()
	if !created.isMounted {
		t.Skip("mounting a tmpfs requires root")
	}
	heal, err := created.exhaustSpace()
	require.NoError(t, err)
	path := filepath.Join(created.directory, "file")
	assert.ErrorIs(t, os.WriteFile(path, []byte{1}, 0o600), syscall.ENOSPC)
	require.NoError(t, heal())
	assert.NoError(t, os.WriteFile(path, []byte{1}, 0o600))
}
