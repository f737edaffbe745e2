package vfs

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system.
var OS FS = osFS{}

type osFS struct{}

func (osFS) OpenFile(path string, flag int) (File, error) {
	file, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	return &osFile{File: file}, nil
}

func (osFS) Stat(path string) (fs.FileInfo, error)      { return os.Stat(path) }
func (osFS) ReadDir(path string) ([]fs.DirEntry, error) { return os.ReadDir(path) }
func (osFS) Mkdir(path string) error                    { return os.Mkdir(path, 0o700) }
func (osFS) Rename(oldPath, newPath string) error       { return os.Rename(oldPath, newPath) }
func (osFS) Remove(path string) error                   { return os.Remove(path) }
func (osFS) RemoveAll(path string) error                { return os.RemoveAll(path) }

func (osFS) Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) ReadFreeBytes(path string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	// Bsize is the preferred transfer size, which on virtiofs and some FUSE file systems is far above the unit.
	return int64(status.Bavail) * status.Frsize, nil
}

type osFile struct {
	*os.File
	isLocked atomic.Bool
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) SyncData() error { return f.runSyscall("fdatasync", unix.Fdatasync) }

var (
	allocateFlags  = [...]uint32{ExtendSize: 0, KeepSize: unix.FALLOC_FL_KEEP_SIZE}
	writebackFlags = [...]int{NoWait: 0, WaitBefore: unix.SYNC_FILE_RANGE_WAIT_BEFORE, WaitAfter: unix.SYNC_FILE_RANGE_WAIT_AFTER}
)

func (f *osFile) Allocate(mode AllocateMode, offset, length int64) error {
	return f.runSyscall("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, allocateFlags[mode], offset, length)
	})
}

func (f *osFile) Writeback(mode WritebackMode, offset, length int64) error {
	return f.runSyscall("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE|writebackFlags[mode])
	})
}

func (f *osFile) TryLock() error {
	err := f.runSyscall("flock", func(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) })
	if err == nil {
		f.isLocked.Store(true)
	}
	return err
}

// Close unlocks explicitly, because a child process shares the lock between its fork and its exec.
func (f *osFile) Close() error {
	if !f.isLocked.Swap(false) {
		return f.File.Close()
	}
	err := f.runSyscall("flock", func(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_UN) })
	return errors.Join(err, f.File.Close())
}

func (f *osFile) runSyscall(name string, call func(descriptor int) error) error {
	err := call(int(f.Fd()))
	for errors.Is(err, unix.EINTR) {
		err = call(int(f.Fd()))
	}
	if err != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: err}
	}
	return nil
}
