package engine_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// deepValues overflows the stack of 8 MiB of a native SQLite.
var deepValues = "VALUES (0)" + strings.Repeat(",(1),(2),(3),((SELECT 4))", 7000)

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
	executeAll(t, session, "INSERT INTO items(value) "+deepValues)
	requireValue(t, session, "SELECT sum(value) FROM items", 70_000)
}

func TestChainOfTriggersAtTheDepthLimitRuns(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{QueryTimeout: time.Hour, TransactionTimeout: time.Hour})
	statements := []string{"BEGIN", "CREATE TABLE t0(x)"}
	for index := range 990 {
		statements = append(statements, fmt.Sprintf("CREATE TABLE t%d(x)", index+1),
			fmt.Sprintf("CREATE TRIGGER g%d AFTER INSERT ON t%[1]d BEGIN INSERT INTO t%d VALUES (new.x + 1); END", index, index+1))
	}
	executeAll(t, session, append(statements, "INSERT INTO t0 VALUES (0)", "COMMIT")...)
	requireValue(t, session, "SELECT x FROM t990", 990)
}

func TestDeepStackIsChargedWhileItsStatementRuns(t *testing.T) {
	memory := resource.NewPool(resource.Memory, 1<<30)
	fixture := enginetest.Open(t, enginetest.Options{Limits: engine.Limits{QueryTimeout: time.Hour}, HeapBudget: engine.NewHeapBudget(memory, 0)})
	session := fixture.OpenSession(t)
	executeAll(t, session, "CREATE TABLE items(value)")
	ctx, cancel := context.WithCancel(t.Context())
	var statement sync.WaitGroup
	defer statement.Wait()
	defer cancel()
	statement.Go(func() { _, _ = session.Query(ctx, "INSERT INTO items "+deepValues+",(("+infiniteQuery+"))") })
	require.Eventually(t, func() bool { return memory.GetUsage().Reserved > 30<<20 }, time.Minute, time.Millisecond,
		"the heap has 19 MiB, and the stack is charged 16 MiB")
}
