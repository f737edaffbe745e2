package localcopy

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

const copyBufferBytes = 1 << 20

// state is one database that the files in a directory hold.
type state struct {
	directory string
	// view names a snapshot view. It is empty for the checkpoint.
	view     string
	position chain.Position
	isSparse bool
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
	states := []state{{directory, "", pages.Position(), !pages.IsHydrated()}}
	for _, name := range pages.SnapshotViewNames() {
		view, err := pages.OpenSnapshotView(name)
		if err != nil {
			return nil, err
		}
		if view.Position() != pages.Position() {
			states = append(states, state{directory, name, view.Position(), !pages.IsHydrated()})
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

// openState reads the absent pages of sparse files from the store. Their present pages may be those that it has lost.
func (c *Copy) openState(source state) (localState, error) {
	pages, view, err := c.openStateFiles(source)
	if err != nil {
		return localState{}, err
	}
	return localState{view, func() { _ = pages.Close() }}, nil // Closing writes nothing.
}

func (c *Copy) openStateFiles(source state) (*pagestore.Store, *pagestore.View, error) {
	c.disk.retiredMutex.Lock()
	defer c.disk.retiredMutex.Unlock()
	pages, err := c.openDirectory(source.directory)
	if err != nil {
		return nil, nil, err
	}
	if source.view == "" {
		return pages, pages.BeginRead(), nil
	}
	view, err := pages.OpenSnapshotView(source.view)
	if err != nil {
		return nil, nil, errors.Join(err, pages.Close())
	}
	return pages, view, nil
}

// writeView writes every page of view, each checked against its hash, to output.
func writeView(ctx context.Context, view *pagestore.View, output io.Writer) error {
	return writePages(ctx, view, view.Position().PageCount, view.PageSize(), output)
}

func writePages(ctx context.Context, source pageSource, pageCount uint32, pageSize int, output io.Writer) error {
	size, buffer := int64(pageCount)*int64(pageSize), make([]byte, copyBufferBytes)
	for offset := int64(0); offset < size; offset += copyBufferBytes {
		pages := buffer[:min(copyBufferBytes, size-offset)]
		if err := cmp.Or(ctx.Err(), source.ReadPages(ctx, uint32(offset/int64(pageSize))+1, pages)); err != nil {
			return err
		}
		if _, err := output.Write(pages); err != nil {
			return err
		}
		progress.Report(ctx, "copy", offset, size)
	}
	return nil
}
