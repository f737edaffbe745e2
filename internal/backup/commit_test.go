package backup

import (
	"context"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func incrementTokenEpoch(m *manifest.Manifest) error {
	m.Tokens.Epoch++
	return nil
}

func assignOtherOwner(m *manifest.Manifest) error {
	m.Owner.Stream.Node, m.Owner.Epoch = "other", 2
	return nil
}

func TestDelayedSwapCannotTakeEffectAfterItIsResolved(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		var delayed atomic.Pointer[func() error]
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == http.MethodPut && strings.Contains(request.Key, "/manifest") && delayed.CompareAndSwap(nil, &apply) {
				return errUnavailable
			}
			return apply()
		})
		require.ErrorIs(t, d.tenant.Update(n.ctx, assignOtherOwner), errUnavailable)
		advanceClock(time.Second)
		require.Error(t, (*delayed.Load())())
		require.NoError(t, d.tenant.Update(n.ctx, incrementTokenEpoch))
	})
}

func TestSwapWithLostResponseIsSeenByTheNextUpdate(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		var hasFailed atomic.Bool
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if err := apply(); err != nil || request.Method != http.MethodPut || !strings.Contains(request.Key, "/manifest") || hasFailed.Swap(true) {
				return err
			}
			return errUnavailable
		})
		require.Error(t, d.tenant.Update(n.ctx, incrementTokenEpoch))
		require.NoError(t, d.tenant.Update(n.ctx, incrementTokenEpoch))
		require.Equal(t, uint64(2), d.tenant.Manifest().Tokens.Epoch)
	})
}

func TestFormerOwnerNeitherCommitsNorDeletes(t *testing.T) {
	takeovers := map[string]func(*manifest.Manifest) error{
		"handoff":  nil,
		"failover": assignOtherOwner,
		"restart": func(m *manifest.Manifest) error {
			m.Writer.StreamEpoch++
			return nil
		},
	}
	for name, takeOver := range takeovers {
		t.Run(name, func(t *testing.T) {
			runNode(t, Options{GCGrace: time.Second}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.writeSegments(d, 2, 1)
				require.NoError(t, d.tenant.Compact(n.ctx))
				n.commitResize(d, 3)
				if takeOver == nil {
					require.NoError(t, d.tenant.Update(n.ctx, assignOtherOwner))
				} else {
					next := d.tenant.Manifest().Clone()
					require.NoError(t, takeOver(next))
					_, err := catalog.SwapManifest(n.ctx, n.store, d.tenant.committer.Current(), next)
					require.NoError(t, err)
				}
				keys := n.listKeys("tenants/")
				before, err := catalog.ReadManifest(n.ctx, n.store, d.id)
				require.NoError(t, err)
				require.NotEmpty(t, before.Manifest.Garbage)

				advanceClock(2 * day)
				require.Equal(t, failure.NotOwner, failure.CodeOf(d.tenant.Update(n.ctx, incrementTokenEpoch)))
				require.Equal(t, takeOver != nil, d.isOwnershipLost.Load())
				n.stopIncarnation()
				after, err := catalog.ReadManifest(t.Context(), n.store, d.id)
				require.NoError(t, err)
				require.Equal(t, before.Revision, after.Revision)
				require.Subset(t, n.store.Keys(), keys)
			})
		})
	}
}

func TestIdleTenantsUseNoGoroutineAndWriteOnlyForVerification(t *testing.T) {
	const tenantCount = 500
	runNode(t, Options{}, func(t *testing.T, n *node) {
		for range tenantCount {
			n.createDatabase().tenant.Close()
		}
		advanceClock(3 * time.Hour)
		measureUsage := func() (heapBytes int64, goroutineCount int) {
			var stats runtime.MemStats
			runtime.GC()
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc), runtime.NumGoroutine()
		}
		// The runtime keeps the descriptor of each ended goroutine for reuse, which is no tenant's memory.
		for range 2 * tenantCount {
			go time.Sleep(time.Nanosecond)
		}
		advanceClock(time.Microsecond)
		heapBefore, goroutinesBefore := measureUsage()
		for _, d := range n.databases {
			current, err := catalog.ReadVerified(n.ctx, n.store, d.id)
			require.NoError(t, err)
			n.service.Adopt(current, d)
		}
		advanceClock(time.Second)
		heapAfter, goroutinesAfter := measureUsage()
		t.Logf("heap per idle tenant: %d bytes", (heapAfter-heapBefore)/tenantCount)
		require.Less(t, (heapAfter-heapBefore)/tenantCount, int64(8<<10))
		require.Less(t, goroutinesAfter-goroutinesBefore, 10)

		var putCount atomic.Int64
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == http.MethodPut {
				putCount.Add(1)
				// Otherwise a scrub and a sample that are due together record one time, in one write.
				time.Sleep(time.Nanosecond)
			}
			return apply()
		})
		verifiedBefore := n.service.Stats().VerificationCount
		advanceClock(4 * time.Hour)
		verifiedCount := n.service.Stats().VerificationCount - verifiedBefore
		require.InDelta(t, tenantCount/6, verifiedCount, tenantCount/10, "verifications spread over the day")
		require.Equal(t, 3*verifiedCount, putCount.Load(), "two copies and the witness")
	})
}
