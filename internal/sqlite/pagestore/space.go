package pagestore

import (
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
)

const (
	// A reservation grows ahead of its need by an eighth, within these bounds, so that few commits touch the pool.
	minSlackBytes = 64 << 10
	maxSlackBytes = 1 << 20
	// smallGrowthBytes is the most by which a transaction may grow the database with an elevated priority.
	smallGrowthBytes = 1 << 20
	// pageOverhead bounds what a page's hash, patch header or journal header adds to a copy of it.
	pageOverhead = chain.ChecksumSize
)

// diskSpace is the disk space that a Store has reserved. The owner of the Store accounts
// for what lasts: the checkpointed database file and the records in the log.
type diskSpace struct {
	// writer covers the open transaction until its checkpoint has ended. A small amount stays for the next one.
	// It and the fields that describe it belong to the holder of the write lock.
	writer         *resource.Reservation
	writerBytes    int64
	writerPriority resource.Priority
	// wasWriterRefused keeps that amount from staying. It was granted at a higher priority than the refused
	// growth, so each Store of an owner at its limit would otherwise hold some of the other owners' space.
	wasWriterRefused bool

	// checkpoint covers the committed transactions. It and its fields are guarded by Store.mutex.
	checkpoint                    *resource.Reservation
	checkpointBytes, spilledBytes int64
}

func addSlack(byteCount int64) int64 {
	return byteCount + min(max(byteCount/8, minSlackBytes), maxSlackBytes)
}

func (s *Store) computeStoredSize(pageCount int64) int64 {
	return pageCount * int64(s.pageSize+pageOverhead)
}

// MeasureFileSize returns the size of the checkpointed database file and its hashes, without absent pages.
func (s *Store) MeasureFileSize() int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.computeStoredSize(int64(s.checkpointed.PageCount) - int64(s.sparse.absentCount))
}

// SetDeleting states whether all of t's changes are made to delete data, which
// allows t to use disk space that is refused to other transactions.
func (t *Transaction) SetDeleting(isDeleting bool) { t.isDeleting = isDeleting }

// choosePriority favours a transaction that needs space only until its checkpoint, or that adds little.
func choosePriority(growthBytes int64, isDeleting bool) resource.Priority {
	switch {
	case growthBytes > smallGrowthBytes:
		return resource.Normal
	case growthBytes > 0 && !isDeleting:
		return resource.Elevated
	case growthBytes > 0 || !isDeleting:
		return resource.High
	}
	return resource.Critical
}

// reserveSpace reserves what t needs with addedCount more written pages, in a database of pageCount pages:
// each page in the log, the checkpoint's journal and any spill file, and the growth of the database file.
func (t *Transaction) reserveSpace(addedCount int, pageCount uint32) error {
	s, changes := t.store, &t.work.overlay
	space := &s.space
	writtenCount, copyCount := int64(len(changes.pages)+addedCount+changes.spilledCount), int64(2)
	if t.trial != nil {
		return t.trial.reserveBytes(s.computeStoredSize(writtenCount))
	}
	if writtenCount*int64(s.pageSize) > int64(s.limits.overlayBytes) {
		copyCount++
	}
	growthBytes := s.computeStoredSize(max(0, int64(pageCount)-int64(t.Base().PageCount)))
	neededBytes := s.computeStoredSize(copyCount*writtenCount) + growthBytes
	priority := choosePriority(growthBytes, t.isDeleting)
	if t.isReplay {
		priority = resource.Critical
	}
	if neededBytes <= space.writerBytes && priority >= space.writerPriority {
		return nil
	}
	// Only growth is checked, so a lower priority also makes the reservation grow.
	reservedBytes := max(addSlack(neededBytes), space.writerBytes+1)
	if t.isReplay {
		// The transaction is durable, so refusing it would only keep the database from opening.
		space.writer.ForceResize(reservedBytes)
	} else if err := s.ReserveForWriter(func() error { return space.writer.ResizeWithPriority(priority, reservedBytes) }); err != nil {
		space.wasWriterRefused = true
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.requestCheckpointLocked() // It releases the space of the earlier transactions.
		return err
	}
	space.writerBytes, space.writerPriority = reservedBytes, priority
	return nil
}

// spillPages moves t's pages in memory to its spill file.
func (t *Transaction) spillPages() error {
	s, changes := t.store, &t.work.overlay
	previousCount := changes.spilledCount
	err := changes.spillPages(s.directory, s.pageSize)
	reservation := s.space.writer
	if t.trial != nil {
		reservation = t.trial.reservation
	}
	reservation.AddWritten(s.computeStoredSize(int64(changes.spilledCount - previousCount)))
	return s.reportDamage(err)
}

// settleSpaceLocked passes the space of the transaction that has just ended to the next checkpoint.
func (s *Store) settleSpaceLocked() {
	space := &s.space
	neededBytes, spilledBytes := s.computeCheckpointSpaceLocked()
	isExceeded := neededBytes > space.checkpointBytes
	// After a release the next transaction asks the pool again, so a series of small ones meets the limit too.
	if isExceeded || space.wasWriterRefused || space.writerBytes > 4*minSlackBytes || s.fatalErr != nil {
		space.writer.Release()
		space.writerBytes, space.wasWriterRefused = 0, false
	}
	if isExceeded {
		addedBytes := max(0, spilledBytes-space.spilledBytes)
		space.checkpointBytes, space.spilledBytes = addSlack(neededBytes), spilledBytes
		space.checkpoint.ForceResize(space.checkpointBytes)
		space.checkpoint.AddWritten(addedBytes)
	}
}

// resetCheckpointSpace releases what a checkpoint or Close has freed.
func (s *Store) resetCheckpointSpace() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space.checkpointBytes, s.space.spilledBytes = s.computeCheckpointSpaceLocked()
	s.space.checkpoint.Record(s.space.checkpointBytes, s.space.spilledBytes)
}

// computeCheckpointSpaceLocked returns the size of the spill files, and that plus the next checkpoint's journal and growth.
func (s *Store) computeCheckpointSpaceLocked() (neededBytes, spilledBytes int64) {
	if s.fatalErr != nil {
		return 0, 0
	}
	var spilledCount int64
	for _, spilled := range s.spilledCommits {
		spilledCount += int64(spilled.storedCount)
	}
	journalCount := min(spilledCount+s.dirtyBytes.Load()/int64(s.pageSize), int64(s.position.PageCount))
	growthCount := max(0, int64(s.position.PageCount)-int64(s.checkpointed.PageCount))
	return s.computeStoredSize(spilledCount + journalCount + growthCount), s.computeStoredSize(spilledCount)
}
