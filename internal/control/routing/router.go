// Package routing finds the owner of a tenant's name, and whether a name is in use although the store lacks it.
package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/health"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// LocateMethod asks a node for the id of the live tenant that it serves under a name, or of any tenant as id:ID.
const LocateMethod peer.Method[string, chain.TenantID] = "locate"

const (
	routeCacheSize = 100_000
	// routeTimeout is how long a request waits for a tenant to have a reachable owner.
	routeTimeout       = 5 * time.Second
	routeRetryInterval = 250 * time.Millisecond
	ownerPollInterval  = health.PollInterval
	// routeHoldTime is how long after its owner was last ready a route is not read again. It covers the start of a process.
	routeHoldTime = health.RestartDuration
	// Every node may wait for the tenants of one failed node, so these bound what a waiting node
	// sends, per second and in a burst. See journal/fleet.md.
	manifestRereadInterval = time.Second
	maxManifestRereadRate  = 10
	unservedStreamCapacity = 4096
)

// Location is a tenant and its owner. It is a hint: the owner checks every request.
type Location struct {
	Tenant chain.TenantID
	peer.Address
}

// Members is what a Router needs of cluster.Membership.
type Members interface {
	GetClient() *peer.Client
	ListActiveNodes() []string
	ListKnownNodes() []string
	GetMember(node string) cluster.Member
	GetContactRecord(ctx context.Context, node string) (cluster.Record, error)
	GetUnansweredDuration(node string) time.Duration
	SendProbe(ctx context.Context, node string, timeout time.Duration) (cluster.Status, error)
	StartSharedProbe(node string) <-chan singleflight.Result
	MayServeTenants(ctx context.Context, node string) bool
	EnsureOwner(ctx context.Context, current *manifest.Manifest) (*manifest.Manifest, error)
	IsOwnRecordLost(ctx context.Context) bool
	ReadIndexedManifests(ctx context.Context, node string, isExcluded func(chain.TenantID) bool) ([]*manifest.Manifest, error)
}

// Claims is what a Router needs of failover.Reassigner.
type Claims interface {
	FindClaimer(node string, tenant chain.TenantID) (claimer peer.Address, found bool)
	ReassignTenant(context.Context, failover.ClaimRequest) error
}

// Router maps tenant names to owners.
type Router struct {
	node       string
	store      objectstore.Store
	members    Members
	claims     Claims
	directory  *directory.Directory
	formatGate *formatgate.Gate
	cache      *expirable.LRU[string, Location]
	lookups    singleflight.Group
	closed     chan struct{}
	// storeLossAt is the time of the last ReportStoreLoss, or nil.
	storeLossAt atomic.Pointer[time.Time]

	// lookupCount is the number of running lookups. storeLookups bounds those that read the store for an owner that is down.
	lookupCount  atomic.Int64
	storeLookups *rate.Limiter

	manifestRereads, upgradeCalls *rate.Limiter
	indexReadInterval             time.Duration
	unservedStreams               *expirable.LRU[chain.StreamID, *unservedStream]
	// tenantNames holds the names that findIndexedTenants has read. A name never changes.
	tenantNames *expirable.LRU[chain.TenantID, string]
}

// unservedStream is a stream that a manifest names, but that its node did not serve when last probed.
type unservedStream struct {
	indexReads  *rate.Limiter
	isAbandoned atomic.Bool
}

// NewRouter returns a Router with an empty cache.
func NewRouter(
	store objectstore.Store, membership *cluster.Membership, claims Claims, failoverTimeout time.Duration,
) *Router {
	return &Router{
		closed:            make(chan struct{}),
		node:              membership.Self().Node,
		store:             store,
		members:           membership,
		claims:            claims,
		directory:         membership.Directory,
		formatGate:        membership.FormatGate,
		cache:             expirable.NewLRU[string, Location](routeCacheSize, nil, 0),
		storeLookups:      rate.NewLimiter(maxClusterLookupRate, maxClusterLookupRate),
		manifestRereads:   rate.NewLimiter(maxManifestRereadRate, maxManifestRereadRate),
		upgradeCalls:      rate.NewLimiter(maxUpgradeCallRate, maxUpgradeCallRate),
		indexReadInterval: 2 * failoverTimeout,
		unservedStreams:   expirable.NewLRU[chain.StreamID, *unservedStream](unservedStreamCapacity, nil, 0),
		tenantNames:       expirable.NewLRU[chain.TenantID, string](routeCacheSize, nil, 0),
	}
}

