package vfs_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

// subject is a file system under test, with the handles that the test has opened on it.
type subject struct {
	files   vfs.FS
	root    string
	handles []vfs.File
}

func newSubjects(t *testing.T) map[string]*subject {
	memory := memfs.NewDisk(0).NewProcess(nil)
	require.NoError(t, vfs.CreateDirectory(memory, "/parent/root"))
	return map[string]*subject{"os": {files: vfs.OS, root: t.TempDir()}, "memfs": {files: memory, root: "/parent/root"}}
}

func classifyError(err error) string {
	for _, class := range []error{
		io.EOF, os.ErrClosed, syscall.ENOENT, syscall.EEXIST, syscall.ENOTEMPTY, syscall.ENOTDIR, syscall.EISDIR, syscall.EWOULDBLOCK,
	} {
		if errors.Is(err, class) {
			return class.Error()
		}
	}
	return fmt.Sprint("failed: ", err != nil)
}

// runPathCall makes one random call on a path and describes its result.
func (s *subject) runPathCall(random *rand.Rand) []any {
	names := []string{"a", "b", "d", "e", "d/a", "d/b", "d/e", "e/a"}
	name, otherName := names[random.IntN(len(names))], names[random.IntN(len(names))]
	path := filepath.Join(s.root, name)
	switch random.IntN(9) {
	case 0:
		return []any{"mkdir", name, classifyError(s.files.Mkdir(path))}
	case 1:
		return []any{"remove", name, classifyError(s.files.Remove(path))}
	case 2:
		return []any{"remove all", name, classifyError(s.files.RemoveAll(path))}
	case 3:
		return []any{"rename", name, otherName, s.files.Rename(path, filepath.Join(s.root, otherName)) == nil}
	case 4:
		entries, err := s.files.ReadDir(filepath.Dir(path))
		return []any{"list", name, fmt.Sprint(entries), classifyError(err)}
	case 5:
		content, err := vfs.ReadFile(s.files, path)
		return []any{"read file", name, string(content), classifyError(err), classifyError(s.files.Sync(path))}
	}
	const create = os.O_RDWR | os.O_CREATE
	flags := []int{os.O_RDWR, os.O_WRONLY | os.O_TRUNC, create, create | os.O_EXCL, create | os.O_APPEND}
	flag := flags[random.IntN(len(flags))]
	handle, err := s.files.OpenFile(path, flag)
	if err == nil {
		s.handles = append(s.handles, handle)
	}
	return []any{"open", name, flag, classifyError(err)}
}

// runHandleCall makes one random call on a recent handle and describes its result.
func (s *subject) runHandleCall(random *rand.Rand) []any {
	handle := s.handles[max(0, len(s.handles)-1-random.IntN(3))]
	offset, buffer := random.Int64N(3*4096), make([]byte, 1+random.IntN(6000))
	for index := range buffer {
		buffer[index] = byte(random.Uint32())
	}
	var count int
	var err error
	operation := random.IntN(12)
	switch operation {
	case 0, 1:
		count, err = handle.WriteAt(buffer, offset)
	case 2:
		count, err = handle.Write(buffer)
	case 3, 4:
		count, err = handle.ReadAt(buffer, offset)
	case 5:
		count, err = handle.Read(buffer)
	case 6, 7:
		err = handle.Truncate(offset)
	case 8:
		return []any{"allocate", handle.Allocate(vfs.AllocateMode(random.IntN(2)), offset, int64(len(buffer))) == nil}
	case 9:
		return []any{"lock", handle.TryLock() == nil}
	case 10:
		return []any{"sync", errors.Join(handle.Sync(), handle.SyncData(), handle.Writeback(vfs.WaitAfter, 0, 0)) == nil}
	case 11:
		err = handle.Close()
	}
	size, sizeErr := handle.Size()
	return []any{operation, string(buffer[:count]), classifyError(err), size, sizeErr == nil}
}

func TestMemoryDiskAnswersRandomCallsLikeTheOperatingSystem(t *testing.T) {
	for seed := range uint64(20) {
		results := map[string][][]any{}
		for name, current := range newSubjects(t) {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 300 {
				if len(current.handles) == 0 || random.IntN(2) == 0 {
					results[name] = append(results[name], current.runPathCall(random))
				} else {
					results[name] = append(results[name], current.runHandleCall(random))
				}
			}
			for _, handle := range current.handles {
				_ = handle.Close() // The test may have closed it.
			}
		}
		for step, expected := range results["os"] {
			require.Equal(t, expected, results["memfs"][step], "seed %d, step %d", seed, step)
		}
	}
}

func TestReplaceFileKeepsTheOldContentAndNoTemporaryFileAfterAnError(t *testing.T) {
	for name, current := range newSubjects(t) {
		path := filepath.Join(current.root, "file")
		require.NoError(t, vfs.WriteFile(current.files, path, []byte("old")))
		for _, step := range []struct {
			fillErr  error
			expected string
		}{{fs.ErrInvalid, "old"}, {nil, "new"}} {
			err := vfs.ReplaceFile(current.files, path, func(file vfs.File) error {
				_, err := io.WriteString(file, "new")
				return errors.Join(err, step.fillErr)
			})
			require.ErrorIs(t, err, step.fillErr, name)
			content, err := vfs.ReadFile(current.files, path)
			require.NoError(t, err, name)
			require.Equal(t, step.expected, string(content), name)
			entries, err := current.files.ReadDir(current.root)
			require.NoError(t, err, name)
			require.Len(t, entries, 1, name)
		}
	}
}

func TestUnlinkedFileIsUsableAndHasNoName(t *testing.T) {
	for name, current := range newSubjects(t) {
		file, err := vfs.CreateUnlinkedFile(current.files, current.root, "spill-")
		require.NoError(t, err, name)
		_, err = file.WriteAt([]byte("data"), 0)
		require.NoError(t, err, name)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()), name)
		require.Equal(t, "data", string(content), name)
		entries, err := current.files.ReadDir(current.root)
		require.NoError(t, err, name)
		require.Empty(t, entries, name)
	}
}
