package engine_test

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const (
	// isRoundedQuery gives 0 with LegacyMath.
	isRoundedQuery = "SELECT pow(9, 1.5) = 27"
	createPoints   = "CREATE TABLE points(x); INSERT INTO points SELECT value FROM generate_series(1, 200);"
)

// mathDefinitions has the ways in which an index stores results that differ between the versions.
var mathDefinitions = map[string]string{
	"expression":     `CREATE INDEX by_power ON points("POW" (x, 1.5))`,
	"partial index":  "CREATE INDEX by_power ON points(x) WHERE pow(x, 1.5) > 27",
	"virtual column": "ALTER TABLE points ADD power AS (pow(x, 1.5)); CREATE INDEX by_power ON points(power)",
}

// requireMathState requires that session has the expected version, and that its indexes agree with it.
func requireMathState(t *testing.T, session *engine.Session, expected engine.MathVersion) {
	t.Helper()
	requireValue(t, session, isRoundedQuery, int(expected))
	requireValue(t, session, "PRAGMA integrity_check", "ok")
	requireValue(t, session, "SELECT count(*) FROM points WHERE pow(x, 1.5) > 27", 192-int(expected))
}

func waitForMigration(t *testing.T, fixture *enginetest.Fixture, session *engine.Session) {
	t.Helper()
	require.Eventually(t, func() bool {
		return executeAll(t, session, isRoundedQuery).Values[0][0] == int64(1) && fixture.Database.SessionCount() == 1
	}, time.Minute, time.Millisecond)
}

func TestMathFunctionsAreExactWhereTheResultIsRepresentable(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	rows := executeAll(t, session, "SELECT pow(9, 1.5), log10(1e15), power(27, 1.0/3), log(5, 125), log(1000), exp(709.7) < 9e999")
	require.Equal(t, "[27 15 3 3 3 1]", fmt.Sprint(rows.Values[0]))
}

func TestMathFunctionsTreatArgumentsAsThoseOfSQLite(t *testing.T) {
	stock := openStock(t, ":memory:")
	legacy := enginetest.Open(t, enginetest.Options{AllowsNewFunctions: func() bool { return false }}).OpenSession(t)
	rounded := enginetest.Open(t, enginetest.Options{}).OpenSession(t)
	const arguments = `WITH v(a) AS (VALUES (NULL), (0), (-0.0), (1), (-1), (0.3), (2), (-3), (9), (1.5), (41.7), (9e999), (-9e999),
		('8'), (' 2.5 '), ('4x'), ('x'), (x'39')) `
	calls := []string{"pow(x.a, y.a)", "power(x.a, y.a)", "atan2(x.a, y.a)", "log(x.a, y.a)"}
	for _, name := range []string{
		"exp", "ln", "log", "log2", "log10", "sin", "cos", "tan", "asin", "acos", "atan", "sinh", "cosh", "tanh", "asinh", "acosh", "atanh",
	} {
		calls = append(calls, name+"(x.a)")
	}
	for _, call := range calls {
		sql := arguments + "SELECT " + call + ", quote(x.a) || ',' || quote(y.a) FROM v x, v y"
		legacyRows, roundedRows := executeAll(t, legacy, sql).Values, executeAll(t, rounded, sql).Values
		statement, _, err := stock.Prepare(sql)
		require.NoError(t, err)
		for index := range legacyRows {
			require.True(t, statement.Step())
			expected := make([]any, 2)
			require.NoError(t, statement.Columns(expected...))
			require.Equal(t, expected, legacyRows[index], call)
			if number, _ := expected[0].(float64); number != 0 && !math.IsInf(number, 0) {
				require.InEpsilon(t, number, roundedRows[index][0], 1e-13, "%s of %s", call, expected[1])
			} else {
				require.Equal(t, expected, roundedRows[index], call)
			}
		}
		require.NoError(t, statement.Close())
	}
}

