package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// maxListedProblems bounds the length of a refusal.
const maxListedProblems = 20

// schemaObject is a row of sqlite_schema.
type schemaObject struct{ kind, name, sql string }

func (o schemaObject) String() string { return fmt.Sprintf("%s %q", o.kind, o.name) }

func (o schemaObject) hasStatements() bool { return o.kind == "view" || o.kind == "trigger" }

// explainSchemaError tells a definition in another dialect from damage.
func explainSchemaError(c *connection, err error) error {
	var objects []schemaObject
	// With writable_schema SQLite skips the definitions that it cannot parse.
	if errors.Join(c.setRestricted(false), c.Exec("PRAGMA writable_schema=ON")) == nil {
		objects, _ = listObjects(c)
	}
	var problems []string
	for _, object := range objects {
		if feature := findFeature(unsupportedSyntax, object.sql); feature != "" {
			problems = append(problems, fmt.Sprintf("%s uses %s", object, feature))
		}
	}
	if feature := findUnsupportedFeature("", err); feature != "" {
		problems = append(problems, "the schema uses "+feature)
	}
	if len(problems) > 0 {
		return newFeatureError(problems)
	}
	return newDamageError(err)
}

func listObjects(c *connection) (objects []schemaObject, err error) {
	rows, err := c.queryRows(
		"SELECT type, name, sql FROM sqlite_schema WHERE name NOT LIKE 'sqlite\\_%' ESCAPE '\\'")
	for _, row := range rows {
		objects = append(objects, schemaObject{kind: row[0], name: row[1], sql: row[2]})
	}
	return objects, err
}

// probeFailure is a kind of statement that cannot run on an object.
type probeFailure struct {
	object schemaObject
	err    error
}

type probeScope int

const (
	probeEverything probeScope = iota
	probeWithoutDefaults
)

// checkFeatures refuses a table whose own definition works in some other SQLite but not in a tenant. A view,
// trigger, default or foreign key that fails only gets a note: a tenant can create one too, and can drop it.
func checkFeatures(c *connection, objects []schemaObject) (notes []adminapi.ImportNote, err error) {
	failures := probeObjects(c, objects, probeEverything)
	if len(failures) == 0 {
		return nil, nil
	}
	if err := c.setRestricted(false); err != nil {
		return nil, err
	}
	unrestricted := probeObjects(c, objects, probeEverything)
	if err := checkTableDefinitions(c, objects); err != nil {
		return nil, err
	}
	for _, failed := range failures {
		description := fmt.Sprintf("statements on %s fail: %s", failed.object, getMessage(failed.err))
		switch feature := cmp.Or(findUnsupportedFeature("", failed.err), findTableFunction(objects, failed.err)); {
		case !slices.ContainsFunc(unrestricted, func(other probeFailure) bool { return other.object == failed.object }):
			description = describeRestriction(failed)
		case feature != "":
			description = fmt.Sprintf("statements on %s fail, because a tenant does not support %s", failed.object,
				feature)
		case !errors.Is(failed.err, sqlite3.ERROR):
			return nil, newDamageError(failed.err)
		}
		notes = append(notes, newNote("unusable_object", "%s", description))
	}
	return slices.Compact(notes), c.setRestricted(true)
}

func checkTableDefinitions(c *connection, objects []schemaObject) error {
	if _, err := c.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false); err != nil {
		return err
	}
	var problems []string
	for _, failed := range probeObjects(c, objects, probeWithoutDefaults) {
		if feature := findUnsupportedFeature("", failed.err); feature != "" && failed.object.kind == "table" {
			problems = append(problems, fmt.Sprintf("%s uses %s", failed.object, feature))
		}
	}
	if len(problems) > 0 {
		return newFeatureError(slices.Compact(problems))
	}
	_, err := c.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, true)
	return err
}

func describeRestriction(failed probeFailure) string {
	message := getMessage(failed.err)
	if strings.Contains(message, "may not be modified") {
		return fmt.Sprintf("%s has a trigger that writes to an internal table (%s); drop the trigger", failed.object, message)
	}
	return fmt.Sprintf("%s cannot be written with foreign keys on (%s); create the parent table "+
		"with a unique index on the referenced columns, or remove the foreign key", failed.object, message)
}

func newFeatureError(problems []string) error {
	if excess := len(problems) - maxListedProblems; excess > 0 {
		problems = append(problems[:maxListedProblems], fmt.Sprintf("and %d more", excess))
	}
	return newRefusal("the database has features that a tenant does not support; change a copy with the program "+
		"that wrote it:\n- %s", strings.Join(problems, "\n- "))
}

func probeObjects(c *connection, objects []schemaObject, scope probeScope) (failures []probeFailure) {
	for _, object := range objects {
		if object.kind != "table" && object.kind != "view" {
			continue // Their table's statements compile indexes and triggers.
		}
		for _, err := range probeObject(c, object, scope) {
			if err != nil && !isReadOnlyByDesign(object, err) {
				failures = append(failures, probeFailure{object, err})
			}
		}
	}
	return failures
}

// probeObject compiles a statement of each kind. SQLite looks up a module, collation or function only then.
func probeObject(c *connection, object schemaObject, scope probeScope) []error {
	table := sqlite3.QuoteIdentifier(object.name)
	columns, err := c.queryRows("PRAGMA table_xinfo(" + table + ")")
	if err != nil {
		return []error{err}
	}
	var errs []error
	var sortKeys, assignments []string
	for _, column := range columns {
		name, hidden := sqlite3.QuoteIdentifier(column[1]), column[6]
		if hidden != "1" { // 1 is a virtual table's argument, 2 and 3 are generated columns.
			sortKeys = append(sortKeys, name)
		}
		if hidden == "0" {
			assignments = append(assignments, name+"="+name)
		}
		if hidden == "1" && column[1] == "rank" { // FTS5 loads its tokenizer and rank function for a search.
			// A longer term is a phrase of trigrams, which needs detail=full.
			errs = append(errs, c.executeStatement("SELECT 1 FROM "+table+"('zqx') ORDER BY rank LIMIT 1"))
		}
	}
	values := "DEFAULT VALUES"
	if scope == probeWithoutDefaults {
		values = "VALUES (" + strings.Join(slices.Repeat([]string{"?"}, len(assignments)), ",") + ")"
	}
	for _, sql := range []string{
		"SELECT * FROM " + table, // An outer ORDER BY replaces that of a view.
		"SELECT * FROM " + table + " ORDER BY " + strings.Join(sortKeys, ","),
		"INSERT INTO " + table + " " + values,
		"UPDATE " + table + " SET " + strings.Join(assignments, ","),
		"DELETE FROM " + table + " WHERE random()",
	} {
		errs = append(errs, c.compileStatement(sql))
	}
	return errs
}

// isReadOnlyByDesign recognises a write to a view without a trigger, a read-only virtual table or a shadow table.
func isReadOnlyByDesign(object schemaObject, err error) bool {
	message := getMessage(err)
	return message == "cannot modify "+object.name+" because it is a view" ||
		message == "table "+object.name+" may not be modified"
}
