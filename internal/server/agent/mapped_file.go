package agent

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// mappedFile is a file that only grows, and that holds no descriptor.
type mappedFile struct {
	path string
	data []byte
}

// reserve maps the whole file, and allocates at least size bytes, so that a full disk gives an error instead of SIGBUS.
func (m *mappedFile) reserve(size int) (err error) {
	if size <= len(m.data) {
		return nil
	}
	file, err := os.OpenFile(m.path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size = max(int(info.Size()), (size+size/4+os.Getpagesize())&^(os.Getpagesize()-1))
	if err = unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); errors.Is(err, unix.EOPNOTSUPP) {
		err = file.Truncate(int64(size))
	}
	if err != nil {
		return &fs.PathError{Op: "allocate", Path: m.path, Err: err}
	}
	data, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return &fs.PathError{Op: "mmap", Path: m.path, Err: err}
	}
	err = m.close()
	m.data = data
	return err
}

func (m *mappedFile) close() error {
	data := m.data
	if m.data = nil; data == nil {
		return nil
	}
	return unix.Munmap(data)
}
