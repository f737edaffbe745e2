package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestStatementsAtTheDepthLimitsOfSQLiteRun(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "INSERT INTO items(value) SELECT 1"+strings.Repeat(" UNION ALL SELECT 1", 499))
	requireValue(t, session, "SELECT count(*) FROM items", 500)
	requireValue(t, session, "SELECT 7"+strings.Repeat(" EXCEPT SELECT 1", 499), 7)
	requireValue(t, session, "SELECT value"+strings.Repeat(" + value", 989)+" FROM items LIMIT 1", 990)
}

func TestStackOverflowFailsOnlyItsStatement(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	// Each change between constant and computed rows adds a level, which no limit of SQLite counts.
	requireErrorCode(t, session, "INSERT INTO items(value) VALUES (0)"+strings.Repeat(",(1),(2),(3),((SELECT 4))", 10_000), engine.CodeInternal)
	requireValue(t, session, "SELECT count(*) FROM items", 0)
}

func TestDeepStackIsChargedOnceItIsUsed(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "SELECT length(randomblob(2000000))") // The next statement needs no more heap than this.
	previousBytes := engine.GetMappedHeapBytes()
	executeAll(t, session, "SELECT value"+strings.Repeat(" + value", 989)+" FROM items")
	require.GreaterOrEqual(t, engine.GetMappedHeapBytes()-previousBytes, int64(512<<10))
}

func TestInsertThatMixesConstantRowsAndSubqueriesRuns(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	_, err := session.Query(t.Context(), "INSERT INTO items(value) VALUES (0)"+strings.Repeat(",(1),(2),(3),((SELECT 4))", 1250))
	knownbug.ExpectFailure(t, "n1854", "nested too deeply", err)
}
