package transfer

import (
	"cmp"
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const (
	ownerCheckInterval = 30 * time.Second
	ownerCheckTimeout  = 10 * time.Second
	// silentOwnerTimeout is how long after failover_timeout a drain still waits for a tenant to get an owner that answers.
	silentOwnerTimeout = 2 * time.Minute
)

// ownerCheck ends a drain that waits for another node's tenant whose failover is blocked.
// Only an owner can state that it no longer needs this node's copy.
type ownerCheck struct {
	service     *Service
	checkedAt   time.Time
	silentSince map[string]time.Time // by node
}

// checkOwners returns failure.Unavailable once the owner of one of tenants has been silent at each check for silentOwnerTimeout.
func (c *ownerCheck) checkOwners(ctx context.Context, tenants []chain.TenantID) error {
	if time.Since(c.checkedAt) < ownerCheckInterval {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ownerCheckTimeout)
	defer cancel()
	previous := c.silentSince
	c.checkedAt, c.silentSince = time.Now(), map[string]time.Time{}
	for _, id := range tenants {
		current, err := catalog.ReadManifest(ctx, c.service.Store, id)
		if err != nil || current.Manifest.IsDormant() {
			continue
		}
		owner := current.Manifest.Owner.Stream.Node
		if _, err = c.service.Membership.Probe(ctx, owner, ownerCheckTimeout); err == nil || ctx.Err() != nil {
			continue
		}
		c.silentSince[owner] = cmp.Or(previous[owner], c.checkedAt)
		if time.Since(c.silentSince[owner]) > c.service.Config.FailoverTimeout+silentOwnerTimeout {
			return failure.Errorf(failure.Unavailable,
				"node %s keeps its copy of tenant %q until its owner, node %s, answers or has failed over; drain it again then: %v",
				c.service.Config.NodeID, current.Manifest.Name, owner, err)
		}
	}
	return nil
}
