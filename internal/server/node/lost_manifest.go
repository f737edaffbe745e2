package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// listTakenTenants returns those of tenants that this node knows to have had a later owner.
func (n *node) listTakenTenants(tenants tenant.ManifestVersions) (taken []chain.TenantID, _ error) {
	if manager := n.binding.tenants.Load(); manager != nil && manager.IsAcquiringAny(tenants) {
		return nil, failure.Errorf(failure.Unavailable, "node %s may be claiming one of the tenants", n.config.NodeID)
	}
	for id, version := range n.binding.listManifestVersions(n.binding.getState()) {
		if last, isListed := tenants[id]; isListed && version.OwnershipEpoch > last.OwnershipEpoch {
			taken = append(taken, id)
		}
	}
	return taken, nil
}

// recreateInheritedManifest implements tenant.Options.RecreateManifest for the incarnation current.
func (n *node) recreateInheritedManifest(ctx context.Context, current *incarnation, last *catalog.Versioned) error {
	id, owner := last.Manifest.Tenant, last.Manifest.Owner.Stream
	// After a failover there may have been a successor that has failed over in turn, and so is not asked.
	if owner != current.writer.ID() {
		return fmt.Errorf("that version names stream %s, expected %s", owner, current.writer.ID())
	}
	// A handoff may have been committed as the last epoch ended.
	request := epochOutcomeRequest{Stream: owner, Tenants: tenant.ManifestVersions{id: last.GetVersion()}, IgnoresIndex: true}
	outcomes, err := cluster.CallPossibleOwners(ctx, n.router, epochOutcomeMethod, request)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(outcomes, func(outcome epochOutcome) bool { return len(outcome.TakenTenants) > 0 }) {
		return errors.New("the tenant has had a later owner")
	}
	if index, err := stream.ReadIndex(ctx, n.store, owner); err != nil {
		return err
	} else if index.State != pack.StateOpen || index.Epoch != current.writer.Epoch() {
		return stream.ErrFenced
	}
	slog.Error("the store has lost a manifest between two epochs, which is rewritten from memory", "tenant", last.Manifest.Name, "tenant_id", id)
	current.recreatedManifests.Store(id, struct{}{})
	return n.recreateManifests(ctx, []*catalog.Versioned{last})
}
