package walreader

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sys/unix"
)

// SetWALRetained makes the reader count as an open connection, from the next Refresh that finds another one.
// The application's last close then leaves the WAL, so that no commit is missed, and the database file incomplete.
func (r *Reader) SetWALRetained(isRetained bool) { r.retainsWAL = isRetained }

// CloseRetainedWAL ends SetWALRetained. If no connection is open, it makes up for the last close that the reader has
// prevented: a connection of its own checkpoints and removes the WAL, so that the database file alone is complete.
func (r *Reader) CloseRetainedWAL() error {
	r.retainsWAL = false
	if r.index == nil || !r.index.hasConnectionLocks {
		return nil
	}
	if lockType, err := r.getConnectionLock(); err != nil || lockType != unix.F_UNLCK || !r.verifyPath(0) {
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
