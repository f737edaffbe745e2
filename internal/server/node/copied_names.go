package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A copy with outdated name objects looks like a complete copy of a bucket that had them, so it is repaired, not refused.

// nameRepairTimeout is the most that the repair delays a start, because the other nodes may already serve.
const nameRepairTimeout = 3 * time.Second

// repairCopiedNames precedes acceptStore. At a new store_url it makes the name objects agree with the manifests of this
// node's tenants. It must follow checkClusterHasMoved, because it also depends on the manifests that other nodes have checked.
func (n *node) repairCopiedNames(ctx context.Context) {
	if !n.binding.hasNewURL() || n.location.HasProvedInheritedID() {
		return
	}
	versions := n.binding.getState().Manifests
	waitCtx, endWait := context.WithTimeout(ctx, nameRepairTimeout)
	go func() {
		defer endWait()
		var group errgroup.Group
		group.SetLimit(copyCheckConcurrency)
		for id, version := range versions {
			if !tenant.IsHandoffVersion(version) && ctx.Err() == nil {
				group.Go(func() error { return n.repairCopiedName(ctx, id) })
			}
		}
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			slog.Warn("a tenant name in the copy of the bucket was not compared with its manifest", "error", err)
		}
	}()
	<-waitCtx.Done()
}

// repairCopiedName retries a store outage until ctx ends.
func (n *node) repairCopiedName(ctx context.Context, id chain.TenantID) error {
	for {
		err := catalog.RepairCopiedName(ctx, n.store, id)
		if !isStoreOutage(err) || errors.Is(err, objectstore.ErrUnreadable) || !contextutil.Sleep(ctx, startupRetryInterval) {
			return err
		}
	}
}
