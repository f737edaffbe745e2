package restore

import (
	"context"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// writeFile lets produce fill a temporary file of size bytes, and renames it to
// path once it is durable. After an error no temporary file remains.
func writeFile(ctx context.Context, files vfs.FS, path string, size int64, produce func(writeFunc) error) error {
	return vfs.ReplaceOutputFile(files, path, func(file vfs.File) error {
		if err := file.Truncate(size); err != nil {
			return err
		}
		if err := fillFile(files, file, size, produce); err != nil {
			return err
		}
		return ctx.Err()
	})
}
