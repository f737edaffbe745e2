package engine_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// hookedBase calls onRead before each read.
type hookedBase struct {
	chain.PageSource
	onRead func(ctx context.Context, page uint32) error
}

func (b *hookedBase) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	if err := b.onRead(ctx, firstPage); err != nil {
		return err
	}
	return b.PageSource.ReadPages(ctx, firstPage, buffer)
}

// createBase returns a database whose table items has 1,000 rows.
func createBase(t *testing.T) *hookedBase {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "INSERT INTO items SELECT value, zeroblob(100) FROM generate_series(1, 1000)")
	return &hookedBase{PageSource: fixture.Store.BeginRead()}
}

func TestUnreadableAbsentPageFailsItsStatement(t *testing.T) {
	base := createBase(t)
	for _, failingPage := range []uint32{1, 2, 10} {
		base.onRead = func(_ context.Context, page uint32) error {
			if page == failingPage {
				return errors.New("GET chunk-7: connection refused")
			}
			return nil
		}
		session := enginetest.Open(t, enginetest.Options{Base: base}).OpenSession(t)
		for _, sql := range []string{"SELECT count(*) FROM items", "UPDATE items SET value = 1",
			"PRAGMA integrity_check"} {
			_, err := session.Query(t.Context(), sql)
			require.Equal(t, failure.Unavailable, failure.CodeOf(err), "%s at page %d", sql, failingPage)
			require.ErrorContains(t, err, "chunk-7")
		}
		failingPage = 0
		requireValue(t, session, "SELECT sum(length(value)) FROM items", 100_000)
		requireValue(t, session, "PRAGMA integrity_check", "ok")
	}
}

func TestReadOfAnAbsentPageHoldsNoCPUSlotAndCanBeCancelled(t *testing.T) {
	base, slots := createBase(t), resource.NewPool(resource.CPU, 2)
	ctx, cancel := context.WithCancel(t.Context())
	base.onRead = func(ctx context.Context, page uint32) error {
		// Nothing else waits for the slot, so only the statement can free it.
		assert.Eventually(t, func() bool { return slots.GetUsage().Reserved == 0 }, 10*time.Second, time.Millisecond)
		if page == 20 {
			cancel()
			<-ctx.Done()
		}
		return ctx.Err()
	}
	session := enginetest.Open(t, enginetest.Options{Base: base,
		Scheduler: timeslice.NewScheduler(2, slots)}).OpenSession(t)
	statement := engine.Statement{
		SQL: "SELECT (SELECT sum(id) FROM generate_series(1, 500) WHERE value > id) FROM items GROUP BY id",
	}
	hasHeldSlot := false
	_, err := session.Execute(ctx, &statement,
		callbackWriter(func() { hasHeldSlot = hasHeldSlot || slots.GetUsage().Reserved > 0 }))
	require.Equal(t, failure.Unavailable, failure.CodeOf(err))
	require.True(t, hasHeldSlot)
}

// cachingBase has every page in memory, but is slow in ReadPages.
type cachingBase struct{ *hookedBase }

func (b cachingBase) ReadCachedPage(number uint32, page []byte) bool {
	return b.PageSource.ReadPages(context.Background(), number, page) == nil
}

func TestPagesThatTheBaseHasReadAheadNeedNoWait(t *testing.T) {
	base := createBase(t)
	base.onRead = func(_ context.Context, page uint32) error {
		assert.EqualValues(t, 1, page)
		return nil
	}
	for _, begin := range []string{"BEGIN", "BEGIN IMMEDIATE"} {
		session := enginetest.Open(t, enginetest.Options{Base: cachingBase{base}}).OpenSession(t)
		executeAll(t, session, begin)
		requireValue(t, session, "SELECT sum(length(value)) FROM items", 100_000)
	}
}
