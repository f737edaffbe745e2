package agent_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

func TestForkRefusesAnIndexOfAReplacedCollation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.startAgent()
	for name, definition := range map[string]string{
		"index":       "CREATE TABLE users (name TEXT COLLATE BINARY UNIQUE)",
		"primary-key": "CREATE TABLE users (name TEXT COLLATE BINARY PRIMARY KEY) WITHOUT ROWID",
	} {
		// The binary order of "B" and "a" stands for that of an application's own NOCASE.
		for suffix, rows := range map[string]string{"-agrees": "('a'), ('b'), ('c')", "-differs": "('a'), ('B'), ('c'), ('D')"} {
			d := f.createDatabase(name+suffix, stocksqlite.Python, 4096)
			d.commit(definition, "INSERT INTO users VALUES "+rows, "PRAGMA writable_schema=ON",
				"UPDATE sqlite_schema SET sql = replace(sql, 'BINARY', 'NOCASE') WHERE name = 'users'")
			d.waitForBackup()
			fork := f.startProcess("tenant", "fork", d.name, d.name+"-fork")
			if exitCode := fork.waitForExit(); suffix == "-agrees" {
				require.Zero(t, exitCode, fork.readLog())
			} else {
				require.Contains(t, fork.readLog(), "can be downloaded, but not written")
			}
		}
	}
}

func TestQueryFindsEveryRowThroughAnIndexOfAReplacedCollation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.startAgent()
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	d.commit("CREATE TABLE users (name TEXT COLLATE BINARY UNIQUE)", "INSERT INTO users VALUES ('a'), ('B'), ('c'), ('D')",
		"PRAGMA writable_schema=ON", "UPDATE sqlite_schema SET sql = replace(sql, 'BINARY', 'NOCASE') WHERE name = 'users'")
	d.waitForBackup()
	query := f.startProcess("sql", d.name, `SELECT 'found ' || count(*) AS result FROM users x NOT INDEXED
		WHERE (SELECT count(*) FROM users y WHERE y.name = x.name) > 0`)
	require.Zero(t, query.waitForExit(), query.readLog())
	var violation error
	if output := query.readLog(); !strings.Contains(output, "found 4") {
		violation = fmt.Errorf("the output is %q, expected 4 rows", output)
	}
	knownbug.ExpectFailure(t, "t214", "found [0-3]", violation)
}
