package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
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
	return c.setAsideRecords(ctx, gap.Parent.Txid, last)
}

// setAsideUnconfirmedRecords copies the records up to head that damage kept from being confirmed to SalvagedDirectory.
// They may be on the chain, and then they are the only copy of their txids.
func (c *localCopy) setAsideUnconfirmedRecords(ctx context.Context, confirmed confirmedRecords, head chain.Position) error {
	last, hasRecords := c.getLog().ReadLastPosition(head.Txid)
	after := cmp.Or(confirmed.last, &chain.Position{}).Txid
	if confirmed.damage == nil || !hasRecords || last.Txid <= after {
		return nil
	}
	return c.setAsideRecords(ctx, after, last)
}

// setAsideRecords copies the records above after to a directory that is named after last, unless that exists.
func (c *localCopy) setAsideRecords(ctx context.Context, after chain.Txid, last chain.Position) error {
	files, dataDirectory := c.host.FS, c.host.Config.DataDir
	name := fmt.Sprintf("%s-%d-%d.records", c.id, last.Txid, int64(last.Time))
	directory := filepath.Join(dataDirectory, SalvagedDirectory)
	path, temporary := filepath.Join(directory, name), filepath.Join(dataDirectory, TemporaryDirectory, name)
	if _, err := files.Stat(path); err == nil {
		return files.Sync(directory) // An earlier call may have failed after its rename.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := c.getLog().ExportRecords(ctx, temporary, after); err != nil {
		return errors.Join(fmt.Errorf("copy the records of tenant %s: %w", c.id, err), files.RemoveAll(temporary))
	}
	if err := vfs.CreateDirectory(files, directory); err != nil {
		return err
	}
	slog.Error("log records hold commits that the backup lacks, and are set aside",
		"tenant_id", c.id, "last_txid", last.Txid, "path", path)
	return errors.Join(files.Rename(temporary, path), files.Sync(directory))
}

// setAsideUniqueFiles moves each state of the files that the backup lacks to SalvagedDirectory.
// The caller has read head back.
func (c *localCopy) setAsideUniqueFiles(ctx context.Context, head chain.Position) error {
	if err := c.removeViews(ctx); err != nil {
		return err
	}
	position, state, err := c.compareWithBackup(ctx, head)
	if err != nil || state != lifecycle.CopyUnique {
		return err
	}
	return c.setAsideFiles(position.Txid)
}

// copyCheckpoint copies the database file of pages, to which nothing was applied, to SalvagedDirectory.
// The name ends with its checksum, so that a load that fails repeatedly leaves one copy.
func (c *localCopy) copyCheckpoint(ctx context.Context, pages *pagestore.Store) error {
	if err := pages.Verify(ctx); errors.Is(err, pagestore.ErrDamaged) {
		return nil // A damaged file is no copy.
	} else if err != nil {
		return err
	}
	path, err := c.prepareSalvagePathWithSuffix(pages.Position().Txid, pages.Position().Checksum.String())
	if err != nil {
		return err
	}
	source, err := vfs.Open(c.host.FS, c.getPath(pagestore.DatabaseFileName))
	if err != nil {
		return err
	}
	defer source.Close()
	return vfs.ReplaceFile(c.host.FS, path, func(file vfs.File) error {
		_, err := io.Copy(file, source)
		return err
	})
}

// removeViews leaves the checkpoint as the only state of the files. It must precede their deletion, replacement
// or setting aside, since a snapshot view shares pages with the database file.
func (c *localCopy) removeViews(ctx context.Context) error {
	pages, err := c.openPages()
	if needsRestore(err) {
		return nil
	} else if err != nil {
		return err
	}
	names := pages.SnapshotViewNames()
	err = pages.Close()
	for _, name := range names {
		err = errors.Join(err, c.removeView(ctx, name))
	}
	return err
}

// removeView opens the files for one view, because a damaged page fails the whole page store.
func (c *localCopy) removeView(ctx context.Context, name string) error {
	pages, err := c.openPages()
	if err != nil {
		return err
	}
	if err = c.setAsideUniqueView(ctx, pages, name); err == nil {
		err = pages.RemoveSnapshotView(name)
	}
	closeErr := pages.Close()
	if errors.Is(err, pagestore.ErrDamaged) {
		return nil // A damaged view is no copy.
	}
	return errors.Join(err, closeErr)
}

// setAsideUniqueView writes the snapshot view name to SalvagedDirectory if neither the checkpoint
// nor the backup has its state.
func (c *localCopy) setAsideUniqueView(ctx context.Context, pages *pagestore.Store, name string) error {
	view, err := pages.OpenSnapshotView(name)
	if err != nil {
		return err
	}
	defer view.Close()
	position := view.Position()
	if position == pages.Position() {
		return nil
	}
	if state, err := c.classifyPosition(ctx, position); err != nil || state != lifecycle.CopyUnique {
		return err
	}
	path, err := c.prepareSalvagePath(position.Txid)
	if err != nil {
		return err
	}
	err = vfs.ReplaceFile(c.host.FS, path, func(file vfs.File) (err error) {
		page := make([]byte, view.PageSize())
		for number := uint32(1); err == nil && number <= position.PageCount; number++ {
			if err = view.ReadPages(ctx, number, page); err == nil {
				_, err = file.Write(page)
			}
		}
		return err
	})
	if errors.Is(err, pagestore.ErrDamaged) {
		return nil // A damaged view is no copy.
	}
	return err
}
