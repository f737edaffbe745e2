package rowdiff

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const realAffinity = "REAL"

// findAffinity returns the type name that has the affinity of declaredType (https://sqlite.org/datatype3.html).
func findAffinity(declaredType string, isStrict bool) string {
	name := chain.FoldName(declaredType)
	switch {
	case strings.Contains(name, "int"):
		return "INTEGER"
	case strings.Contains(name, "char"), strings.Contains(name, "clob"), strings.Contains(name, "text"):
		return "TEXT"
	case strings.Contains(name, "blob"), name == "", isStrict && name == "any":
		return "BLOB"
	case strings.Contains(name, "real"), strings.Contains(name, "floa"), strings.Contains(name, "doub"):
		return realAffinity
	}
	return "NUMERIC"
}

var encodingNames = map[btree.Encoding]string{
	btree.UTF8: "UTF-8", btree.UTF16LittleEndian: "UTF-16le", btree.UTF16BigEndian: "UTF-16be",
}

// defaultEvaluator finds the value of a column in a record that lacks it. SQLite derives that from the
// DEFAULT clause by rules of its own, so the evaluator adds such a column to a table in memory and reads it.
type defaultEvaluator struct {
	encoding   btree.Encoding
	connection *sqlite3.Conn
	values     map[[2]string]engine.Value
}

func (e *defaultEvaluator) close() { _ = e.connection.Close() } // It has no file, and no open statement.

func (e *defaultEvaluator) evaluate(affinity, expression string) (value engine.Value, err error) {
	if e.connection == nil {
		if e.connection, err = sqlite3.Open(":memory:"); err != nil {
			return value, err
		}
		e.values = map[[2]string]engine.Value{}
		err = e.connection.Exec("PRAGMA encoding='" + encodingNames[e.encoding] + "'; CREATE TABLE probe(id); INSERT INTO probe VALUES (0)")
		if err != nil {
			return value, err
		}
	}
	value, isKnown := e.values[[2]string{affinity, expression}]
	if isKnown {
		return value, nil
	}
	// SQLite reports an expression without its parentheses. Only without them is an identifier a string.
	for _, clause := range []string{"(" + expression + "\n)", expression} {
		// A clause that it refuses is not constant, and then every record has the column.
		if value, err = e.readAddedColumn(affinity + " DEFAULT " + clause); !errors.Is(err, sqlite3.ERROR) {
			break
		}
	}
	if err != nil && !errors.Is(err, sqlite3.ERROR) {
		return value, fmt.Errorf("evaluate DEFAULT %.100s: %w", expression, err)
	}
	e.values[[2]string{affinity, expression}] = value
	return value, nil
}

func (e *defaultEvaluator) readAddedColumn(definition string) (value engine.Value, err error) {
	if err := e.connection.Exec("BEGIN"); err != nil {
		return value, err
	}
	defer func() { err = errors.Join(err, e.connection.Exec("ROLLBACK")) }()
	if _, err := e.stepOnce("ALTER TABLE probe ADD COLUMN added " + definition); err != nil {
		return value, err
	}
	return e.stepOnce("SELECT added FROM probe")
}

// stepOnce runs the first statement of sql, and returns its first value if it has one.
func (e *defaultEvaluator) stepOnce(sql string) (value engine.Value, err error) {
	defer engine.RecoverCompileError(e.connection, &err)
	statement, _, err := e.connection.Prepare(sql)
	if err != nil {
		return value, err
	}
	if statement.Step() {
		value = engine.ReadColumn(statement, 0)
		value.Bytes = bytes.Clone(value.Bytes)
	}
	return value, statement.Close()
}
