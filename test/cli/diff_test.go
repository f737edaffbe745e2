package cli_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/testsupport/sqlgen"
)

func TestDiffPrintsATableJSONAndSQL(t *testing.T) {
	s, _ := startShop(t)
	s.run("tenant", "create", "notes")
	s.run("sql", "notes", "CREATE TABLE notes (id INTEGER PRIMARY KEY, body, score REAL); INSERT INTO notes VALUES (1, 'a', 1), (2, x'00', 1e999)")
	s.run("sql", "notes", "BEGIN; UPDATE notes SET body = char(27) || '<b>' WHERE id = 1; DELETE FROM notes WHERE id = 2; "+
		"INSERT INTO notes VALUES (9007199254740993, NULL, 0.5); CREATE INDEX by_score ON notes (score); COMMIT")
	assert.Equal(t, `create index by_score
  + CREATE INDEX by_score ON notes (score)
TABLE  OPERATION  KEY                  VALUES
notes  update     id=1                 body: "a" -> "\x1b<b>"
notes  delete     id=2                 body=x'00', score=Infinity
notes  insert     id=9007199254740993  body=NULL, score=0.5
From txid 2 to 3: 1 row inserted, 1 updated, 1 deleted; 1 schema change.
`, s.run("tenant", "diff", "notes", "--txid", "3"))
	assert.Contains(t, s.run("tenant", "diff", "notes", "--txid", "3", "--limit", "2"), "0 rows inserted, 1 updated, 1 deleted; 1 schema change.\n--limit ended")

	page := runJSON[adminapi.DiffPage](s, "tenant", "diff", "notes", "--from-txid", "2")
	require.Len(t, page.Changes, 3)
	assert.Equal(t, `{"id":2,"body":{"type":"blob","base64":"AA=="},"score":{"type":"float","value":"Infinity"}}`, string(page.Changes[1].Before))
	assert.Equal(t, `{"id":9007199254740993,"body":null,"score":0.5}`, string(page.Changes[2].After))
	assert.Empty(t, runJSON[adminapi.DiffPage](s, "tenant", "diff", "notes", "--from-timestamp", "now").Changes)

	script := s.run("tenant", "diff", "notes", "--from-txid", "3", "--to-txid", "2", "--sql")
	assert.Equal(t, script, runJSON[adminapi.DiffPage](s, "tenant", "diff", "notes", "--from-txid", "3", "--to-txid", "2", "--sql").SQL)
	s.withInput(script).run("sql", "notes")
	assert.Equal(t, "From txid 2 to 4: 0 rows inserted, 0 updated, 0 deleted; 0 schema changes.\n", s.run("tenant", "diff", "notes", "--from-txid", "2"))

	s.requireFailure(2, "a diff needs --from-txid", "tenant", "diff", "notes")
	s.requireFailure(2, "--table is empty", "tenant", "diff", "notes", "--txid", "3", "--table", "")
	s.requireFailure(3, `table "absent" exists at neither point`, "tenant", "diff", "notes", "--txid", "3", "--table", "absent")
}

func TestDiffScriptsOfRandomSQLApplyInATenantAndInStockSQLite(t *testing.T) {
	s, _ := startShop(t)
	s.run("tenant", "create", "random", "--page-size", "1024")
	generator := sqlgen.NewRich(1, sqlgen.RichOptions{OmitsVirtualTables: true})
	dumpFile := func(name, script string) string {
		command := exec.CommandContext(t.Context(), "sqlite3", "-bail", s.getPath(name))
		command.Stdin = strings.NewReader(strings.Join([]string{
			script, ".once " + s.getPath("queries.sql"),
			"SELECT 'SELECT ' || quote(sql) || ';' || iif(type = 'table', 'SELECT * FROM ' || name || ' NOT INDEXED;', '') " +
				"FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' ORDER BY name;",
			".mode quote", ".read " + s.getPath("queries.sql"),
		}, "\n"))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output[max(0, len(output)-500):])
		return string(bytes.TrimSpace(output))
	}
	for round := range 3 {
		first := runJSON[adminapi.TenantStatus](s, "tenant", "status", "random").CommitTxid
		var statements []string
		for range 25 {
			statements = append(statements, generator.NextTransaction()...)
		}
		s.withInput(strings.Join(statements, ";\n")).run("sql", "random")
		script, fork := s.run("tenant", "diff", "random", "--from-txid", fmt.Sprint(first), "--sql"), fmt.Sprint("fork-", round)
		s.run("tenant", "fork", "random", fork, "--txid", fmt.Sprint(first))
		s.run("tenant", "export", fork, "--output", s.getPath(fork+"-before"))
		s.withInput(script).run("sql", fork)
		s.run("tenant", "export", fork, "--output", s.getPath(fork+"-after"))
		s.run("tenant", "export", "random", "--output", s.getPath(fork+"-expected"))
		expected := dumpFile(fork+"-expected", "")
		require.Greater(t, len(expected), 10_000)
		require.Equal(t, expected, dumpFile(fork+"-after", ""), "round %d in a tenant", round)
		require.Equal(t, expected, dumpFile(fork+"-before", script), "round %d in stock SQLite", round)
	}
}
