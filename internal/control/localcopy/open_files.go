package localcopy

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// openFiles is the one page store of a Copy. It stays open from a standby's or a claim's
// first step until the owner takes it, so its callbacks follow the latest Role.
type openFiles struct {
	role atomic.Pointer[Role]
	log  atomic.Pointer[nodelog.TenantLog]
	// sparsePages is the latest page store, closed or not, until it is hydrated or retired.
	sparsePages atomic.Pointer[pagestore.Store]
	// openedBase is the base that InstallLazily has opened, until the page store takes it.
	openedBase atomic.Pointer[restore.Pages]
	// absentSpace is the disk space of the pages that hydration will fetch.
	absentSpace atomic.Pointer[resource.Reservation]

	// mutex is held while the files are opened, closed or renamed.
	mutex contextutil.Mutex
	// pages is nil while the files are closed, or belong to the caller of Open.
	pages *pagestore.Store
}

// Append implements pagestore.Log.
func (f *openFiles) Append(record chain.Record) (chain.Time, error) {
	return f.log.Load().Append(record)
}

// WaitDurable implements pagestore.Log.
func (f *openFiles) WaitDurable(ctx context.Context, txid chain.Txid) error {
	return f.log.Load().WaitDurable(ctx, txid)
}

func (c *Copy) openFiles() (*pagestore.Store, error) {
	c.files.mutex.Lock()
	defer c.files.mutex.Unlock()
	return c.openFilesLocked()
}

func (c *Copy) openFilesLocked() (*pagestore.Store, error) {
	if c.files.pages != nil {
		return c.files.pages, nil
	}
	var opened atomic.Pointer[pagestore.Store]
	c.files.log.Store(c.getLog())
	pages, err := pagestore.Open(c.GetDirectory(), pagestore.Options{
		FS: c.options.FS, Log: &c.files, Budget: c.options.PageBudget, Disk: c.options.DiskSpace, Owner: c.ReadShare(),
		OnDamage: func(cause error) { c.reportDamage(opened.Load(), cause) },
		OpenBase: func(_ context.Context, position chain.Position) (chain.PageSource, error) {
			return newBase(c, opened.Load(), position), nil
		},
	})
	if err != nil {
		return nil, err
	}
	opened.Store(pages)
	if c.files.pages = pages; pages.IsHydrated() {
		c.files.sparsePages.Store(nil)
	} else {
		c.files.sparsePages.Store(pages)
	}
	return pages, nil
}

// reportDamage ignores a page store that no owner has: the call that met the damage returns it.
func (c *Copy) reportDamage(pages *pagestore.Store, cause error) {
	if role := c.files.role.Load(); pages != nil && role != nil && role.OnDamage != nil && c.getOpenPages() != pages {
		role.OnDamage(pages, cause)
	}
}

func (c *Copy) getOpenPages() *pagestore.Store {
	c.files.mutex.Lock()
	defer c.files.mutex.Unlock()
	return c.files.pages
}

// handOverFiles gives pages to the owner.
func (c *Copy) handOverFiles(pages *pagestore.Store) {
	c.files.mutex.Lock()
	defer c.files.mutex.Unlock()
	log := c.getLog()
	c.files.pages = nil
	c.files.log.Store(log)
	// Without a checkpoint of the transactions that the log lacks, a restart would depend on the backup.
	if _, isLogged := log.ReadRecords(pages.CheckpointedTxid(), pages.Position().Txid); !isLogged {
		c.options.Tasks.Go(func(ctx context.Context) { _ = pages.Checkpoint(ctx) }) // A later one covers them too.
	}
}

// IsStandby reports whether the files follow another node's tenant.
func (c *Copy) IsStandby() bool {
	_, err := c.options.FS.Stat(c.getPath(standbyMarker))
	return err == nil
}

// OpenStandby returns the page store of a standby, or else fs.ErrNotExist. It may be called
// at any time. The page store belongs to the Copy, and fails with pagestore.ErrClosed after Close.
func (c *Copy) OpenStandby() (*pagestore.Store, error) {
	c.files.mutex.Lock()
	defer c.files.mutex.Unlock()
	if !c.IsStandby() {
		return nil, fs.ErrNotExist
	}
	return c.openFilesLocked()
}

func (c *Copy) endStandby() error {
	c.files.mutex.Lock()
	defer c.files.mutex.Unlock()
	return c.removeMarker(standbyMarker)
}

// CheckpointAndClose frees the memory and descriptors of an idle standby.
func (c *Copy) CheckpointAndClose(ctx context.Context) error {
	pages := c.getOpenPages()
	if pages == nil {
		return nil
	}
	defer c.Close()
	return pages.Checkpoint(ctx)
}

// Close closes the files, unless they belong to the caller of Open. Any call opens them again.
func (c *Copy) Close() {
	c.files.mutex.Lock()
	defer c.files.mutex.Unlock()
	c.closeFilesLocked()
}

func (c *Copy) closeFilesLocked() {
	if c.files.pages != nil {
		_ = c.files.pages.Close() // It writes nothing.
		c.files.pages = nil
	}
	c.files.absentSpace.Swap(nil).Release()
	if unused := c.files.openedBase.Swap(nil); unused != nil {
		_ = unused.Close() // Nothing was written.
	}
}

// Hydrate fetches the absent pages of pages, which is this copy's page store. It hashes them within acquireCPU.
// Their reservation ends as they arrive, so onGrowth must account for the file.
func (c *Copy) Hydrate(
	ctx context.Context, pages *pagestore.Store, acquireCPU func(context.Context) (release func(), err error), onGrowth func(),
) error {
	space := c.files.absentSpace.Load()
	if space == nil {
		space = c.options.DiskSpace.NewReservation(c.ReadShare())
		c.files.absentSpace.Swap(space).Release()
	}
	// A fork that was shared was admitted without this space. Beyond the limit, it would refuse every tenant's writes.
	if err := space.ResizeWithPriority(resource.High, c.MeasureAbsentPages()); err != nil {
		return err
	}
	err := pages.HydrateWithProgress(ctx, func(ctx context.Context, byteCount int) (func(), error) {
		defer space.Shrink(int64(byteCount)) // The page store reserves what it writes.
		return acquireCPU(ctx)
	}, onGrowth)
	if err == nil || errors.Is(err, pagestore.ErrClosed) || errors.Is(err, context.Canceled) {
		space.Release()
	} else if errors.Is(err, pagestore.ErrDamaged) && c.getOpenPages() == pages {
		c.Close() // A claim must not take over a page store that has already reported its damage.
	}
	return err
}

// IsHydrated is false if the files had absent pages when they were last open.
func (c *Copy) IsHydrated() bool {
	pages := c.files.sparsePages.Load()
	if pages != nil && !pages.IsHydrated() {
		return false
	}
	c.files.sparsePages.CompareAndSwap(pages, nil)
	return true
}

// MeasureAbsentPages returns the size in bytes of the pages that hydration must still fetch.
func (c *Copy) MeasureAbsentPages() int64 {
	if pages := c.files.sparsePages.Load(); pages != nil {
		return int64(pages.GetHydration().AbsentCount) * int64(pages.PageSize())
	}
	return 0
}
