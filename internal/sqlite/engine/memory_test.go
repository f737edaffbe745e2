package engine_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// openPinnedSessions runs script in new sessions until one is refused, and returns the number of the others.
func openPinnedSessions(t *testing.T, fixture *enginetest.Fixture, isReadOnly bool, script string) int {
	t.Helper()
	for sessionCount := range 1000 {
		session, err := fixture.Database.OpenSession(t.Context(), isReadOnly)
		require.NoError(t, err)
		if err := session.ExecuteScript(t.Context(), script); err != nil {
			require.ErrorIs(t, err, resource.ErrExhausted)
			require.Equal(t, failure.RateLimited, failure.CodeOf(err))
			return sessionCount
		}
	}
	require.FailNow(t, "no session was refused")
	return 0
}

func TestConnectionsShareAMemoryBudget(t *testing.T) {
	const cacheRows = "PRAGMA temp.cache_size=-60000;" +
		"CREATE TEMP TABLE cached AS SELECT zeroblob(100000) FROM generate_series(1, 440); SELECT 1"
	memory, limits := resource.NewPool(resource.Memory, 512<<20), engine.Limits{MemoryBytes: 64 << 20, QueryTimeout: time.Hour}
	budget := engine.NewHeapBudget(memory, math.MaxInt64)
	var fixtures []*enginetest.Fixture
	var sessionCounts []int
	for index := 0; index == 0 || sessionCounts[index-1] > 0; index++ {
		fixture := enginetest.Open(t, enginetest.Options{Limits: limits, HeapBudget: budget, Owner: resource.Owner(fmt.Sprint(index))})
		fixtures, sessionCounts = append(fixtures, fixture), append(sessionCounts, openPinnedSessions(t, fixture, false, cacheRows))
	}
	require.Contains(t, []int{3, 4}, sessionCounts[0], "each session is charged 42 to 64 MiB, and none starts above 160 MiB")
	require.Less(t, sessionCounts[2], 3)

	session := fixtures[len(fixtures)-1].OpenSession(t)
	_, err := session.Query(t.Context(), "SELECT length(randomblob(55000000)), ("+infiniteQuery+")")
	require.ErrorIs(t, err, resource.ErrExhausted)
	requireValue(t, session, "SELECT length(randomblob(1000000))", 1_000_000)
	fixtures[0].Database.Close()
	requireValue(t, session, "SELECT length(randomblob(55000000))", 55_000_000)
	for _, fixture := range fixtures {
		fixture.Database.Close()
	}
	require.Zero(t, memory.GetUsage().Reserved)
}

func TestPinnedReadOnlyConnectionsLeaveMemoryForWrites(t *testing.T) {
	budget := engine.NewHeapBudget(resource.NewPool(resource.Memory, 32<<20), math.MaxInt64)
	fixture := enginetest.Open(t, enginetest.Options{HeapBudget: budget})
	require.Greater(t, openPinnedSessions(t, fixture, true, pinConnection), 8)
	executeAll(t, fixture.OpenSession(t), "CREATE TABLE items(value)", "INSERT INTO items VALUES (1)")
}

func TestPageCachesOfIdleSessionsRefuseNoWork(t *testing.T) {
	const maxIdleBytes = 16 << 20
	budget, initialBytes := engine.NewHeapBudget(resource.NewPool(resource.Memory, 64<<20), maxIdleBytes),
		engine.GetMappedHeapBytes()
	fixture := enginetest.Open(t, enginetest.Options{HeapBudget: budget, Owner: "tenant"})
	writer := fixture.OpenSession(t)
	executeAll(t, writer, "CREATE TABLE items AS SELECT value, zeroblob(1000) FROM generate_series(1, 4000)")
	var sessions []*engine.Session
	for range 16 {
		session := fixture.OpenSession(t)
		executeAll(t, session, "PRAGMA cache_size=-20000", "PRAGMA foreign_keys=OFF", "PRAGMA case_sensitive_like=ON",
			"SELECT sum(value) FROM items")
		sessions = append(sessions, session)
	}
	executeAll(t, writer, "INSERT INTO items VALUES (0, 0)")
	require.LessOrEqual(t, engine.GetMappedHeapBytes()-initialBytes, int64(maxIdleBytes))

	const readSettings = "SELECT concat_ws(' ', cache_size, foreign_keys, 'a' LIKE 'A') " +
		"FROM pragma_cache_size, pragma_foreign_keys"
	for _, session := range sessions {
		requireValue(t, session, readSettings, "-20000 0 0")
		openedCount := fixture.Database.Stats().ConnectionsOpened
		requireValue(t, session, readSettings, "-20000 0 0")
		require.Equal(t, openedCount, fixture.Database.Stats().ConnectionsOpened)
		session.Close()
		requireValue(t, writer, readSettings, "-2000 1 1")
	}
}

