package engine

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// An implicit transaction joins the engine's own writes with a client's statement in autocommit mode.
// The session does not count it as open, so settleStatement rolls it back after an error.

// beginImplicitTransaction does nothing inside a transaction.
func (e *execution) beginImplicitTransaction() error {
	c := e.session.connection
	if !c.sqlite.GetAutocommit() {
		return nil
	}
	e.hasImplicitTransaction = true
	return c.executeInternal("BEGIN")
}

// commitImplicitTransaction follows the run of the statement, which returned runError.
func (e *execution) commitImplicitTransaction(runError error) error {
	s, c := e.session, e.session.connection
	// ON CONFLICT FAIL commits the rows before the conflict.
	mayKeepChanges := errors.Is(runError, sqlite3.CONSTRAINT) && !c.sqlite.GetAutocommit() && e.beforeCommit == nil
	if runError != nil && !mayKeepChanges {
		return runError
	}
	s.watchConnection(c)
	changeCount := c.sqlite.Changes()
	if e.beforeCommit != nil {
		if err := e.beforeCommit(); err != nil {
			return err
		}
	}
	if _, err := c.queryInternal("COMMIT"); err != nil {
		return err
	}
	c.setCounters(changeCount, c.sqlite.TotalChanges()) // FTS5 flushes at a commit, with statements of its own.
	return runError
}
