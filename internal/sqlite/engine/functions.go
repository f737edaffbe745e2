package engine

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// unsetRowID is the connection's last rowid at the start of each statement. Only a change of that value shows
// whether an INSERT set a rowid: an upsert or a table without rowids changes rows and sets none.
const unsetRowID = -0x5bd1_e995_9e37_79b9

// changeCounters holds a session's values of SQLite's per-connection counters.
// A pooled connection would otherwise report another session's work.
type changeCounters struct {
	lastInsertRowID int64
	changes         int64
	totalChanges    int64
}

func (n *changeCounters) beginStatement(c *connection) {
	c.sqlite.SetLastInsertRowID(unsetRowID)
	c.setCounters(n.changes, n.totalChanges)
}

func (n *changeCounters) endStatement(sqlite *sqlite3.Conn, changesRows bool) (hasNewRowID bool) {
	n.lastInsertRowID = n.getLastInsertRowID(sqlite)
	n.totalChanges = sqlite.TotalChanges()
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

func (c *connection) registerFunctions() error {
	computeRowID := func(call sqlite3.Context, _ ...sqlite3.Value) {
		call.ResultInt64(c.session.counters.getLastInsertRowID(c.sqlite))
	}
	return errors.Join(
		c.sqlite.CreateFunction("bilberry_txid", 0, sqlite3.INNOCUOUS, c.computeTxid),
		c.sqlite.CreateFunction("last_insert_rowid", 0, sqlite3.INNOCUOUS, computeRowID),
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
