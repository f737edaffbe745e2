package pagestore

import (
	"context"
	"fmt"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	// baseCacheSize is the number of slots in a transaction's cache of base pages.
	baseCacheSize = 32
	// maxPooledMapSize keeps small transactions from iterating over a map that a large one grew.
	maxPooledMapSize = 64
)

// workspace is the reusable memory of a Transaction.
type workspace struct {
	overlay overlay
	encoder pageEncoder
	records recordWriter
	// baseCache holds recently read base pages by page number modulo its size, so
	// that Commit rarely reads a previous image from disk again.
	baseCache [baseCacheSize]block
	scratch   block
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

var zeroPage [65536]byte

// Transaction is the single writer of a Store. It is not safe for concurrent
// use. Its changes are private until Commit, and spill to disk when large.
//
// It behaves like a file: a page that comes into existence without being
// written is zero. SQLite leaves such holes at the lock-byte page and at pages
// that it allocates and frees within one transaction.
type Transaction struct {
	store     *Store
	base      *viewState
	work      *workspace // nil once the transaction has ended
	pageCount uint32
	// retainedCount is the lowest pageCount so far. Base pages above it were truncated.
	retainedCount        uint32
	writeCount           int
	isDeleting, isReplay bool
	capturedTime         chain.Time
	changes              string
	// trial is nil unless BeginTrial has started the transaction.
	trial *trialSpace
}

// BeginWrite waits for the write lock, in FIFO order, and returns a Transaction
// on the last committed state. It also waits while checkpoints cannot keep up,
// and returns their error if they fail. ctx applies only to the waiting.
func (s *Store) BeginWrite(ctx context.Context) (*Transaction, error) {
	if s.isReadOnly() {
		return nil, errReadOnly
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	select {
	case s.writeLock <- struct{}{}:
	case <-s.lifetime.Done():
		return nil, ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := s.waitForCapacity(ctx); err != nil {
		<-s.writeLock
		return nil, err
	}
	return s.newTransaction(s.acquireState()), nil
}

// newTransaction takes over a reference to base.
func (s *Store) newTransaction(base *viewState) *Transaction {
	work := workspacePool.Get().(*workspace)
	if work.overlay.pages == nil {
		work.overlay.pages = make(map[uint32]*version)
	}
	return &Transaction{store: s, base: base, work: work, pageCount: base.position.PageCount, retainedCount: base.position.PageCount}
}

// Base returns the position on which t started.
func (t *Transaction) Base() chain.Position { return t.base.position }

// PageCount returns the size of the database, including t's changes.
func (t *Transaction) PageCount() uint32 { return t.pageCount }

func (t *Transaction) checkAccess(page, lastPage uint32, buffer []byte) error {
	if t.work == nil || t.store.lifetime.Err() != nil {
		return ErrClosed
	}
	if page == 0 || page > lastPage || len(buffer) != t.store.pageSize {
		return fmt.Errorf("%w: %d bytes at page %d, expected %d bytes at a page from 1 to %d", ErrPageRange, len(buffer), page, t.store.pageSize, lastPage)
	}
	return nil
}

// ReadPage copies the 1-based page, including t's changes, to buffer.
func (t *Transaction) ReadPage(ctx context.Context, page uint32, buffer []byte) error {
	if err := t.checkAccess(page, t.pageCount, buffer); err != nil {
		return err
	}
	changes := &t.work.overlay
	switch written := changes.pages[page]; {
	case written != nil:
		copy(buffer, written.data)
	case changes.spilledPages.hasPage(page):
		t.work.scratch.resetRun(pageRun{first: page, count: 1}, len(buffer))
		if err := changes.spill.readBlock(t.work.scratch); err != nil {
			return t.store.reportDamage(err)
		}
		copy(buffer, t.work.scratch.data)
	case page > t.retainedCount:
		clear(buffer)
	default:
		cached, err := t.readBasePage(ctx, page)
		if err != nil {
			return err
		}
		copy(buffer, cached.data)
	}
	return nil
}

// readBasePage returns the base image of page, which is valid until the next call.
func (t *Transaction) readBasePage(ctx context.Context, page uint32) (pageImage, error) {
	cached := &t.work.baseCache[page%baseCacheSize]
	if cached.first != page {
		if err := t.base.readRun(ctx, pageRun{first: page, count: 1}, cached); err != nil {
			cached.first = 0
			return pageImage{}, err
		}
	}
	return cached.getImage(0), nil
}

// WritePage copies data to the 1-based page, growing the database to include it.
// After an error the page is unchanged.
func (t *Transaction) WritePage(page uint32, data []byte) error {
	if err := t.checkAccess(page, maxPageCount, data); err != nil {
		return err
	}
	changes := &t.work.overlay
	written := changes.pages[page]
	if written == nil {
		if err := t.reserveSpace(1, max(t.pageCount, page)); err != nil {
			return err
		}
		if len(changes.pages)*len(data) >= t.store.limits.overlayBytes {
			if err := t.spillPages(); err != nil {
				return err
			}
		}
		written = allocateVersion(len(data))
		changes.pages[page] = written
		t.writeCount++
	}
	copy(written.data, data)
	written.hash = chain.HashPage(page, data)
	t.pageCount = max(t.pageCount, page)
	return nil
}

// Truncate shrinks or grows the database to pageCount pages.
func (t *Transaction) Truncate(pageCount uint32) error {
	if t.work == nil {
		return ErrClosed
	}
	if pageCount > maxPageCount {
		return fmt.Errorf("%w: page count %d exceeds %d", ErrPageRange, pageCount, uint32(maxPageCount))
	}
	t.work.overlay.dropMemoryAbove(pageCount)
	t.work.overlay.spilledPages.removeAbove(pageCount)
	t.pageCount, t.retainedCount = pageCount, min(t.retainedCount, pageCount)
	return nil
}

// Rollback discards t's changes and releases the write lock. It does nothing after Commit or Rollback.
func (t *Transaction) Rollback() {
	if t.work != nil {
		t.endTransaction(func() {})
	}
}

// endTransaction releases everything that t holds. It calls publishLocked under
// Store.mutex after releasing the base, so that t does not retain old versions.
func (t *Transaction) endTransaction(publishLocked func()) {
	s := t.store
	s.mutex.Lock()
	wasLast := t.base.releaseReferenceLocked()
	if t.trial != nil {
		s.mutex.Unlock()
		defer t.trial.reservation.Release()
	} else {
		publishLocked()
		s.settleSpaceLocked()
		s.mutex.Unlock()
		<-s.writeLock
	}

	if wasLast {
		t.base.closeUndoFile()
	}
	t.work.overlay.dropAllPages()
	if t.writeCount > maxPooledMapSize {
		t.work.overlay.pages = nil
	}
	for index := range t.work.baseCache {
		t.work.baseCache[index].first = 0
	}
	workspacePool.Put(t.work)
	t.work = nil
	s.options.Budget.reclaimMemory()
}
