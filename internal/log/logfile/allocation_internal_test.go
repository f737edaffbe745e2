package logfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// minimalFS has neither fallocate nor sync_file_range.
type minimalFS struct{ vfs.FS }

func (m minimalFS) OpenFile(path string, flag int) (vfs.File, error) {
	handle, err := m.FS.OpenFile(path, flag)
	return minimalFile{handle}, err
}

type minimalFile struct{ vfs.File }

func (minimalFile) Allocate(vfs.AllocateMode, int64, int64) error   { return syscall.EOPNOTSUPP }
func (minimalFile) Writeback(vfs.WritebackMode, int64, int64) error { return syscall.ENOSYS }

func TestFileIsAllocatedWithoutFallocate(t *testing.T) {
	const capacity = zeroFillStep + 4096
	path := filepath.Join(t.TempDir(), "log")
	_, err := allocateFile(minimalFS{vfs.OS}, path, capacity, false)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, make([]byte, capacity), content)
}
