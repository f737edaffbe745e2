package routing

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/placement"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

func TestWaitingForOwnersReadsNoIndexAndFewManifests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tenantCount = 200
		fleet := clustertest.NewFleet()
		unserved := chain.StreamID{Node: fleet.JoinNode(t).Self().Node, Number: 2}
		router := newRouter(fleet, fleet.JoinNode(t))
		for index := range tenantCount {
			fleet.CreateTenant(t, fmt.Sprint("tenant-", index), unserved)
		}
		var requestCount atomic.Int64
		fleet.Store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			requestCount.Add(1)
			assert.False(t, strings.HasPrefix(request.Key, unserved.KeyPrefix()), request.Key)
			return apply()
		})
		var lookups sync.WaitGroup
		for index := range tenantCount {
			lookups.Go(func() {
				_, err := router.Locate(t.Context(), fmt.Sprint("tenant-", index), true)
				assert.Equal(t, failure.Unavailable, failure.CodeOf(err))
			})
		}
		lookups.Wait()
		maxRereadCount := maxManifestRereadRate * int(1+routeTimeout/time.Second)
		assert.LessOrEqual(t, int(requestCount.Load()), 4*tenantCount+2*maxRereadCount)
	})
}

func TestWaitingLookupFollowsAChangeOfOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		created := fleet.CreateTenant(t, "orders", chain.StreamID{Node: fleet.JoinNode(t).Self().Node, Number: 2})
		claimer := fleet.JoinNode(t)
		time.AfterFunc(2*time.Second, func() {
			next := created.Manifest.Clone()
			next.Owner.Stream = claimer.Self().Stream()
			_, err := catalog.SwapManifest(t.Context(), fleet.Store, created, next)
			assert.NoError(t, err)
		})
		location, err := newRouter(fleet, fleet.JoinNode(t)).Locate(t.Context(), "orders", false)
		require.NoError(t, err)
		assert.Equal(t, claimer.Self().Node, location.Node)
	})
}

func TestLookupAsksTheOtherNodesIfTheStoreRefusesItsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		owner := fleet.JoinNode(t)
		id := fleet.CreateTenant(t, "orders", owner.Self().Stream()).Manifest.Tenant
		LocateMethod.Handle(fleet.Servers[owner.Self().Node], func(context.Context, string) (chain.TenantID, error) { return id, nil })
		router := newRouter(fleet, fleet.JoinNode(t))
		fleet.Store.SetHook(func(context.Context, memstore.Request, func() error) error { return errors.New("403 AccessDenied") })
		location, err := router.Locate(t.Context(), "orders", false)
		require.NoError(t, err)
		assert.Equal(t, Location{id, owner.Self().Address}, location)
	})
}

func TestRouteIsHeldWhileItsRestartedOwnerRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		owner := fleet.JoinNode(t)
		var isRecovering atomic.Bool
		location := peer.NewLocation(fleet.Store)
		fleet.Servers[owner.Self().Node] = peer.NewServer(owner.Self().Node, "secret", location, http.NotFoundHandler())
		owner.HandleProbes(fleet.Servers[owner.Self().Node], func() cluster.Status { return cluster.Status{Ready: !isRecovering.Load()} })
		fleet.CreateTenant(t, "orders", owner.Self().Stream())
		router := newRouter(fleet, fleet.JoinNode(t))
		expected, err := router.Locate(t.Context(), "orders", false)
		require.NoError(t, err)

		time.Sleep(ownerPollInterval)
		isRecovering.Store(true)
		time.AfterFunc(routeHoldTime+time.Second/2, func() { isRecovering.Store(false) })
		fleet.Store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			assert.NotContains(t, request.Key, "orders")
			return apply()
		})
		actual, err := router.Locate(t.Context(), "orders", true)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	})
}

func TestCloseEndsAWaitingLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		fleet.CreateTenant(t, "orders", chain.StreamID{Node: fleet.JoinNode(t).Self().Node, Number: 2})
		router := newRouter(fleet, fleet.JoinNode(t))
		time.AfterFunc(time.Second, router.Close)
		_, err := router.Locate(t.Context(), "orders", false)
		require.ErrorContains(t, err, "is stopping")
		time.Sleep(routeTimeout) // The shared lookup ends by its timeout.
	})
}

func TestRouteIsHeldDespiteAReadyAnswerThatPrecedesTheStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		owner, entry := fleet.JoinNode(t), fleet.JoinNode(t)
		var isStopped atomic.Bool
		fleet.Servers[owner.Self().Node] = peer.NewServer(owner.Self().Node, "secret", peer.NewLocation(fleet.Store), http.NotFoundHandler())
		owner.HandleProbes(fleet.Servers[owner.Self().Node], func() cluster.Status {
			defer time.Sleep(10 * time.Millisecond)
			return cluster.Status{Ready: !isStopped.Load()}
		})
		fleet.CreateTenant(t, "orders", owner.Self().Stream())
		router := newRouter(fleet, entry)
		expected, err := router.Locate(t.Context(), "orders", false)
		require.NoError(t, err)

		time.Sleep(ownerPollInterval)
		entry.StartSharedProbe(owner.Self().Node)
		time.Sleep(5 * time.Millisecond)
		isStopped.Store(true)
		time.AfterFunc(time.Second, func() { isStopped.Store(false) })
		fleet.Store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			assert.NotContains(t, request.Key, "orders")
			return apply()
		})
		actual, err := router.Locate(t.Context(), "orders", true)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	})
}

func newRouter(fleet *clustertest.Fleet, entry *cluster.Membership) *Router {
	return NewRouter(fleet.Store, entry, failover.NewReassigner(fleet.Store, entry, placement.NewPolicy(entry)), 10*time.Second)
}
