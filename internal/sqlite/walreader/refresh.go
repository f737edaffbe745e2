package walreader

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/format/wal"
)

const (
	// attachTimeout covers the time from the creation of a WAL until its wal-index is valid.
	attachTimeout = 2 * time.Millisecond
	// busyTimeout is the time after which a lock or an invalid wal-index no longer counts as transient.
	busyTimeout = 2 * time.Second
)

// Refresh finds the new commits, and takes the lock that keeps them readable. If commits may have been missed,
// it returns the cause and moves the cursor to the present. The caller then scans every page with ReadPages,
// applies the transactions that follow, and calls EndResync.
func (r *Reader) Refresh() (discontinuity string, err error) {
	// The writes are checked after the head is read, so that none can precede a commit of it unnoticed.
	if err = r.refreshHead(); err == nil {
		err = r.checkWrites()
	}
	switch {
	case errors.Is(err, errUnidentifiedWriter):
		r.busySince = time.Time{}
		return "", err
	case err == nil:
		r.busySince = time.Time{}
		discontinuity, r.discontinuity = r.discontinuity, ""
		return discontinuity, nil
	case !errors.Is(err, ErrBusy):
		return "", err
	case r.busySince.IsZero():
		r.busySince = time.Now()
	}
	if time.Since(r.busySince) < busyTimeout {
		return "", ErrBusy
	}
	if lockType, err := r.getConnectionLock(); err != nil {
		return "", err
	} else if lockType == unix.F_WRLCK {
		return "", errExclusiveLock
	}
	// A writer died inside the header, or the next recovery needs the reader slots.
	if err := r.closeIndex(); err != nil {
		return "", err
	}
	return "", ErrBusy
}

// getConnectionLock returns F_RDLCK while a connection is open, and F_WRLCK while one is closing or exclusive.
func (r *Reader) getConnectionLock() (int16, error) {
	if r.pause != nil && r.pause.isExclusive {
		return unix.F_UNLCK, nil
	}
	return getForeignLock(r.database, sharedRange)
}

func (r *Reader) refreshHead() error {
	for {
		start := time.Now()
		r.headTime = start
		r.verifyPath(pathCheckInterval)
		var events fileEvents
		if err := r.watcher.update(func() {
			events = r.events.fileEvents
			r.timeline.update(func() {
				if r.resumePollingLocked(); r.events.isPending.Swap(false) {
					r.timeline.isSettled = false
				}
			})
		}); err != nil {
			return err
		}
		isObsolete := r.log != nil && (events.walEpoch != r.log.epoch || events.isReplaced)
		err := errors.Join(r.updateConnectionLocks(), r.detectOverwrite(events))
		if err != nil {
			return err
		}
		switch {
		case r.index != nil:
			err = r.refreshLive(start, events, isObsolete)
		case events.isReplaced:
			return ErrReplaced
		case isObsolete:
			r.log.isFinal, r.head = true, wal.IndexHeader{}
		case !r.timeline.isSettled || r.discontinuity != "":
			err = r.attach(events)
		}
		if err != nil {
			return err
		}
		if r.log == nil || !r.log.isFinal {
			r.timeline.update(func() {
				r.timeline.isSettled = true
				if r.index == nil {
					r.timeline.pollLocked(start, r.events)
				}
			})
			return nil
		} else if !r.IsCaughtUp() {
			r.events.wake()
			return nil
		}
		if err = r.detach(); err != nil {
			return err
		}
	}
}

// detach ends an unlinked WAL. The last close has checkpointed it, unless something else has removed it.
func (r *Reader) detach() error {
	if r.index != nil {
		state, isValid := r.index.readState()
		r.cursor.IsCheckpointed = isValid && state.IndexHeader == r.head && state.BackfillCount == r.cursor.Frame
	}
	return r.closeLog()
}

