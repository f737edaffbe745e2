package pastsql_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/pastsql"
)

// slowRows takes simulated time for each row, which makes a statement long.
type slowRows struct{}

func (slowRows) WriteColumns([]engine.Column) error { return nil }

func (slowRows) WriteRow([]engine.Value) error {
	time.Sleep(100 * time.Microsecond)
	return nil
}

func TestScanOfPrefetchedPagesDoesNotQueueForACoreAtEachPage(t *testing.T) {
	live := enginetest.Open(t, enginetest.Options{})
	const fill = "CREATE TABLE t AS SELECT zeroblob(4000000) v"
	_, err := live.OpenSession(t).Execute(t.Context(), &engine.Statement{SQL: fill}, slowRows{})
	require.NoError(t, err)
	source := live.Store.BeginRead()
	synctest.Test(t, func(t *testing.T) {
		scheduler := timeslice.NewScheduler(1, nil)
		database := pastsql.Open(source, engine.Options{Scheduler: scheduler, Owner: "tenant"}, context.Context.Err)
		defer func() { require.NoError(t, database.Close()) }()
		neighbor, share := task.NewGroup(t.Context()), scheduler.NewGroup()
		defer neighbor.Close()
		for range 2 {
			neighbor.Go(func(ctx context.Context) {
				for ctx.Err() == nil {
					if release, err := share.AcquireSlot(ctx); err == nil {
						time.Sleep(time.Millisecond)
						release()
					}
				}
			})
		}
		synctest.Wait()
		session, err := database.OpenSession(t.Context())
		require.NoError(t, err)
		const scan = `WITH n(i) AS (SELECT 1 UNION ALL SELECT i FROM n LIMIT 100)
			SELECT i FROM n UNION ALL SELECT instr(v, x'01') FROM t`
		startTime := time.Now()
		_, err = session.Execute(t.Context(), &engine.Statement{SQL: scan}, slowRows{})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 200*time.Millisecond, "simulated time of 1,000 pages")
	})
}
