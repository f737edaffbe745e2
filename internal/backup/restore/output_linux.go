package restore

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// minDirectSize is the file size in bytes from which writes bypass the page cache.
// Buffered writes to one file are serialised by its inode lock; direct ones are not.
const minDirectSize = 64 << 20

// fillFile lets produce write file, which has size bytes. The caller syncs it.
func fillFile(files vfs.FS, file vfs.File, size int64, produce func(writeFunc) error) error {
	writeBuffered := func(pages []byte, offset int64) error {
		_, err := file.WriteAt(pages, offset)
		// The disk writes this range while later ones download. The final fsync reports its errors.
		_ = file.Writeback(vfs.NoWait, offset, int64(len(pages)))
		return err
	}
	if size < minDirectSize {
		return produce(writeBuffered)
	}
	// Direct writes are concurrent only within allocated blocks. They are correct without them.
	if err := file.Allocate(vfs.ExtendSize, 0, size); IsSpaceError(err) {
		return err
	}
	direct, err := files.OpenFile(file.Name(), os.O_WRONLY|unix.O_DIRECT)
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
