package walreader

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/format/wal"
)

// checkpointRange is locked by a running checkpoint or recovery.
var checkpointRange = byteRange{wal.WriteLockOffset + 1, 1}

// writeBaseline has the events through which checkpoints explain every write to the database file.
type writeBaseline struct {
	events fileEvents
	// state is zero without a wal-index.
	state wal.IndexState
}

// readIndexState returns zero unless there is a valid wal-index.
func (r *Reader) readIndexState() (state wal.IndexState) {
	if r.index != nil {
		state, _ = r.index.readState()
	}
	return state
}

// detectOverwrite starts a resync if the database file was written beside its WAL, and not by a checkpoint, as by cp.
// A checkpoint that wrote before events were read still has its lock, or has changed the wal-index or started a session.
func (r *Reader) detectOverwrite(events fileEvents) error {
	baseline := r.explained
	// Without a WAL, attach finds every write.
	if baseline == nil || r.log == nil {
		return nil
	}
	isWritten := events.modificationCount != baseline.events.modificationCount
	if isWritten {
		if isRunning, err := r.isCheckpointRunning(); err != nil || isRunning {
			return err
		}
	}
	state := r.readIndexState()
	var later fileEvents
	if isWritten {
		if err := r.watcher.update(func() { later = r.events.fileEvents }); err != nil {
			return err
		}
	}
	previous := baseline.state
	hasProgressed := state.Salt != previous.Salt || state.BackfillCount != previous.BackfillCount ||
		state.AttemptedBackfillCount != previous.AttemptedBackfillCount
	needsAudit := isWritten && !hasProgressed && later.sessionCount == baseline.events.sessionCount
	// A recovery, or a killed checkpoint, leaves every frame marked as attempted. Another killed one then changes nothing.
	if needsAudit && (state.AttemptedBackfillCount <= state.BackfillCount || later.descriptors.isWriterUnknown()) {
		return r.startOverwriteResync()
	}
	// The writes of a checkpoint that state shows may follow events, so the baseline needs a later count.
	if isWritten || hasProgressed || events.sessionCount != baseline.events.sessionCount {
		// A running one may write more and then be killed, which leaves no further progress.
		if isRunning, err := r.isCheckpointRunning(); err != nil || isRunning {
			return err
		}
		baseline.state = state
		return r.watcher.update(func() {
			// A session that starts after state was read may repeat the checkpoint that state shows.
			baseline.events.modificationCount, baseline.events.sessionCount = r.events.modificationCount, events.sessionCount
			r.events.descriptors.needsAudit = r.events.descriptors.needsAudit || needsAudit
		})
	}
	return nil
}

func (r *Reader) startOverwriteResync() error {
	r.Rescan("the database file was overwritten")
	// The wal-index of a killed process describes the former content.
	return errors.Join(ErrBusy, r.closeLog())
}

// checkWrites fails with ErrBusy if the commits through the head may follow a write that was not a checkpoint's.
func (r *Reader) checkWrites() error {
	var events fileEvents
	if err := r.watcher.update(func() { events = r.events.fileEvents }); err != nil {
		return err
	}
	isStamped := r.stamp != Stamp{} && r.stampedCount == events.modificationCount
	stamp, isStable := r.stamp, false
	if !isStamped || events.descriptors.isUnidentified {
		var err error
		if stamp, isStable, err = readStamp(r.database); err != nil {
			return err
		}
		if err = r.watcher.update(func() {
			// A long write changes the stamp at its start, and has its event at its end.
			if isStamped && stamp != r.stamp && r.events.descriptors.isUnidentified {
				r.events.descriptors.hasOverlappingWrite = true
				r.watcher.markWriteUnexplained(r.events)
			}
			events = r.events.fileEvents
		}); err != nil {
			return err
		}
	}
	if err := r.detectOverwrite(events); err != nil {
		return err
	}
	if err := r.identifyWriter(events); err != nil {
		return err
	}
	if r.explained == nil {
		return nil
	}
	r.watcher.mutex.Lock()
	defer r.watcher.mutex.Unlock()
	if count := r.events.modificationCount; count == r.explained.events.modificationCount && !r.events.descriptors.isWriterUnknown() {
		if r.events.unexplainedWriteTime = (time.Time{}); isStable && count == events.modificationCount {
			r.stamp, r.stampedCount = stamp, count
		}
	}
	return nil
}

// getUnexplainedWriteTime is safe for concurrent use.
func (r *Reader) getUnexplainedWriteTime() time.Time {
	r.watcher.mutex.Lock()
	defer r.watcher.mutex.Unlock()
	return r.events.unexplainedWriteTime
}

// limitToExplainedWrites keeps watermark before a write that may turn out to be an overwrite.
func (r *Reader) limitToExplainedWrites(watermark time.Time) time.Time {
	if limit := r.getUnexplainedWriteTime(); !limit.IsZero() && limit.Before(watermark) {
		return limit
	}
	return watermark
}

// MayBeAheadOfCursor reports whether a write that the reader knows of can explain a page that ReadPages has just
// returned with another content than it had at the cursor.
func (r *Reader) MayBeAheadOfCursor() (bool, error) {
	if r.index == nil {
		return true, nil
	}
	state, isValid := r.index.readState()
	if !isValid || state.Salt != r.cursor.Salt || state.AttemptedBackfillCount > r.cursor.Frame {
		return true, nil
	}
	hasEvent := false
	err := r.watcher.update(func() {
		hasEvent = r.events.walEpoch != r.log.epoch || r.events.descriptors.isUnidentified || !r.events.unexplainedWriteTime.IsZero()
	})
	return hasEvent, err
}

func (r *Reader) isCheckpointRunning() (bool, error) {
	lockType, err := r.getConnectionLock()
	if err == nil && lockType != unix.F_WRLCK && r.index != nil {
		lockType, err = getForeignLock(r.index.file, checkpointRange)
	}
	return lockType == unix.F_WRLCK, err
}
