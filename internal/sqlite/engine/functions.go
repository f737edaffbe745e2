package engine

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// unsetRowID is the connection's last rowid at the start of each statement. Only a change of that value shows
// whether an INSERT set a rowid: an upsert or a table without rowids changes rows and sets none.
const unsetRowID = -0x5bd1_e995_9e37_79b9

// changeCounters holds a session's values of SQLite's per-connection counters.
// SQLite cannot set changes() or total_changes(), so the engine replaces those
// functions: a pooled connection would otherwise report another session's work.
type changeCounters struct {
	lastInsertRowID int64
	changes         int64
	totalChanges    int64

	// The connection's own counters at the start of the current statement.
	initialChanges, initialTotalChanges int64
}

func (n *changeCounters) beginStatement(sqlite *sqlite3.Conn) {
	sqlite.SetLastInsertRowID(unsetRowID)
	n.initialChanges, n.initialTotalChanges = sqlite.Changes(), sqlite.TotalChanges()
}

func (n *changeCounters) endStatement(sqlite *sqlite3.Conn, changesRows bool) (hasNewRowID bool) {
	n.lastInsertRowID = n.getLastInsertRowID(sqlite)
	n.totalChanges = n.getTotalChanges(sqlite)
	if changesRows {
		n.changes = sqlite.Changes()
	}
	return sqlite.LastInsertRowID() != unsetRowID
}

func (n *changeCounters) getLastInsertRowID(sqlite *sqlite3.Conn) int64 {
	if rowID := sqlite.LastInsertRowID(); rowID != unsetRowID {
		return rowID
	}
	return n.lastInsertRowID
}

func (n *changeCounters) getTotalChanges(sqlite *sqlite3.Conn) int64 {
	return n.totalChanges + sqlite.TotalChanges() - n.initialTotalChanges
}

// getChanges returns the connection's counter once a trigger step of the
// current statement has set it. A step that changes no row may leave no trace,
// so inside a trigger a count of zero is taken as such a step's.
func (n *changeCounters) getChanges(sqlite *sqlite3.Conn, inTrigger bool) int64 {
	changes := sqlite.Changes()
	if changes != n.initialChanges || sqlite.TotalChanges() != n.initialTotalChanges || inTrigger && changes == 0 {
		return changes
	}
	return n.changes
}

func (c *connection) registerFunctions() error {
	registerFunction := func(name string, compute func() int64) error {
		return c.sqlite.CreateFunction(name, 0, sqlite3.INNOCUOUS, func(call sqlite3.Context, _ ...sqlite3.Value) {
			call.ResultInt64(compute())
		})
	}
	return errors.Join(
		c.sqlite.CreateFunction("bilberry_txid", 0, sqlite3.INNOCUOUS, c.computeTxid),
		registerFunction("last_insert_rowid", func() int64 { return c.session.counters.getLastInsertRowID(c.sqlite) }),
		registerFunction("total_changes", func() int64 { return c.session.counters.getTotalChanges(c.sqlite) }),
		registerFunction("changes", func() int64 {
			return c.session.counters.getChanges(c.sqlite, c.current.changesRows && c.current.hasNestedChangesCall)
		}),
	)
}

// computeTxid implements bilberry_txid(). In a transaction that has read
// nothing yet it starts the snapshot, so that later statements read that txid.
func (c *connection) computeTxid(call sqlite3.Context, _ ...sqlite3.Value) {
	if err := c.retainSnapshot(); err != nil {
		call.ResultError(err)
		return
	}
	call.ResultInt64(int64(c.files.main.txid))
}
