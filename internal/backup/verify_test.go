package backup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// delayRequests makes each request take one second of the fake clock after its effect, and counts those for key.
func (n *node) delayRequests(key string) *atomic.Int64 {
	requestCount := new(atomic.Int64)
	n.store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
		if request.Key == key {
			requestCount.Add(1)
		}
		if err := apply(); contextutil.Sleep(ctx, time.Second) {
			return err
		}
		return ctx.Err()
	})
	return requestCount
}

func TestVerifyRepairsAlthoughEveryCallTimesOut(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createArchivedDatabase()
		key := d.tenant.Manifest().CurrentGeneration().Snapshot.Chunks[0].Key
		require.NoError(t, n.store.Damage(key, memstore.DamageFlip))
		n.delayRequests("")
		for range 10 {
			ctx, cancel := context.WithTimeout(n.ctx, 4*time.Second)
			_, err := d.tenant.Verify(ctx)
			cancel()
			require.Error(t, err)
		}
		require.Equal(t, manifest.ReasonRepair, d.tenant.Manifest().CurrentGeneration().Reason)

		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.True(t, report.Protected)
		require.Equal(t, key, report.Damaged[0].Key)
	})
}

func TestWaitingVerifyCallsShareOneCheckThatStartsAfterThem(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createArchivedDatabase()
		key := d.tenant.Manifest().Archives[0].Copies[1].Key // Only a scrub reads it.
		readCount := n.delayRequests(key)
		var calls sync.WaitGroup
		startCall := func(mustFindDamage bool) {
			calls.Go(func() {
				report, err := d.tenant.Verify(n.ctx)
				assert.NoError(t, err)
				assert.False(t, mustFindDamage && report.OK)
			})
		}
		for startCall(false); readCount.Load() == 0; {
			advanceClock(100 * time.Millisecond)
		}
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		for range 10 {
			startCall(true)
		}
		calls.Wait()
		require.Equal(t, uint64(2), d.tenant.reporter.CountStartedChecks())
	})
}

func TestVerifyOfALongHistoryTakesFewRoundTrips(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		for range 90 {
			n.writeSegments(d, 1, 1)
			require.NoError(t, d.tenant.Snapshot(n.ctx))
		}
		n.commitTransactions(d, 1)
		n.delayRequests("")
		startTime := time.Now()
		_, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.LessOrEqual(t, int(time.Since(startTime)/time.Second), 10)
	})
}

func TestVerifyReadsTheGenerationsOfAnArchiveThatIsReplacedMeanwhile(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createArchivedDatabase()
		archiveKey := d.tenant.Manifest().Archives[0].Copies[0].Key
		generations, err := d.tenant.ListGenerations(n.ctx)
		require.NoError(t, err)
		require.NoError(t, n.store.Damage(generations[0].Snapshot.Chunks[0].Key, memstore.DamageFlip))
		resume := make(chan struct{})
		n.store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
			if request.Key == archiveKey && scheduler.IsExplicit(ctx) {
				<-resume
			}
			return apply()
		})
		var call sync.WaitGroup
		call.Go(func() {
			report, err := d.tenant.Verify(n.ctx)
			assert.NoError(t, err)
			assert.False(t, report.OK, "Verify missed the damaged chunk")
		})
		advanceClock(time.Second)
		for range 12 {
			n.writeSegments(d, 1, 1)
			require.NoError(t, d.tenant.Snapshot(n.ctx))
		}
		advanceClock(3 * time.Hour)
		assert.Empty(t, n.listKeys(archiveKey))
		close(resume)
		call.Wait()
	})
}