// attach positions the reader in the current WAL, or in none.
func (r *Reader) attach(events fileEvents) (err error) {
	if r.log == nil && events.hasWAL {
		file, err := os.Open(r.path + walSuffix)
		if errors.Is(err, fs.ErrNotExist) {
			return ErrBusy
		} else if err != nil {
			return err
		}
		r.log = &logFile{file: file, pageSize: r.pageSize, epoch: events.walEpoch}
		if err = r.watcher.watchWAL(r.events, true); errors.Is(err, fs.ErrNotExist) {
			return errors.Join(ErrBusy, r.closeLog())
		} else if err != nil {
			return err
		}
	}
	var head wal.IndexHeader
	if r.log != nil {
		if head, err = r.readFirstHead(); err != nil {
			return err
		}
	}
	isModified, isCurrent, state := false, false, r.readIndexState()
	if err = r.watcher.update(func() {
		// Without a wal-index, a connection that has opened since may have written frames that it never commits.
		if isCurrent = r.events.walEpoch == events.walEpoch && (r.index != nil || !r.events.isPending.Load()); isCurrent {
			isModified, r.events.isModified, r.events.expectsCheckpoints = r.events.isModified, false, r.index != nil
			r.modificationCount, events = r.events.modificationCount, r.events.fileEvents
		}
	}); err != nil || !isCurrent {
		return errors.Join(ErrBusy, err, r.closeIndex())
	}
	if r.index == nil {
		r.timeline.update(func() {
			r.timeline.observeLocked(head)
			r.noteChangeTimeLocked()
		})
	}
	if err = r.moveHead(head, func() (bool, error) { return !isModified, nil }); err != nil {
		return errors.Join(err, r.closeIndex(), r.watcher.update(func() { r.events.isModified = r.events.isModified || isModified }))
	}
	r.explained, r.hasAttached = &writeBaseline{events: events, state: state}, true
	return nil
}

// readFirstHead locks the wal-index if a process uses it, and otherwise reads the WAL as a recovery would.
func (r *Reader) readFirstHead() (wal.IndexHeader, error) {
	var index *sharedIndex
	isDone, err := retryUntil(attachTimeout, func() (_ bool, err error) {
		if index, err = openLiveIndex(r.path + indexSuffix); index != nil || err != nil {
			return true, err
		}
		lockType, err := r.getConnectionLock()
		return lockType == unix.F_UNLCK, err
	})
	if err != nil {
		return wal.IndexHeader{}, err
	} else if !isDone {
		return wal.IndexHeader{}, ErrBusy
	}
	if index == nil {
		if err = r.watcher.watchWALWrites(r.events, true); errors.Is(err, fs.ErrNotExist) {
			return wal.IndexHeader{}, ErrBusy
		}
		// A connection takes its lock before it opens the WAL, so either this test or the watch detects it.
		if lockType, lockErr := r.getConnectionLock(); errors.Join(err, lockErr) != nil {
			return wal.IndexHeader{}, errors.Join(err, lockErr)
		} else if lockType != unix.F_UNLCK {
			return wal.IndexHeader{}, ErrBusy
		}
		return r.log.recoverHead()
	}
	r.index, r.explained = index, nil
	r.timeline.update(func() { r.timeline.index, r.timeline.isValid = index, false })
	_, err = index.setCheckpointsBlocked(true)
	err = errors.Join(err, r.updateConnectionLocks())
	head, headErr := r.lockHead(time.Time{})
	if watchErr := r.watcher.watchIndex(r.events, true); !errors.Is(watchErr, fs.ErrNotExist) {
		err = errors.Join(err, watchErr)
	}
	if err = errors.Join(err, headErr, r.watcher.watchWALWrites(r.events, false)); err != nil {
		return head, errors.Join(err, r.closeIndex())
	}
	return head, nil
}

// observeIndex returns the present state of the wal-index. The inotify events since start have been delivered.
func (r *Reader) observeIndex(start time.Time) (state wal.IndexState, _ error) {
	const attemptCount = 100 // A writer is between the two copies of the header for nanoseconds.
	for range attemptCount {
		isValid := false
		r.timeline.update(func() {
			r.timeline.pollLocked(start, r.events)
			state, isValid = r.timeline.state, r.timeline.isValid
			r.noteChangeTimeLocked()
		})
		if isValid {
			return state, nil
		}
	}
	return state, ErrBusy
}

func (r *Reader) noteChangeTimeLocked() {
	if r.timeline.changeTime.After(r.headTime) {
		r.headTime = r.timeline.changeTime
	}
}

// lockHead returns a header whose frames no restart can discard.
func (r *Reader) lockHead(start time.Time) (wal.IndexHeader, error) {
	if isLocked, err := retryUntil(attachTimeout, r.index.blockRestart); err != nil {
		return wal.IndexHeader{}, err
	} else if !isLocked {
		return wal.IndexHeader{}, ErrBusy
	}
	state, err := r.observeIndex(start)
	return state.IndexHeader, err
}

func (r *Reader) refreshLive(start time.Time, events fileEvents, isObsolete bool) error {
	if isObsolete {
		// An application whose WAL was deleted by mistake goes on using it.
		isLive, err := r.index.isLive()
		if err != nil {
			return err
		} else if r.log.isFinal && r.IsCaughtUp() {
			return nil
		}
		r.log.isFinal = !isLive || events.isReplaced
	}
	state, err := r.observeIndex(start)
	switch {
	case err != nil && r.log.isFinal:
		r.head = wal.IndexHeader{}
		return nil
	case err != nil:
		return err
	case r.index.readerSlot == 0 && state.IndexHeader == r.head && state.BackfillCount == state.MaxFrame && r.discontinuity == "":
		return nil
	}
	head, err := r.lockHead(start)
	if err == nil {
		err = r.moveHead(head, func() (bool, error) { return r.isFirstRestart(head) })
	}
	r.log.isFinal = r.log.isFinal && err == nil
	return err
}

