package restore

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func TestBudgetLimitsConcurrentShortRestoresWhileALongOneRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const databaseSize, restoreCount = 1 << 20, 8
		store, budget := memstore.New(), NewBudget(560<<20)
		f := newFixture(t, store, historytest.New(1, 4096, databaseSize/4096))
		f.addSnapshot()
		restoreMemory := databaseSize + f.manifest.CurrentGeneration().Snapshot.StoredBytes
		_, err := budget.reserveMemory(t.Context(), shortRestoreBytes+1, 2*budget.longLimitBytes)
		require.NoError(t, err)
		_, err = budget.reserveMemory(t.Context(), 0, budget.shortLimitBytes-3*restoreMemory)
		require.NoError(t, err)

		var startedCount atomic.Int32
		resumed := make(chan struct{})
		store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if strings.Contains(request.Key, "/snapshots/") {
				startedCount.Add(1)
				<-resumed
			}
			return apply()
		})
		var restores errgroup.Group
		reader := f.openReader()
		for range restoreCount {
			restores.Go(func() error {
				_, err := reader.Verify(t.Context(), chain.AtTxid(0), Options{Budget: budget})
				return err
			})
		}
		synctest.Wait()
		require.EqualValues(t, 3, startedCount.Load())
		close(resumed)
		require.NoError(t, restores.Wait())
		require.EqualValues(t, restoreCount, startedCount.Load())
	})
}
