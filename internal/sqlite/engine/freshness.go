package engine

import (
	"errors"
	"io"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"bilberry.dev/bilberry/internal/base/chain"
)

// A connection must answer as a new one would. SQLite validates what it has cached only in a statement that
// opens a b-tree, so pinSnapshot does that before every statement.

// errOutdatedConnection makes the session repeat a statement that has not started on another connection.
var errOutdatedConnection = errors.New("the text encoding or the functions of the database have changed")

// pinSnapshot fixes the state that the next statement reads, discards what
// the connection has cached of another state, and returns the txid.
func (c *connection) pinSnapshot() (chain.Txid, error) {
	txid, err := c.pinSchema()
	if err != nil {
		return txid, err
	}
	return txid, errors.Join(c.checkExtensions(), c.applyQuoteSetting(), c.selectMathVersion())
}

func (c *connection) pinSchema() (chain.Txid, error) {
	txid := c.files.main.pinView()
	external := c.database.commits.findExternal(txid)
	if txid == c.schemaTxid {
		return txid, nil
	}
	header, err := c.readHeader()
	if err != nil {
		return txid, err
	}
	// SQLite fixes the encoding for the lifetime of a connection.
	hasOtherEncoding := header.textEncoding != c.header.textEncoding
	if c.isRetired = c.isRetired || hasOtherEncoding; hasOtherEncoding && c.isReleasable() {
		return txid, errOutdatedConnection
	}
	if header != c.header || c.schemaTxid < external {
		if err := c.resetSchema(); err != nil {
			return txid, err
		}
	}
	c.schemaTxid, c.header = txid, header
	if hasOtherEncoding {
		return txid, c.refreshSchema() // fails, which ends the session, if SQLite cannot adopt the encoding
	}
	return txid, nil
}

func (c *connection) readHeader() (cachedHeader, error) {
	var content [headerSize]byte
	if _, err := c.files.main.ReadAt(content[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return cachedHeader{}, err
	}
	return parseCachedHeader(content[:]), nil
}

// resetSchema drops the cached schema and disconnects the virtual tables. The transaction
// must not have written to the main database. The current statement compiles itself again.
func (c *connection) resetSchema() error {
	c.hasOutdatedStatements, c.math.isSchemaKnown, c.capturedSchema = true, false, nil
	if c.sqlite.TxnState("") == sqlite3.TXN_WRITE {
		// A savepoint makes a temporary FTS5 table write the terms that it holds in memory.
		if err := c.executeInternal("SAVEPOINT flush; RELEASE flush"); err != nil {
			return err
		}
	}
	return c.executeInternal("PRAGMA writable_schema=RESET")
}

// refreshSchema makes SQLite take its shared lock and validate its schema.
func (c *connection) refreshSchema() error {
	return c.executeInternal("SELECT 1 FROM main.sqlite_schema LIMIT 0")
}

// retainSnapshot keeps the pinned view until the end of the open transaction, if there is one.
func (c *connection) retainSnapshot() error {
	if c.files.main.level != vfs.LOCK_NONE || c.sqlite.GetAutocommit() {
		return nil
	}
	return c.refreshSchema()
}

// refreshVirtualTables precedes an integrity check. FTS5 checks its index
// against a cached structure, which it validates only when a cursor opens.
func (c *connection) refreshVirtualTables() error {
	const listTables = "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0"
	return c.visitRows(listTables, func(row []string) error {
		_, err := c.queryInternal("SELECT 1 FROM main." + sqlite3.QuoteIdentifier(row[0]) + " LIMIT 1")
		if errors.Is(err, sqlite3.ERROR) || errors.Is(err, sqlite3.CORRUPT) {
			return nil // The check itself reports an unusable table, if it covers that table.
		}
		return err
	})
}

// isolateState keeps from other sessions what the last statement left in the connection.
// hasKeptChanges is false after an error or a ROLLBACK, when the schema may not be loaded.
func (c *connection) isolateState(hasKeptChanges bool) {
	if c.isBroken {
		return
	}
	c.settleForeignKeys()
	main := &c.files.main
	if main.committedTxid != 0 {
		c.schemaTxid, c.header = main.committedTxid, main.writtenHeader
	}
	if !c.sqlite.GetAutocommit() {
		return
	}
	c.settleMathVersion()
	if c.mayDeferForeignKeys {
		// SQLite turns the pragma off without expiring the statements that were compiled under it.
		rows, err := c.queryInternal("PRAGMA defer_foreign_keys")
		c.hasOutdatedStatements, c.mayDeferForeignKeys = true, err != nil || rows[0][0] != "0"
	}
	// A failed read can leave the schema without its statistics, and a rolled-back first table fixes the encoding.
	c.isRetired = c.isRetired || main.hasFailedRead || c.hasChangedSchema && c.header.textEncoding == 0
	if c.sqlite.Filename("temp") != nil {
		c.inspectTemporaryDatabase(hasKeptChanges && c.hasChangedSchema)
	}
	// FTS5 keeps an option in memory even if its transaction rolls back.
	if main.hasChangedSearchOption || main.hasFailedRead {
		_ = c.resetSchema() // a failure discards the connection
	}
	main.hasChangedSearchOption, c.hasChangedSchema = false, false
}

// inspectTemporaryDatabase sets hasTemporaryState. ALTER TABLE and the integrity checks open that
// database and leave it empty, and pragmas and ANALYZE change it without the authorizer's knowledge.
func (c *connection) inspectTemporaryDatabase(mayHaveDroppedObjects bool) {
	c.isRetired = true
	if c.hasSessionState || c.hasTemporaryState && !mayHaveDroppedObjects {
		return
	}
	objectQuery := "PRAGMA temp.schema_version" // needs no schema
	if mayHaveDroppedObjects {
		objectQuery = "SELECT count(*) FROM temp.sqlite_schema"
	}
	c.hasTemporaryState = true
	for _, sql := range []string{objectQuery, "PRAGMA temp.user_version", "PRAGMA temp.application_id"} {
		if rows, err := c.queryInternal(sql); err != nil || rows[0][0] != "0" {
			return
		}
	}
	c.hasTemporaryState = false
}

// holdsState reports whether the session would lose more than a transaction with the connection.
func (c *connection) holdsState() bool {
	return c.hasSessionState || c.hasTemporaryState || c.mayDeferForeignKeys
}

// isReleasable reports whether the session can continue on another connection.
func (c *connection) isReleasable() bool {
	return !c.isBroken && !c.holdsState() && c.sqlite.GetAutocommit()
}

// isReusable reports whether the connection can serve another statement as a new one would.
func (c *connection) isReusable() bool { return !c.isRetired && !c.lacksSettings && c.isReleasable() }
