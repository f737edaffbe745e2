package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// ClaimMethod asks a node to take over a tenant whose stream is abandoned. It
// succeeds once the tenant's manifest names no abandoned stream.
const ClaimMethod peer.Method[ClaimRequest, struct{}] = "claim"

// ClaimRequest names a tenant of the abandoned Stream.
type ClaimRequest struct {
	Tenant      chain.TenantID `json:"tenant"`
	Stream      chain.StreamID `json:"stream"`
	LossConsent *LossConsent   `json:"loss_consent,omitempty"`
}

// LossConsent is an operator's permission to claim a tenant from one owner, even if its backup is too
// damaged to restore its database. A request may arrive late, when a later owner has the only database.
type LossConsent struct {
	Stream         chain.StreamID `json:"stream"`
	OwnershipEpoch uint64         `json:"ownership_epoch"`
}

// AcceptsLossOf reports whether the request gives up the database that owner may have.
func (r ClaimRequest) AcceptsLossOf(owner manifest.Ownership) bool {
	return r.LossConsent != nil && *r.LossConsent == LossConsent{Stream: owner.Stream, OwnershipEpoch: owner.Epoch}
}

// ClaimDamagedTenant gives an owner to a result of ListUnclaimedTenants, even if its database cannot be restored.
func (m *Membership) ClaimDamagedTenant(ctx context.Context, unclaimed *manifest.Manifest) error {
	owner := unclaimed.Owner
	consent := &LossConsent{Stream: owner.Stream, OwnershipEpoch: owner.Epoch}
	return m.reassignTenant(ctx, ClaimRequest{Tenant: unclaimed.Tenant, Stream: owner.Stream, LossConsent: consent})
}

// ReassignUnclaimedTenants gives owners to the tenants that still name an abandoned stream of this node.
func (m *Membership) ReassignUnclaimedTenants(ctx context.Context) error {
	manifests, err := m.ListUnclaimedTenants(ctx, m.Self())
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(claimConcurrency)
	for _, unclaimed := range slices.DeleteFunc(manifests, (*manifest.Manifest).IsTombstone) {
		group.Go(func() error {
			previous := unclaimed.Owner.Stream
			if err := m.reassignTenant(ctx, ClaimRequest{Tenant: unclaimed.Tenant, Stream: previous}); err != nil {
				return fmt.Errorf("tenant %q still belongs to the abandoned stream %s: %w", unclaimed.Name, previous, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// reassignTenant finds an owner for the tenant of request if its manifest names the request's stream.
func (m *Membership) reassignTenant(ctx context.Context, request ClaimRequest) error {
	var standby string
	if current, err := catalog.ReadManifest(ctx, m.store, request.Tenant); err == nil {
		if len(current.Degraded) == 0 && current.Manifest.Owner.Stream != request.Stream {
			return nil
		}
		standby = current.Manifest.Standby
	}
	// A node can accept tenants and still fail to store this one, so a failed claim tries another node.
	var failedNodes []string
	var claimErr error
	for range placementSampleSize {
		target, err := m.chooseClaimer(ctx, request.Tenant, standby, failedNodes)
		if err != nil {
			return cmp.Or(claimErr, err)
		}
		_, claimErr = Call(ctx, m, target.Node, ClaimMethod, request)
		if claimErr == nil {
			m.claimers.addClaimers(request.Stream.Node, claimers{request.Tenant: target.Address})
		}
		// Every node meets the same damage.
		if claimErr == nil || failure.IsDamage(claimErr) || ctx.Err() != nil {
			break
		}
		failedNodes = append(failedNodes, target.Node)
	}
	return claimErr
}
