package engine_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const createSpeculationBase = `CREATE TABLE items(id INTEGER PRIMARY KEY AUTOINCREMENT, value);
	CREATE INDEX by_value ON items(value); CREATE TABLE large(value);
	INSERT INTO items SELECT value, format('%0100d', value * 7919 % 5000) FROM generate_series(1, 5000);
	CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search SELECT 'term' || value FROM generate_series(1, 5000);
	CREATE TABLE child(id REFERENCES items DEFERRABLE INITIALLY DEFERRED);
	INSERT INTO large VALUES (zeroblob(400000)); DELETE FROM large;`

// openColdFork returns a sparse database and the number of reads of its base.
func openColdFork(t *testing.T) (*enginetest.Fixture, *hookedBase, *atomic.Int64) {
	source := enginetest.Open(t, enginetest.Options{})
	require.NoError(t, source.OpenSession(t).ExecuteScript(t.Context(), createSpeculationBase))
	readCount := new(atomic.Int64)
	base := &hookedBase{PageSource: source.Store.BeginRead(), onRead: func(context.Context, uint32) error {
		readCount.Add(1)
		return nil
	}}
	return enginetest.Open(t, enginetest.Options{Base: base}), base, readCount
}

func prefetchWrites(ctx context.Context, session *engine.Session, texts ...string) {
	var statements []*engine.Statement
	for _, sql := range texts {
		statements = append(statements, &engine.Statement{SQL: sql})
	}
	session.PrefetchWrites(ctx, statements)
}

func TestPrefetchedTransactionReadsNoAbsentPage(t *testing.T) {
	for _, statements := range [][]string{
		{"UPDATE items SET value = 'x' WHERE id = 2500"},
		{"BEGIN IMMEDIATE", "SELECT * FROM items WHERE id = 9", "DELETE FROM items WHERE id = 4000", "COMMIT"},
		{"WITH v(x) AS (VALUES ('y')) INSERT INTO items(value) SELECT x FROM v RETURNING id"},
		{"INSERT INTO large VALUES (zeroblob(300000))"},
		{"UPDATE search SET body = 'other' WHERE rowid = 77"},
	} {
		fork, _, readCount := openColdFork(t)
		session := fork.OpenSession(t)
		require.True(t, session.IsPrefetchUseful())
		prefetchWrites(t.Context(), session, statements...)
		require.NotZero(t, readCount.Swap(0))
		executeAll(t, session, statements...)
		require.Zero(t, readCount.Load(), "%q", statements)
		requireValue(t, session, "PRAGMA integrity_check", "ok")
	}
}

func TestPrefetchHasNoVisibleEffect(t *testing.T) {
	const summary = `SELECT format('%d %d %d %d %d %d %d %d', (SELECT sum(id) FROM items), (SELECT seq FROM sqlite_sequence),
		(SELECT count(*) FROM search('term1 OR other')), (SELECT count(*) FROM large), (SELECT count(*) FROM sqlite_schema),
		changes(), total_changes(), last_insert_rowid())`
	fork, _, _ := openColdFork(t)
	fork.SetHooks(enginetest.Hooks{
		Append:     func(chain.Record) error { panic("a speculation commits") },
		AdmitWrite: func() error { panic("a speculation passes the gate") },
	})
	session, position := fork.OpenSession(t), fork.Store.Position()
	expected := executeAll(t, session, summary).Values
	for _, statements := range [][]string{
		{"INSERT INTO items(value) VALUES (1)", "COMMIT", "DELETE FROM items WHERE id < 100"},
		{"INSERT INTO search VALUES ('other')", "DELETE FROM search WHERE rowid = 1"},
		{"INSERT INTO search(search, rank) VALUES ('rank', 'unknown()')"},
		{"INSERT INTO large SELECT zeroblob(100000) FROM generate_series(1, 200)"},
		{"INSERT OR FAIL INTO items VALUES (9000, 1), (1, 1)"},
		{"INSERT OR ROLLBACK INTO items VALUES (1, 1)", "DELETE FROM items"},
		{"INSERT INTO child VALUES (-1)"},
		{"DELETE FROM items WHERE id = 1; DELETE FROM items", "DROP TABLE items", "PRAGMA foreign_keys=OFF"},
		{"DELETE FROM unknown"}, {"DELETE FROM items WHERE id = ?"},
		{"INSERT INTO large " + infiniteQuery},
	} {
		prefetchWrites(t.Context(), session, statements...)
		require.True(t, session.IsAutocommit())
		require.Equal(t, expected, executeAll(t, session, summary).Values, "%q", statements)
		executeAll(t, session, "SELECT rank FROM search('term1')")
		requireValue(t, session, "PRAGMA foreign_keys", 1)
		requireValue(t, session, "PRAGMA integrity_check", "ok")
	}
	require.Equal(t, position, fork.Store.Position())
	require.Equal(t, 1, fork.Database.SessionCount())
	fork.SetHooks(enginetest.Hooks{})
	executeAll(t, session, "INSERT INTO search VALUES ('other')")
	requireValue(t, fork.OpenSession(t), "SELECT count(*) FROM search('other')", 1)
}

func TestWritersWaitForAbsentPagesTogether(t *testing.T) {
	const writerCount = 8
	fork, base, _ := openColdFork(t)
	executeAll(t, fork.OpenSession(t), "UPDATE items SET value = value WHERE id = 1")
	var waitingCount atomic.Int64
	allWaiting := make(chan struct{})
	base.onRead = func(ctx context.Context, _ uint32) error {
		if waitingCount.Add(1) == writerCount {
			close(allWaiting)
		}
		select {
		case <-allWaiting:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	var writers sync.WaitGroup
	for index := range writerCount {
		session, sql := fork.OpenSession(t), fmt.Sprint("UPDATE items SET value = 0 WHERE id = ", 500*(index+1))
		writers.Go(func() {
			prefetchWrites(t.Context(), session, sql)
			assert.NoError(t, session.ExecuteScript(t.Context(), sql))
		})
	}
	writers.Wait()
	requireValue(t, fork.OpenSession(t), "SELECT count(*) FROM items WHERE value = 0", writerCount)
}

func TestPrefetchStopsWhileWritesFindTheirPages(t *testing.T) {
	fork, _, _ := openColdFork(t)
	session, speculationCount := fork.OpenSession(t), 0
	for ; session.IsPrefetchUseful(); speculationCount++ {
		require.Less(t, speculationCount, 100)
		prefetchWrites(t.Context(), session, "DELETE FROM items WHERE id = 1")
	}
	executeAll(t, session, "SELECT * FROM items WHERE id = 2000")
	require.False(t, session.IsPrefetchUseful(), "after a cold read")
	executeAll(t, session, "DELETE FROM items WHERE id = 4000")
	require.True(t, session.IsPrefetchUseful(), "after a cold write")

	reader, err := fork.Database.OpenSession(t.Context(), true)
	require.NoError(t, err)
	require.False(t, reader.IsPrefetchUseful(), "read-only")
	executeAll(t, session, "BEGIN IMMEDIATE")
	require.False(t, session.IsPrefetchUseful(), "with the write lock")
	require.False(t, enginetest.Open(t, enginetest.Options{}).OpenSession(t).IsPrefetchUseful(), "hydrated")
}