// isFirstRestart reports whether head starts right after r.head, which was checkpointed.
func (r *Reader) isFirstRestart(head wal.IndexHeader) (bool, error) {
	isModified := false
	if err := r.watcher.update(func() { isModified = r.events.modificationCount != r.modificationCount }); err != nil || !isModified {
		return true, err
	}
	// Only a connection that is the last to close, or exclusive, checkpoints in spite of the locks.
	if lockType, err := r.getConnectionLock(); err != nil {
		return false, err
	} else if lockType == unix.F_WRLCK {
		return false, ErrBusy
	}
	info, err := r.log.file.Stat()
	if err != nil {
		return false, err
	}
	// A WAL that outlives the last close may have had whole sessions, each of which resets the counter.
	if isUnlinked := info.Sys().(*syscall.Stat_t).Nlink == 0; !isUnlinked && head.Salt>>32 != r.head.Salt>>32+1 {
		return false, nil
	}
	commitCount, err := r.log.countCommits(head)
	return r.head.ChangeCount+commitCount == head.ChangeCount, err
}

// moveHead makes head the end of the readable commits. If it belongs to another WAL than the cursor,
// isAdjacent says whether that WAL starts from the database file as it was at the cursor.
func (r *Reader) moveHead(head wal.IndexHeader, isAdjacent func() (bool, error)) error {
	if r.log != nil {
		r.log.window = r.log.window[:0]
	}
	if head.MaxFrame > 0 && head.PageSize != r.pageSize {
		return newRefusal("its WAL has pages of %d bytes, expected %d; remove the WAL of another database", head.PageSize, r.pageSize)
	}
	if r.discontinuity == "" {
		cause, err := r.findDiscontinuity(head, isAdjacent)
		if err != nil {
			return err
		}
		r.discontinuity = cause
	}
	if r.discontinuity != "" {
		if err := r.skipToHead(head); err != nil {
			return err
		}
	}
	if r.head = head; r.IsCaughtUp() {
		r.timeline.dropThrough(head)
	}
	if r.index == nil {
		return nil
	}
	r.timeline.update(func() { r.timeline.isUrgent = head.MaxFrame == 0 })
	if head.MaxFrame == 0 && r.index.blocksCheckpoints {
		return r.index.allowRestart()
	}
	if !r.identificationDeadline.IsZero() {
		return nil
	}
	_, err := r.index.setCheckpointsBlocked(false)
	return err
}

func (r *Reader) findDiscontinuity(head wal.IndexHeader, isAdjacent func() (bool, error)) (cause string, _ error) {
	cursor := r.cursor
	switch {
	case cursor.PageCount == 0:
		return "the file has not been scanned", nil
	case cursor.Inode != r.inode:
		return "the file was replaced", nil
	case r.log != nil && head.Salt == cursor.Salt && (cursor.Frame > 0 || r.head.MaxFrame > 0):
		if isIntact, err := r.hasCursorFrame(head); err != nil {
			return "", err
		} else if !isIntact {
			return "the WAL has lost commits, as after a power failure", nil
		}
		if !r.hasAttached {
			if isUnchanged, err := isAdjacent(); err != nil || !isUnchanged {
				return "the database file was written while the agent was not following it", err
			}
		}
		if r.lastFrames == nil {
			return "", r.loadFrames(head, cursor.Frame)
		}
		return "", nil
	case !cursor.IsCheckpointed:
		return "the WAL was restarted or removed while it was not locked", nil
	}
	if isContinuous, err := isAdjacent(); err != nil {
		return "", err
	} else if !isContinuous {
		return "the database file was written while its WAL was not locked", nil
	}
	r.cursor.Salt, r.cursor.Frame, r.cursor.Checksum, r.cursor.IsCheckpointed = head.Salt, 0, wal.Checksum{}, head.MaxFrame == 0
	return "", r.loadFrames(head, 0)
}

func (r *Reader) hasCursorFrame(head wal.IndexHeader) (bool, error) {
	switch {
	case r.cursor.Frame == 0:
		return true, nil
	case head.MaxFrame <= r.cursor.Frame:
		return head.MaxFrame == r.cursor.Frame && head.Checksum == r.cursor.Checksum, nil
	}
	frame, err := r.log.readNextFrame(r.cursor.Frame, head)
	if errors.Is(err, ErrBusy) {
		return false, r.checkTruncation(head)
	}
	return err == nil && frame.GetChecksum() == r.cursor.Checksum, err
}

