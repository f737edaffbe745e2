package engine_test

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/pastsql"
)

// otherProcessorIndexes has definitions, and a query that gives 1 unless it uses the index.
var otherProcessorIndexes = map[string]struct{ definition, query string }{
	"expression": {"CREATE INDEX by_exp ON points(exp(x))", "SELECT count(*) FROM points WHERE exp(x) = exp(9)"},
	"unique":     {"CREATE UNIQUE INDEX by_exp ON points(exp(x))", "SELECT count(*) FROM points WHERE exp(x) = exp(9)"},
	"covering": {
		"CREATE INDEX by_exp ON points(x, exp(x))", "SELECT exp(x) = exp(9) FROM points WHERE x = 9",
	},
	"missing entry": {
		"CREATE INDEX by_exp ON points(x) WHERE " + exceedsNine,
		"SELECT count(*) FROM points WHERE " + exceedsNine + " AND x = 9",
	},
	"surplus entry": {
		"CREATE INDEX by_exp ON points(x) WHERE NOT " + exceedsNine,
		"SELECT count(*) FROM points WHERE NOT " + exceedsNine + " AND x > 7",
	},
	"virtual column in a view": {
		"ALTER TABLE points ADD y AS (exp(x)); CREATE INDEX by_exp ON points(y); CREATE VIEW v AS SELECT y FROM points",
		"SELECT count(*) FROM v WHERE y = exp(9)",
	},
	"virtual column in USING": {
		"ALTER TABLE points ADD y AS (exp(x)); CREATE INDEX by_exp ON points(y)",
		"SELECT count(*) FROM points JOIN (SELECT exp(9) AS y) USING (y)",
	},
	"virtual column in the natural join of a view": {
		`ALTER TABLE points ADD y AS (exp(x)); CREATE INDEX by_exp ON points(y);
			CREATE VIEW v AS SELECT 1 FROM points NATURAL JOIN (SELECT exp(9) AS y)`,
		"SELECT count(*) FROM v",
	},
	"unique column without rowids": {
		`DROP TABLE points; CREATE TABLE Points(x PRIMARY KEY, y AS (exp(x)) UNIQUE) WITHOUT ROWID;
			INSERT INTO points SELECT value FROM generate_series(1, 200)`,
		"SELECT count(*) FROM points WHERE y = exp(9)",
	},
}

var exceedsNine = fmt.Sprintf("exp(x) >= %v", math.Exp(9))

// createOnOtherProcessor returns a file whose script ran with results of exp that are one step lower.
func createOnOtherProcessor(t *testing.T, script string) string {
	path := createStockFile(t, createPoints+"CREATE TABLE other(x)")
	other := openStock(t, path)
	computeExp := func(call sqlite3.Context, arguments ...sqlite3.Value) {
		call.ResultFloat(math.Nextafter(math.Exp(arguments[0].Float()), 0))
	}
	require.NoError(t, other.CreateFunction("exp", 1, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS, computeExp))
	require.NoError(t, other.Exec(script))
	return writeFile(t, readFile(t, path))
}

// openBeforeUpgrade returns a database that is never migrated.
func openBeforeUpgrade(t *testing.T, path string) *enginetest.Fixture {
	return enginetest.Open(t, enginetest.Options{ImportPath: path, AllowsNewFunctions: func() bool { return false }})
}

func TestUnmigratedIndexOfAnotherProcessorFindsItsRows(t *testing.T) {
	for name, test := range otherProcessorIndexes {
		t.Run(name, func(t *testing.T) {
			fixture := enginetest.Open(t, enginetest.Options{ImportPath: createOnOtherProcessor(t, test.definition)})
			position := fixture.Store.Position()
			reader, err := fixture.Database.OpenSession(t.Context(), true)
			require.NoError(t, err)
			session := fixture.OpenSession(t)
			executeAll(t, reader, "BEGIN")
			for range 2 {
				requireValue(t, reader, test.query, 1)
				requireValue(t, session, test.query, 1)
			}
			executeAll(t, session, "CREATE TEMP TABLE result AS "+test.query)
			requireValue(t, session, "SELECT * FROM result", 1)
			requireValue(t, session, "SELECT count(*) > 0 FROM pragma_index_list('points') WHERE origin != 'pk'", 1)
			require.Equal(t, position, fixture.Store.Position(), "a read changes nothing")

			executeAll(t, fixture.OpenSession(t), "REINDEX")
			requireValue(t, reader, test.query, 1)
			requireValue(t, fixture.OpenSession(t), "PRAGMA integrity_check", "ok")
		})
	}
}

