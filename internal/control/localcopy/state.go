package localcopy

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

const copyBufferBytes = 1 << 20

// state is one whole database that the files in a directory hold.
type state struct {
	directory string
	// view names a snapshot view. It is empty for the checkpoint.
	view     string
	position chain.Position
}

// listRetired returns the tenant's retired directories of database files.
func (c *Copy) listRetired() ([]string, error) {
	paths, err := listPaths(c.options.FS, c.options.Config.DataDir, retiredDirectory)
	return slices.DeleteFunc(paths, func(path string) bool {
		id, _ := parseTenantID(path)
		return id != c.id || filepath.Ext(path) == recordsExtension
	}), err
}

// readStates returns the states in directory. Files that do not open have none. The caller holds retiredMutex.
func (c *Copy) readStates(directory string) ([]state, error) {
	pages, err := c.openDirectory(directory)
	if IsUnusable(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer pages.Close()
	states := []state{{directory: directory, position: pages.Position()}}
	for _, name := range pages.SnapshotViewNames() {
		view, err := pages.OpenSnapshotView(name)
		if err != nil {
			return nil, err
		}
		if view.Position() != pages.Position() {
			states = append(states, state{directory, name, view.Position()})
		}
		_ = view.Close() // It only releases a reference.
	}
	return states, nil
}

// listStates returns the states in directories, latest first.
func (c *Copy) listStates(directories ...string) (states []state, err error) {
	c.disk.retiredMutex.Lock()
	defer c.disk.retiredMutex.Unlock()
	for _, directory := range directories {
		found, err := c.readStates(directory)
		if err != nil {
			return nil, err
		}
		states = append(states, found...)
	}
	slices.SortStableFunc(states, func(a, b state) int { return cmp.Compare(b.position.Txid, a.position.Txid) })
	return states, nil
}

// withState calls read with the pages of source.
func (c *Copy) withState(source state, read func(*pagestore.View) error) error {
	c.disk.retiredMutex.Lock()
	pages, err := c.openDirectory(source.directory)
	c.disk.retiredMutex.Unlock()
	if err != nil {
		return err
	}
	defer pages.Close()
	view := pages.BeginRead()
	if source.view != "" {
		if view, err = pages.OpenSnapshotView(source.view); err != nil {
			return err
		}
	}
	return read(view)
}

// writeView writes every page of view, each checked against its hash, to output.
func writeView(ctx context.Context, view *pagestore.View, output io.Writer) error {
	pageSize, buffer := int64(view.PageSize()), make([]byte, copyBufferBytes)
	size := int64(view.Position().PageCount) * pageSize
	for offset := int64(0); offset < size; offset += copyBufferBytes {
		pages := buffer[:min(copyBufferBytes, size-offset)]
		if err := cmp.Or(ctx.Err(), view.ReadPages(ctx, uint32(offset/pageSize)+1, pages)); err != nil {
			return err
		}
		if _, err := output.Write(pages); err != nil {
			return err
		}
		progress.Report(ctx, "copy", offset, size)
	}
	return nil
}

// withClone calls use with a temporary directory that has a page store with the state of view.
func (c *Copy) withClone(ctx context.Context, view *pagestore.View, use func(directory string) error) error {
	position := view.Position()
	return c.withStagingDirectory(position, view.PageSize(), func(files vfs.FS, directory string) error {
		path := filepath.Join(directory, stagedFileName)
		err := vfs.ReplaceFile(files, path, func(file vfs.File) error { return writeView(ctx, view, file) })
		if err != nil {
			return err
		}
		if _, err := pagestore.Install(ctx, c.options.FS, directory, path, position.Txid, position.Time); err != nil {
			return err
		}
		return use(directory)
	})
}

// installFromLocalState is the only way to head once a restore has failed with backupDamage. It replays a clone,
// so the state stays. If no state leads to head, it returns backupDamage, from which a verification records the loss.
func (c *Copy) installFromLocalState(ctx context.Context, head chain.Position, role Role, backupDamage error) error {
	directories, err := c.listRetired()
	if err != nil {
		return err
	}
	states, err := c.listStates(append(directories, c.GetDirectory())...)
	if err != nil {
		return err
	}
	for _, base := range states {
		if base.position.Txid > head.Txid {
			continue
		}
		err := c.withState(base, func(view *pagestore.View) error {
			return c.withClone(ctx, view, func(directory string) error { return c.installClone(ctx, directory, head, role) })
		})
		if !IsUnusable(err) {
			return err
		}
		slog.Warn("local files cannot replace a damaged backup", "path", base.directory, "error", err)
	}
	return backupDamage
}

func (c *Copy) installClone(ctx context.Context, directory string, head chain.Position, role Role) error {
	pages, err := c.openDirectory(directory)
	if err != nil {
		return err
	}
	if err = (replay{c.getLog(), role.OpenReader, math.MaxInt32}).advancePages(ctx, pages, head); err == nil {
		err = pages.Checkpoint(ctx)
	}
	if err = errors.Join(err, pages.Close()); err != nil {
		return err
	}
	return c.InstallPosition(ctx, filepath.Join(directory, pagestore.DatabaseFileName), head)
}
