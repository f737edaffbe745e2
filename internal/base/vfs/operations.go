package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// Open opens the file at path for reading.
func Open(files FS, path string) (File, error) { return files.OpenFile(path, os.O_RDONLY) }

// ReadFile returns the content of the file at path.
func ReadFile(files FS, path string) ([]byte, error) {
	file, err := Open(files, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// WriteFile sets the content of the file at path. It is neither atomic nor durable.
func WriteFile(files FS, path string, content []byte) error {
	file, err := files.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// ReplaceFile lets fill write a temporary file, and atomically and durably renames
// it to path. After an error no temporary file remains.
func ReplaceFile(files FS, path string, fill func(File) error) error {
	directory := filepath.Dir(path)
	file, err := createTemporaryFile(files, directory, "."+filepath.Base(path))
	if err != nil {
		return fmt.Errorf("create output file %s: %w", path, err)
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if closeErr := file.Close(); err == nil {
		err = closeErr
	}
	if err == nil {
		err = files.Rename(file.Name(), path)
	}
	if err != nil {
		_ = files.Remove(file.Name()) // err is the failure that the caller must see.
		return err
	}
	return files.Sync(directory)
}

// CreateDirectory creates directory and its missing parents so that they survive a power loss.
func CreateDirectory(files FS, directory string) error {
	return createDirectories(files, directory, files.Sync)
}

// MkdirAll is CreateDirectory without fsync, for scratch directories.
func MkdirAll(files FS, directory string) error {
	return createDirectories(files, directory, func(string) error { return nil })
}

func createDirectories(files FS, directory string, syncParent func(string) error) error {
	parent := filepath.Join(directory, "..")
	switch _, err := files.Stat(directory); {
	case err == nil:
		// Its creator may be a concurrent call, or may have died before the fsync.
		return ignoreForeignDirectory(syncParent(parent))
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	if err := createDirectories(files, parent, syncParent); err != nil {
		return err
	}
	if err := files.Mkdir(directory); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncParent(parent)
}

// ignoreForeignDirectory filters the fsync error of a directory in which this
// user cannot have created anything, such as the parent of a mounted volume.
func ignoreForeignDirectory(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}

// CreateUnlinkedFile creates a file that has no name, so that closing it or a crash
// frees its space. It is in directory, or in os.TempDir if that is empty.
func CreateUnlinkedFile(files FS, directory, prefix string) (File, error) {
	file, err := createTemporaryFile(files, cmp.Or(directory, os.TempDir()), prefix)
	if err != nil {
		return nil, err
	}
	if err := files.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func createTemporaryFile(files FS, directory, prefix string) (File, error) {
	name := prefix + strconv.FormatInt(rand.Int64(), 10)
	return files.OpenFile(filepath.Join(directory, name), os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

// IgnoreUnsupported filters the error of a call that a file system need not support.
func IgnoreUnsupported(err error) error {
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