func TestIdleConnectionsOfAllDatabasesAreBounded(t *testing.T) {
	const maxIdleBytes = 4 << 20
	budget, initialBytes := engine.NewHeapBudget(nil, maxIdleBytes), engine.GetMappedHeapBytes()
	for range 40 {
		executeAll(t, enginetest.Open(t, enginetest.Options{HeapBudget: budget}).OpenSession(t), "CREATE TABLE items(value)")
	}
	require.InDelta(t, maxIdleBytes*3/4, engine.GetMappedHeapBytes()-initialBytes, maxIdleBytes/4)
}

func TestPinnedConnectionsDelayNoStatement(t *testing.T) {
	for _, script := range []string{pinConnection, "BEGIN; SELECT * FROM items"} {
		synctest.Test(t, func(t *testing.T) {
			fixture, writer := openWithTable(t, engine.Limits{MaxConnections: 2})
			startTime := time.Now()
			for index := range 8 {
				session, err := fixture.Database.OpenSession(t.Context(), index%2 == 0)
				require.NoError(t, err)
				require.NoError(t, session.ExecuteScript(t.Context(), script))
			}
			executeAll(t, writer, "SELECT 1", "INSERT INTO items VALUES (1, 1)", "CREATE TABLE other(value)")
			require.Zero(t, time.Since(startTime))
		})
	}
}

// callbackWriter calls its function while the statement is running.
type callbackWriter func()

func (callbackWriter) WriteColumns([]engine.Column) error { return nil }

func (w callbackWriter) WriteRow([]engine.Value) error {
	w()
	return nil
}

func TestSessionAndConnectionCountsAreBounded(t *testing.T) {
	fixture, first := openWithTable(t, engine.Limits{MaxSessions: 2, MaxConnections: 1})
	second := fixture.OpenSession(t)
	_, err := fixture.Database.OpenSession(t.Context(), false)
	require.Equal(t, failure.RateLimited, failure.CodeOf(err))
	reader, err := fixture.Database.OpenSession(t.Context(), true)
	require.NoError(t, err)
	_, err = first.Execute(t.Context(), &engine.Statement{SQL: "SELECT 1"}, callbackWriter(func() {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		_, err := second.Query(ctx, "SELECT 1")
		require.Equal(t, failure.RateLimited, failure.CodeOf(err))
		executeAll(t, second, "INSERT INTO items VALUES (1, 1)")
		requireValue(t, reader, "SELECT count(*) FROM items", 1)
	}))
	require.NoError(t, err)
	first.Close()
	requireValue(t, fixture.OpenSession(t), "SELECT 1", 1)
}

func TestOpenTransactionIsChargedForItsPages(t *testing.T) {
	memory := resource.NewPool(resource.Memory, 1<<30)
	session := enginetest.Open(t, enginetest.Options{HeapBudget: engine.NewHeapBudget(memory, math.MaxInt64)}).OpenSession(t)
	executeAll(t, session, "BEGIN", "CREATE TABLE items AS SELECT randomblob(1000) FROM generate_series(1, 20000)")
	require.Greater(t, memory.GetUsage().Reserved, int64(pagestore.MaxOverlayBytes))
	executeAll(t, session, "COMMIT")
	require.Zero(t, memory.GetUsage().Reserved)
}

func TestBatchKeepsItsCPUSlotBetweenStatements(t *testing.T) {
	slots := resource.NewPool(resource.CPU, 2)
	session := enginetest.Open(t, enginetest.Options{Scheduler: timeslice.NewScheduler(2, slots)}).OpenSession(t)
	for range 2000 {
		session.ContinueBatch(t.Context())
		requireValue(t, session, "SELECT 1", 1)
	}
	require.EqualValues(t, 1, slots.GetUsage().Reserved)
	session.Close()
	session.EndBatch()
	require.Zero(t, slots.GetUsage().Reserved)
}
