package tenant

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// ListSalvagedPaths returns the entries of SalvagedDirectory, which stay until an operator removes them.
func ListSalvagedPaths(files vfs.FS, dataDirectory string) (paths []string, err error) {
	directory := filepath.Join(dataDirectory, SalvagedDirectory)
	entries, err := files.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		paths = append(paths, filepath.Join(directory, entry.Name()))
	}
	return paths, err
}

// setAsideRetiredRecords copies the records in a gap of current, whose chain ends at head, to SalvagedDirectory.
// They were published in a pack that is lost, so they lie below the seal, where the quarantine does not look.
func (c *localCopy) setAsideRetiredRecords(ctx context.Context, current *manifest.Manifest, head chain.Position) error {
	last, hasRecords := c.getLog().ReadLastPosition(head.Txid)
	gap, isRetired := current.FindGap(last.Txid-1, last.Txid)
	if !hasRecords || !isRetired {
		return nil
	}
	files, dataDirectory := c.host.FS, c.host.Config.DataDir
	name := fmt.Sprintf("%s-%d-%d.records", c.id, last.Txid, int64(last.Time))
	directory := filepath.Join(dataDirectory, SalvagedDirectory)
	path, temporary := filepath.Join(directory, name), filepath.Join(dataDirectory, TemporaryDirectory, name)
	if _, err := files.Stat(path); err == nil {
		return files.Sync(directory) // An earlier call may have failed after its rename.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := c.getLog().ExportRecords(ctx, temporary, gap.Parent.Txid); err != nil {
		return errors.Join(fmt.Errorf("copy the retired records of tenant %s: %w", c.id, err), files.RemoveAll(temporary))
	}
	if err := vfs.CreateDirectory(files, directory); err != nil {
		return err
	}
	slog.Error("log records hold commits that an accepted loss retired, and are set aside",
		"tenant_id", c.id, "last_txid", last.Txid, "path", path)
	return errors.Join(files.Rename(temporary, path), files.Sync(directory))
}