// Close fails the lookups that are waiting, so that they do not delay a shutdown.
func (r *Router) Close() { close(r.closed) }

// Locate returns the owner of the newest tenant of name. refresh states that the cached one has failed.
func (r *Router) Locate(ctx context.Context, name string, refresh bool) (Location, error) {
	if location, found := r.cache.Get(name); found && !refresh {
		return location, nil
	}
	lookup := r.lookups.DoChan(name, func() (any, error) { return r.waitForOwner(context.WithoutCancel(ctx), name, refresh) })
	select {
	case <-ctx.Done():
		return Location{}, failure.Errorf(failure.Unavailable, "locate tenant %q: %w", name, ctx.Err())
	case <-r.closed:
		return Location{}, failure.Errorf(failure.Unavailable, "locate tenant %q: node %s is stopping", name, r.node)
	case result := <-lookup:
		if result.Shared && failure.CodeOf(result.Err) == failure.TenantNotFound {
			// The shared lookup may have started before the tenant was created.
			return r.waitForOwner(ctx, name, refresh)
		}
		location, _ := result.Val.(Location)
		return location, result.Err
	}
}

func (r *Router) waitForOwner(ctx context.Context, name string, refresh bool) (Location, error) {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	r.lookupCount.Add(1)
	defer r.lookupCount.Add(-1)
	hint, found := r.findHintedOwner(ctx, name, refresh)
	if found {
		r.cache.Add(name, hint)
		return hint, nil
	}
	if hint.Node != "" && ctx.Err() != nil {
		return Location{}, failure.Errorf(failure.Unavailable,
			"tenant %q has had no reachable owner for %s: its owner, node %s, is unreachable or recovering", name, routeTimeout, hint.Node)
	}
	for {
		location, err := r.findOwner(ctx, name)
		if err == nil {
			r.cache.Add(name, location)
		}
		if !isInconclusive(err) {
			return location, err
		}
		if !contextutil.Sleep(ctx, routeRetryInterval) {
			return Location{}, failure.Errorf(failure.Unavailable, "tenant %q has had no reachable owner for %s: %w", name, routeTimeout, err)
		}
	}
}

// findHintedOwner finds the owner of name without the store. If it does not, hint is the owner that it waited for, or zero.
func (r *Router) findHintedOwner(ctx context.Context, name string, refresh bool) (hint Location, found bool) {
	previous, isCached := r.cache.Peek(name)
	if isCached {
		r.cache.Remove(name)
		if location, found := r.followOwner(ctx, previous); found {
			return location, true
		}
	}
	// If the owner of a failed route is ready, the store decides, since the directory may have supplied that route.
	isPreviousDown := isCached && r.isDown(previous.Node)
	if refresh && isCached && !isPreviousDown {
		return Location{}, false
	}
	// A refresh without a route follows a lookup that has failed, and likewise accepts no ready owner.
	if hint, found = r.findRegisteredOwner(ctx, name); found {
		if refresh && (!isCached || hint.Node == previous.Node) {
			return Location{}, false
		}
		return hint, true
	}
	if hint.Node == "" && isPreviousDown {
		hint = previous
	}
	if hint.Node != "" {
		if location, found := r.waitForDownOwner(ctx, hint); found {
			return location, true
		}
	}
	return hint, false
}

