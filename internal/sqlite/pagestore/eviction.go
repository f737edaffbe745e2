package pagestore

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
)

// Evictable views may always hold minUndoAllowance bytes of undo images, or 1/undoAllowanceDivisor of the database.
const (
	minUndoAllowance     = 8 << 20
	undoAllowanceDivisor = 16
)

// maxEvictionWait is how long a refused writer waits for the running checkpoint, before it can end readers.
const maxEvictionWait = 5 * time.Second

// ErrEvicted reports a read of a View that was ended after a refusal of disk space.
var ErrEvicted error = failure.Errorf(failure.BacklogFull,
	"%w: the read was ended, because writes need the disk space of its old page images; repeat it on a new stream",
	resource.ErrExhausted)

// BeginEvictableRead is BeginRead for a reader that must not take the disk space of the writer.
// Unless it is the oldest such View, its reads may begin to fail with ErrEvicted.
func (s *Store) BeginEvictableRead() *View {
	s.lockLatestState()
	defer s.mutex.Unlock()
	state := s.acquireStateLocked()
	state.evictableCount++
	return &View{state: state, isEvictable: true}
}

// releaseEvictableReference does nothing after an eviction, which has released the reference.
func (v *viewState) releaseEvictableReference() {
	v.store.mutex.Lock()
	wasLast := false
	if v.evictableCount > 0 {
		v.evictableCount--
		wasLast = v.releaseReferenceLocked()
	}
	v.store.mutex.Unlock()
	if wasLast {
		v.closeUndoFile()
	}
}

// ReserveForWriter calls reserve, which grows a reservation of the writer. If that is refused, it ends
// the evictable readers whose undo images exceed their allowance, and calls reserve once more.
func (s *Store) ReserveForWriter(reserve func() error) error {
	err := reserve()
	if err != nil && s.hasEvictableState() {
		// The writer has no context, and the holder of the lock may be waiting for the disk.
		ctx, cancel := context.WithTimeout(s.lifetime, maxEvictionWait)
		defer cancel()
		if s.withCheckpointLock(ctx, func(context.Context) error { return s.reclaimUndoSpace(true) }) == nil {
			err = reserve()
		}
	}
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.recordSpaceRefusalLocked()
	}
	return err
}

func (s *Store) hasEvictableState() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	candidates, _ := s.partitionStatesLocked()
	return len(candidates) > 0
}

// recordSpaceRefusalLocked makes a checkpoint release what undo images can spare.
func (s *Store) recordSpaceRefusalLocked() {
	if len(s.states) > 0 && s.states[0].position.Txid < s.position.Txid {
		s.scheduler.wasSpaceRefused = true
		s.startCheckpointIfDueLocked()
	}
}

// reclaimUndoSpace evicts states after a refusal of space, this or a recorded one, oldest
// first, until their images take no more than their allowance. It needs checkpointLock.
func (s *Store) reclaimUndoSpace(wasRefused bool) error {
	s.mutex.Lock()
	wasRefused = wasRefused || s.scheduler.wasSpaceRefused
	s.scheduler.wasSpaceRefused = false
	allowedBytes := max(minUndoAllowance, s.computeStoredSize(int64(s.position.PageCount))/undoAllowanceDivisor)
	candidates, exempt := s.partitionStatesLocked()
	s.mutex.Unlock()
	if !wasRefused {
		return s.sharedUndo.shrinkFile(s.pageSize, false)
	}

	var privateCount, exemptSharedCount int64
	for _, state := range exempt {
		_, sharedCount := state.countUndoImages()
		exemptSharedCount += sharedCount
	}
	privateCounts := make([]int64, len(candidates))
	for index, state := range candidates {
		privateCounts[index], _ = state.countUndoImages()
		privateCount += privateCounts[index]
	}
	isExceeded := func() bool {
		return s.computeStoredSize(privateCount+max(0, s.sharedUndo.countImages()-exemptSharedCount)) > allowedBytes
	}
	for index := 0; index < len(candidates) && isExceeded(); index++ {
		candidates[index].evictReaders()
		privateCount -= privateCounts[index]
	}
	return s.sharedUndo.shrinkFile(s.pageSize, true)
}

// partitionStatesLocked returns the outdated states that only evictable views read, oldest first, and the other
// outdated states. The oldest state with an evictable view is exempt, so that one long read completes at a disk limit.
func (s *Store) partitionStatesLocked() (candidates, exempt []*viewState) {
	hasOlderReader := false
	for _, state := range s.states[:s.searchStatesLocked(s.position.Txid)] {
		if hasOlderReader && state.evictableCount == state.referenceCount {
			candidates = append(candidates, state)
		} else {
			exempt = append(exempt, state)
		}
		hasOlderReader = hasOlderReader || state.evictableCount > 0
	}
	return candidates, exempt
}

// countUndoImages returns the number of images in v's own file, and of those in the shared file to which it refers.
func (v *viewState) countUndoImages() (privateCount, sharedCount int64) {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	if v.undoFile == nil {
		return 0, int64(v.undoPages.countPages())
	}
	return int64(v.undoPages.countPages()), 0
}

// evictReaders releases v, unless it has ended or has a reference that is not evictable.
func (v *viewState) evictReaders() {
	v.store.mutex.Lock()
	mayEvict := v.evictableCount > 0 && v.evictableCount == v.referenceCount
	if mayEvict {
		v.isEvicted, v.evictableCount, v.referenceCount = true, 0, 1
		v.releaseReferenceLocked()
	}
	v.store.mutex.Unlock()
	if mayEvict {
		v.closeUndoFile()
	}
}
