package walreader

import (
	"errors"
	"time"
)

// checkpointTimeout bounds one wait for the end of a checkpoint.
const checkpointTimeout = 50 * time.Millisecond

// IsBlockingRestart reports whether a checkpoint of every frame has begun, after which only
// the reader's lock would keep the WAL from restarting.
func (r *Reader) IsBlockingRestart() bool {
	if r.index == nil || r.index.readerSlot == 0 || !r.IsCaughtUp() {
		return false
	}
	state, isValid := r.index.readState()
	return isValid && state.AttemptedBackfillCount == state.MaxFrame
}

// AllowRestart lets the application discard the frames through the cursor, which the caller has made durable.
// It has no effect unless they are all checkpointed, and returns ErrBusy if a checkpoint is still running.
func (r *Reader) AllowRestart() error {
	if r.index == nil || !r.IsCaughtUp() {
		return nil
	}
	isDone, err := retryUntil(checkpointTimeout, func() (bool, error) {
		if state, isValid := r.index.readState(); isValid && state.IndexHeader != r.head {
			return true, nil
		}
		return r.index.setCheckpointsBlocked(true)
	})
	if err != nil {
		return err
	} else if !isDone {
		return ErrBusy
	}
	// The count precedes the test of the header, so that it cannot include the checkpoint of later commits at a last close.
	var modificationCount uint64
	if err = r.watcher.update(func() { modificationCount = r.events.modificationCount }); err != nil {
		return err
	}
	state, isValid := r.index.readState()
	isCheckpointed := r.index.blocksCheckpoints && isValid && state.IndexHeader == r.head && state.BackfillCount == r.cursor.Frame
	if isCheckpointed {
		isCheckpointed, err = r.isIndexCurrent()
	}
	if !isCheckpointed {
		_, unlockErr := r.index.setCheckpointsBlocked(false)
		return errors.Join(err, unlockErr)
	}
	if err = r.index.allowRestart(); err != nil {
		return err
	}
	r.cursor.IsCheckpointed, r.modificationCount = true, modificationCount
	r.timeline.update(func() { r.timeline.isUrgent, r.timeline.hasFullCheckpoint = true, false })
	return nil
}

// TakeMissedRestart reports whether only the reader's lock has kept the WAL from restarting since the last call.
// The application then checkpoints after each commit, until AllowRestart comes before its next one.
func (r *Reader) TakeMissedRestart() (isMissed bool) {
	r.timeline.update(func() { isMissed, r.timeline.hasFullCheckpoint = r.timeline.hasFullCheckpoint, false })
	return isMissed && r.index != nil && r.index.readerSlot != 0
}

// WaitForCheckpoint polls for a few milliseconds, until there is a new commit or a checkpoint of every frame.
func (r *Reader) WaitForCheckpoint() {
	_, _ = retryUntil(attachTimeout, func() (bool, error) { // The attempt has no error.
		if r.index == nil {
			return true, nil
		}
		state, isValid := r.index.readState()
		return isValid && (state.IndexHeader != r.head || state.AttemptedBackfillCount == state.MaxFrame), nil
	})
}

// SetWritesBlocked tries for a few milliseconds to take or release the write lock, and reports whether it succeeded.
// While it is held, the application's writes wait for their busy timeout and then fail.
func (r *Reader) SetWritesBlocked(isBlocked bool) (bool, error) {
	if r.index == nil || r.pause != nil {
		return !isBlocked, nil
	}
	return retryUntil(attachTimeout, func() (bool, error) { return r.index.setWritesBlocked(isBlocked) })
}
