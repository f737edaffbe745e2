package routing

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/control/ownership"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// A node notices a loss in the store by its own objects. A deletion may remove every object of a name before those.

const (
	// nameCheckTimeout is how long FindLiveTenant waits for a silent owner, unless a loss is known.
	nameCheckTimeout = 250 * time.Millisecond
	// maxUpgradeCallRate bounds the calls, per second and in a burst, to the nodes that may register no tenant.
	maxUpgradeCallRate = 1000
)

// FindLiveTenant is FindOwnerDuringRebuild, for a name that is free in the store. If no loss is known, it still
// consults the directory and the cached route, but no silent node makes it fail.
func (r *Router) FindLiveTenant(ctx context.Context, name string) (_ Location, found bool, _ error) {
	waitForEntries := parallel.Start(func() ([]directory.Entry, error) {
		return r.directory.FindAfterRegistrations(ctx, name)
	})
	if location, found, err := r.FindOwnerDuringRebuild(ctx, name); found || err != nil {
		return location, found, err
	}
	entries, err := waitForEntries()
	if err != nil {
		return Location{}, false, err
	}
	var candidates []Location
	served, isServed, undecidedNodes := r.askOwners(ctx, r.listPossibleOwners(entries), name, nameCheckTimeout)
	if isServed {
		candidates = append(candidates, served)
	} else if !r.doAllOwnersRegister() {
		candidates = r.findIndexedTenants(ctx, undecidedNodes, name)
	}
	for _, entry := range entries {
		address, _ := r.directory.FindAddress(entry.Owner)
		address.Node = entry.Owner
		candidates = append(candidates, Location{entry.Tenant, address})
	}
	if route, isCached := r.cache.Peek(name); isCached {
		candidates = append(candidates, route)
	}
	var checked []chain.TenantID
	for _, location := range candidates {
		if slices.Contains(checked, location.Tenant) {
			continue
		}
		checked = append(checked, location.Tenant)
		// Neither an entry, a route nor a former owner may know of a deletion.
		switch current, err := catalog.ReadManifest(ctx, r.store, location.Tenant); {
		case err == nil && !current.Manifest.IsDeleted(), cluster.IsLost(err) && location == served:
			return location, true, nil
		case err != nil && !cluster.IsLost(err):
			return Location{}, false, err
		}
	}
	return Location{}, false, nil
}

// findIndexedTenants returns the live tenants of name that the store lists for those of nodes that may run a release
// without the directory. An unreadable object must not stop all creations, so the objects of the name then decide.
func (r *Router) findIndexedTenants(ctx context.Context, nodes []string, name string) (locations []Location) {
	ctx, cancel := progress.WithStallTimeout(ctx, cluster.IndexReadTimeout)
	defer cancel()
	hasOtherName := func(id chain.TenantID) bool {
		cached, isCached := r.tenantNames.Get(id)
		return isCached && cached != name
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(cluster.ReadConcurrency)
	for _, node := range nodes {
		record := r.members.GetMember(node).Record
		if record.MaxFormat >= formatgate.RecordFormat {
			continue
		}
		group.Go(func() error {
			manifests, _ := r.members.ReadIndexedManifests(ctx, node, hasOtherName)
			mutex.Lock()
			defer mutex.Unlock()
			for _, current := range manifests {
				if r.tenantNames.Add(current.Tenant, current.Name); current.Name == name && ownership.HoldsName(current) {
					locations = append(locations, Location{current.Tenant, peer.Address{Node: node, URL: record.URL}})
				}
			}
			return nil
		})
	}
	_ = group.Wait()
	return locations
}

// doAllOwnersRegister is false while a node may run a release without the directory.
func (r *Router) doAllOwnersRegister() bool {
	return r.formatGate.Allows(formatgate.RecordFormat)
}

// listPossibleOwners returns the owners of entries. During an upgrade it returns every node, up to maxUpgradeCallRate.
func (r *Router) listPossibleOwners(entries []directory.Entry) []string {
	if !r.doAllOwnersRegister() {
		if nodes := r.members.ListActiveNodes(); r.upgradeCalls.AllowN(time.Now(), len(nodes)) {
			return nodes
		}
	}
	return listOwners(entries)
}

func listOwners(entries []directory.Entry) (nodes []string) {
	for _, entry := range entries {
		if !slices.Contains(nodes, entry.Owner) {
			nodes = append(nodes, entry.Owner)
		}
	}
	return nodes
}

// askOwners returns the first of nodes to state that it serves key. If none does, undecidedNodes have not denied it within timeout.
func (r *Router) askOwners(
	ctx context.Context, nodes []string, key string, timeout time.Duration,
) (location Location, found bool, undecidedNodes []string) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(cluster.ReadConcurrency)
	for _, node := range nodes {
		group.Go(func() error {
			var tenant chain.TenantID
			record, err := r.members.GetContactRecord(ctx, node)
			if err == nil {
				tenant, err = LocateMethod.Call(ctx, r.members.GetClient(), record.Address, key)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && !found {
				location, found = Location{tenant, record.Address}, true
				cancel()
			} else if err != nil && failure.CodeOf(err) != failure.NotOwner {
				undecidedNodes = append(undecidedNodes, node)
			}
			return nil
		})
	}
	_ = group.Wait()
	return location, found, undecidedNodes
}
