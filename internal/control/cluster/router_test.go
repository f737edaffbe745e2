package cluster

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
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func createTenant(t *testing.T, fleet *memoryFleet, name string, owner chain.StreamID) *catalog.Verified {
	created, err := catalog.CreateManifest(t.Context(), fleet.store, &manifest.Manifest{
		Tenant: chain.NewTenantID(), Name: name, PageSize: 512,
		Owner: manifest.Ownership{Stream: owner}, Generations: []manifest.Generation{{ID: "root"}},
	})
	require.NoError(t, err)
	require.NoError(t, catalog.BindName(t.Context(), fleet.store, name, created.Manifest.Tenant))
	return created
}

func TestWaitingForOwnersReadsNoIndexAndFewManifests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tenantCount = 200
		fleet := newMemoryFleet()
		unserved := chain.StreamID{Node: fleet.addNode(t, "").nodeID, Number: 2}
		router := NewRouter(fleet.addNode(t, ""), 10*time.Second)
		for index := range tenantCount {
			createTenant(t, fleet, fmt.Sprint("tenant-", index), unserved)
		}
		var requestCount atomic.Int64
		fleet.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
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
		fleet := newMemoryFleet()
		created := createTenant(t, fleet, "orders", chain.StreamID{Node: fleet.addNode(t, "").nodeID, Number: 2})
		claimer := fleet.addNode(t, "")
		time.AfterFunc(2*time.Second, func() {
			next := created.Manifest.Clone()
			next.Owner.Stream = claimer.Self().Stream()
			_, err := catalog.SwapManifest(t.Context(), fleet.store, created, next)
			assert.NoError(t, err)
		})
		location, err := NewRouter(fleet.addNode(t, ""), 10*time.Second).Locate(t.Context(), "orders", false)
		require.NoError(t, err)
		assert.Equal(t, claimer.nodeID, location.Node)
	})
}

func TestLookupAsksTheOtherNodesIfTheStoreRefusesItsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		owner := fleet.addNode(t, "")
		id := createTenant(t, fleet, "orders", owner.Self().Stream()).Manifest.Tenant
		LocateMethod.Handle(fleet.servers[owner.nodeID], func(context.Context, string) (chain.TenantID, error) { return id, nil })
		router := NewRouter(fleet.addNode(t, ""), 10*time.Second)
		fleet.store.SetHook(func(context.Context, memstore.Request, func() error) error { return errors.New("403 AccessDenied") })
		location, err := router.Locate(t.Context(), "orders", false)
		require.NoError(t, err)
		assert.Equal(t, Location{id, owner.Self().Address}, location)
	})
}

func TestRouteIsHeldWhileItsRestartedOwnerRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		owner := fleet.addNode(t, "")
		var isRecovering atomic.Bool
		location := peer.NewLocation(fleet.store)
		fleet.servers[owner.nodeID] = peer.NewServer(owner.nodeID, "secret", location, http.NotFoundHandler())
		owner.HandleProbes(fleet.servers[owner.nodeID], func() Status { return Status{Ready: !isRecovering.Load()} })
		createTenant(t, fleet, "orders", owner.Self().Stream())
		router := NewRouter(fleet.addNode(t, ""), 10*time.Second)
		expected, err := router.Locate(t.Context(), "orders", false)
		require.NoError(t, err)

		time.Sleep(ownerPollInterval)
		isRecovering.Store(true)
		time.AfterFunc(routeHoldTime+time.Second/2, func() { isRecovering.Store(false) })
		fleet.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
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
		fleet := newMemoryFleet()
		createTenant(t, fleet, "orders", chain.StreamID{Node: fleet.addNode(t, "").nodeID, Number: 2})
		router := NewRouter(fleet.addNode(t, ""), 10*time.Second)
		time.AfterFunc(time.Second, router.Close)
		_, err := router.Locate(t.Context(), "orders", false)
		require.ErrorContains(t, err, "is stopping")
		time.Sleep(routeTimeout) // The shared lookup ends by its timeout.
	})
}

func TestRouteIsHeldDespiteAReadyAnswerThatPrecedesTheStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		owner, entry := fleet.addNode(t, ""), fleet.addNode(t, "")
		var isStopped atomic.Bool
		fleet.servers[owner.nodeID] = peer.NewServer(owner.nodeID, "secret", peer.NewLocation(fleet.store), http.NotFoundHandler())
		owner.HandleProbes(fleet.servers[owner.nodeID], func() Status {
			defer time.Sleep(10 * time.Millisecond)
			return Status{Ready: !isStopped.Load()}
		})
		createTenant(t, fleet, "orders", owner.Self().Stream())
		router := NewRouter(entry, 10*time.Second)
		expected, err := router.Locate(t.Context(), "orders", false)
		require.NoError(t, err)

		time.Sleep(ownerPollInterval)
		entry.startSharedProbe(owner.nodeID)
		time.Sleep(5 * time.Millisecond)
		isStopped.Store(true)
		time.AfterFunc(time.Second, func() { isStopped.Store(false) })
		fleet.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			assert.NotContains(t, request.Key, "orders")
			return apply()
		})
		actual, err := router.Locate(t.Context(), "orders", true)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	})
}