// checkTruncation explains unreadable frames of head. It returns ErrBusy unless a last close has emptied the WAL,
// as it does with SQLITE_FCNTL_PERSIST_WAL and a journal_size_limit. The wal-index then describes nothing.
func (r *Reader) checkTruncation(head wal.IndexHeader) error {
	if r.index == nil || head.MaxFrame == 0 {
		return ErrBusy
	}
	if isLive, err := r.index.isLive(); err != nil {
		return err
	} else if isLive {
		return ErrBusy
	}
	return errors.Join(ErrBusy, r.closeIndex())
}

// Rescan makes the next Refresh report a discontinuity with cause.
func (r *Reader) Rescan(cause string) {
	r.discontinuity = cause
	r.holdWatermark()
}

// holdWatermark keeps the watermark where it is until EndResync.
func (r *Reader) holdWatermark() {
	var watermark time.Time
	r.timeline.update(func() {
		r.timeline.heldWatermark, r.timeline.isResyncing = r.timeline.getWatermarkLocked(), true
		watermark = r.timeline.heldWatermark
	})
	watermark = r.limitToExplainedWrites(watermark)
	r.timeline.update(func() { r.timeline.heldWatermark = watermark })
}

// skipToHead gives up the commits through head.
func (r *Reader) skipToHead(head wal.IndexHeader) error {
	r.holdWatermark()
	// The scan that follows sees what a closed descriptor has written.
	if err := r.watcher.update(func() { r.events.descriptors.hasForeignClose, r.events.descriptors.needsAudit = false, false }); err != nil {
		return err
	}
	if lockType, err := r.getConnectionLock(); err != nil {
		return err
	} else if lockType == unix.F_WRLCK {
		return ErrBusy
	}
	header, err := readHeader(r.database)
	if err != nil {
		return err
	} else if header.getPageSize() != r.pageSize {
		return ErrReplaced
	}
	if journal, err := os.Stat(r.path + "-journal"); r.log == nil && err == nil && journal.Size() > 0 {
		return newRefusal("it has a rollback journal, so it may hold part of a transaction; open it once with SQLite")
	}
	cursor := Cursor{
		Inode: r.inode, PageCount: head.PageCount, Salt: head.Salt, Frame: head.MaxFrame, Checksum: head.Checksum,
		IsCheckpointed: head.MaxFrame == 0, IsFenced: header[writeVersionOffset] == fencedVersion,
	}
	// As for SQLite, the database file takes the place of checkpointed frames. It differs from them if it was overwritten.
	var backfillCount uint32
	if state := r.readIndexState(); r.index != nil && r.index.blocksCheckpoints && state.Salt == head.Salt {
		backfillCount = state.BackfillCount
	}
	if head.MaxFrame == backfillCount {
		cursor.PageCount, err = header.readPageCount(r.database)
	}
	if err = errors.Join(err, r.loadFrames(head, head.MaxFrame)); err != nil {
		return err
	}
	maps.DeleteFunc(r.lastFrames, func(_, frame uint32) bool { return frame <= backfillCount })
	if number := r.lastFrames[1]; number != 0 {
		frame, err := r.log.readFrame(number, head.Salt)
		if err != nil {
			return err
		}
		cursor.IsFenced = frame.GetImage()[writeVersionOffset] == fencedVersion
	}
	r.cursor = cursor
	return nil
}

// loadFrames indexes the frames of head through last.
func (r *Reader) loadFrames(head wal.IndexHeader, last uint32) error {
	lastFrames := map[uint32]uint32{}
	r.lastFrames, r.hasInvalidFrame = nil, false
	var checksum wal.Checksum
	for number := uint32(1); number <= last; number++ {
		frame, err := r.readCheckedFrame(number, head, &checksum)
		if err != nil {
			return err
		}
		lastFrames[frame.GetPage()] = number
	}
	r.lastFrames = lastFrames
	return nil
}

// readCheckedFrame advances checksum, that of the previous frame. An invalid frame is still committed:
// SQLite before 3.50.2 writes such frames after a rollback to a savepoint, and reads them until a recovery.
func (r *Reader) readCheckedFrame(number uint32, head wal.IndexHeader, checksum *wal.Checksum) (wal.Frame, error) {
	frame, err := r.log.readNextFrame(number, head)
	if errors.Is(err, ErrBusy) {
		return nil, r.checkTruncation(head)
	} else if err != nil {
		return nil, err
	}
	if number == 1 {
		*checksum = r.log.header.Checksum
	}
	r.hasInvalidFrame = r.hasInvalidFrame || !frame.IsValid(r.log.header, *checksum)
	*checksum = frame.GetChecksum()
	return frame, nil
}
