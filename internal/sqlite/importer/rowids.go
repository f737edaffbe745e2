package importer

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

const (
	rowIDRemedy = `import the file itself, or the output of ".dump --preserve-rowids"`
	// implicitRowIDTablesQuery lists the tables that have a rowid, but no INTEGER PRIMARY KEY that stores it in a dump.
	implicitRowIDTablesQuery = `
		SELECT name FROM builtin.pragma_table_list t WHERE schema = 'main' AND type = 'table' AND NOT wr
		AND name NOT GLOB 'sqlite_*' AND (NOT EXISTS (SELECT 1 FROM builtin.pragma_table_info(t.name) WHERE pk)
			OR EXISTS (SELECT 1 FROM builtin.pragma_index_list(t.name) WHERE origin = 'pk'))`
)

// rowIDColumn is one of rowIDNames in a table. Both are in lower case.
type rowIDColumn struct{ table, name string }

// renumberedTables maps the lower-case name of each table whose rows a dump numbered from 1 to the names of its rowid.
type renumberedTables map[string][]string

// checkNewRowIDs handles what refers to the rows that a dump numbered from 1, because it omits implicit rowids.
// It rebuilds an FTS5 index with external content. Nothing else that stores such rowids can be corrected.
func checkNewRowIDs(c *connection, numbered map[rowIDColumn]bool, options Options, report *adminapi.ImportReport) error {
	renumbered, err := listRenumberedTables(c, numbered)
	if err != nil || len(renumbered) == 0 {
		return err
	}
	objects, err := listObjects(c)
	if err != nil {
		return err
	}
	tableNames := strings.Join(slices.Sorted(maps.Keys(renumbered)), ", ")
	addNote := func(object schemaObject) {
		report.Differences = append(report.Differences, newNote("new_rowids",
			"the dump gives new rowids to the rows of %.200q; if %s refers to those, %s", tableNames, object, rowIDRemedy))
	}
	affectedTables := map[string]bool{} // also the virtual tables whose rowids may be those of a renumbered table
	for _, object := range objects {
		name := strings.ToLower(object.name)
		_, isAffected := renumbered[name]
		switch {
		case !strings.HasPrefix(strings.ToUpper(object.sql), "CREATE VIRTUAL"):
		case isContentless(object.sql):
			isAffected = true
			addNote(object)
		default:
			if isAffected, err = renumbered.isRowIDReadByScan(c, object.name); err == nil && isAffected {
				err = rebuildIfStale(c, object.name, report)
			}
		}
		if err != nil {
			return err
		}
		affectedTables[name] = affectedTables[name] || isAffected
	}
	for _, object := range objects {
		if !object.hasStatements() || !namesRowIDOf(object.sql, affectedTables) {
			continue
		}
		err := options.refuseUnlessAllowed(adminapi.AllowNewRowIDs,
			"%s names a rowid, and the dump gives new rowids to the rows of %.200q; %s", object, tableNames, rowIDRemedy)
		if err != nil {
			return err
		}
		addNote(object)
	}
	return nil
}

func listRenumberedTables(c *connection, numbered map[rowIDColumn]bool) (renumberedTables, error) {
	tables, err := c.queryColumn(implicitRowIDTablesQuery)
	if err != nil {
		return nil, err
	}
	renumbered := renumberedTables{}
	for _, table := range tables {
		rows, rowsError := c.queryColumn("SELECT 1 FROM main." + sqlite3.QuoteIdentifier(table) + " LIMIT 1")
		columns, columnsError := c.queryColumn("SELECT lower(name) FROM builtin.pragma_table_xinfo(" + sqlite3.Quote(table) + ")")
		if err := errors.Join(rowsError, columnsError); err != nil {
			return nil, err
		}
		table = strings.ToLower(table)
		names := slices.DeleteFunc(slices.Clone(rowIDNames), func(name string) bool { return slices.Contains(columns, name) })
		if len(rows) > 0 && !slices.ContainsFunc(names, func(name string) bool { return numbered[rowIDColumn{table, name}] }) {
			renumbered[table] = names
		}
	}
	return renumbered, nil
}

// isRowIDReadByScan asks SQLite whether a virtual table takes its rows from the new rowids, directly or through views.
func (r renumberedTables) isRowIDReadByScan(c *connection, virtualTable string) (isRead bool, err error) {
	err = c.SetAuthorizer(func(action sqlite3.AuthorizerActionCode, table, column, _, _ string) sqlite3.AuthorizerReturnCode {
		isRead = isRead || action == sqlite3.AUTH_READ && column == "ROWID" && len(r[strings.ToLower(table)]) > 0
		return sqlite3.AUTH_OK
	})
	if err != nil {
		return false, err
	}
	// A scan that fails after it has read a rowid fails again in rebuildIfStale.
	_ = c.executeStatement("SELECT * FROM main." + sqlite3.QuoteIdentifier(virtualTable) + " LIMIT 1")
	return isRead, c.SetAuthorizer(nil)
}

// rebuildIfStale compares an FTS5 index with its external content, which PRAGMA integrity_check does not.
func rebuildIfStale(c *connection, name string, report *adminapi.ImportReport) error {
	table := sqlite3.QuoteIdentifier(name)
	err := c.executeStatement("INSERT INTO " + table + " (" + table + ", rank) VALUES ('integrity-check', 1)")
	if errors.Is(err, sqlite3.CORRUPT) {
		err = c.executeStatement("INSERT INTO " + table + " (" + table + ") VALUES ('rebuild')")
		report.Changes = append(report.Changes, newNote("fts5_rebuilt",
			"FTS5 index %q is rebuilt from every row of its content, because the dump gives those rows new rowids",
			name))
	}
	if err != nil {
		return newRefusal("the dump gives rows new rowids, and FTS5 index %q cannot be rebuilt for them (%s); %s",
			name, getMessage(err), rowIDRemedy)
	}
	return nil
}
