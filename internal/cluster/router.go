package cluster

import (
	"context"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/catalog"
	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/contextutil"
	"bilberry.dev/bilberry/internal/failure"
	"bilberry.dev/bilberry/internal/pack"
	"bilberry.dev/bilberry/internal/peer"
	"bilberry.dev/bilberry/internal/stream"
)

// LocateMethod asks a node for the id of the live tenant that it serves under a name.
const LocateMethod peer.Method[string, chain.TenantID] = "locate"

const (
	routeCacheSize = 100_000
	// routeTimeout is how long a request waits for a tenant to have a reachable owner.
	routeTimeout       = 5 * time.Second
	routeRetryInterval = 250 * time.Millisecond
)

// Location is a tenant and its owner. It is a hint: the owner checks every request.
type Location struct {
	Tenant chain.TenantID
	peer.Address
}

// Router maps tenant names to owners.
type Router struct {
	membership *Membership
	cache      *expirable.LRU[string, Location]
	lookups    singleflight.Group
}

// NewRouter returns a Router with an empty cache.
func NewRouter(membership *Membership) *Router {
	return &Router{membership: membership, cache: expirable.NewLRU[string, Location](routeCacheSize, nil, 0)}
}

// Locate returns the owner of the newest tenant of name. With refresh it bypasses the cache.
func (r *Router) Locate(ctx context.Context, name string, refresh bool) (Location, error) {
	if refresh {
		r.cache.Remove(name)
	} else if location, found := r.cache.Get(name); found {
		return location, nil
	}
	lookup := r.lookups.DoChan(name, func() (any, error) { return r.waitForOwner(context.WithoutCancel(ctx), name) })
	select {
	case <-ctx.Done():
		return Location{}, failure.Errorf(failure.Unavailable, "locate tenant %q: %w", name, ctx.Err())
	case result := <-lookup:
		if result.Shared && failure.CodeOf(result.Err) == failure.TenantNotFound {
			// The shared lookup may have started before the tenant was created.
			return r.waitForOwner(ctx, name)
		}
		location, _ := result.Val.(Location)
		return location, result.Err
	}
}

func (r *Router) waitForOwner(ctx context.Context, name string) (Location, error) {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	for {
		location, err := r.findOwner(ctx, name)
		if err == nil {
			r.cache.Add(name, location)
		}
		if code := failure.CodeOf(err); code != failure.Unavailable && code != failure.Internal {
			return location, err
		}
		if !contextutil.Sleep(ctx, routeRetryInterval) {
			return Location{}, failure.Errorf(failure.Unavailable, "tenant %q has had no reachable owner for %s: %w", name, routeTimeout, err)
		}
	}
}

// findOwner reads the owner from the store. If the store is slow it asks the
// other nodes too, so that requests are served during a store outage.
func (r *Router) findOwner(ctx context.Context, name string) (Location, error) {
	storeCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan Location, 1)
	timer := time.AfterFunc(refreshTimeout, func() { r.askNodes(storeCtx, name, answers, cancel) })
	current, err := catalog.ReadManifestByName(storeCtx, r.membership.store, name)
	timer.Stop()
	switch {
	case len(answers) > 0:
		return <-answers, nil
	case err != nil:
		return Location{}, err
	}
	return r.checkOwner(ctx, current.Tenant, current.Owner.Stream)
}

func (r *Router) askNodes(ctx context.Context, name string, answers chan<- Location, onAnswer func()) {
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, node := range r.membership.getRing() {
		address := r.membership.getMember(node).record.Address
		if address.URL == "" {
			continue
		}
		group.Go(func() error {
			tenant, err := LocateMethod.Call(ctx, r.membership.client, address, name)
			if err != nil {
				return err
			}
			select {
			case answers <- Location{tenant, address}:
				onAnswer()
			default:
			}
			return nil
		})
	}
	_ = group.Wait() // Every node but the owner answers with an error.
}

// checkOwner returns the location of tenant if its owner serves the stream id.
func (r *Router) checkOwner(ctx context.Context, tenant chain.TenantID, id chain.StreamID) (Location, error) {
	status, err := r.membership.Probe(ctx, id.Node, routeRetryInterval)
	if err == nil && status.Ready && status.Record.Stream() == id {
		return Location{tenant, status.Record.Address}, nil
	}
	if index, err := stream.ReadIndex(ctx, r.membership.store, id); err == nil && index.State == pack.StateAbandoned {
		if err := r.membership.reassignTenant(ctx, tenant, id); err != nil {
			return Location{}, err
		}
	}
	return Location{}, failure.Errorf(failure.Unavailable, "its owner, node %s, is unreachable or recovering", id.Node)
}
