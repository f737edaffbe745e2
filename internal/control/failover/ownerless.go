package failover

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ownerlessPollInterval is the pause between two passes over the manifests of the ownerless tenants.
const ownerlessPollInterval = 2 * time.Second

// ownerlessTenants tracks the tenants whose claim met damage and has not succeeded since.
type ownerlessTenants struct {
	mutex     sync.Mutex
	byID      map[chain.TenantID]ownerlessTenant
	isPolling bool
}

type ownerlessTenant struct {
	stream chain.StreamID
	// name is id:ID until the manifest has been read.
	name      string
	isDeleted bool
}

// addTenant records that the tenant id could not be claimed from the abandoned stream previous.
func (o *ownerlessTenants) addTenant(ctx context.Context, store objectstore.Store, id chain.TenantID, previous chain.StreamID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.byID == nil {
		o.byID = map[chain.TenantID]ownerlessTenant{}
	}
	if _, isKnown := o.byID[id]; !isKnown {
		o.byID[id] = ownerlessTenant{stream: previous, name: "id:" + id.String()}
	}
	if !o.isPolling {
		o.isPolling = true
		go o.pollManifests(ctx, store)
	}
}

func (o *ownerlessTenants) removeTenant(id chain.TenantID, previous chain.StreamID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.byID[id].stream == previous {
		delete(o.byID, id)
	}
}

// pollManifests notices a claim by another node, which the retries of this node's claim may see only a minute later.
func (o *ownerlessTenants) pollManifests(ctx context.Context, store objectstore.Store) {
	for ids := o.continuePolling(ctx); len(ids) > 0; ids = o.continuePolling(ctx) {
		for _, id := range ids {
			if current, err := catalog.ReadManifest(ctx, store, id); err == nil {
				isRolledBack := failure.IsDamage(catalog.CheckDeletionIsLatest(ctx, store, current))
				o.applyManifest(current.Manifest, current.Manifest.IsDeleted() && !isRolledBack)
			}
		}
		contextutil.Sleep(ctx, ownerlessPollInterval)
	}
}

// continuePolling returns the sorted ids of the next pass. An empty result ends the polling.
func (o *ownerlessTenants) continuePolling(ctx context.Context) []chain.TenantID {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isPolling = len(o.byID) > 0 && ctx.Err() == nil; !o.isPolling {
		return nil
	}
	return slices.SortedFunc(maps.Keys(o.byID), func(first, second chain.TenantID) int { return bytes.Compare(first[:], second[:]) })
}

func (o *ownerlessTenants) applyManifest(current *manifest.Manifest, isDeleted bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if known := o.byID[current.Tenant]; known.stream == current.Owner.Stream && known.name != "" {
		o.byID[current.Tenant] = ownerlessTenant{stream: known.stream, name: current.Name, isDeleted: isDeleted}
	} else {
		delete(o.byID, current.Tenant)
	}
}

// CountDamagedTenants returns the number of tenants of adopted streams that have no owner because their backup is damaged.
func (c *Coordinator) CountDamagedTenants() int {
	c.ownerless.mutex.Lock()
	defer c.ownerless.mutex.Unlock()
	return len(c.ownerless.byID)
}

// ListDamagedTenants returns the sorted names of the live ones of those tenants, by the node that owned them.
func (c *Coordinator) ListDamagedTenants() map[string][]string {
	c.ownerless.mutex.Lock()
	defer c.ownerless.mutex.Unlock()
	namesByNode := map[string][]string{}
	for _, tenant := range c.ownerless.byID {
		if !tenant.isDeleted {
			namesByNode[tenant.stream.Node] = append(namesByNode[tenant.stream.Node], tenant.name)
		}
	}
	for _, names := range namesByNode {
		slices.Sort(names)
	}
	return namesByNode
}
