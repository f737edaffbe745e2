package importer

import (
	"cmp"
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
	var externalIndexes []string
	for _, object := range objects {
		if !strings.HasPrefix(strings.ToUpper(object.sql), "CREATE VIRTUAL") {
			continue
		}
		if isContentless(object.sql) {
			report.Differences = append(report.Differences, newNote("new_rowids",
				"the dump gives new rowids to the rows of %.200q; if contentless %s refers to those, %s",
				strings.Join(slices.Sorted(maps.Keys(renumbered)), ", "), object, rowIDRemedy))
			continue
		}
		isAffected, err := renumbered.isRowIDReadByScan(c, object.name)
		if err == nil && isAffected {
			externalIndexes = append(externalIndexes, strings.ToLower(object.name))
			err = rebuildIfStale(c, object.name, report)
		}
		if err != nil {
			return err
		}
	}
	views, err := renumbered.listRowIDViews(c, objects, report)
	if err != nil {
		return err
	}
	for _, object := range objects {
		if table := renumbered.findStoredRowIDs(object, views, externalIndexes); table != "" {
			return options.refuseUnlessAllowed(adminapi.AllowNewRowIDs,
				"%s stores the rowids of table %q, but the dump gives its rows new ones; %s", object, table, rowIDRemedy)
		}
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
func (r renumberedTables) isRowIDReadByScan(c *connection, virtualTable string) (bool, error) {
	table, err := r.findReadRowIDs(c, func() {
		// A scan that fails after it has read a rowid fails again in rebuildIfStale.
		_ = c.executeStatement("SELECT * FROM main." + sqlite3.QuoteIdentifier(virtualTable) + " LIMIT 1")
	})
	return table != "", err
}

// findReadRowIDs returns a table whose new rowids are read by a statement that c compiles during compile, or "".
func (r renumberedTables) findReadRowIDs(c *connection, compile func()) (found string, err error) {
	err = c.SetAuthorizer(func(action sqlite3.AuthorizerActionCode, table, column, _, _ string) sqlite3.AuthorizerReturnCode {
		if table = strings.ToLower(table); action == sqlite3.AUTH_READ && column == "ROWID" && len(r[table]) > 0 {
			found = table
		}
		return sqlite3.AUTH_OK
	})
	if err != nil {
		return "", err
	}
	compile()
	return found, c.SetAuthorizer(nil)
}

// findStoredRowIDs returns a table whose new rowids a trigger stores, or uses to write another table than externalIndexes.
func (r renumberedTables) findStoredRowIDs(trigger schemaObject, views rowIDViews, externalIndexes []string) string {
	if trigger.kind != "trigger" {
		return ""
	}
	triggerTable := strings.ToLower(trigger.table)
	lastInserted := triggerTable
	for _, statement := range splitTriggerBody(trigger.sql) {
		target := statement.findWrittenTable()
		if target != "" && !slices.Contains(externalIndexes, target) {
			source := cmp.Or(r.findUsedRowIDs(statement, views, triggerTable, lastInserted), views.findUsedRowIDs(statement, triggerTable))
			if source != "" {
				return source
			}
		}
		if statement.get(0).Is("insert", "replace") {
			lastInserted = target
		}
	}
	return ""
}

// findUsedRowIDs is findStoredRowIDs for one write, in which last_insert_rowid() gives a rowid of lastInserted.
func (r renumberedTables) findUsedRowIDs(statement tokenList, views rowIDViews, triggerTable, lastInserted string) string {
	comparisonEnd := -1
	for index, token := range statement {
		if _, isRenumbered := r[lastInserted]; isRenumbered && token.Is("last_insert_rowid") && statement.isUsedAsData(index, lastInserted) {
			return lastInserted
		}
		if index <= comparisonEnd || !slices.Contains(rowIDNames, token.Name()) {
			continue
		}
		sources := statement.listRowIDSources(index, triggerTable)
		sourceIndex := slices.IndexFunc(sources, func(table string) bool { return slices.Contains(r[table], token.Name()) })
		// In a join, oid is more likely an ordinary column of an earlier table.
		if sourceIndex < 0 || sourceIndex > 0 && token.Name() == "oid" {
			continue
		}
		source := sources[sourceIndex]
		// A column holds a former rowid, unless a view has just read the new one into the trigger's row.
		if operand := statement.findStoredOperand(index); operand != nil &&
			(views[triggerTable].table == "" || !operand.hasName([]string{"new", "old"})) {
			return source
		}
		if source == triggerTable && statement.isTriggerRowCondition(index, source, r[source]) {
			comparisonEnd = index + 4
		} else if source == triggerTable && source == statement.findWrittenTable() {
			comparisonEnd = statement.findComparisonEnd(index, r[source]) // New rowids give it the same result.
		}
		if index > comparisonEnd && statement.isUsedAsData(index, source) && !statement.onlyLooksUpRow(index, source, r[source]) {
			return source
		}
	}
	return ""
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
