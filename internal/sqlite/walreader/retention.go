package walreader

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sys/unix"
)

// RetainWAL makes the reader count as an open connection, once the application has closed its last one and opened another.
// Each later last close then leaves the WAL, so that no commit is missed, and the database file incomplete.
// Only a cutover may use it: SQLite would apply that WAL to a file that replaces this one.
func (r *Reader) RetainWAL() (err error) {
	if r.retentionStart == nil {
		var events fileEvents
		events, err = r.readEvents()
		r.retentionStart = &events
	}
	return err
}

// updateRetention starts what RetainWAL has requested, if events has a later WAL or session.
func (r *Reader) updateRetention(events fileEvents) {
	start := r.retentionStart
	r.retainsWAL = start != nil && (events.walEpoch != start.walEpoch || events.sessionCount != start.sessionCount)
}

// ReleaseWAL ends RetainWAL. If no connection is open, it makes up for the last close that the reader has
// prevented: a connection of its own checkpoints and removes the WAL, so that the database file alone is complete.
func (r *Reader) ReleaseWAL() error {
	wasRetained := r.retainsWAL
	r.retentionStart, r.retainsWAL = nil, false
	if !wasRetained || r.index == nil || !r.index.hasConnectionLocks {
		return nil
	}
	if lockType, err := r.getConnectionLock(); err != nil || lockType != unix.F_UNLCK || r.cursor.IsFenced || !r.verifyPath(0) {
		return errors.Join(err, r.updateConnectionLocks())
	}
	// The locks still keep the -wal and -shm files, so this connection creates none with the agent's owner and mode.
	connection, err := sqlite3.OpenFlags(r.path, sqlite3.OPEN_READWRITE)
	if err != nil {
		return errors.Join(err, r.updateConnectionLocks())
	}
	err = connection.Exec("PRAGMA schema_version")
	return errors.Join(err, r.updateConnectionLocks(), connection.Close())
}
