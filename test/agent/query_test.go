package agent_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

const replacedCause = "has replaced a collation or a function"

// replaceDefinitions makes the indexes that were built with BINARY and upper those of an application's own NOCASE and lower.
func (d *database) replaceDefinitions() {
	d.commit("PRAGMA writable_schema=ON", "UPDATE sqlite_schema SET sql = replace(replace(sql, 'BINARY', 'NOCASE'), 'upper(', 'lower(')")
}

// queryEachWay returns the output of sql on the present state, and at txid from the owner and from the store alone.
func (d *database) queryEachWay(txid chain.Txid, sql string) (outputs []string) {
	point := strconv.FormatUint(uint64(txid), 10)
	for _, flags := range [][]string{nil, {"--txid", point}, {"--txid", point, "--store", d.Info.Store.URL}} {
		command := clustertest.NewCommand(d.t, d.Cluster, append([]string{"sql", d.name, sql}, flags...)...)
		command.Env = append(command.Env, "BILBERRY_DEV_DIR="+d.Directory)
		output, _ := command.CombinedOutput() // The output has the error.
		outputs = append(outputs, string(output))
	}
	return outputs
}

func TestQueryFindsEveryRowThroughAnIndexOfAReplacedCollation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.startAgent()
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	d.commit(
		"CREATE TABLE users (name TEXT COLLATE BINARY UNIQUE)", "INSERT INTO users VALUES ('a'), ('B'), ('c'), ('D')",
		"CREATE TABLE twins (name TEXT NOT NULL COLLATE BINARY UNIQUE)", "INSERT INTO twins VALUES ('a'), ('A')",
		"CREATE VIEW joined AS SELECT 1 FROM users LEFT JOIN twins USING (name)",
		"CREATE TABLE words (word TEXT, folded AS (upper(word)))", "INSERT INTO words VALUES ('a'), ('A'), ('b')",
		"CREATE INDEX by_expression ON words (upper(word))", "CREATE INDEX by_column ON words (folded)",
		"CREATE INDEX partial ON words (word) WHERE upper(word) = word",
		"CREATE TABLE ordered (name TEXT COLLATE BINARY PRIMARY KEY, value UNIQUE) WITHOUT ROWID", "INSERT INTO ordered VALUES ('a', 1), ('b', 2)",
		"CREATE TABLE misordered (name TEXT COLLATE BINARY PRIMARY KEY) WITHOUT ROWID", "INSERT INTO misordered SELECT name FROM users",
		"CREATE TABLE tags (name TEXT COLLATE BINARY)", "CREATE INDEX by_tag ON tags (name)", "INSERT INTO tags VALUES ('a'), ('b')",
	)
	d.replaceDefinitions()
	txid := d.waitForBackup().BackupTxid
	for from, expected := range map[string]string{
		"users x NOT INDEXED WHERE (SELECT count(*) FROM users y WHERE y.name = x.name) > 0":                                "found 4",
		"users WHERE name IN ('A', 'b', 'C', 'd')":                                                                          "found 4",
		"(SELECT group_concat(name, '') AS names FROM (SELECT name FROM users ORDER BY name LIMIT 9)) WHERE names = 'aBcD'": "found 1",
		"(SELECT DISTINCT name FROM twins NOT INDEXED)":                                                                     "found 1",
		"joined":                        "found 5",
		"words WHERE lower(word) = 'a'": "found 2",
		"words WHERE folded = 'a'":      "found 2",
		"words WHERE lower(word) = word AND word = 'b'":          "found 1",
		"ordered WHERE name = 'B'":                               "found 1",
		"tags INDEXED BY by_tag WHERE name = 'B'":                "found 1",
		"misordered WHERE name IN ('A', 'b', 'C', 'd')":          replacedCause,
		"words INDEXED BY by_expression WHERE lower(word) = 'a'": replacedCause,
		"pragma_index_list('words')":                             "found 3",
	} {
		for _, output := range d.queryEachWay(txid, "SELECT 'found ' || count(*) AS result FROM "+from) {
			require.Contains(t, output, expected, from)
		}
	}
}

func TestDiffRefusesAPrimaryKeyOfAReplacedCollation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.startAgent()
	d := f.createDatabase("shop", stocksqlite.Python, 512)
	const fill = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 400) INSERT INTO "
	d.commit(
		"CREATE TABLE ordered (name TEXT COLLATE BINARY PRIMARY KEY, value) WITHOUT ROWID", fill+"ordered SELECT 'a' || i, 0 FROM n",
		"CREATE TABLE misordered (name TEXT COLLATE BINARY PRIMARY KEY, value) WITHOUT ROWID", fill+"misordered SELECT iif(i % 2, 'a', 'B') || i, 0 FROM n",
	)
	d.replaceDefinitions()
	from := d.waitForBackup().BackupTxid
	d.commit("UPDATE ordered SET value = 1 WHERE name = 'a7'", "UPDATE misordered SET value = 1 WHERE name = 'a7'")
	to := d.waitForBackup().BackupTxid
	readScript := func(table string) (script string, _ error) {
		query := adminapi.DiffQuery{From: chain.AtTxid(from), To: chain.AtTxid(to), Table: table, IsSQL: true}
		for page, err := range f.admin.ReadDiffPages(t.Context(), d.name, query) {
			if err != nil {
				return "", err
			}
			script += page.SQL
		}
		return script, nil
	}
	script, err := readScript("ordered")
	require.NoError(t, err)
	require.Contains(t, script, "'a7'")
	_, err = readScript("")
	require.ErrorContains(t, err, replacedCause)
}
