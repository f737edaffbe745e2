package pagestore

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
)

// View reads the database as of one txid. It implements chain.PageSource and is
// safe for concurrent use. An open View delays nothing, but costs disk space
// for the pages that checkpoints overwrite.
type View struct {
	state       *viewState
	isEvictable bool
	isClosed    atomic.Bool
}

// BeginRead returns a View of the last committed transaction, which may not be durable yet.
func (s *Store) BeginRead() *View { return &View{state: s.acquireState()} }

// Position returns the position that v reads.
func (v *View) Position() chain.Position { return v.state.position }

// PageSize returns the page size in bytes.
func (v *View) PageSize() int { return v.state.store.pageSize }

// ReadPages fills buffer, a whole number of pages, starting at the 1-based firstPage.
// ctx applies only to absent pages.
func (v *View) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	if v.isClosed.Load() {
		return ErrClosed
	}
	pageSize, pageCount := v.PageSize(), v.Position().PageCount
	run := pageRun{first: firstPage, count: len(buffer) / pageSize}
	if firstPage == 0 || len(buffer)%pageSize != 0 || int64(firstPage-1)+int64(run.count) > int64(pageCount) {
		return fmt.Errorf("%w: read of %d bytes at page %d, in %d pages of %d bytes", ErrPageRange, len(buffer), firstPage, pageCount, pageSize)
	}
	scratch := blockPool.Get().(*block)
	defer blockPool.Put(scratch)
	scratch.hashes = resizeBuffer(scratch.hashes, run.count*chain.ChecksumSize)
	return v.state.readBlock(ctx, block{pageRun: run, pageSize: pageSize, data: buffer, hashes: scratch.hashes})
}

// Close releases v. It is idempotent and does not remove a snapshot view.
func (v *View) Close() error {
	switch {
	case v.isClosed.Swap(true):
	case v.isEvictable:
		v.state.releaseEvictableReference()
	default:
		v.state.releaseReference()
	}
	return nil
}

// viewState keeps one position readable for as long as it is referenced.
type viewState struct {
	store    *Store
	position chain.Position

	// Guarded by Store.mutex. A change of snapshotName also needs checkpointLock.
	referenceCount int
	evictableCount int // the part of referenceCount that BeginEvictableRead added
	isEvicted      bool
	snapshotName   string // not empty while the state is a stored snapshot view

	// mutex is held for reading throughout each read, so no read of the database
	// file that began before undoPages grew overlaps the checkpoint's overwrite.
	// Only the holder of checkpointLock assigns the fields.
	mutex     sync.RWMutex
	undoFile  *pageFile // nil if the images of undoPages are in Store.sharedUndo
	undoPages pageSet
	undoSpace *resource.Reservation
}

// acquireState returns a reference to the state of the last committed transaction.
func (s *Store) acquireState() *viewState {
	s.lockLatestState()
	defer s.mutex.Unlock()
	return s.acquireStateLocked()
}

// lockLatestState locks mutex once every transaction that is in the Log is visible.
func (s *Store) lockLatestState() {
	s.visibilityLock.RLock()
	defer s.visibilityLock.RUnlock()
	s.mutex.Lock()
}

func (s *Store) acquireStateLocked() *viewState {
	if len(s.states) > 0 {
		if last := s.states[len(s.states)-1]; last.position.Txid == s.position.Txid && last.snapshotName == "" {
			last.referenceCount++
			return last
		}
	}
	state := &viewState{store: s, position: s.position, referenceCount: 1}
	s.states = append(s.states, state)
	return state
}

func (v *viewState) releaseReference() {
	v.store.mutex.Lock()
	wasLast := v.releaseReferenceLocked()
	v.store.mutex.Unlock()
	if wasLast {
		v.closeUndoFile()
	}
}

// releaseReferenceLocked reports whether the caller must call closeUndoFile after unlocking.
func (v *viewState) releaseReferenceLocked() bool {
	if v.referenceCount--; v.referenceCount > 0 {
		return false
	}
	index := slices.Index(v.store.states, v)
	v.store.states = slices.Delete(v.store.states, index, index+1)
	return true
}

