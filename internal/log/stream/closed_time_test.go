package stream_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func (f *fixture) requireClosedWithin(tenant *tenantModel, maxAge time.Duration) {
	require.LessOrEqual(f, time.Since(f.checkComplete(tenant).ClosedTime.AsTime()), maxAge)
}

// countRequests leaves out deletes, which the memstore counts by key and a collection pass sends as one request.
func (f *fixture) countRequests() (count int64) {
	for method, methodCount := range f.store.Stats().Requests {
		if method != http.MethodDelete {
			count += methodCount
		}
	}
	return count
}

func TestIdleStreamClosesTime(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commitPacks(tenant, 1)
		for range 300 {
			advanceTime(700 * time.Millisecond)
			f.requireClosedWithin(tenant, heartbeatInterval)
		}
	})
}

func TestTimeClosesDuringAnotherTenantsLongTransaction(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		idle, busy := f.attachTenant(), f.attachTenant()
		f.commitPacks(idle, 1)
		for range 100 {
			f.appendPart(busy, smallPatchSize, false)
			advanceTime(packInterval)
			f.requireClosedWithin(idle, heartbeatInterval+packInterval)
		}
	})
}

func TestIdleCostIsSmallAndIndependentOfTenantCount(t *testing.T) {
	for _, tenantCount := range []int{1, 500} {
		runWithWriter(t, func(f *fixture) {
			for range tenantCount {
				f.attachTenant()
			}
			advanceTime(2 * gcGrace)
			const duration = 2 * time.Hour
			requestCount, before := f.countRequests(), f.writer.Stats()
			advanceTime(duration)
			requestsPerSecond := float64(f.countRequests()-requestCount) / duration.Seconds()
			f.Logf("%d tenants: %.3f requests/s, %d stored packs", tenantCount, requestsPerSecond, len(f.listKeys("/packs/")))

			require.Less(f, requestsPerSecond, 0.26)
			require.EqualValues(f, duration/heartbeatInterval, f.writer.Stats().PackCount-before.PackCount)
			require.EqualValues(f, duration/idleIndexPeriod, f.writer.Stats().IndexWriteCount-before.IndexWriteCount)
			require.Empty(f, f.listPacks(), "packs without a piece are collected")
		})
	}
}

func TestStreamWithoutTenantsMakesNoRequest(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		requestCount := f.countRequests()
		advanceTime(48 * time.Hour)
		require.Equal(f, requestCount, f.countRequests())
	})
}

func TestOutageQueuesOneHeartbeat(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		mark := f.waitUntilIdle()
		f.failPuts("")
		advanceTime(10 * time.Minute)
		f.commit(tenant)
		advanceTime(time.Second)
		f.store.SetHook(nil)
		advanceTime(2 * time.Second)
		f.requireClosedWithin(tenant, 2*time.Second)
		require.Equal(f, mark+3, f.writer.Index().Mark, "a heartbeat, the commit and a closing pack")
	})
}

func TestLostHeartbeatHidesNothing(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commit(tenant)
		key := f.getPackKey(f.waitUntilIdle() + 1)
		advanceTime(3 * heartbeatInterval)
		require.NoError(f, f.store.Damage(key, memstore.DamageDelete))
		f.requireClosedWithin(tenant, heartbeatInterval)
	})
}

func TestSealClosesTimeAtAnyClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Second, 0, 2 * time.Second} {
		runWithWriter(t, func(f *fixture) {
			tenant := f.attachTenant()
			f.commitPacks(tenant, 1)
			f.writer.stop()
			advanceTime(time.Minute)
			f.sealOptions = stream.SealOptions{Clock: func() chain.Time { return chain.Now().Add(offset) }}
			f.sealEpoch()
			require.Equal(f, chain.Now().Add(offset), f.checkComplete(tenant).ClosedTime)

			f.openEpoch()
			f.commitPacks(tenant, 1) // It fails at or before a closed time.
			f.checkComplete(tenant)
		})
	}
}
