package model

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

var (
	rowChange   = regexp.MustCompile(`^(INSERT|REPLACE|UPDATE|DELETE)(?: INTO| FROM)? (\w+)`)
	schemaTable = regexp.MustCompile(`^(?:CREATE TABLE IF NOT EXISTS|(?:CREATE|DROP) INDEX IF (?:NOT )?EXISTS) ([a-z]+)`)
)

func queryInteger(connection *sqlite3.Conn, query string) (value int64, err error) {
	err = visitRows(connection, query, func(row *sqlite3.Stmt) { value = row.ColumnInt64(0) })
	return value, err
}

// measureGrowth runs statement, and returns the increase of the result of query.
func measureGrowth(connection *sqlite3.Conn, statement, query string) (int64, error) {
	before, beforeErr := queryInteger(connection, query)
	runErr := connection.Exec(statement)
	after, afterErr := queryInteger(connection, query)
	return after - before, errors.Join(beforeErr, runErr, afterErr)
}

// summarizeWrite runs the statements of BuildWrite. It derives their row counts from changes() and count(*), without a hook.
func summarizeWrite(connection *sqlite3.Conn, statements []string) (summary history.Summary, _ error) {
	tables := map[string]history.RowCounts{}
	for _, statement := range statements {
		if match := schemaTable.FindStringSubmatch(statement); match != nil { // An index starts with the name of its table.
			growth, err := measureGrowth(connection, statement, "PRAGMA schema_version")
			if err != nil {
				return summary, err
			} else if growth != 0 {
				summary.SchemaChanged, summary.SchemaTables = true, append(summary.SchemaTables, match[1])
			}
			continue
		}
		match := rowChange.FindStringSubmatch(statement)
		if match == nil {
			return summary, fmt.Errorf("no rule gives the row counts of %.100q", statement)
		}
		growth, err := measureGrowth(connection, statement, "SELECT count(*) FROM "+match[2])
		if err != nil {
			return summary, err
		}
		counts, changeCount := tables[match[2]], connection.Changes()
		switch match[1] {
		case "REPLACE":
			counts.Inserted, counts.Deleted = counts.Inserted+changeCount, counts.Deleted+changeCount-growth
		case "DELETE":
			counts.Deleted += changeCount
		default: // An upsert updates the rows that it does not add.
			counts.Inserted, counts.Updated = counts.Inserted+growth, counts.Updated+changeCount-growth
		}
		if counts.Name = match[2]; changeCount > 0 {
			tables[counts.Name] = counts
		}
	}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		summary.Tables = append(summary.Tables, tables[name])
	}
	slices.Sort(summary.SchemaTables)
	summary.SchemaTables = slices.Compact(summary.SchemaTables)
	return summary, nil
}