func (v *viewState) closeUndoFile() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.undoFile.closeFiles()
	v.undoSpace.Release()
	if v.undoFile == nil {
		v.store.sharedUndo.releaseReferences(v.undoPages, v.position.Txid)
		v.undoPages = nil // Store.Close and the last reader both call this.
	}
}

// readBlock fills the data and hashes of pages, which lie within the position.
func (v *viewState) readBlock(ctx context.Context, pages block) error {
	for pages.count > 0 {
		count, isAbsent, err := v.readPrefix(pages)
		if isAbsent {
			count, err = v.store.readAbsentPrefix(ctx, pages.slicePages(0, count))
		}
		if err != nil {
			return v.store.reportDamage(err)
		}
		pages = pages.slicePages(count, pages.count)
	}
	return nil
}

// readRun reads into pages the part of run that exists at the position.
func (v *viewState) readRun(ctx context.Context, run pageRun, pages *block) error {
	run.count = int(min(int64(run.count), max(0, int64(v.position.PageCount)-int64(run.first)+1)))
	pages.resetRun(run, v.store.pageSize)
	return v.readBlock(ctx, *pages)
}

// readPrefix returns the count of the leading pages that have one source, and reads them unless they are absent.
func (v *viewState) readPrefix(pages block) (count int, isAbsent bool, err error) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	s := v.store
	s.mutex.RLock()
	if err := v.checkReadableLocked(); err != nil {
		s.mutex.RUnlock()
		return 0, false, err
	}
	visible, spilled, source := v.locatePageLocked(pages.first)
	if visible != nil {
		copy(pages.data, visible.data)
		pages.setHash(0, visible.hash)
		s.mutex.RUnlock()
		return 1, false, nil
	}
	for count = 1; count < pages.count; count++ {
		if next, _, nextSource := v.locatePageLocked(pages.getNumber(count)); next != nil || nextSource != source {
			break
		}
	}
	if spilled != nil {
		spilled.readers.Add(1)
		defer spilled.readers.Done()
	}
	s.mutex.RUnlock()
	if source == nil {
		return count, true, nil
	}
	return count, false, source.readBlock(pages.slicePages(0, count))
}

func (v *viewState) checkReadableLocked() error {
	if v.isEvicted {
		return ErrEvicted
	}
	if v.referenceCount == 0 {
		return ErrClosed // View.Close raced with the read, and versions may be gone
	}
	return v.store.fatalErr
}

// blockReader is a file that holds pages.
type blockReader interface{ readBlock(pages block) error }

// locatePageLocked returns either the version of page in memory, or the file
// that holds it, with the spilled commit that owns the file, if any. All are nil for an absent page.
func (v *viewState) locatePageLocked(page uint32) (*version, *spilledCommit, blockReader) {
	if v.undoPages.hasPage(page) {
		if v.undoFile == nil {
			return nil, nil, sharedUndoReader{v}
		}
		return nil, nil, v.undoFile
	}
	switch visible, spilled := v.store.locatePageLocked(page, v.position.Txid); {
	case visible != nil:
		return visible, nil, nil
	case spilled != nil:
		return nil, spilled, spilled.file
	case v.store.isAbsentLocked(page):
		return nil, nil, nil
	}
	return nil, nil, v.store.database
}

// copyPages reads pages in ascending runs and passes each to write.
func (v *viewState) copyPages(ctx context.Context, pages pageSet, write func(block) error) error {
	buffer := blockPool.Get().(*block)
	defer blockPool.Put(buffer)
	for run := range pages.iterateRuns(v.store.pageSize) {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		buffer.resetRun(run, v.store.pageSize)
		if err := v.readBlock(ctx, *buffer); err != nil {
			return err
		}
		if err := write(*buffer); err != nil {
			return err
		}
	}
	return nil
}
