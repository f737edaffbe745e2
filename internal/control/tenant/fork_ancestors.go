package tenant

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// This file has the calls by which a fork has its ancestors repair or release the objects that it shares.

const (
	// ancestorCallTimeout bounds the delay of a fork's own repair.
	ancestorCallTimeout     = 5 * time.Second
	ancestorCallConcurrency = 16
)

// CompactAncestors implements backup.Source. Without it a fork's repair would list
// points as lost that an ancestor's log still has, and release its pin.
func (s source) CompactAncestors(ctx context.Context) { s.callAncestors(ctx, compactTailMethod) }

func (m *Manager) compactTail(ctx context.Context, id chain.TenantID) (struct{}, error) {
	tenant, err := m.Load(ctx, id)
	if err == nil {
		err = tenant.getBackup().CompactTail(ctx)
	}
	return struct{}{}, err
}

// callAncestors calls the owner of each tenant whose objects t reads. A source that is a shared
// fork does not check those of its own source. If a call fails, that tenant's audit still finds the damage.
func (t *Tenant) callAncestors(ctx context.Context, method peer.Method[chain.TenantID, struct{}]) {
	current := t.getBackup().Manifest()
	if !current.DependsOnSource() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ancestorCallTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(ancestorCallConcurrency)
	base := current.Generations[0]
	for _, id := range append([]chain.TenantID{base.Parent.Tenant}, base.Ancestors...) {
		group.Go(func() error {
			return t.callAncestor(ctx, id, method)
		})
	}
	_ = group.Wait()
}

func (t *Tenant) callAncestor(ctx context.Context, id chain.TenantID, method peer.Method[chain.TenantID, struct{}]) error {
	ancestor, err := catalog.ReadManifest(ctx, t.host.Store, id)
	if err == nil {
		_, err = cluster.Call(ctx, t.host.Membership, ancestor.Manifest.Owner.Stream.Node, method, id)
	}
	return err
}

// RequestPinCheck implements pins.SourceNotifier. If the call fails, the scheduled check releases the pin.
func (s source) RequestPinCheck(ctx context.Context, id chain.TenantID) {
	ctx, cancel := context.WithTimeout(ctx, ancestorCallTimeout)
	defer cancel()
	_ = s.callAncestor(ctx, id, checkPinsMethod)
}

func (m *Manager) checkPins(ctx context.Context, id chain.TenantID) (struct{}, error) {
	tenant, err := m.Load(ctx, id)
	if err == nil {
		tenant.getBackup().RequestPinCheck()
	}
	return struct{}{}, err
}
