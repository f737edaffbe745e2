package restore

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

// newFixtureWithoutHashes needs a full restore for txids 1 to 5, but not for txid 0.
func newFixtureWithoutHashes(t *testing.T) (*fixture, *memstore.Store) {
	store := memstore.New()
	f := newFixture(t, store, historytest.New(1, 512, 20))
	f.OmitHashes = true
	f.addSnapshot()
	f.CommitRandom(5)
	f.shipPack(0, 5)
	return f, store
}

func TestPointThatNeedsAFullRestoreDoesNotFailAnotherPointOfItsSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, store := newFixtureWithoutHashes(t)
		store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
			delay := time.Millisecond
			if strings.Contains(request.Key, "/snapshots/") {
				delay = time.Hour
			} else if strings.Contains(request.Key, "/packs/") {
				delay = time.Second
			}
			if !contextutil.Sleep(ctx, delay) {
				return ctx.Err()
			}
			return apply()
		})
		reader, options := f.openReader(), PageOptions{Cache: blockcache.New(64 << 20)}
		_, _, err := reader.Head(t.Context())
		require.NoError(t, err)
		awaitLaterPoint := parallel.Start(func() (*Pages, error) {
			return reader.OpenPages(t.Context(), f.getPosition(4), options)
		})
		synctest.Wait()
		pages, err := reader.OpenPages(t.Context(), f.getPosition(0), options)
		require.NoError(t, err)
		require.NoError(t, pages.Close())
		_, err = awaitLaterPoint()
		require.ErrorIs(t, err, ErrNeedsFullRestore)
	})
}

func TestOnlyAFullRestoreOfPagesWaitsForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFixtureWithoutHashes(t)
		options := PageOptions{MayRestoreFully: true, Options: Options{Slots: semaphore.NewWeighted(1)}}
		require.True(t, options.Slots.TryAcquire(1))
		startTime := time.Now()
		time.AfterFunc(time.Minute, func() { options.Slots.Release(1) })
		f.requirePages(0, options)
		require.Zero(t, time.Since(startTime))
		require.Empty(t, f.readEveryPage(f.requirePages(4, options), 1))
		require.Equal(t, time.Minute, time.Since(startTime))
		require.True(t, options.Slots.TryAcquire(1), "an open point holds no slot")
	})
}
