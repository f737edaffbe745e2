// Package failover abandons the streams of failed nodes, and gives their tenants to other nodes.
package failover

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/control/ownership"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	claimConcurrency = 256
	// minZoneNodeCount is the number of silent nodes from which every failover counts as large.
	minZoneNodeCount = 4
	// maxFailoverDuration is how long a silent node counts as being failed over. A zone of 333,000 tenants takes 7 minutes.
	maxFailoverDuration = 10 * time.Minute
)

var errPacksRemain = errors.New("packs are still referenced")

// Members is what a Coordinator needs of cluster.Membership.
type Members interface {
	Self() cluster.Record
	GetOwnStatus() cluster.Status
	ListKnownNodes() []string
	GetMember(node string) cluster.Member
	GetRecord(ctx context.Context, node string) (cluster.Record, error)
	CacheRecord(cluster.Record)
	Probe(ctx context.Context, node string, maxAge time.Duration) (cluster.Status, error)
	SendProbe(ctx context.Context, node string, timeout time.Duration) (cluster.Status, error)
	GetUnansweredDuration(node string) time.Duration
	IsStoreReadable(ctx context.Context, timeout time.Duration) bool
	ForwardRanges(ctx context.Context, tenant chain.TenantID, ranges []clock.UncertainRange) error
}

// Coordinator gives the tenants of failed nodes new owners, and collects the packs of their streams.
type Coordinator struct {
	Store      objectstore.Store
	Members    Members
	Directory  *directory.Directory
	Reassigner *Reassigner
	Clock      clock.Clock
	// Recover seals the current epoch of another node's stream.
	Recover func(context.Context, chain.StreamID) error
	// CheckStoreIsActive, if set, fails while no node may serve the bucket, so that none could take a tenant.
	CheckStoreIsActive func() error
	// CheckSegments, if set, precedes the deletion of packs.
	CheckSegments stream.SegmentCheckFunc
	// Prepare, if set, runs on the first replica of a sealed stream that is likely to be abandoned.
	Prepare         func(context.Context, chain.StreamID, *pack.Index)
	SuspectTimeout  time.Duration
	FailoverTimeout time.Duration
	GCGrace         time.Duration

	adopted sync.Map // chain.StreamID to struct{}
	// unfinished holds the adopted streams that may still have a tenant without an owner.
	unfinished sync.Map
	count      atomic.Uint64
	ownerless  ownerlessTenants
}

// GetCount returns the number of streams that this node has abandoned.
func (c *Coordinator) GetCount() uint64 { return c.count.Load() }

// ListFailingOverNodes returns the nodes for whose tenants this node is finding owners.
func (c *Coordinator) ListFailingOverNodes() (nodes []string) {
	for id := range c.unfinished.Range {
		nodes = append(nodes, id.(chain.StreamID).Node)
	}
	return nodes
}

// AdoptStreams starts to reassign the tenants and collect the packs of the
// abandoned stream last and of its node's earlier streams.
func (c *Coordinator) AdoptStreams(ctx context.Context, last chain.StreamID) {
	for id := last; id.Number > 0; id.Number-- {
		if _, adopted := c.adopted.LoadOrStore(id, struct{}{}); adopted {
			continue
		}
		go func() {
			c.unfinished.Store(id, struct{}{})
			retryUntilDone(ctx, id, c.reassignTenants)
			c.unfinished.Delete(id)
			go retryUntilDone(ctx, id, c.forwardRanges)
			retryUntilDone(ctx, id, c.collectPacks)
		}()
	}
}

func retryUntilDone(ctx context.Context, id chain.StreamID, step func(context.Context, chain.StreamID) error) {
	delays := backoff.NewExponentialBackOff()
	for err := step(ctx, id); err != nil && contextutil.Sleep(ctx, delays.NextBackOff()); err = step(ctx, id) {
		if !errors.Is(err, errPacksRemain) {
			slog.Warn("work on an abandoned stream failed and is retried", "stream", id, "error", err)
		}
	}
}

func (c *Coordinator) reassignTenants(ctx context.Context, id chain.StreamID) error {
	// A claim does nothing while the index is rolled back, and that index may lack tenants. This read repairs it.
	index, err := stream.ReadAbandonedIndex(ctx, c.Store, id)
	if err != nil && !stream.IsIndexLost(err) {
		return err
	}
	// After a loss, the search for further tenants reads every manifest of the cluster. These do not wait for it.
	indexedErr := c.claimTenants(ctx, id, index, slices.Collect(maps.Keys(index.Tenants)))
	tenants, err := ownership.ListStreamTenants(ctx, c.Store, id)
	if err == nil {
		err = c.claimTenants(ctx, id, index, slices.DeleteFunc(tenants, func(tenant chain.TenantID) bool {
			_, isIndexed := index.Tenants[tenant]
			return isIndexed
		}))
	}
	return cmp.Or(indexedErr, err)
}

// claimTenants gives owners to tenants of the abandoned stream id, whose index is zero if it is lost.
func (c *Coordinator) claimTenants(
	ctx context.Context, id chain.StreamID, index pack.Index, tenants []chain.TenantID,
) error {
	reassign, self := c.Reassigner.ReassignTenant, c.Members.Self().Node
	// The claims of a small node are slow too if they compete with those of a zone.
	isLarge := len(tenants) > idleBurst || c.countSilentNodes() >= minZoneNodeCount
	if len(index.Replicas) > 0 && index.Replicas[0] == self {
		reassign = func(ctx context.Context, request ClaimRequest) error {
			return c.Reassigner.reassignUnclaimed(ctx, request, isLarge)
		}
	} else if len(index.Replicas) > 0 && isLarge {
		c.Reassigner.waitForReplica(ctx, index.Replicas[0], id.Node)
	}
	queue := newClaimQueue(tenants, index)
	queue.countSilentNodes = c.countSilentNodes
	queue.claim = func(tenant chain.TenantID) error {
		err := reassign(ctx, ClaimRequest{Tenant: tenant, Stream: id})
		if failure.IsDamage(err) || errors.Is(err, objectstore.ErrNotFound) {
			c.ownerless.addTenant(ctx, c.Store, tenant, id)
		} else if err == nil {
			c.ownerless.removeTenant(tenant, id)
		}
		return err
	}
	defer c.Reassigner.addQueue(id, queue)()
	return queue.runClaims(ctx)
}

// countSilentNodes counts the nodes that have recently stopped answering. The choice of claimers probes them all.
func (c *Coordinator) countSilentNodes() (count int) {
	for _, node := range c.Members.ListKnownNodes() {
		silence := c.Members.GetUnansweredDuration(node)
		if silence > cluster.ProbeTimeout && silence < maxFailoverDuration {
			count++
		}
	}
	return count
}

func (c *Coordinator) forwardRanges(ctx context.Context, id chain.StreamID) error {
	if err := stream.ForwardAbandonedRanges(ctx, c.Store, id, c.Members.ForwardRanges); !stream.IsIndexLost(err) {
		return err
	}
	return nil
}

func (c *Coordinator) collectPacks(ctx context.Context, id chain.StreamID) error {
	store := c.Store
	done, err := stream.CollectAbandoned(ctx, store, id, c.Clock, c.GCGrace, func(ctx context.Context, tenant chain.TenantID) (chain.Txid, error) {
		return catalog.ReadCompactedTxid(ctx, store, tenant)
	}, c.CheckSegments)
	if stream.IsIndexLost(err) {
		slog.Warn("the packs of an abandoned stream are kept, because its index is lost", "stream", id, "error", err)
		return nil
	}
	if err == nil && !done {
		return errPacksRemain
	}
	return err
}
