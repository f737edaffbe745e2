package failover

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
)

const testClaimDuration = 100 * time.Millisecond

// timedQueue is a claimQueue whose last activeCount tenants have just committed.
type timedQueue struct {
	*claimQueue
	tenants []chain.TenantID
	// startTimes maps a tenant to the time.Duration after which its claim started.
	startTimes sync.Map
}

func newTimedQueue(t *testing.T, tenantCount, activeCount, silentCount int) *timedQueue {
	queue, startTime := new(timedQueue), time.Now()
	index := pack.Index{Tenants: map[chain.TenantID]pack.Tenant{}}
	index.ClosedTime = chain.Time(time.Hour)
	for number := range tenantCount {
		id, tenant := chain.NewTenantID(), pack.Tenant{}
		if tenant.Head.Time = chain.Time(number); number >= tenantCount-activeCount {
			tenant.Head.Time = index.ClosedTime
		}
		queue.tenants, index.Tenants[id] = append(queue.tenants, id), tenant
	}
	queue.claimQueue = newClaimQueue(slices.Clone(queue.tenants), index)
	queue.countSilentNodes = func() int { return silentCount }
	queue.claim = func(tenant chain.TenantID) error {
		_, isRepeated := queue.startTimes.LoadOrStore(tenant, time.Since(startTime))
		assert.False(t, isRepeated)
		time.Sleep(testClaimDuration)
		return nil
	}
	return queue
}

func (q *timedQueue) countStartedBy(limit time.Duration, tenants []chain.TenantID) (count int) {
	for _, tenant := range tenants {
		if value, found := q.startTimes.Load(tenant); found && value.(time.Duration) <= limit {
			count++
		}
	}
	return count
}

func TestActiveAndAwaitedTenantsPassTheIdleOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newTimedQueue(t, 2000, 100, 1)
		idle, active := queue.tenants[:1900], queue.tenants[1900:]
		time.AfterFunc(time.Second, func() { queue.promoteTenants([]chain.TenantID{idle[0], idle[0], active[0]}) })
		require.NoError(t, queue.runClaims(t.Context()))
		assert.Equal(t, len(active), queue.countStartedBy(0, active))
		assert.Zero(t, queue.countStartedBy(testClaimDuration-1, idle))
		assert.Equal(t, 1, queue.countStartedBy(time.Second, idle[:1000]), "of the oldest only the awaited one")
		assert.Equal(t, len(idle), queue.countStartedBy(time.Hour, idle))
		assert.Zero(t, queue.promoteTenants(idle))
	})
}

func TestFailoversOfAZoneShareOneRateOfIdleClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silentCount = 100
		queue := newTimedQueue(t, 1000, 0, silentCount)
		require.NoError(t, queue.runClaims(t.Context()))
		assert.InDelta(t, idleBurst+10*maxClusterIdleRate/silentCount, queue.countStartedBy(10*time.Second, queue.tenants), 1)
	})
}

func TestFailedClaimStopsNoOtherClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newTimedQueue(t, 10, 5, 1)
		claim := queue.claim
		queue.claim = func(tenant chain.TenantID) error { return cmp.Or(claim(tenant), assert.AnError) }
		require.ErrorIs(t, queue.runClaims(t.Context()), assert.AnError)
		assert.Equal(t, 10, queue.countStartedBy(time.Hour, queue.tenants))
	})
}
