package clients_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

const libSQLWriter = `
	const [path, script, encryptionKey] = process.argv.slice(1);
	const database = new (require("libsql"))(path, encryptionKey ? { encryptionKey } : {});
	database.exec(script);
	database.close();`

func makeLibSQLUpload(t *testing.T, script, encryptionKey string) client.Upload {
	t.Helper()
	path := filepath.Join(t.TempDir(), "libsql.db")
	command := exec.CommandContext(t.Context(), "node", "--input-type=commonjs", "-e", libSQLWriter, path, script, encryptionKey)
	command.Dir = "js"
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return client.Upload{Format: adminapi.FormatDatabase, Content: file, Size: -1}
}

func TestImportOfLibSQLFiles(t *testing.T) {
	if os.Getenv("BILBERRY_TEST_JAVASCRIPT") == "" {
		t.Skip("needs Node.js and npm: run `make test-clients`")
	}
	cluster := clustertest.Start(t, devcluster.Options{})
	admin := client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{})
	const table = "CREATE TABLE t (id INTEGER PRIMARY KEY, v);"
	for cause, upload := range map[string]client.Upload{
		"RANDOM ROWID": makeLibSQLUpload(t, "CREATE TABLE t (v) RANDOM ROWID", ""),
		"vector index": makeLibSQLUpload(t, "CREATE TABLE t (v F32_BLOB(2)); CREATE INDEX i ON t (libsql_vector_idx(v))", ""),
		"module fts4":  makeLibSQLUpload(t, "CREATE VIRTUAL TABLE t USING fts4(v)", ""),
		"encrypted":    makeLibSQLUpload(t, table, "key"),
	} {
		_, err := admin.ImportUpload(t.Context(), "refused", upload)
		require.ErrorContains(t, err, cause)
	}
	for name, test := range map[string]struct{ setup, query string }{
		"like": {
			"CREATE INDEX i ON t (id) WHERE v LIKE 'x%'; INSERT INTO t VALUES (1, CAST('xy' AS BLOB))",
			"SELECT id FROM t INDEXED BY i WHERE v LIKE 'x%'"},
		"float": {
			"CREATE INDEX i ON t (v || ''); INSERT INTO t VALUES (1, 0.1 + 0.2)",
			"SELECT id FROM t INDEXED BY i WHERE v || '' > ''"},
	} {
		result, err := admin.ImportUpload(t.Context(), name, makeLibSQLUpload(t, table+test.setup, ""))
		require.NoError(t, err)
		require.Len(t, result.Report.Changes, 1, name)
		results, err := admin.ExecuteBatch(t.Context(), name, []client.Statement{{SQL: "DELETE FROM t WHERE id = 1"}, {SQL: test.query}})
		require.NoError(t, err)
		require.Empty(t, results[1].Rows, name)
	}
}
