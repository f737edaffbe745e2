package routing

import (
	"context"
	"fmt"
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
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

// lateClaimer states that no tenant is claimed until address is set.
type lateClaimer struct {
	Claims
	address atomic.Pointer[peer.Address]
}

func (c *lateClaimer) FindClaimer(string, chain.TenantID) (peer.Address, bool) {
	if address := c.address.Load(); address != nil {
		return *address, true
	}
	return peer.Address{}, false
}

// downOwner is a fleet of 40 nodes in which one entry node has routes to the tenants of an owner that is not ready.
type downOwner struct {
	fleet               *clustertest.Fleet
	owner, other, entry *cluster.Membership
	claims              lateClaimer
	router              *Router
	names               []string
	storeRequestCount   atomic.Int64
}

func newDownOwner(t *testing.T, tenantCount int) *downOwner {
	fleet := clustertest.NewFleet()
	d := &downOwner{fleet: fleet, owner: fleet.JoinNode(t), other: fleet.JoinNode(t), entry: fleet.JoinNode(t)}
	for index := range 37 {
		d.entry.CacheRecord(cluster.Record{Address: peer.Address{Node: fmt.Sprint("further-", index), URL: d.other.Self().URL}})
	}
	d.router = NewRouter(fleet.Store, d.entry, &d.claims, time.Hour)
	for index := range tenantCount {
		name := fmt.Sprint("tenant-", index)
		id := fleet.CreateTenant(t, name, d.owner.Self().Stream()).Manifest.Tenant
		d.router.cache.Add(name, Location{id, d.owner.Self().Address})
		d.names = append(d.names, name)
	}
	fleet.SetStatus(d.owner, cluster.Status{})
	time.Sleep(2 * routeHoldTime)
	_, err := d.entry.SendProbe(t.Context(), d.owner.Self().Node, time.Second)
	require.NoError(t, err)
	fleet.Store.SetHook(func(_ context.Context, _ memstore.Request, apply func() error) error {
		d.storeRequestCount.Add(1)
		return apply()
	})
	return d
}

func (d *downOwner) locateAll(t *testing.T, check func(Location, error)) {
	var lookups sync.WaitGroup
	for _, name := range d.names {
		lookups.Go(func() { check(d.router.Locate(t.Context(), name, true)) })
	}
	lookups.Wait()
}

func TestStoreReadsForADownOwnerDoNotGrowWithItsTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDownOwner(t, 1000)
		d.locateAll(t, func(_ Location, err error) { assert.Equal(t, failure.Unavailable, failure.CodeOf(err)) })
		assert.Positive(t, d.storeRequestCount.Load(), "the routes may be outdated")
		assert.Less(t, d.storeRequestCount.Load(), int64(400))
	})
}

func TestLookupsWithoutTheStoreFollowTheClaimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDownOwner(t, 1000)
		d.fleet.IsPoweredOff.Store(true)
		defer time.Sleep(time.Minute) // The probes end by their timeouts.
		time.AfterFunc(2*time.Second, func() { d.claims.address.Store(new(d.other.Self().Address)) })
		var foundCount atomic.Int64
		d.locateAll(t, func(location Location, err error) {
			if err == nil && location.Address == d.other.Self().Address {
				foundCount.Add(1)
			}
		})
		assert.EqualValues(t, 1000, foundCount.Load())
		assert.Less(t, d.storeRequestCount.Load(), int64(400))
	})
}

func TestLookupsWithoutTheStoreFollowAnOwnerThatReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDownOwner(t, 1000)
		time.AfterFunc(2*time.Second, func() { d.fleet.SetStatus(d.owner, cluster.Status{Ready: true}) })
		d.locateAll(t, func(location Location, err error) {
			assert.NoError(t, err)
			assert.Equal(t, d.owner.Self().Address, location.Address)
		})
	})
}

func TestDirectoryReplacesTheRouteToADownOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDownOwner(t, 1)
		previous, _ := d.router.cache.Peek(d.names[0])
		d.entry.Directory.RegisterForOwner(directory.Entry{
			Tenant: previous.Tenant, Name: d.names[0], State: directory.Named, Owner: d.other.Self().Node,
		})
		location, err := d.router.Locate(t.Context(), d.names[0], true)
		require.NoError(t, err)
		assert.Equal(t, Location{previous.Tenant, d.other.Self().Address}, location)
		assert.Zero(t, d.storeRequestCount.Load())

		// The directory's answer was wrong, and its node is ready, so the store decides.
		d.fleet.SetStatus(d.owner, cluster.Status{Ready: true})
		location, err = d.router.Locate(t.Context(), d.names[0], true)
		require.NoError(t, err)
		assert.Equal(t, previous, location)
	})
}