// findRegisteredOwner returns the owner that the directory has for name, and whether that node is ready. A request
// is forwarded only to a node that has just answered a probe, so this probe is no additional call.
func (r *Router) findRegisteredOwner(ctx context.Context, name string) (_ Location, isReady bool) {
	entries := r.directory.FindFirst(ctx, name)
	// A node finds its own tenants without a route, so an entry that names it is usually from before a move.
	if len(entries) == 0 || entries[0].Owner == r.node {
		return Location{}, false
	}
	owner := entries[0].Owner
	if known := r.members.GetMember(owner); time.Since(known.ProbedAt) >= cluster.ProbeTimeout && r.members.GetUnansweredDuration(owner) < routeRetryInterval {
		select {
		case <-r.members.StartSharedProbe(owner):
		case <-time.After(routeRetryInterval):
		case <-ctx.Done():
		}
	}
	known := r.members.GetMember(owner)
	location := Location{entries[0].Tenant, peer.Address{Node: owner, URL: known.Record.URL}}
	return location, known.Status.Ready && time.Since(known.ProbedAt) < cluster.ProbeTimeout
}

// followOwner waits, without the store, until an owner that has just gone down is back or is replaced.
// It gives up if the owner is ready at once, since the tenant must then have left it.
func (r *Router) followOwner(ctx context.Context, previous Location) (_ Location, found bool) {
	initial := r.members.GetMember(previous.Node)
	LastReady, hasEarlierProbe := initial.LastReady.Time, !initial.UnansweredSince.IsZero()
	deadline := LastReady.Add(routeHoldTime)
	for startTime, wasDown := time.Now(), false; time.Now().Before(deadline) && ctx.Err() == nil; {
		known := r.pollNode(ctx, previous.Node, startTime)
		isCurrent := !known.ProbedAt.Before(startTime)
		if isCurrent && known.Status.Ready && !wasDown && hasEarlierProbe {
			// The owner may have given that answer before it stopped.
			known = r.pollNode(ctx, previous.Node, known.ProbedAt.Add(time.Nanosecond))
		}
		if known.Record.Draining {
			break
		}
		if isCurrent && known.Status.Ready {
			return Location{previous.Tenant, known.Record.Address}, wasDown
		}
		if claimer, found := r.claims.FindClaimer(previous.Node, previous.Tenant); found {
			return Location{previous.Tenant, claimer}, true
		}
		wasDown = wasDown || isCurrent
		if isCurrent && known.ProbeErr == nil && !known.Status.Failed {
			deadline = LastReady.Add(2 * routeHoldTime) // The owner is back, and a slow store only delays its recovery.
		}
	}
	return Location{}, false
}

// pollNode returns what is known of node after a probe, which all lookups share, or after the poll interval.
// It starts none while the last one is that recent and ended after startTime.
func (r *Router) pollNode(ctx context.Context, node string, startTime time.Time) cluster.Member {
	var probed <-chan singleflight.Result
	interval := r.getPollInterval()
	if last := r.members.GetMember(node).ProbedAt; last.Before(startTime) || time.Since(last) >= interval {
		probed = r.members.StartSharedProbe(node)
	}
	timeout := time.After(interval)
	select {
	case result := <-probed:
		if result.Err != nil {
			<-timeout // A probe that fails to read the node's record leaves no time.
		}
	case <-timeout:
	case <-ctx.Done():
	}
	return r.members.GetMember(node)
}

// findOwner reads the owner from the store. If that read is slow or fails it asks the
// owners in the directory too, so that requests are served during a store outage of any kind.
func (r *Router) findOwner(ctx context.Context, name string) (Location, error) {
	lookupCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan Location, 1)
	askDirectory := sync.OnceFunc(func() {
		nodes := r.listPossibleOwners(r.directory.Find(lookupCtx, name))
		if location, found, _ := r.askOwners(lookupCtx, nodes, name, cluster.WatchProbeTimeout); found {
			answers <- location
			cancel()
		}
	})
	timer := time.AfterFunc(cluster.RefreshTimeout, askDirectory)
	current, err := catalog.ReadManifestByName(lookupCtx, r.store, name)
	timer.Stop()
	if isInconclusive(err) {
		askDirectory()
	}
	switch {
	case len(answers) > 0:
		return <-answers, nil
	case isInconclusive(err):
		return Location{}, err
	case err != nil:
		findOwner := r.FindOwnerDuringRebuild
		if failure.CodeOf(err) == failure.TenantNotFound {
			findOwner = r.FindLiveTenant
		}
		if location, found, err := findOwner(ctx, name); found || err != nil {
			return location, err
		}
		return Location{}, err
	case current.IsDeleted():
		if location, found := r.findLiveSuccessor(ctx, name); found {
			return location, nil
		}
	}
	if current, err = r.members.EnsureOwner(ctx, current); err != nil {
		return Location{}, err
	}
	return r.waitUntilServed(ctx, current.Tenant, current.Owner.Stream)
}

