package localcopy

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

type pageSource interface {
	ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error
	Close() error
}

// lazySource opens a pageSource at its first use.
type lazySource struct {
	lock     *semaphore.Weighted
	source   pageSource
	isClosed bool
}

func newLazySource() *lazySource { return &lazySource{lock: semaphore.NewWeighted(1)} }

func (s *lazySource) obtainSource(ctx context.Context, open func() (pageSource, error)) (pageSource, error) {
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.lock.Release(1)
	if s.isClosed {
		return nil, pagestore.ErrClosed
	}
	if s.source == nil {
		opened, err := open()
		if err != nil {
			return nil, err
		}
		s.source = opened
	}
	return s.source, nil
}

// discardSource closes failed, which is comparable, so that the next use opens another source.
func (s *lazySource) discardSource(failed pageSource) {
	_ = s.lock.Acquire(context.Background(), 1) // It fails only if its context ends.
	defer s.lock.Release(1)
	if s.source == failed {
		s.source = nil
		_ = failed.Close() // Nothing was written.
	}
}

func (s *lazySource) closeSource() error {
	_ = s.lock.Acquire(context.Background(), 1) // It fails only if its context ends.
	defer s.lock.Release(1)
	source := s.source
	if s.source, s.isClosed = nil, true; source == nil {
		return nil
	}
	return source.Close()
}

// base provides the absent pages of sparse files: from the store or,
// where that is damaged, from a retired copy on this node or a copy on another.
type base struct {
	copy     *Copy
	pages    *pagestore.Store
	position chain.Position
	backup   *lazySource
	// substitute is not nil from the damage until the substitute fails too.
	substitute atomic.Pointer[lazySource]
}

func newBase(owner *Copy, pages *pagestore.Store, position chain.Position) *base {
	return &base{copy: owner, pages: pages, position: position, backup: newLazySource()}
}

func (b *base) Position() chain.Position { return b.position }

func (b *base) PageSize() int { return b.pages.PageSize() }

func (b *base) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	// A read of a damaged backup tries every path before it fails, so a substitute goes first.
	if b.substitute.Load() != nil && b.readSubstitute(ctx, firstPage, buffer, new(bool)) == nil {
		return nil
	}
	err := b.readBackup(ctx, firstPage, buffer)
	if failure.CodeOf(err) == failure.PointExpired && !errors.Is(err, restore.ErrTenantExpired) {
		// Only files that stayed closed for the whole retention period outlive their base. A rebuild gives them a later one.
		go b.copy.reportDamage(b.pages, err)
	}
	if !failure.IsDamage(err) {
		return err
	}
	b.substitute.CompareAndSwap(nil, newLazySource())
	hasCandidate := false
	if b.readSubstitute(ctx, firstPage, buffer, &hasCandidate) == nil {
		return nil
	}
	// Sparse copies may have the pages between them, although none has them all.
	halfCount := len(buffer) / b.PageSize() / 2
	if !hasCandidate || halfCount == 0 || ctx.Err() != nil {
		return cmp.Or(ctx.Err(), err)
	}
	if err := b.ReadPages(ctx, firstPage, buffer[:halfCount*b.PageSize()]); err != nil {
		return err
	}
	return b.ReadPages(ctx, firstPage+uint32(halfCount), buffer[halfCount*b.PageSize():])
}

// ReadCachedPage implements chain.PageCache.
func (b *base) ReadCachedPage(number uint32, page []byte) bool {
	if !b.backup.lock.TryAcquire(1) {
		return false
	}
	cache, ok := b.backup.source.(chain.PageCache)
	b.backup.lock.Release(1)
	return ok && cache.ReadCachedPage(number, page)
}

func (b *base) readBackup(ctx context.Context, firstPage uint32, buffer []byte) error {
	source, err := b.backup.obtainSource(ctx, func() (pageSource, error) {
		if opened := b.copy.files.openedBase.Swap(nil); opened != nil {
			return opened, nil
		}
		reader, err := b.copy.openReader(ctx, b.position.Txid)
		if err != nil {
			return nil, err
		}
		options := b.copy.buildPageOptions()
		options.MayRestoreFully = true
		return reader.OpenPages(ctx, b.position, options)
	})
	if err != nil {
		return err
	}
	return source.ReadPages(ctx, firstPage, buffer)
}

// readSubstitute sets hasCandidate if it has asked a copy that was reachable.
func (b *base) readSubstitute(ctx context.Context, firstPage uint32, buffer []byte, hasCandidate *bool) error {
	substitute := b.substitute.Load()
	if substitute == nil {
		return errNoLocalState
	}
	source, err := substitute.obtainSource(ctx, func() (pageSource, error) {
		return b.copy.findSubstitute(ctx, b.position, func(source pageSource) error {
			err := source.ReadPages(ctx, firstPage, buffer)
			*hasCandidate = *hasCandidate || failure.CodeOf(err) != failure.Unavailable
			return err
		})
	})
	if err == nil {
		err = source.ReadPages(ctx, firstPage, buffer)
	}
	if err != nil && ctx.Err() == nil && b.substitute.CompareAndSwap(substitute, nil) {
		return errors.Join(err, substitute.closeSource())
	}
	return err
}

func (b *base) Close() error {
	err := b.backup.closeSource()
	if substitute := b.substitute.Load(); substitute != nil {
		err = errors.Join(err, substitute.closeSource())
	}
	return err
}

// openStoredBase is the base of files that are only read. It has no substitute, since those files may be one.
func (c *Copy) openStoredBase(ctx context.Context, position chain.Position) (chain.PageSource, error) {
	reader, err := c.openLatestReader(ctx, position.Txid)
	if err != nil {
		return nil, err
	}
	if reader.Manifest().IsBeforeHistory(position.Txid) {
		// The page store would report any other code as an outage, which ends the search for a substitute.
		return nil, failure.Errorf(failure.ObjectMissing, "txid %d of tenant %s has expired", position.Txid, c.id)
	}
	options := c.buildPageOptions()
	options.MayRestoreFully = true
	return reader.OpenPages(ctx, position, options)
}

// openReader serves a standby too, which may have no Role after a restart.
func (c *Copy) openReader(ctx context.Context, txid chain.Txid) (*restore.Reader, error) {
	if role := c.files.role.Load(); role != nil {
		return role.OpenReader(ctx, txid)
	}
	return c.openLatestReader(ctx, txid)
}

func (c *Copy) openLatestReader(ctx context.Context, txid chain.Txid) (*restore.Reader, error) {
	reader, err := restore.Open(ctx, c.options.Store, c.id)
	if err != nil {
		return nil, err
	}
	return reader.SelectHistoryOf(txid), nil
}

func (c *Copy) reportBackupDamage(err error, bypassed ...manifest.Damage) {
	if role := c.files.role.Load(); role != nil && role.OnBackupDamage != nil {
		role.OnBackupDamage(err, bypassed...)
	}
}

func (c *Copy) buildPageOptions() restore.PageOptions {
	return restore.PageOptions{Cache: c.options.BlockCache, OnDamage: c.reportBackupDamage, Options: restore.Options{
		FS: resource.ScratchFS{
			FS: c.options.FS, Pool: c.options.DiskSpace, Owner: c.ReadShare(), Priority: resource.High,
		},
		TempDirectory: filepath.Join(c.options.Config.DataDir, TemporaryDirectory),
		Budget:        c.options.RestoreBudget, IgnoreRetention: true,
	}}
}
