package engine

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// Outside a transaction, DROP TABLE is a commit of its own. Running the foreign-key actions there would delete the
// child rows of a table rebuild, and skipping them would commit orphans, so the drop of a referenced row is refused.
//
// The exception is a rebuild whose statements each have their own stream. Its drop also makes the children refer to
// the replacement table, in the same commit. SQLite then carries those references through the client's rename.

// sharedPragmaTimeout bounds how long a sharedPragma stays off, in case its client never turns it on again.
const sharedPragmaTimeout = 5 * time.Minute

// sharedPragma is the latest PRAGMA foreign_keys=OFF whose session has run only pragmas since. It announces a rebuild
// by any session of its client: drizzle-kit push, prisma db push and pools send each statement on another stream.
type sharedPragma struct{ latest atomic.Pointer[unusedPragma] }

type unusedPragma struct {
	clientID   string
	expiryTime time.Time
}

func (p *sharedPragma) turnOff(clientID string) {
	p.latest.Store(&unusedPragma{clientID, time.Now().Add(sharedPragmaTimeout)})
}

func (p *sharedPragma) reset(clientID string) {
	if latest := p.latest.Load(); latest != nil && latest.clientID == clientID {
		p.latest.CompareAndSwap(latest, nil)
	}
}

func (p *sharedPragma) isOff(clientID string) bool {
	latest := p.latest.Load()
	return latest != nil && latest.clientID == clientID && time.Now().Before(latest.expiryTime)
}

// SetClientID precedes the first statement. Sessions with the same clientID share an unused PRAGMA foreign_keys=OFF.
func (s *Session) SetClientID(clientID string) { s.clientID = clientID }

// checkParentDrop precedes the drop of table outside a transaction, with foreign keys on.
func (e *execution) checkParentDrop(table string) error {
	s, c := e.session, e.session.connection
	if c.current.writesTemp && !c.current.writesMain {
		return nil
	}
	key, err := c.findReferencingKey(table)
	if key == nil || err != nil {
		return err
	}
	names := getReplacementNames(table)
	replacements, err := c.queryInternal(`SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage > 0
		AND name COLLATE NOCASE IN (` + sqlite3.Quote(names[0]) + "," + sqlite3.Quote(names[1]) + ")")
	if err != nil {
		return err
	}
	if len(replacements) != 1 || !s.database.foreignKeysPragma.isOff(s.clientID) {
		return newDroppedParentError(key)
	}
	e.beforeCommit = func() error { return s.moveChildren(table, replacements[0][0]) }
	return e.beginImplicitTransaction()
}

// getReplacementNames returns the names that migration tools give to the table that will replace table.
func getReplacementNames(table string) []string { return []string{"new_" + table, "__new_" + table} }

// isReplacementRename reports whether sql ends a rebuild. Such a statement needs foreign keys on: otherwise,
// under legacy_alter_table, the references that moveChildren has written would keep the replacement's name.
func isReplacementRename(sql string) bool {
	oldName, newName, isRename := parseRenamedTable(sql)
	return isRename && slices.Contains(getReplacementNames(foldName(newName)), foldName(oldName))
}

// findReferencingKey returns a foreign key by which a row of another table refers to a row of table, or nil.
func (c *connection) findReferencingKey(table string) (*foreignKey, error) {
	keys, err := listForeignKeys(c.visitRows)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if key.parent != foldName(table) || key.child == key.parent || slices.Contains(key.parentColumns, "") {
			continue
		}
		if rows, err := c.queryInternal("SELECT 1 FROM " + key.buildJoin("JOIN") + " LIMIT 1"); len(rows) > 0 || err != nil {
			return key, err
		}
	}
	return nil, nil
}

// moveChildren makes the children of droppedTable refer to replacement. It fails if that adds an orphan.
func (s *Session) moveChildren(droppedTable, replacement string) error {
	c := s.connection
	// With foreign keys on, a legacy rename changes the references of foreign keys, but not those of views and triggers.
	c.resumeForeignKeys()
	wasLegacy, _ := c.sqlite.Config(sqlite3.DBCONFIG_LEGACY_ALTER_TABLE) // fails only for an unknown option
	_, _ = c.sqlite.Config(sqlite3.DBCONFIG_LEGACY_ALTER_TABLE, true)
	s.transaction.tableChanges.add(droppedTable, tableDropped)
	err := c.renameTable(replacement, droppedTable)
	if errors.Is(err, sqlite3.ERROR) {
		// Only a modern rename follows a CHECK or partial index that names its table. It fails, like the client's
		// own rename, if a view or trigger refers to droppedTable, and so changes none.
		_, _ = c.sqlite.Config(sqlite3.DBCONFIG_LEGACY_ALTER_TABLE, false)
		err = c.renameTable(replacement, droppedTable)
	}
	if err == nil {
		err = s.checkOrphans()
	}
	if err == nil {
		err = c.renameTable(droppedTable, replacement)
	}
	_, _ = c.sqlite.Config(sqlite3.DBCONFIG_LEGACY_ALTER_TABLE, wasLegacy)
	return err
}

func (c *connection) renameTable(oldName, newName string) error {
	_, err := c.queryInternal(
		"ALTER TABLE main." + sqlite3.QuoteIdentifier(oldName) + " RENAME TO " + sqlite3.QuoteIdentifier(newName))
	return err
}

func newDroppedParentError(key *foreignKey) error {
	return newError(resultCodeNames[sqlite3.CONSTRAINT],
		"FOREIGN KEY constraint failed: rows of %.100q refer to the dropped table %.100q. "+
			"To remove it, first delete its rows, which runs its ON DELETE actions, or remove that foreign key. "+
			"To rebuild it, use one transaction, or send PRAGMA foreign_keys=OFF and copy its rows to %.104q first",
		key.child, key.parent, "new_"+key.parent)
}
