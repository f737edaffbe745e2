package datadir

import (
	"errors"
	"os"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	reserveFileName = "ballast"
	// reserveFileSize covers the first log files of a new epoch and of two replica copies.
	reserveFileSize = 12 << 20
)

// AdjustReserveFile holds disk space while there is plenty, and frees it when the
// disk is full, so that the node can still open an epoch and serve reads.
func AdjustReserveFile(files vfs.FS, directory string) error {
	path := filepath.Join(directory, reserveFileName)
	freeBytes, err := files.ReadFreeBytes(directory)
	switch {
	case err != nil:
		return err
	case freeBytes < reserveFileSize:
		return files.RemoveAll(path)
	case freeBytes < 8*reserveFileSize:
		return nil
	}
	file, err := files.OpenFile(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	return errors.Join(vfs.IgnoreUnsupported(file.Allocate(vfs.KeepSize, 0, reserveFileSize)), file.Close())
}
