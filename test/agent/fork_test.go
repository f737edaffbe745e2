package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
