package engine_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestFunctionsOfLibsqlServerWork(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE users(id DEFAULT (uuid4()), name)", "CREATE INDEX by_hash ON users(sha256(name))",
		"INSERT INTO users(name) VALUES ('abc'), ('def')", "INSERT INTO items(value) VALUES (4), (1), (NULL), ('text'), (2), (9)")
	session = enginetest.Open(t, enginetest.Options{ImportPath: writeFile(t, fixture.ExportBytes(t))}).OpenSession(t)
	for sql, expected := range map[string]string{
		"SELECT count(DISTINCT id), min(uuid_str(uuid_blob(id)) = id), length(gen_random_uuid()) FROM users":            "[2 1 36]",
		"SELECT name FROM users INDEXED BY by_hash WHERE sha256(name) = sha256('abc')":                                  "[abc]",
		"SELECT substr(hex(column1), 1, 8) FROM (VALUES (sha256('abc')))":                                               "[BA7816BF]",
		"SELECT length(md5('')), length(sha1('')), length(sha384('')), length(sha512(''))":                              "[16 20 48 64]",
		"SELECT median(value), percentile(value, 25), percentile(value, 0), percentile(value, 100) FROM items":          "[3 1.75 1 9]",
		"SELECT var_pop(column1), stddev_samp(column1), median(NULL) FROM (VALUES (1), (3), (5), (7), (9), (-1), (11))": "[16 4.320493798938574 <nil>]",
	} {
		require.Equal(t, expected, fmt.Sprint(executeAll(t, session, sql).Values[0]), sql)
	}
	for _, call := range []string{"uuid(1)", "mode(value)", "percentile_cont(value, 0.5)", "cot(1)", "percentile(value, 101)"} {
		requireErrorCode(t, session, "SELECT "+call+" FROM items", "SQLITE_ERROR")
	}
}

func TestMedianIsWithinTheMemoryLimit(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{MemoryBytes: 8 << 20})
	for range 3 {
		_, err := session.Query(t.Context(), "SELECT median(value) FROM generate_series(1, 1000000)")
		require.ErrorContains(t, err, "memory limit")
		requireValue(t, session, "SELECT median(value) FROM generate_series(1, 200001)", 100001.0)
	}
}

func TestExtensionsAppearOnceEveryNodeIsUpgraded(t *testing.T) {
	var isUpgraded atomic.Bool
	session := enginetest.Open(t, enginetest.Options{AllowsNewFunctions: isUpgraded.Load}).OpenSession(t)
	requireErrorCode(t, session, "SELECT uuid4()", "SQLITE_ERROR")
	isUpgraded.Store(true)
	requireValue(t, session, "SELECT length(uuid4())", 36)
}