func TestWriteRebuildsAnIndexOfAnotherProcessor(t *testing.T) {
	for name, test := range otherProcessorIndexes {
		const change = "DELETE FROM points WHERE x > 100;"
		for _, script := range []string{
			change, "BEGIN;" + change + "ROLLBACK;" + change,
			"BEGIN; INSERT INTO other VALUES (1); SAVEPOINT s;" + change + "ROLLBACK TO s;" + change + "COMMIT",
			"BEGIN; ALTER TABLE points RENAME TO a; DELETE FROM a WHERE x > 100; ALTER TABLE a RENAME TO points; COMMIT",
		} {
			fixture := openBeforeUpgrade(t, createOnOtherProcessor(t, test.definition))
			session := fixture.OpenSession(t)
			require.NoError(t, session.ExecuteScript(t.Context(), script), "%s: %s", name, script)
			require.EqualValues(t, 1, fixture.Store.Position().Txid, "%s: %s", name, script)
			requireValue(t, session, "PRAGMA integrity_check", "ok")
			requireValue(t, session, "SELECT count(*) FROM points", 100)
			requireValue(t, session, test.query, 1)
			plan := executeAll(t, session, "EXPLAIN QUERY PLAN "+test.query).Values
			require.Regexp(t, "USING (COVERING )?INDEX", fmt.Sprint(plan), name)
		}
	}
}

func TestWriteToAnotherTableReadsNoIndexOfAnotherProcessor(t *testing.T) {
	for name, test := range otherProcessorIndexes {
		for _, script := range []string{
			"INSERT INTO other " + test.query + "; SELECT 1",
			"DROP TABLE other; CREATE TABLE other AS " + test.query,
			"CREATE TABLE events(x); CREATE TRIGGER copy AFTER INSERT ON events BEGIN INSERT INTO other " + test.query +
				"; END; INSERT INTO events VALUES (1)",
		} {
			session := openBeforeUpgrade(t, createOnOtherProcessor(t, test.definition)).OpenSession(t)
			require.NoError(t, session.ExecuteScript(t.Context(), script), "%s: %s", name, script)
			require.EqualValues(t, 1, executeAll(t, session, "SELECT * FROM other").Values[0][0], "%s: %s", name, script)
		}
	}
}

func TestUniqueIndexOfAnotherProcessorRefusesADuplicate(t *testing.T) {
	session := openBeforeUpgrade(t, createOnOtherProcessor(t, otherProcessorIndexes["unique"].definition)).OpenSession(t)
	requireErrorCode(t, session, "INSERT OR FAIL INTO points VALUES (300), (9)", "SQLITE_CONSTRAINT")
	require.True(t, session.IsAutocommit())
	requireValue(t, session, "SELECT count(*) FROM points", 201)
}

func TestConflictingIndexOfAnotherProcessorRefusesWritesUntilItIsDropped(t *testing.T) {
	definition := fmt.Sprintf("CREATE UNIQUE INDEX by_exp ON points(iif(x = 1, %v, exp(x)))", math.Exp(9))
	session := openBeforeUpgrade(t, createOnOtherProcessor(t, definition)).OpenSession(t)
	_, err := session.Query(t.Context(), "DELETE FROM points WHERE x = 2")
	require.ErrorContains(t, err, `index "by_exp" was built with other results`)
	requireValue(t, session, "SELECT count(*) FROM points", 200)
	executeAll(t, session, "INSERT INTO other VALUES (1)", "DROP INDEX by_exp", "DELETE FROM points WHERE x = 2")
}

func TestLegacyIndexIsCheckedAgainAfterARestore(t *testing.T) {
	test := otherProcessorIndexes["expression"]
	fixture := openBeforeUpgrade(t, createStockFile(t, createPoints+test.definition))
	session := fixture.OpenSession(t)
	requireValue(t, session, "SELECT count(*) FROM points INDEXED BY by_exp WHERE exp(x) = exp(9)", 1)
	replaceWithFile(t, fixture, createOnOtherProcessor(t, test.definition))
	requireValue(t, session, test.query, 1)
}

func TestReadersThatWaitForTheIndexCheckLeaveItAConnection(t *testing.T) {
	test := otherProcessorIndexes["expression"]
	fixture := enginetest.Open(t, enginetest.Options{
		ImportPath: createOnOtherProcessor(t, test.definition), Limits: engine.Limits{MaxConnections: 1},
	})
	var readers sync.WaitGroup
	for range 8 {
		reader, err := fixture.Database.OpenSession(t.Context(), true)
		require.NoError(t, err)
		readers.Go(func() {
			if rows, err := reader.Query(t.Context(), test.query); assert.NoError(t, err) {
				assert.EqualValues(t, 1, rows.Values[0][0])
			}
		})
	}
	readers.Wait()
}

func TestPastPointDoesWithoutAnIndexOfAnotherProcessor(t *testing.T) {
	for name, test := range otherProcessorIndexes {
		t.Run(name, func(t *testing.T) {
			source := enginetest.Open(t, enginetest.Options{ImportPath: createOnOtherProcessor(t, test.definition)})
			point := pastsql.Open(source.Store.BeginRead(), engine.Options{}, context.Context.Err)
			session, err := point.OpenSession(t.Context())
			require.NoError(t, err)
			requireValue(t, session, test.query, 1)
			require.NoError(t, point.Close())

			fork := enginetest.Open(t, enginetest.Options{Base: source.Store.BeginRead()}).OpenSession(t)
			requireValue(t, fork, test.query, 1)
			executeAll(t, fork, "DELETE FROM points WHERE x > 100")
			requireValue(t, fork, "PRAGMA integrity_check", "ok")
		})
	}
}
