package node

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/base/fsutil"
)

const (
	ballastFileName = "ballast"
	// ballastSize covers the first log files of a new epoch and of two replica copies.
	ballastSize = 12 << 20
)

// adjustBallast holds disk space while there is plenty, and frees it when the
// disk is full, so that the node can still open an epoch and serve reads.
func adjustBallast(directory string) error {
	path := filepath.Join(directory, ballastFileName)
	freeBytes, err := fsutil.ReadFreeBytes(directory)
	switch {
	case err != nil:
		return err
	case freeBytes < ballastSize:
		return os.RemoveAll(path)
	case freeBytes < 8*ballastSize:
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, ballastSize), file.Close())
}
