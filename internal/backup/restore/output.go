package restore

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/google/renameio/v2"

	"bilberry.dev/bilberry/internal/base/fsutil"
)

// writeFile lets produce fill a temporary file of size bytes, and renames it to
// path once it is durable. After an error no temporary file remains.
func writeFile(ctx context.Context, path string, size int64, produce func(writeFunc) error) error {
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithPermissions(0o600))
	if err != nil {
		return fmt.Errorf("create output file %s: %w", path, err)
	}
	defer func() { _ = file.Cleanup() }()
	if err := file.Truncate(size); err != nil {
		return err
	}
	if err := fillFile(file.File, size, produce); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fsutil.Sync(directory)
}
