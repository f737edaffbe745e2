package pagestore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
)

// rewrittenPageCount pages of 1 KiB take a quarter of minUndoAllowance.
const rewrittenPageCount = 2000

func newFixtureWithDisk(t *testing.T, capacityBytes int64) (*fixture, *resource.Pool) {
	f, pool := newFixture(t), resource.NewPool(resource.Disk, capacityBytes)
	f.closeStore()
	var err error
	f.store, err = openStore(f.getDirectory(), Options{Log: f.log, Disk: pool, Owner: "tenant"}, f.limits)
	require.NoError(t, err)
	f.commitPages(2, rewrittenPageCount, rewrittenPageCount)
	return f, pool
}

// openViewsOfDifferentImages calls beginRead viewCount times, and rewrites every page after each.
func (f *fixture) openViewsOfDifferentImages(viewCount int, beginRead func() *View) (views []*View) {
	for range viewCount {
		views = append(views, beginRead())
		f.commitPages(2, rewrittenPageCount, rewrittenPageCount)
		f.runCheckpoint()
	}
	return views
}

// countEvictedViews checks the content of the other views, and closes all.
func (f *fixture) countEvictedViews(views []*View) (evictedCount int) {
	for _, view := range views {
		if _, err := readDatabase(view); errors.Is(err, ErrEvicted) {
			evictedCount++
		} else {
			f.checkView(view)
		}
		require.NoError(f.t, view.Close())
	}
	return evictedCount
}

func TestEvictionLeavesSpaceForTheWriterAndKeepsExemptViews(t *testing.T) {
	f, pool := newFixtureWithDisk(t, 40<<20)
	exempt := f.openViewsOfDifferentImages(1, f.store.BeginEvictableRead)
	exempt = append(exempt, f.store.BeginEvictableRead()) // It shares the state of the next view.
	exempt = append(exempt, f.openViewsOfDifferentImages(2, f.store.BeginRead)...)
	views := f.openViewsOfDifferentImages(24, f.store.BeginEvictableRead)
	require.Zero(t, f.countEvictedViews(views[20:]))
	require.Greater(t, f.countEvictedViews(views[:20]), 10)
	require.Zero(t, f.countEvictedViews(exempt))
	require.Empty(t, f.store.states)
	f.closeStore()
	require.Zero(t, pool.GetUsage().Reserved)
}

func TestViewsAreEvictedOnlyOnceSpaceIsRefused(t *testing.T) {
	f, pool := newFixtureWithDisk(t, 1<<30)
	views := f.openViewsOfDifferentImages(12, f.store.BeginEvictableRead)
	for _, view := range views {
		f.checkView(view)
	}
	pool.SetCapacity(pool.GetUsage().Reserved)
	f.commitPages(2, rewrittenPageCount, rewrittenPageCount)
	require.EqualValues(t, 1, pool.GetUsage().RefusedCount, "the writer repeats its reservation")
	require.Less(t, pool.GetUsage().Reserved, int64(16<<20))
	require.Zero(t, f.countEvictedViews(views[:1]))
	require.GreaterOrEqual(t, f.countEvictedViews(views[1:]), 7)
}
