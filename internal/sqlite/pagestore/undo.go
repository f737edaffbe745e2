package pagestore

import (
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
)

// errStateUnused stops saving undo images for a state whose readers have finished.
var errStateUnused = errors.New("view state has no reader")

// saveUndoImages makes every state before target independent of the pages that
// a checkpoint to target overwrites or truncates. No such state can arise later.
func (s *Store) saveUndoImages(ctx context.Context, target chain.Position) error {
	s.mutex.RLock()
	states := slices.Clone(s.states[:s.searchStatesLocked(target.Txid)])
	s.mutex.RUnlock()
	for _, state := range states {
		if !state.tryAddReference() {
			continue
		}
		err := state.saveUndoImages(ctx, target)
		state.releaseReference()
		if err != nil && !errors.Is(err, errStateUnused) {
			return err
		}
	}
	return nil
}

func (v *viewState) tryAddReference() bool {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	if v.referenceCount > 0 {
		v.referenceCount++
	}
	return v.referenceCount > 0
}

func (v *viewState) hasOtherReference() bool {
	v.store.mutex.RLock()
	defer v.store.mutex.RUnlock()
	return v.referenceCount > 1
}

func (v *viewState) saveUndoImages(ctx context.Context, target chain.Position) error {
	pages := v.store.listChangedPages(v.position.Txid, target.Txid)
	for page := v.position.PageCount; page > target.PageCount; page-- {
		pages.addPage(page)
	}
	pages.removeAbove(v.position.PageCount)
	pages.removeSet(v.undoPages)
	if pages.countPages() > 0 {
		if err := v.writeUndoImages(ctx, pages); err != nil {
			return err
		}
	}
	pages.addSet(v.undoPages)
	if v.snapshotName != "" {
		stored := snapshotState{position: v.position, undoPages: pages, coveredTxid: target.Txid}
		if err := v.store.writeSnapshotState(v.snapshotName, stored); err != nil {
			return err
		}
	}
	// undoPages grows only after success, so a retry rewrites every image that an
	// earlier attempt may have failed to sync.
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.undoPages = pages
	return nil
}

func (v *viewState) writeUndoImages(ctx context.Context, pages pageSet) error {
	if err := v.reserveUndoSpace(pages.countPages()); err != nil {
		return err
	}
	if v.undoFile == nil {
		created, err := createTemporaryPageFile(v.store.directory)
		if err != nil {
			return err
		}
		v.mutex.Lock()
		v.undoFile = created
		v.mutex.Unlock()
	}
	err := v.undoFile.rewritePages(pages, new(writebackPacer), func(writeBlock func(block) error) error {
		err := v.copyPages(ctx, pages, func(images block) error {
			if !v.hasOtherReference() {
				return errStateUnused
			}
			defer v.undoSpace.AddWritten(v.store.computeStoredSize(int64(images.count)))
			return writeBlock(images)
		})
		if err != nil || v.snapshotName == "" {
			return err
		}
		return v.undoFile.syncFiles()
	})
	if err != nil {
		storedBytes := v.store.computeStoredSize(int64(v.undoPages.countPages()))
		v.undoSpace.Record(storedBytes, storedBytes)
		return err
	}
	pageCount := pages.countPages()
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	v.store.counters.UndoPages += uint64(pageCount)
	return nil
}

// reserveUndoSpace reserves addedCount more undo images. A refusal fails the checkpoint, which is retried
// until the view ends or space is free. Meanwhile only this Store's writers may be refused.
func (v *viewState) reserveUndoSpace(addedCount int) error {
	s := v.store
	if v.undoSpace == nil {
		v.mutex.Lock()
		v.undoSpace = s.options.Disk.NewReservation(s.options.Owner)
		v.mutex.Unlock()
	}
	storedBytes, addedBytes := s.computeStoredSize(int64(v.undoPages.countPages())), s.computeStoredSize(int64(addedCount))
	v.undoSpace.Record(storedBytes, storedBytes)
	priority := resource.High
	if storedBytes+addedBytes <= smallGrowthBytes {
		// Overlapping short reads must not keep a checkpoint from freeing space.
		priority = resource.Critical
	}
	return v.undoSpace.GrowWithPriority(priority, addedBytes)
}
