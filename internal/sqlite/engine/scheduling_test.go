package engine_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const thousandRows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) SELECT i FROM n"

// timedRows gives each row a duration, because computation takes no time under synctest.
type timedRows struct{ rowDuration time.Duration }

func (timedRows) WriteColumns([]engine.Column) error { return nil }

func (r timedRows) WriteRow([]engine.Value) error {
	time.Sleep(r.rowDuration)
	return nil
}

// runForDuration runs a query that needs a core for duration.
func runForDuration(ctx context.Context, session *engine.Session, duration time.Duration) error {
	_, err := session.Execute(ctx, &engine.Statement{SQL: thousandRows}, timedRows{duration / 1000})
	return err
}

func TestScansShareOneOfTwoCoresWithANeighbor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := timeslice.NewScheduler(2, nil)
		busy := enginetest.Open(t, enginetest.Options{Scheduler: scheduler, Owner: "busy"})
		quiet := enginetest.Open(t, enginetest.Options{Scheduler: scheduler, Owner: "quiet"})
		startTime := time.Now()
		var scans sync.WaitGroup
		for range 16 {
			session := busy.OpenSession(t)
			scans.Go(func() { assert.NoError(t, runForDuration(t.Context(), session, 100*time.Millisecond)) })
		}
		time.Sleep(100 * time.Millisecond)
		neighborStartTime := time.Now()
		executeAll(t, busy.OpenSession(t), "CREATE TABLE items(value)")
		executeAll(t, quiet.OpenSession(t), "CREATE TABLE items(value)", "INSERT INTO items VALUES (1)")
		require.LessOrEqual(t, time.Since(neighborStartTime), 3*time.Millisecond)
		require.NoError(t, runForDuration(t.Context(), quiet.OpenSession(t), 100*time.Millisecond))
		require.InEpsilon(t, 200*time.Millisecond, time.Since(neighborStartTime), 0.1)
		scans.Wait()
		// Of 1.7 s of work, the 0.6 s that remain a second after the last write get both cores.
		require.InEpsilon(t, 1400*time.Millisecond, time.Since(startTime), 0.05)
	})
}

func TestStatementsThatWaitForTheWriteLockHoldNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := enginetest.Open(t, enginetest.Options{Scheduler: timeslice.NewScheduler(2, nil)})
		holder := fixture.OpenSession(t)
		executeAll(t, holder, "CREATE TABLE items(value)", "BEGIN IMMEDIATE")
		startTime := time.Now()
		var writers sync.WaitGroup
		for range 8 {
			session := fixture.OpenSession(t)
			writers.Go(func() {
				// Only its compilation shows that this statement writes.
				_, err := session.Query(t.Context(), "WITH one AS (SELECT 1) INSERT INTO items SELECT * FROM one")
				assert.NoError(t, err)
			})
			synctest.Wait()
		}
		requireValue(t, fixture.OpenSession(t), "SELECT count(*) FROM items", 0)
		require.Zero(t, time.Since(startTime))
		executeAll(t, holder, "COMMIT")
		writers.Wait()
	})
}

func TestQueuedStatementsEndAtTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := enginetest.Open(t, enginetest.Options{
			Scheduler: timeslice.NewScheduler(2, nil), Limits: engine.Limits{QueryTimeout: 200 * time.Millisecond},
		})
		startTime := time.Now()
		var scans sync.WaitGroup
		for range 64 {
			session := fixture.OpenSession(t)
			scans.Go(func() {
				assert.ErrorContains(t, runForDuration(t.Context(), session, 300*time.Millisecond), "query timeout of 200ms")
			})
			synctest.Wait()
		}
		scans.Wait()
		require.Less(t, time.Since(startTime), 201*time.Millisecond)
		require.Less(t, fixture.Database.Stats().ConnectionsOpened, uint64(64), "the statements that never started")
		require.NoError(t, runForDuration(t.Context(), fixture.OpenSession(t), 100*time.Millisecond))
	})
}

func TestLongerQueryTimeoutCoversOneStatementAndItsTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, session := openWithTable(t, engine.Limits{})
		executeAll(t, session, "BEGIN", "INSERT INTO items VALUES (1, 1)")
		require.NoError(t, runForDuration(engine.WithQueryTimeout(t.Context(), 2*time.Hour), session, time.Hour))
		executeAll(t, session, "COMMIT")
		requireValue(t, session, "SELECT count(*) FROM items", 1)
		require.ErrorContains(t, runForDuration(t.Context(), session, time.Minute), "query timeout of 30s")
	})
}

// countingRows takes rowDuration for each row, and records the most non-preemptible statements that it saw.
type countingRows struct {
	timedRows
	maxCount int64
}

func (r *countingRows) WriteRow(row []engine.Value) error {
	err := r.timedRows.WriteRow(row)
	r.maxCount = max(r.maxCount, engine.CountNonPreemptibleStatements())
	return err
}

func TestOnlyAStatementInOneLongInstructionCountsAsNonPreemptible(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := enginetest.Open(t, enginetest.Options{Scheduler: timeslice.NewScheduler(2, nil)}).OpenSession(t)
		for _, test := range []struct {
			sql           string
			rowDuration   time.Duration
			expectedCount int64
		}{{thousandRows, time.Millisecond, 0}, {"SELECT 1", time.Second, 1}} {
			rows := &countingRows{timedRows: timedRows{test.rowDuration}}
			_, err := session.Execute(t.Context(), &engine.Statement{SQL: test.sql}, rows)
			require.NoError(t, err)
			require.Equal(t, test.expectedCount, rows.maxCount, test.sql)
			require.Zero(t, engine.CountNonPreemptibleStatements())
		}
	})
}
