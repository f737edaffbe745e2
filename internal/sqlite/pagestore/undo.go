package pagestore

import (
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
)

// maxPrivateUndoFiles bounds the readers' states with an undo file of their own, which needs less memory for
// each image than the sharedUndoFile of all others.
const maxPrivateUndoFiles = 2

// errStateUnused stops saving undo images for a state whose readers have finished.
var errStateUnused = errors.New("view state has no reader")

// saveUndoImages makes every state before target independent of the pages that
// a checkpoint to target overwrites or truncates. No such state can arise later.
func (s *Store) saveUndoImages(ctx context.Context, target chain.Position) error {
	s.mutex.RLock()
	states := slices.Clone(s.states[:s.searchStatesLocked(target.Txid)])
	s.mutex.RUnlock()
	privateCount := 0
	for _, state := range states {
		if state.undoFile != nil && state.snapshotName == "" {
			privateCount++
		}
	}
	// newer is the last saved state that uses the shared file. A reference keeps its images.
	var newer *viewState
	replaceNewer := func(state *viewState) {
		if newer != nil {
			newer.releaseReference()
		}
		newer = state
	}
	defer replaceNewer(nil)
	for _, state := range slices.Backward(states) {
		if !state.tryAddReference() {
			continue
		}
		hadFile := state.undoFile != nil
		isShared := !hadFile && (privateCount >= maxPrivateUndoFiles || state.undoPages.countPages() > 0)
		err := state.saveUndoImages(target, func(pages pageSet) error {
			if isShared {
				return state.writeSharedUndoImages(ctx, pages, newer)
			}
			return state.writeUndoImages(ctx, pages)
		})
		if !hadFile && state.undoFile != nil {
			privateCount++
		}
		if isShared && err == nil {
			replaceNewer(state)
		} else {
			state.releaseReference()
		}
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

func (v *viewState) saveUndoImages(target chain.Position, writeImages func(pageSet) error) error {
	pages := v.store.listChangedPages(v.position.Txid, target.Txid)
	for page := v.position.PageCount; page > target.PageCount; page-- {
		pages.addPage(page)
	}
	pages.removeAbove(v.position.PageCount)
	pages.removeSet(v.undoPages)
	if pages.countPages() > 0 {
		if err := writeImages(pages); err != nil {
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
	v.store.addUndoPageCount(pages.countPages())
	return nil
}

// writeSharedUndoImages writes only those of pages that differ from the images of newer, which may be nil.
func (v *viewState) writeSharedUndoImages(ctx context.Context, pages pageSet, newer *viewState) error {
	s, txid := v.store, v.position.Txid
	differentPages, equalPages := slices.Clone(pages), slices.Clone(pages)
	if newer != nil {
		reusablePages := slices.Clone(newer.undoPages)
		reusablePages.removeSet(s.listChangedPages(txid, newer.position.Txid))
		differentPages.removeSet(reusablePages)
	}
	equalPages.removeSet(differentPages)
	defer s.sharedUndo.endWrite(s.pageSize)
	if err := s.sharedUndo.beginWrite(s, differentPages.countPages()); err != nil {
		return err
	}
	var addedPages pageSet
	err := v.copyPages(ctx, differentPages, func(images block) (err error) {
		if !v.hasOtherReference() {
			return errStateUnused
		}
		for index := 0; index < images.count && err == nil; index++ {
			addedPages.addPage(images.getNumber(index))
			err = s.sharedUndo.writeImage(images.getNumber(index), txid, images.getPage(index), images.getHash(index))
		}
		return err
	})
	if err != nil {
		s.sharedUndo.releaseReferences(addedPages, txid)
		return err
	}
	s.sharedUndo.addReferences(equalPages, txid)
	s.addUndoPageCount(addedPages.countPages())
	return nil
}

func (s *Store) addUndoPageCount(pageCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counters.UndoPages += uint64(pageCount)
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
	return v.undoSpace.GrowWithPriority(selectUndoPriority(storedBytes+addedBytes), addedBytes)
}

// selectUndoPriority returns the priority with which an undo file grows to totalBytes.
func selectUndoPriority(totalBytes int64) resource.Priority {
	if totalBytes <= smallGrowthBytes {
		// Overlapping short reads must not keep a checkpoint from freeing space.
		return resource.Critical
	}
	return resource.High
}
