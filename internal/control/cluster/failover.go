package cluster

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const claimConcurrency = 256

var errPacksRemain = errors.New("packs are still referenced")

// Failover gives the tenants of failed nodes new owners, and collects the packs of their streams.
type Failover struct {
	Membership *Membership
	Clock      clock.Clock
	// Recover seals the current epoch of another node's stream.
	Recover func(context.Context, chain.StreamID) error
	// CheckStoreIsActive, if set, fails while no node may serve the bucket, so that none could take a tenant.
	CheckStoreIsActive func() error
	// Prepare, if set, runs on the first replica of a sealed stream that is likely to be abandoned.
	Prepare         func(context.Context, chain.StreamID, *pack.Index)
	SuspectTimeout  time.Duration
	FailoverTimeout time.Duration
	GCGrace         time.Duration

	adopted   sync.Map // chain.StreamID to struct{}
	count     atomic.Uint64
	ownerless ownerlessTenants
}

// Count returns the number of streams that this node has abandoned.
func (f *Failover) Count() uint64 { return f.count.Load() }

// AdoptStreams starts to reassign the tenants and collect the packs of the
// abandoned stream last and of its node's earlier streams.
func (f *Failover) AdoptStreams(ctx context.Context, last chain.StreamID) {
	for id := last; id.Number > 0; id.Number-- {
		if _, adopted := f.adopted.LoadOrStore(id, struct{}{}); adopted {
			continue
		}
		go func() {
			retryUntilDone(ctx, id, f.reassignTenants)
			go retryUntilDone(ctx, id, f.forwardRanges)
			retryUntilDone(ctx, id, f.collectPacks)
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

func (f *Failover) reassignTenants(ctx context.Context, id chain.StreamID) error {
	// A claim does nothing while the index is rolled back, and that index may lack tenants. This read repairs it.
	if _, err := stream.ReadAbandonedIndex(ctx, f.Membership.store, id); err != nil && !stream.IsIndexLost(err) {
		return err
	}
	tenants, err := ListStreamTenants(ctx, f.Membership.store, id)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(claimConcurrency)
	for _, tenant := range tenants {
		group.Go(func() error {
			err := f.Membership.reassignTenant(ctx, ClaimRequest{Tenant: tenant, Stream: id})
			if failure.IsDamage(err) || errors.Is(err, objectstore.ErrNotFound) {
				f.ownerless.addTenant(ctx, f.Membership.store, tenant, id)
			} else if err == nil {
				f.ownerless.removeTenant(tenant, id)
			}
			return err
		})
	}
	return group.Wait()
}

func (f *Failover) forwardRanges(ctx context.Context, id chain.StreamID) error {
	if err := stream.ForwardAbandonedRanges(ctx, f.Membership.store, id, f.Membership.ForwardRanges); !stream.IsIndexLost(err) {
		return err
	}
	return nil
}

func (f *Failover) collectPacks(ctx context.Context, id chain.StreamID) error {
	store := f.Membership.store
	done, err := stream.CollectAbandoned(ctx, store, id, f.Clock, f.GCGrace, func(ctx context.Context, tenant chain.TenantID) (chain.Txid, error) {
		return catalog.ReadCompactedTxid(ctx, store, tenant)
	})
	if stream.IsIndexLost(err) {
		slog.Warn("the packs of an abandoned stream are kept, because its index is lost", "stream", id, "error", err)
		return nil
	}
	if err == nil && !done {
		return errPacksRemain
	}
	return err
}
