package fork

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// This file has the calls by which a fork has its ancestors repair or release the objects that it shares.

const (
	// ancestorCallTimeout bounds the delay of a fork's own repair.
	ancestorCallTimeout     = 5 * time.Second
	ancestorCallConcurrency = 16
)

func (load Loader) compactTail(ctx context.Context, id chain.TenantID) (struct{}, error) {
	tenant, err := load(ctx, id)
	if err == nil {
		err = tenant.GetBackup().CompactTail(ctx)
	}
	return struct{}{}, err
}

// CompactAncestors calls the owner of each tenant whose objects the fork of current reads. Without it a fork's
// repair would list points as lost that an ancestor's log still has, and release its pin. A source that is a shared
// fork does not check those of its own source. If a call fails, that tenant's audit still finds the damage.
func (s *Service) CompactAncestors(ctx context.Context, current *manifest.Manifest) {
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
			return s.callAncestor(ctx, id, compactTailMethod)
		})
	}
	_ = group.Wait()
}

func (s *Service) callAncestor(ctx context.Context, id chain.TenantID, method peer.Method[chain.TenantID, struct{}]) error {
	ancestor, err := catalog.ReadManifest(ctx, s.Owners.Store, id)
	if err == nil && !ancestor.Manifest.IsDormant() { // A dormant tenant has neither a tail nor a pin.
		_, err = cluster.Call(ctx, s.Owners.Membership, ancestor.Manifest.Owner.Stream.Node, method, id)
	}
	return err
}

// RequestPinCheck implements pins.SourceNotifier. If the call fails, the scheduled check releases the pin.
func (s *Service) RequestPinCheck(ctx context.Context, id chain.TenantID) {
	ctx, cancel := context.WithTimeout(ctx, ancestorCallTimeout)
	defer cancel()
	_ = s.callAncestor(ctx, id, checkPinsMethod)
}

func (load Loader) checkPins(ctx context.Context, id chain.TenantID) (struct{}, error) {
	tenant, err := load(ctx, id)
	if err == nil {
		tenant.GetBackup().RequestPinCheck()
	}
	return struct{}{}, err
}
