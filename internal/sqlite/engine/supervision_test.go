package engine_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// requireInterruption runs action, which would take many minutes without the watchdog, with a short timeout.
func requireInterruption(t *testing.T, action func(context.Context) error) {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- action(engine.WithQueryTimeout(t.Context(), time.Second)) }()
	select {
	case err := <-result:
		require.ErrorContains(t, err, "exceeded the query timeout")
	case <-time.After(2 * time.Minute):
		require.FailNow(t, "the statement ignores its timeout")
	}
}

func TestCompilationEndsAtTheTimeout(t *testing.T) {
	t.Parallel()
	_, session := openWithTable(t, engine.Limits{MemoryBytes: 1 << 30})
	var sql strings.Builder
	sql.WriteString("SELECT CASE")
	for index := range 400_000 {
		fmt.Fprintf(&sql, " WHEN value=%d THEN 1", index)
	}
	sql.WriteString(" END FROM items")
	requireInterruption(t, func(ctx context.Context) error { return session.ExecuteScript(ctx, sql.String()) })
	requireInterruption(t, func(ctx context.Context) error {
		_, err := session.Describe(ctx, sql.String())
		return err
	})
	requireValue(t, session, "SELECT count(*) FROM items", 0)
}

func TestSearchForOrphansEndsAtTheTimeout(t *testing.T) {
	t.Parallel()
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE child(body, pattern)",
		"INSERT INTO child VALUES (printf('%.*c', 20000000, 'a'), '%' || printf('%.*c', 40000, 'a') || 'b')",
		"ALTER TABLE child ADD parent AS (body LIKE pattern) REFERENCES items")
	executeAll(t, session, "BEGIN", "DROP TABLE items", "CREATE TABLE items(id INTEGER PRIMARY KEY)")
	requireInterruption(t, func(ctx context.Context) error { return session.ExecuteScript(ctx, "COMMIT") })
	executeAll(t, fixture.OpenSession(t), "INSERT INTO items VALUES (1, 1)")
}

func TestCompilationIsChargedToTheMemoryBudget(t *testing.T) {
	memory := resource.NewPool(resource.Memory, 32<<20)
	limits := engine.Limits{MemoryBytes: 2 << 30, QueryTimeout: time.Hour}
	session := enginetest.Open(t, enginetest.Options{Limits: limits, HeapBudget: engine.NewHeapBudget(memory, math.MaxInt64)}).OpenSession(t)
	// SQLite copies the expression for each reference. A description does not run the statement.
	_, err := session.Describe(t.Context(), "WITH c AS (SELECT random() IN (1"+strings.Repeat(",1", 20_000)+") AS v) "+
		"SELECT v FROM c"+strings.Repeat(" UNION ALL SELECT v FROM c", 450))
	require.ErrorIs(t, err, resource.ErrExhausted)
	require.Zero(t, memory.GetUsage().Reserved)
}

func TestFailedOpeningReleasesItsMemory(t *testing.T) {
	var schema strings.Builder
	for index := range 24 {
		fmt.Fprintf(&schema, "CREATE VIEW v%d AS SELECT '%s' AS v;", index, strings.Repeat("a", 500_000))
	}
	memory := resource.NewPool(resource.Memory, 1<<30)
	session := enginetest.Open(t, enginetest.Options{
		ImportPath: createStockFile(t, schema.String()), Limits: engine.Limits{MemoryBytes: 8 << 20},
		HeapBudget: engine.NewHeapBudget(memory, math.MaxInt64),
	}).OpenSession(t)
	requireErrorCode(t, session, "SELECT 1", engine.CodeNoMemory)
	require.Zero(t, memory.GetUsage().Reserved)
}

// openWithSortInput returns a session, and a query whose 20 subqueries each keep about rowCount kB in a temporary file.
func openWithSortInput(t *testing.T, options enginetest.Options, rowCount int) (*engine.Session, *engine.Statement) {
	session := enginetest.Open(t, options).OpenSession(t)
	executeAll(t, session, "PRAGMA cache_size=10",
		fmt.Sprintf("CREATE TABLE input AS SELECT randomblob(1000) AS v FROM generate_series(1, %d)", rowCount))
	return session, &engine.Statement{SQL: "SELECT 1" + strings.Repeat(", (SELECT length(v) FROM input GROUP BY v)", 20)}
}

func TestBuffersOfTemporaryFilesAreChargedAndBounded(t *testing.T) {
	for memoryLimit, hasSpilled := range map[int64]bool{256 << 20: false, 64 << 20: true} {
		memory, descriptors := resource.NewPool(resource.Memory, 1<<30), resource.NewPool(resource.Descriptors, 1000)
		initialHeapBytes := engine.GetMappedHeapBytes()
		session, query := openWithSortInput(t, enginetest.Options{
			Limits: engine.Limits{MemoryBytes: memoryLimit, QueryTimeout: time.Hour}, Descriptors: descriptors,
			HeapBudget: engine.NewHeapBudget(memory, math.MaxInt64),
		}, 1800)
		var bufferBytes, descriptorCount int64
		_, err := session.Execute(t.Context(), query, callbackWriter(func() {
			bufferBytes = memory.GetUsage().Reserved - (engine.GetMappedHeapBytes() - initialHeapBytes)
			descriptorCount = descriptors.GetUsage().Reserved
		}))
		require.NoError(t, err)
		require.Equal(t, hasSpilled, descriptorCount > 0)
		require.Equal(t, hasSpilled, bufferBytes < 30<<20, "%d bytes are reserved for buffers", bufferBytes)
		require.Zero(t, memory.GetUsage().Reserved+descriptors.GetUsage().Reserved)
	}
}

func TestTemporaryFilesCannotTakeAllDescriptors(t *testing.T) {
	descriptors := resource.NewPool(resource.Descriptors, 16)
	session, query := openWithSortInput(t, enginetest.Options{Limits: engine.Limits{QueryTimeout: time.Hour}, Descriptors: descriptors}, 2200)
	_, err := session.Execute(t.Context(), query, nil)
	require.ErrorIs(t, err, resource.ErrExhausted)
	require.Zero(t, descriptors.GetUsage().Reserved)
	requireValue(t, session, "SELECT (SELECT length(v) FROM input GROUP BY v)", 1000)
}

func TestVacuumThatEvaluatesAnIndexEndsAtTheTimeout(t *testing.T) {
	t.Parallel()
	_, session := openWithTable(t, engine.Limits{QueryTimeout: time.Hour})
	executeAll(t, session, "CREATE INDEX partial ON items(id) WHERE (1 OR raise(ignore)) AND length(hex(zeroblob(value)))",
		"INSERT INTO items(value) SELECT 200000 FROM generate_series(1, 3000)")
	err := session.ExecuteScript(engine.WithQueryTimeout(t.Context(), 20*time.Millisecond), "VACUUM")
	require.ErrorContains(t, err, "exceeded the query timeout")
}
