package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

var errNoLocalState = fmt.Errorf("no files on this node lead to the position: %w", fs.ErrNotExist)

// localState is a view of files on this node. Close releases everything that it reads from.
type localState struct {
	*pagestore.View
	release func()
}

func (s localState) Close() error {
	defer s.release()
	return s.View.Close()
}

// OpenRetiredState returns position with every page checked, or fs.ErrNotExist if no retired files lead to it.
func (c *Copy) OpenRetiredState(ctx context.Context, position chain.Position) (backup.View, error) {
	return c.findLocalState(ctx, position, c.openReader, func(found localState) error {
		return writeView(ctx, found.View, io.Discard)
	})
}

// findSubstitute returns the first copy of position, on this node or another, for which accept succeeds.
func (c *Copy) findSubstitute(
	ctx context.Context, position chain.Position, accept func(pageSource) error, closedDirectories ...string,
) (source pageSource, err error) {
	source, err = c.findLocalState(ctx, position, c.openReader,
		func(found localState) error { return accept(found) }, closedDirectories...)
	if role := c.files.role.Load(); err != nil && role != nil && role.ListPeers != nil {
		for _, node := range role.ListPeers() {
			source = peerSource{options: c.options, node: node, request: PageRequest{Tenant: c.id, Position: position}}
			if accept(source) == nil {
				err = nil
				break
			}
		}
	}
	if err == nil {
		slog.Warn("a damaged backup's pages are read from another copy", "tenant_id", c.id)
		c.reportBackupDamage(nil)
	}
	return source, err
}

// findLocalState returns position as a standby, the retired files or those in closedDirectories give it. It writes
// to none of them. It skips a state for which accept fails on damage, and returns errNoLocalState if none is left.
func (c *Copy) findLocalState(
	ctx context.Context, position chain.Position, openReader readerFunc, accept func(localState) error,
	closedDirectories ...string,
) (localState, error) {
	retired, err := c.listRetired()
	if err != nil {
		return localState{}, err
	}
	states, err := c.listStates(append(retired, closedDirectories...)...)
	if err != nil {
		return localState{}, err
	}
	openers := []func() (localState, error){c.openStandbyState}
	for _, isSparse := range []bool{false, true} { // Sparse files depend on the store, so they go last.
		for _, held := range states {
			if held.isSparse == isSparse {
				openers = append(openers, func() (localState, error) { return c.openState(held) })
			}
		}
	}
	openers = append(openers, func() (localState, error) { return c.openHeldState(ctx, position.Txid) })
	for _, open := range openers {
		found, err := open()
		if err == nil {
			found, err = c.advanceState(ctx, found, position, openReader)
		}
		if err == nil {
			if err = accept(found); err == nil {
				return found, nil
			}
			_ = found.Close() // It only releases references.
		}
		if !IsUnusable(err) {
			return localState{}, err
		}
	}
	return localState{}, errNoLocalState
}

func (c *Copy) openStandbyState() (localState, error) {
	pages, err := c.OpenStandby()
	if err != nil || !pages.IsHydrated() {
		return localState{}, cmp.Or(err, errStaleFiles)
	}
	return localState{pages.BeginRead(), func() {}}, nil
}

// advanceState takes over start. It replays onto a temporary sparse page store whose base is start,
// so it needs space only for the pages that change, and checks the result against the checksum of position.
func (c *Copy) advanceState(
	ctx context.Context, start localState, position chain.Position, openReader readerFunc,
) (_ localState, err error) {
	if start.Position() == position {
		return start, nil
	}
	if start.Position().Txid >= position.Txid {
		return localState{}, errors.Join(errStaleFiles, start.Close())
	}
	// The log may have what the store has lost, but also void records.
	for _, log := range []*nodelog.TenantLog{c.getLog(), nil} {
		var pages *pagestore.Store
		directory := c.newTemporaryPath()
		if pages, err = c.openOverlay(directory, start.View); err == nil {
			if err = (replay{log, openReader, math.MaxInt32}).advancePages(ctx, pages, position); err == nil {
				return localState{pages.BeginRead(), func() {
					_, _ = pages.Close(), start.Close() // Neither writes anything.
					c.removeTemporaryPath(directory)
				}}, nil
			}
			_ = pages.Close() // It writes nothing.
		}
		if c.removeTemporaryPath(directory); !IsUnusable(err) {
			break
		}
	}
	return localState{}, errors.Join(err, start.Close())
}

func (c *Copy) openOverlay(directory string, start chain.PageSource) (*pagestore.Store, error) {
	if err := pagestore.InstallSparse(c.options.FS, directory, start.PageSize(), start.Position()); err != nil {
		return nil, err
	}
	return pagestore.Open(directory, pagestore.Options{
		FS: c.options.FS, Budget: c.options.PageBudget, Disk: c.options.DiskSpace, Owner: c.ReadShare(),
		OpenBase: func(context.Context, chain.Position) (chain.PageSource, error) { return overlayBase{start}, nil },

		DiscardsFetchedPages: true,
	})
}

// overlayBase keeps a view open when its overlay closes.
type overlayBase struct{ chain.PageSource }

// ReadPages gives damage a code, without which the overlay would report an outage.
func (b overlayBase) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	err := b.PageSource.ReadPages(ctx, firstPage, buffer)
	if errors.Is(err, pagestore.ErrDamaged) {
		return failure.Errorf(failure.ObjectCorrupt, "%w", err)
	}
	return err
}
