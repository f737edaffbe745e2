package cluster

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// PrefetchMethod has a node cache what its claim of a tenant would read. It changes nothing else.
const PrefetchMethod peer.Method[PrefetchRequest, struct{}] = "prefetch_claim"

// PrefetchRequest names a tenant of Stream, whose Epoch is sealed.
type PrefetchRequest struct {
	Tenant chain.TenantID `json:"tenant"`
	Stream chain.StreamID `json:"stream"`
	Epoch  uint64         `json:"epoch"`
}

// prepareClaims uses the time until a sealed stream is abandoned to choose the claimers and fill their caches.
func (f *Failover) prepareClaims(ctx context.Context, id chain.StreamID, index *pack.Index) {
	var group errgroup.Group
	group.SetLimit(claimConcurrency)
	for _, tenant := range pack.SortTenants(index.Tenants) {
		// The claims would overtake further tenants.
		group.TryGo(func() error {
			return f.prepareClaim(ctx, PrefetchRequest{Tenant: tenant, Stream: id, Epoch: index.Epoch})
		})
	}
	if f.PrefetchPacks != nil {
		f.PrefetchPacks(ctx, id, index)
	}
	if err := group.Wait(); err != nil {
		slog.Debug("a claim is not prepared", "stream", id, "error", err)
	}
}

func (f *Failover) prepareClaim(ctx context.Context, request PrefetchRequest) error {
	m := f.Membership
	current, err := catalog.ReadManifest(ctx, m.store, request.Tenant)
	if err != nil || current.Manifest.Owner.Stream != request.Stream {
		return err
	}
	claimer, err := m.chooseClaimer(ctx, request.Tenant, current.Manifest.Standby, []string{request.Stream.Node})
	if err != nil {
		return err
	}
	f.preparedClaimers.Store(request.Tenant, claimer.Node)
	time.AfterFunc(claimerLifetime, func() { f.preparedClaimers.Delete(request.Tenant) })
	_, err = Call(ctx, m, claimer.Node, PrefetchMethod, request)
	return err
}

// takePreparedClaimer returns the node that prepareClaim has chosen for tenant, or "".
func (f *Failover) takePreparedClaimer(tenant chain.TenantID) string {
	value, _ := f.preparedClaimers.LoadAndDelete(tenant)
	node, _ := value.(string)
	return node
}
