package cluster

import (
	"context"
	"fmt"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const (
	// A former owner ignores a claim until its last write has returned, so the claim is repeated.
	maxDormantClaimCount      = 20
	dormantClaimRetryInterval = 250 * time.Millisecond
)

// EnsureOwner returns current unless that is dormant. Otherwise it has a node claim the tenant, and reads its manifest.
func (m *Membership) EnsureOwner(ctx context.Context, current *manifest.Manifest) (*manifest.Manifest, error) {
	for claimCount := 0; current.IsDormant(); claimCount++ {
		if claimCount == maxDormantClaimCount || claimCount > 0 && !contextutil.Sleep(ctx, dormantClaimRetryInterval) {
			return nil, failure.Errorf(failure.Unavailable, "no node has claimed the dormant tenant %q", current.Name)
		}
		var claimed *catalog.Stored
		err := m.ClaimDormant(ctx, current.Tenant)
		if err == nil {
			claimed, err = catalog.ReadManifest(ctx, m.store, current.Tenant)
		}
		if failure.IsDamage(err) {
			return nil, fmt.Errorf("claim the dormant tenant %q: %w", current.Name, err)
		} else if err != nil {
			// Whatever the outcome of the claim, the caller's own request has had no effect.
			return nil, failure.Errorf(failure.Unavailable, "claim the dormant tenant %q: %s", current.Name, err.Error())
		}
		current = claimed.Manifest
	}
	return current, nil
}

// CallOwner calls the owner that current names, or the node that claims the tenant if it is dormant.
func CallOwner[Request, Response any](
	ctx context.Context, m *Membership, current *manifest.Manifest, method peer.Method[Request, Response], request Request,
) (response Response, err error) {
	if current, err = m.EnsureOwner(ctx, current); err != nil {
		return response, err
	}
	return Call(ctx, m, current.Owner.Stream.Node, method, request)
}
