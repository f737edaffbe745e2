package backup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// delayScrub makes each scrub of d take 10 s after its read of the returned key.
func (n *node) delayScrub(d *database) (key string, readCount *atomic.Int64) {
	key, readCount = d.tenant.Manifest().Archives[0].Copies[1].Key, new(atomic.Int64) // Only a scrub reads it.
	n.store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
		err := apply()
		if request.Key == key {
			readCount.Add(1)
			contextutil.Sleep(ctx, 10*time.Second)
		}
		return err
	})
	return key, readCount
}

func TestOverlappingVerifyCallsDoNotTimeOutInTheQueue(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createArchivedDatabase()
		n.delayScrub(d)
		var calls sync.WaitGroup
		for range 10 {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(n.ctx, 15*time.Second)
				defer cancel()
				report, err := d.tenant.Verify(ctx)
				assert.NoError(t, err)
				assert.True(t, report.OK)
				assert.NoError(t, ctx.Err()) // The call that runs a check returns its result even after the timeout.
			})
			advanceClock(6 * time.Second)
		}
		calls.Wait()
	})
}

func TestVerifyUsesNoScanThatStartedBeforeIt(t *testing.T) {
	for earlierCallCount := 1; earlierCallCount <= 4; earlierCallCount++ {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			d := n.createArchivedDatabase()
			key, readCount := n.delayScrub(d)
			var calls sync.WaitGroup
			defer calls.Wait()
			for range earlierCallCount {
				calls.Go(func() {
					_, err := d.tenant.Verify(n.ctx)
					assert.NoError(t, err)
				})
				advanceClock(time.Second)
			}
			require.EqualValues(t, min(earlierCallCount, 3), readCount.Load())
			require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
			report, err := d.tenant.Verify(n.ctx)
			require.NoError(t, err)
			require.Len(t, report.Damaged, 1)
			require.Equal(t, key, report.Damaged[0].Key)
		})
	}
}

func TestVerifyOfAnIntactTailDoesNotWaitForCompaction(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.commitTransactions(d, 3)
		require.True(t, d.tenant.locks.tail.TryAcquire())
		defer d.tenant.locks.tail.Release()
		ctx, cancel := context.WithTimeout(n.ctx, time.Second)
		defer cancel()
		time.AfterFunc(2*time.Second, d.tenant.tasks.Cancel) // The check outlives ctx.
		report, err := d.tenant.Verify(ctx)
		require.NoError(t, err)
		require.True(t, report.OK)
	})
}

func TestVerifyOfATenantWithALostRangeDoesNotWaitForMerges(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 1)
		require.NoError(t, n.store.Damage(n.listKeys("/snapshots/")[0], memstore.DamageDelete))
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.NotEmpty(t, report.Lost)

		require.True(t, d.tenant.locks.rewrite.TryAcquire())
		defer d.tenant.locks.rewrite.Release()
		time.AfterFunc(time.Second, d.tenant.tasks.Cancel)
		repeated, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.Equal(t, report.Lost, repeated.Lost)
	})
}

func TestVerifyReadsObjectsOnceWhileItWaitsForTheManifest(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		runNode(t, withoutVerification, func(t *testing.T, n *node) {
			d := n.createArchivedDatabase()
			n.deleteCompactedPacks()
			require.NoError(t, n.store.Delete(n.ctx, n.listKeys("/segments/00000000000000000010")...))
			_, err := d.tenant.Verify(n.ctx)
			require.NoError(t, err)
			advanceClock(time.Hour)
			key := d.tenant.Manifest().Archives[0].Copies[1].Key // Only a scrub reads it.
			if isDamaged {
				require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
			}
			var readCount atomic.Int64
			swapRelease := make(chan struct{})
			n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
				if request.Key == key && request.Method == objectstore.MethodGet {
					readCount.Add(1)
				} else if request.Method == objectstore.MethodPut && request.Key == catalog.WitnessKey(d.id) {
					<-swapRelease
				}
				return apply()
			})
			var calls sync.WaitGroup
			calls.Go(func() { assert.NoError(t, d.tenant.SetRetention(n.ctx, 1000*time.Hour)) })
			advanceClock(time.Second)
			calls.Go(func() {
				report, err := d.tenant.Verify(n.ctx)
				assert.NoError(t, err)
				assert.Equal(t, !isDamaged, report.OK)
				assert.NotEmpty(t, report.Lost)
			})
			advanceClock(10 * time.Second)
			earlyReadCount := readCount.Load()
			close(swapRelease)
			calls.Wait()
			require.Positive(t, earlyReadCount)
			require.Equal(t, earlyReadCount, readCount.Load())
		})
	}
}