// isInconclusive reports whether err says nothing about the tenant, unlike an absent name or a damaged manifest.
func isInconclusive(err error) bool {
	code := failure.CodeOf(err)
	return code == failure.Unavailable || code == failure.Internal
}

// waitUntilServed probes the node of the stream id until it serves that stream,
// and follows tenant to another stream if its manifest changes meanwhile.
func (r *Router) waitUntilServed(ctx context.Context, tenant chain.TenantID, id chain.StreamID) (Location, error) {
	startTime, known := time.Now(), r.members.GetMember(id.Node)
	for readAt := startTime; ctx.Err() == nil; known = r.pollNode(ctx, id.Node, startTime) {
		status := known.Status
		if time.Since(known.ProbedAt) < routeRetryInterval && status.Ready && status.Record.Stream() == id {
			r.unservedStreams.Remove(id)
			return Location{tenant, status.Record.Address}, nil
		}
		if !known.UnansweredSince.IsZero() {
			if claimer, found := r.claims.FindClaimer(id.Node, tenant); found {
				if time.Since(known.ProbedAt) >= ownerPollInterval {
					r.members.StartSharedProbe(id.Node) // The node may be back and own the tenant again.
				}
				return Location{tenant, claimer}, nil
			}
		}
		if time.Since(readAt) < manifestRereadInterval || !r.manifestRereads.Allow() {
			continue
		}
		readAt = time.Now()
		next, err := r.rereadOwner(ctx, tenant, id)
		if err == nil {
			id = next
		} else if ctx.Err() == nil {
			return Location{}, err
		}
	}
	return Location{}, failure.Errorf(failure.Unavailable, "its owner, node %s, is unreachable or recovering", id.Node)
}

// rereadOwner returns the stream in the manifest of tenant, after finishing an overdue failover of previous.
func (r *Router) rereadOwner(ctx context.Context, tenant chain.TenantID, previous chain.StreamID) (chain.StreamID, error) {
	if r.isFailoverOverdue(ctx, previous) {
		if err := r.claims.ReassignTenant(ctx, failover.ClaimRequest{Tenant: tenant, Stream: previous}); err != nil {
			return chain.StreamID{}, err
		}
	}
	current, err := catalog.ReadHint(ctx, r.store, tenant)
	if err != nil {
		return chain.StreamID{}, err
	}
	owned, err := r.members.EnsureOwner(ctx, current.Manifest)
	if err != nil {
		return chain.StreamID{}, err
	}
	return owned.Owner.Stream, nil
}

// isFailoverOverdue reports whether id is abandoned and has been unserved for indexReadInterval.
// An index is large, so all lookups share one read for each such interval.
func (r *Router) isFailoverOverdue(ctx context.Context, id chain.StreamID) bool {
	unserved, found := r.unservedStreams.Get(id)
	if !found {
		unserved = &unservedStream{indexReads: rate.NewLimiter(rate.Every(r.indexReadInterval), 1)}
		unserved.indexReads.Allow() // The first read is due after one interval.
		r.unservedStreams.Add(id, unserved)
	}
	if !unserved.isAbandoned.Load() && unserved.indexReads.Allow() {
		if index, err := stream.ReadIndex(ctx, r.store, id); err == nil && index.State == pack.StateAbandoned {
			unserved.isAbandoned.Store(true)
		}
	}
	return unserved.isAbandoned.Load()
}
