package restore

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// minDirectSize is the file size in bytes from which writes bypass the page cache.
// Buffered writes to one file are serialised by its inode lock; direct ones are not.
const minDirectSize = 64 << 20

// fillFile lets produce write file, which has size bytes. The caller syncs it.
func fillFile(file *os.File, size int64, produce func(writeFunc) error) error {
	writeBuffered := func(pages []byte, offset int64) error {
		_, err := file.WriteAt(pages, offset)
		// The disk writes this range while later ones download. The final fsync reports its errors.
		_ = unix.SyncFileRange(int(file.Fd()), offset, int64(len(pages)), unix.SYNC_FILE_RANGE_WRITE)
		return err
	}
	if size < minDirectSize {
		return produce(writeBuffered)
	}
	// Direct writes are concurrent only within allocated blocks. They are correct without them.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, size); errors.Is(err, unix.ENOSPC) {
		return &fs.PathError{Op: "fallocate", Path: file.Name(), Err: err}
	}
	direct, err := os.OpenFile(file.Name(), os.O_WRONLY|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) {
		return produce(writeBuffered) // The file system has no direct I/O.
	} else if err != nil {
		return err
	}
	defer direct.Close()
	return produce(func(pages []byte, offset int64) error {
		if _, err := direct.WriteAt(pages, offset); !errors.Is(err, unix.EINVAL) {
			return err
		}
		return writeBuffered(pages, offset) // The last range is not a multiple of the sector size.
	})
}
