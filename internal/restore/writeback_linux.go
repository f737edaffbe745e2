package restore

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback makes the disk write a range while later ranges download.
func startWriteback(file *os.File, offset, size int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, size, unix.SYNC_FILE_RANGE_WRITE) // The final fsync reports write errors.
}