func TestNewIndexKeepsRoundedMathInEveryCopy(t *testing.T) {
	for name, definition := range mathDefinitions {
		t.Run(name, func(t *testing.T) {
			fixture := enginetest.Open(t, enginetest.Options{})
			session := fixture.OpenSession(t)
			require.NoError(t, session.ExecuteScript(t.Context(), createPoints+"BEGIN;"+definition+"; COMMIT; UPDATE points SET x = x; VACUUM"))
			require.EqualValues(t, 4, fixture.Store.Position().Txid, "no migration commits")
			path := writeFile(t, fixture.ExportBytes(t))
			// The marker decides, also on a node that has not yet seen the end of the upgrade.
			fork := enginetest.Open(t, enginetest.Options{ImportPath: path, AllowsNewFunctions: func() bool { return false }})
			requireMathState(t, session, engine.RoundedMath)
			requireMathState(t, fork.OpenSession(t), engine.RoundedMath)
		})
	}
}

func TestLegacyIndexIsMigratedAfterTheFirstCommit(t *testing.T) {
	for name, definition := range mathDefinitions {
		t.Run(name, func(t *testing.T) {
			fixture := enginetest.Open(t, enginetest.Options{ImportPath: createStockFile(t, createPoints+definition)})
			session := fixture.OpenSession(t)
			for range 2 {
				requireMathState(t, session, engine.LegacyMath)
				txid := fixture.Store.Position().Txid
				executeAll(t, session, "PRAGMA user_version=-7")
				waitForMigration(t, fixture, session)
				require.Equal(t, txid+2, fixture.Store.Position().Txid)
				requireMathState(t, session, engine.RoundedMath)
				requireValue(t, session, "PRAGMA user_version", -7)
				replaceContent(t, fixture, createPoints+definition)
			}
		})
	}
}

func TestMathStaysLegacyUntilEveryNodeIsUpgraded(t *testing.T) {
	var isUpgraded atomic.Bool
	fixture := enginetest.Open(t, enginetest.Options{AllowsNewFunctions: isUpgraded.Load})
	session := fixture.OpenSession(t)
	require.NoError(t, session.ExecuteScript(t.Context(), createPoints+mathDefinitions["expression"]+"; REINDEX"))
	statement, _, err := openStock(t, writeFile(t, fixture.ExportBytes(t))).Prepare("PRAGMA integrity_check")
	require.NoError(t, err)
	require.True(t, statement.Step())
	require.Equal(t, "ok", statement.ColumnText(0), "the binding's functions are those of the earlier release")
	require.NoError(t, statement.Close())

	executeAll(t, session, "BEGIN", "DROP INDEX by_power")
	isUpgraded.Store(true)
	executeAll(t, session, mathDefinitions["expression"], "REINDEX")
	requireMathState(t, session, engine.LegacyMath)
	executeAll(t, session, "ROLLBACK")
	requireMathState(t, session, engine.LegacyMath)
	executeAll(t, session, "REINDEX")
	requireMathState(t, session, engine.RoundedMath)
}

func TestConflictOfAMigrationKeepsLegacyMath(t *testing.T) {
	script := createPoints + "CREATE UNIQUE INDEX by_power ON points(iif(x = 1, 27, pow(x, 1.5)))"
	session := enginetest.Open(t, enginetest.Options{ImportPath: createStockFile(t, script)}).OpenSession(t)
	requireErrorCode(t, session, "REINDEX", "SQLITE_CONSTRAINT")
	requireMathState(t, session, engine.LegacyMath)
	executeAll(t, session, "DROP INDEX by_power")
	requireMathState(t, session, engine.RoundedMath)
}

func TestTemporaryIndexDoesNotOutliveItsMathVersion(t *testing.T) {
	fixture := enginetest.Open(t, enginetest.Options{ImportPath: createStockFile(t, createPoints+mathDefinitions["expression"])})
	session := fixture.OpenSession(t)
	executeAll(t, session, "CREATE TEMP TABLE copy AS SELECT x FROM points", "CREATE INDEX temp.by_power ON copy(pow(x, 1.5))")
	executeAll(t, fixture.OpenSession(t), "REINDEX")
	_, err := session.Query(t.Context(), "SELECT x FROM copy WHERE pow(x, 1.5) = 27")
	require.ErrorContains(t, err, "math functions")
}

func TestTableNamedLikeAFunctionIsNoCall(t *testing.T) {
	for _, sql := range []string{
		"CREATE TABLE log(id, exp REFERENCES log(id))", `CREATE TABLE IF NOT EXISTS main."log" (id)`, "CREATE INDEX i ON log(exp)",
		"CREATE TABLE t(a DEFAULT 'exp(1)' /* exp(1) */); SELECT exp(1)",
	} {
		require.False(t, engine.CallsMathFunction(sql), sql)
	}
}
