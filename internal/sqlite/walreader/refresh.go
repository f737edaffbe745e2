package walreader

import (
	"errors"
	"io/fs"
	"maps"
	"os"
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
		r.busySince, r.busyUseCount = time.Now(), r.events.walUseCount.Load()
	}
	if time.Since(r.busySince) < busyTimeout {
		return "", ErrBusy
	}
	// If the WAL was opened or closed meanwhile, the present lock may be a transient one.
	if r.busySince = (time.Time{}); r.events.walUseCount.Load() == r.busyUseCount {
		if err := r.refuseHiddenConnection(); err != nil {
			return "", err
		}
	}
	// A writer died inside the header, or the next recovery needs the reader slots.
	return "", errors.Join(ErrBusy, r.abandonIndex())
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
		r.updateRetention(events)
		isObsolete := r.log != nil && (events.walEpoch != r.log.epoch || events.isReplaced)
		if err := errors.Join(r.updateConnectionLocks(), r.detectOverwrite(events)); err != nil {
			return err
		}
		isLive, err := r.dropOutdatedIndex(events, isObsolete)
		if err != nil {
			return err
		}
		switch {
		case r.index != nil:
			// An application whose WAL was deleted by mistake goes on using it.
			err = r.refreshLive(start, events, isObsolete && (!isLive || events.isReplaced))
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
			return r.settle(start)
		} else if !r.IsCaughtUp() {
			r.events.wake()
			return nil
		}
		if err = r.detach(); err != nil {
			return err
		}
	}
}

// settle states that the reader has found every commit that was made before start.
func (r *Reader) settle(start time.Time) error {
	if r.index == nil {
		// The events must follow the test, because a hidden connection writes the database file at its close.
		if err := errors.Join(r.checkNoWriter(), r.watcher.ReadEvents()); err != nil {
			return err
		}
	}
	r.timeline.update(func() {
		r.timeline.isSettled = true
		r.timeline.advanceLocked(start, r.events)
	})
	return nil
}

// IsAtPresent reports whether the cursor has every commit that was made before the last Refresh, which has succeeded.
// That ends at an unlinked WAL with unread commits, although later connections may have written the database file.
func (r *Reader) IsAtPresent() bool { return r.IsCaughtUp() && (r.log == nil || !r.log.isFinal) }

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
	isModified, isCurrent, state, earlierEvents := false, false, r.readIndexState(), events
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
	if r.index != nil {
		r.index.epoch, r.index.liveOpenCount = events.indexEpoch, earlierEvents.walOpenCount
		r.index.hasHead, r.index.headSessionCount = true, earlierEvents.sessionCount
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
	if err == nil && !isDone {
		err = r.checkNoWriter()
	}
	if err != nil {
		return wal.IndexHeader{}, err
	}
	if index == nil {
		if err = r.watcher.watchWALWrites(r.events, true); errors.Is(err, fs.ErrNotExist) {
			return wal.IndexHeader{}, ErrBusy
		}
		// A connection takes its lock before it opens the WAL, so either this test or the watch detects it.
		if err == nil {
			err = r.checkNoWriter()
		}
		if err != nil {
			return wal.IndexHeader{}, err
		}
		return r.log.recoverHead()
	}
	r.index, r.explained = index, nil
	r.timeline.update(func() { r.timeline.index, r.timeline.isValid, r.timeline.wasLive = index, false, false })
	_, err = index.setCheckpointsBlocked(true)
	err = errors.Join(err, r.updateConnectionLocks())
	if watchErr := r.watcher.watchIndex(r.events, true); !errors.Is(watchErr, fs.ErrNotExist) {
		err = errors.Join(err, watchErr)
	}
	head, headErr := r.lockHead(time.Time{})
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

func (r *Reader) refreshLive(start time.Time, events fileEvents, isFinal bool) error {
	if r.log.isFinal && r.IsCaughtUp() {
		return nil
	}
	r.log.isFinal = isFinal
	state, err := r.observeIndex(start)
	switch {
	case err != nil && r.log.isFinal:
		r.head = wal.IndexHeader{}
		return nil
	case err != nil:
		return err
	case r.index.readerSlot == 0 && state.IndexHeader == r.head && state.BackfillCount == state.MaxFrame && r.discontinuity == "" &&
		(state.MaxFrame > 0 || events.modificationCount == r.modificationCount):
		r.index.headSessionCount = events.sessionCount
		return nil
	}
	head, err := r.lockHead(start)
	if err == nil {
		err = r.moveHead(head, func() (bool, error) { return r.isFirstRestart(head) })
	}
	if r.log.isFinal = r.log.isFinal && err == nil; err == nil {
		r.index.headSessionCount = events.sessionCount
	}
	return err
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
	if r.index != nil && r.index.hasHead && head.ChangeCount >= r.head.ChangeCount {
		r.minUnreadCount += head.ChangeCount - r.head.ChangeCount
	}
	if r.head, r.padding = head, paddingUnknown; r.IsCaughtUp() {
		r.minUnreadCount = 0
		r.timeline.dropThrough(head)
	} else {
		r.cursor.IsCheckpointed = false // A checkpoint may pass the cursor.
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
	return errors.Join(ErrBusy, r.abandonIndex())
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
	// The scan that follows sees what has been written so far, also through a closed descriptor.
	if err := r.watcher.update(func() {
		r.events.descriptors.hasForeignClose, r.events.descriptors.needsAudit = false, false
		r.modificationCount = r.events.modificationCount
	}); err != nil {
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
		if cursor.IsFenced, err = inspectFirstPage(frame.GetImage()); err != nil {
			return err
		}
	}
	r.cursor = cursor
	return nil
}

// loadFrames indexes the frames of head through last.
func (r *Reader) loadFrames(head wal.IndexHeader, last uint32) error {
	lastFrames := map[uint32]uint32{}
	r.lastFrames, r.hasInvalidFrame, r.mergedThroughFrame = nil, false, 0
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
