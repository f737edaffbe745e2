package importer

import (
	"errors"
	"regexp"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// schemaDifferences lists the behaviour that matters only to a schema that matches the pattern.
var schemaDifferences = []struct {
	pattern *regexp.Regexp
	note    adminapi.ImportNote
}{
	{regexp.MustCompile(`(?i)\bREFERENCES\b`), newNote("foreign_keys_on",
		"foreign keys are enforced; stock SQLite ignores them by default, and PRAGMA foreign_keys=OFF lasts for one session")},
	{regexp.MustCompile(`(?i)\bON\s+(DELETE|UPDATE)\s+(CASCADE|SET)\b`), newNote("foreign_key_actions",
		"ON DELETE and ON UPDATE actions run, so DELETE, REPLACE and UPDATE on a parent table change its child rows")},
	{regexp.MustCompile(`(?i)\b(LIKE|GLOB)\b`), newNote("like_ignores_blobs",
		"LIKE and GLOB never match a blob; some SQLite builds, libSQL among them, compare it as text")},
	{regexp.MustCompile(`(?i)'(localtime|utc)'`), newNote("node_time_zone",
		"the date modifiers 'localtime' and 'utc' use the node's time zone")},
	{regexp.MustCompile(`(?i)\b(F(LOAT)?(1BIT|8|16|B16|32|64))(_BLOB)?\s*\(`), newNote("no_vector_functions",
		"libSQL vector columns are plain blobs: vector(), vector_distance_cos() and the other vector functions are absent")},
}

// jsonSubqueryPattern matches a subquery after the start of a call that builds JSON.
var jsonSubqueryPattern = regexp.MustCompile(`(?is)\bjsonb?_\w+\s*\(.*\(\s*(SELECT|WITH|VALUES)\b`)

// listStatementDifferences returns the notes for views and triggers. Any of them may turn a real number into text.
func listStatementDifferences(objects []schemaObject) (notes []adminapi.ImportNote) {
	if slices.ContainsFunc(objects, schemaObject.hasStatements) {
		notes = append(notes, newNote("real_to_text", "a view or trigger that turns a real number into text or JSON gives up to 17 digits, "+
			"as in 0.30000000000000004, where libSQL and earlier releases of SQLite give 15; format('%%!.15g', x) gives their text"))
	}
	for _, object := range objects {
		if object.hasStatements() && jsonSubqueryPattern.MatchString(object.sql) {
			notes = append(notes, newNote("subquery_json_is_text", "if %s passes the JSON of a subquery to a JSON function, "+
				"that quotes it as a string, where libSQL and SQLite before 3.54 nest it; wrap the subquery in json()", object))
		}
	}
	return notes
}

// listDifferences returns how the database may behave differently as a tenant.
func listDifferences(c *connection, objects []schemaObject) ([]adminapi.ImportNote, error) {
	notes := []adminapi.ImportNote{}
	for _, difference := range schemaDifferences {
		if slices.ContainsFunc(objects, func(object schemaObject) bool { return difference.pattern.MatchString(object.sql) }) {
			notes = append(notes, difference.note)
		}
	}
	notes = append(notes, listStatementDifferences(objects)...)
	for _, object := range objects {
		if object.kind != "table" {
			continue
		}
		violations, err := c.queryRows(
			"SELECT parent, count(*) FROM builtin.pragma_foreign_key_check(" + sqlite3.Quote(object.name) + ") GROUP BY 1")
		if err != nil && !errors.Is(err, sqlite3.ERROR) { // checkFeatures reports a foreign key that has no parent key.
			return nil, newDamageError(err)
		}
		for _, row := range violations {
			notes = append(notes, newNote("foreign_key_violations",
				"table %q has rows without a parent in %q (%s in all); "+
					"they are kept, but no more can be added", object.name, row[0], row[1]))
		}
	}
	tables, err := listTablesWithColumnKind(c, virtualColumnKind)
	for _, table := range tables {
		notes = append(notes, newNote("virtual_columns_recomputed",
			"the VIRTUAL generated columns of table %q are computed by this SQLite, "+
				"in which round() or the conversion of a real number to text may give other values", table))
	}
	return notes, err
}

// The values of "hidden" in PRAGMA table_xinfo for generated columns.
const (
	virtualColumnKind = "2"
	storedColumnKind  = "3"
)

func listTablesWithColumnKind(c *connection, kind string) ([]string, error) {
	return c.queryColumn(`SELECT name FROM builtin.pragma_table_list t WHERE schema = 'main'
		AND CASE type WHEN 'table' THEN EXISTS (
			SELECT 1 FROM builtin.pragma_table_xinfo(t.name) WHERE hidden = ` + kind + `) END ORDER BY name`)
}

// reportStoredColumns notes each table with STORED generated columns, whose values a dump omits.
func reportStoredColumns(c *connection, report *adminapi.ImportReport) error {
	tables, err := listTablesWithColumnKind(c, storedColumnKind)
	for _, table := range tables {
		report.Differences = append(report.Differences, newNote("stored_columns_recomputed",
			"a dump omits the STORED generated columns of table %q, so they are computed again, "+
				"and functions such as round() may give other values; to keep the values, import the file itself", table))
	}
	return err
}
