package pagestore

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

func (f osFile) Allocate(offset, length int64) error {
	return f.callOptionalSyscall("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

func (f osFile) StartWriteback() error {
	return f.callOptionalSyscall("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	})
}

// callOptionalSyscall runs a system call that a file system need not support.
func (f osFile) callOptionalSyscall(name string, call func(descriptor int) error) error {
	err := call(int(f.Fd()))
	for errors.Is(err, unix.EINTR) {
		err = call(int(f.Fd()))
	}
	if err == nil || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return &fs.PathError{Op: name, Path: f.Name(), Err: err}
}
