package walreader

import (
	"errors"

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
	if isWritten && !hasProgressed && later.sessionCount == baseline.events.sessionCount {
		r.Rescan("the database file was overwritten")
		// The wal-index of a killed process describes the former content.
		return errors.Join(ErrBusy, r.closeLog())
	}
	// The writes of a checkpoint that state shows may follow events, so the baseline needs a later count.
	if isWritten || hasProgressed || events.sessionCount != baseline.events.sessionCount {
		baseline.state = state
		return r.watcher.update(func() { baseline.events = r.events.fileEvents })
	}
	return nil
}

func (r *Reader) isCheckpointRunning() (bool, error) {
	lockType, err := r.getConnectionLock()
	if err == nil && lockType != unix.F_WRLCK && r.index != nil {
		lockType, err = getForeignLock(r.index.file, checkpointRange)
	}
	return lockType == unix.F_WRLCK, err
}
