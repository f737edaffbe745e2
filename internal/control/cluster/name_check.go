package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// A node notices a loss in the store by its own objects. A deletion may remove every object of a name before those.

const (
	// nameCheckTimeout is the most that a silent node delays FindLiveTenant, unless a loss is known.
	nameCheckTimeout = 250 * time.Millisecond
	// maxUnknownNameCallRate bounds the calls, per second and in a burst, that requests for unknown names cause.
	maxUnknownNameCallRate = 1000
)

// FindLiveTenant is FindOwnerDuringRebuild, for a name that is free in the store. If no loss is known,
// it still asks the nodes that answer promptly, and consults the cached route.
func (r *Router) FindLiveTenant(ctx context.Context, name string) (_ Location, found bool, _ error) {
	waitForAnswers := parallel.Start(func() ([]Location, error) { return r.askResponsiveNodes(ctx, name), nil })
	if location, found, err := r.FindOwnerDuringRebuild(ctx, name); found || err != nil {
		return location, found, err
	}
	answers, _ := waitForAnswers()
	candidates := answers
	if route, isCached := r.cache.Peek(name); isCached {
		candidates = append(slices.Clip(answers), route)
	}
	for _, location := range candidates {
		// Neither a route nor a former owner knows of a deletion.
		switch current, err := catalog.ReadManifest(ctx, r.membership.store, location.Tenant); {
		case err == nil && !current.Manifest.IsDeleted(), isLost(err) && slices.Contains(answers, location):
			return location, true, nil
		case err != nil && !isLost(err):
			return Location{}, false, err
		}
	}
	return Location{}, false, nil
}

// findUnknownName is FindLiveTenant, or FindOwnerDuringRebuild above maxUnknownNameCallRate.
func (r *Router) findUnknownName(ctx context.Context, name string) (_ Location, found bool, _ error) {
	if r.unknownNameCalls.AllowN(time.Now(), len(r.membership.getActiveRing())) {
		return r.FindLiveTenant(ctx, name)
	}
	return r.FindOwnerDuringRebuild(ctx, name)
}

// askResponsiveNodes returns the answers that arrive within nameCheckTimeout. It skips the nodes that are known to be silent.
func (r *Router) askResponsiveNodes(ctx context.Context, name string) (locations []Location) {
	m := r.membership
	go m.loadRing(ctx, listingLifetime)
	ctx, cancel := context.WithTimeout(ctx, nameCheckTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, node := range m.getActiveRing() {
		group.Go(func() error {
			if record, err := m.GetRecord(ctx, node); err == nil && m.getUnansweredDuration(node) < watchProbeTimeout {
				tenant, err := LocateMethod.Call(ctx, m.client, record.Address, name)
				if err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					locations = append(locations, Location{tenant, record.Address})
				}
				if ctx.Err() == nil {
					return nil
				}
			}
			if time.Since(m.getMember(node).probedAt) > watchProbeTimeout {
				m.startSharedProbe(node) // It tells the next call whether to ask the node, and where.
			}
			return nil
		})
	}
	_ = group.Wait()
	return locations
}
