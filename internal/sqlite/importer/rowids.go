package importer

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

const (
	namePattern = "('(?:[^']|'')*'|\"(?:[^\"]|\"\")*\"|`[^`]*`|\\[[^]]*]|[^\\s,()]+)"
	rowIDRemedy = `import the file itself, or the output of ".dump --preserve-rowids"`
	// implicitRowIDTablesQuery lists the tables that have a rowid, but no INTEGER PRIMARY KEY that stores it in a dump.
	implicitRowIDTablesQuery = `
		SELECT name FROM pragma_table_list t WHERE schema = 'main' AND type = 'table' AND NOT wr
		AND name NOT GLOB 'sqlite_*' AND (NOT EXISTS (SELECT 1 FROM pragma_table_info(t.name) WHERE pk)
			OR EXISTS (SELECT 1 FROM pragma_index_list(t.name) WHERE origin = 'pk'))`
)

var (
	numberedInsertPattern = regexp.MustCompile(`(?i)^INSERT INTO ` + namePattern + ` ?\((rowid|_rowid_|oid),`)
	contentOptionPattern  = regexp.MustCompile(`(?i)[(,]\s*content\s*=\s*` + namePattern)
	triggerRowIDPattern   = regexp.MustCompile(`(?i)\bnew\W{1,3}(rowid|_rowid_|oid)\b`)
	insertTargetPattern   = regexp.MustCompile(`(?i)\bINTO\s+` + namePattern)
)

// checkNewRowIDs handles what refers to the rows that a dump numbered from 1, because it omits implicit rowids.
// It rebuilds an FTS5 index with external content. Nothing else that stores such rowids can be corrected.
func checkNewRowIDs(c *connection, numbered map[string]bool, options Options, report *adminapi.ImportReport) error {
	renumbered, err := listRenumberedTables(c, numbered)
	if err != nil || len(renumbered) == 0 {
		return err
	}
	objects, err := listObjects(c)
	if err != nil {
		return err
	}
	sources, externalIndexes := slices.Clone(renumbered), []string{}
	for _, object := range objects {
		if object.kind == "view" {
			sources = append(sources, strings.ToLower(object.name))
		}
	}
	for _, object := range objects {
		match := contentOptionPattern.FindStringSubmatch(object.sql)
		switch {
		case match == nil || !strings.HasPrefix(strings.ToUpper(object.sql), "CREATE VIRTUAL"):
		case normalizeName(match[1]) == "":
			report.Differences = append(report.Differences,
				newNote("new_rowids", "the dump gives new rowids to the rows of "+
					"%.200q; if contentless %s refers to those, %s", strings.Join(renumbered, ", "), object,
					rowIDRemedy))
		case slices.Contains(sources, normalizeName(match[1])):
			externalIndexes = append(externalIndexes, strings.ToLower(object.name))
			if err := rebuildIfStale(c, object.name, report); err != nil {
				return err
			}
		}
	}
	for _, object := range objects {
		if slices.Contains(renumbered, strings.ToLower(object.table)) && storesRowID(object, externalIndexes) {
			return options.refuseUnlessAllowed(adminapi.AllowNewRowIDs,
				"%s stores the rowids of table %q, but the dump gives its rows new ones; %s", object, object.table,
				rowIDRemedy)
		}
	}
	return nil
}

// listRenumberedTables returns lower-case names.
func listRenumberedTables(c *connection, numbered map[string]bool) (renumbered []string, err error) {
	names, err := c.queryColumn(implicitRowIDTablesQuery)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		rows, err := c.queryColumn("SELECT 1 FROM main." + sqlite3.QuoteIdentifier(name) + " LIMIT 1")
		if err != nil {
			return nil, err
		}
		if name = strings.ToLower(name); len(rows) > 0 && !numbered[name] {
			renumbered = append(renumbered, name)
		}
	}
	return renumbered, nil
}

// storesRowID recognises a trigger that reads a new row's rowid, and inserts into a table other than externalIndexes.
func storesRowID(object schemaObject, externalIndexes []string) bool {
	if object.kind != "trigger" || !triggerRowIDPattern.MatchString(object.sql) {
		return false
	}
	return slices.ContainsFunc(insertTargetPattern.FindAllStringSubmatch(object.sql, -1), func(match []string) bool {
		return !slices.Contains(externalIndexes, normalizeName(match[1]))
	})
}

// normalizeName converts a match of namePattern to lower case, without its quotes.
func normalizeName(name string) string {
	if quote := name[:1]; len(name) >= 2 && strings.ContainsAny(quote, "'\"`[") {
		name = strings.ReplaceAll(name[1:len(name)-1], quote+quote, quote)
	}
	return strings.ToLower(name)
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
