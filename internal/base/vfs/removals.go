package vfs

import (
	"errors"
	"io/fs"
)

// SyncRemovals makes the earlier removals from each of directories durable. A directory may be absent.
func SyncRemovals(files FS, directories ...string) error {
	for _, directory := range directories {
		if err := files.Sync(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
