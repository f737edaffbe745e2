package engine

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// droppedRows is what a DROP TABLE deletes if it succeeds.
type droppedRows struct {
	count     uint64
	isUnknown bool
}

var errNoKeyTable = errors.New("no shadow table has one row for each row of the virtual table")

// countDroppedRows precedes the run of the current statement, which holds the write lock. It reads only pages that the
// drop reads too. Its error fails the statement, because SQLite may have rolled the transaction back.
func (e *execution) countDroppedRows() error {
	c := e.session.connection
	statement := c.current
	if statement.keyword != keywordSchema || !statement.needsWriteLock() {
		return nil
	}
	table, isDrop := parseDroppedTable(e.statement.SQL)
	if !isDrop {
		return nil
	}
	keyTable, err := c.findKeyTable(table)
	if keyTable != nil {
		statement.dropped.count, err = c.countTableRows(*keyTable)
	}
	// A table can be dropped although no query on it compiles, as with an unknown collation.
	if statement.dropped.isUnknown = errors.Is(err, errNoKeyTable) || errors.Is(err, sqlite3.ERROR); statement.dropped.isUnknown {
		return nil
	}
	return err
}

// findKeyTable returns the ordinary table that has one row for each row of table, or nil if table stores none.
func (c *connection) findKeyTable(table string) (*string, error) {
	rootPages, err := c.queryInternal(
		"SELECT rootpage FROM main.sqlite_schema WHERE type = 'table' AND name = " + sqlite3.Quote(table) + " COLLATE NOCASE")
	if err != nil || len(rootPages) == 0 {
		return nil, err
	}
	if rootPages[0][0] != "0" {
		return &table, nil
	}
	isShadowTable := map[string]bool{}
	err = c.visitRows("SELECT name FROM builtin.pragma_table_list WHERE schema = 'main' AND type = 'shadow'", func(row []string) error {
		isShadowTable[foldName(row[0])] = true
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, suffix := range keyTableSuffixes {
		if isShadowTable[foldName(table)+suffix] {
			return new(table + suffix), nil
		}
	}
	if isShadowTable[foldName(table)+"_data"] { // FTS5 with columnsize=0 and without content of its own
		return nil, errNoKeyTable
	}
	return nil, nil
}
