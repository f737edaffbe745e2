package importer

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// internalColumns has the tables that SQLite creates itself, and that many tools dump like any other.
var internalColumns = map[string]string{
	"sqlite_sequence": "name,seq",
	"sqlite_stat1":    "tbl,idx,stat",
	"sqlite_stat2":    "tbl,idx,sampleno,sample",
	"sqlite_stat3":    "tbl,idx,neq,nlt,ndlt,sample",
	"sqlite_stat4":    "tbl,idx,neq,nlt,ndlt,sample",
}

const internalName = `(sqlite_(?:sequence|stat[1-4]))`

var (
	internalDefinitionPattern = regexp.MustCompile(`(?i)^(?:CREATE|DROP)\s+TABLE(?:\s+IF(?:\s+NOT)?\s+EXISTS)?` +
		`\W+(?:main\W+)?` + internalName + `\W?\s*(?:\(|;?$)`)
	absentInternalPattern = regexp.MustCompile(`(?i)no such table: (?:main\.)?` + internalName + `$`)
)

// executeDumpStatement also accepts a statement that defines or drops an internal table, or uses an absent one.
func (c *connection) executeDumpStatement(sql string) error {
	err := c.executeStatement(sql)
	if err == nil {
		return nil
	}
	if match := internalDefinitionPattern.FindStringSubmatch(sql); match != nil {
		return c.createInternalTable(match[1])
	}
	match := absentInternalPattern.FindStringSubmatch(getMessage(err))
	if match == nil {
		return err
	}
	if err := c.createInternalTable(match[1]); err != nil {
		return err
	}
	return c.executeStatement(sql)
}

func (c *connection) createInternalTable(name string) error {
	name = strings.ToLower(name)
	wasWritable, readError := c.Config(sqlite3.DBCONFIG_WRITABLE_SCHEMA)
	_, enableError := c.Config(sqlite3.DBCONFIG_WRITABLE_SCHEMA, true)
	createError := c.Exec(fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s(%s)", name, internalColumns[name]))
	_, restoreError := c.Config(sqlite3.DBCONFIG_WRITABLE_SCHEMA, wasWritable)
	return errors.Join(readError, enableError, createError, restoreError)
}

// mergeSequences keeps each table's highest counter. A dump that does not empty sqlite_sequence adds
// its row after the one that loading made. SQLite reads only the first, and would reuse the ids of deleted rows.
func (c *connection) mergeSequences() error {
	tables, err := c.queryColumn("SELECT name FROM sqlite_schema WHERE name = 'sqlite_sequence'")
	if err != nil || len(tables) == 0 {
		return err
	}
	return c.Exec(`DELETE FROM main.sqlite_sequence WHERE rowid NOT IN
		(SELECT id FROM (SELECT rowid AS id, max(CAST(seq AS INTEGER)) FROM main.sqlite_sequence GROUP BY name))`)
}
