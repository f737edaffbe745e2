package pagestore

import (
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
)

// Evictable views may always hold minUndoAllowance bytes of undo images, or 1/undoAllowanceDivisor of the database.
const (
	minUndoAllowance     = 8 << 20
	undoAllowanceDivisor = 16
)

// ErrEvicted reports a read of a View that a checkpoint has ended.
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

// RecordSpaceRefusal states that the writer was refused disk space. A checkpoint then releases what undo images can spare.
func (s *Store) RecordSpaceRefusal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordSpaceRefusalLocked()
}

func (s *Store) recordSpaceRefusalLocked() {
	if len(s.states) > 0 && s.states[0].position.Txid < s.position.Txid {
		s.scheduler.wasSpaceRefused = true
		s.startCheckpointIfDueLocked()
	}
}

// reclaimUndoSpace evicts states, oldest first, until their images take no more space than remains for the writer,
// or after a refusal no more than their minimum allowance. It needs checkpointLock.
func (s *Store) reclaimUndoSpace() error {
	s.mutex.Lock()
	wasRefused := s.scheduler.wasSpaceRefused
	s.scheduler.wasSpaceRefused = false
	allowedBytes := max(minUndoAllowance, s.computeStoredSize(int64(s.position.PageCount))/undoAllowanceDivisor)
	candidates, exempt := s.partitionStatesLocked()
	s.mutex.Unlock()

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
	if !wasRefused && isExceeded() {
		allowedBytes = max(allowedBytes, s.space.checkpoint.MeasureHeadroom(resource.High))
	}
	index := 0
	for ; index < len(candidates) && isExceeded(); index++ {
		candidates[index].evictReaders()
		privateCount -= privateCounts[index]
	}
	return s.sharedUndo.shrinkFile(s.pageSize, wasRefused || index > 0)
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
