package node

import (
	"context"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
)

// Each node can judge only its own part of a copy of the bucket. If some worked on a copy that another refuses, they
// would take over its tenants, and repeating the copy would overwrite their commits. So a cluster moves only as a whole.

// checkClusterHasMoved follows checkStore. At a new store_url it returns an error until the other nodes agree.
func (n *node) checkClusterHasMoved(ctx context.Context) error {
	state := n.binding.getState()
	n.binding.isMatched.Store(true)
	// A node that has kept running shows that only the name of the store has changed.
	if !n.binding.hasNewURL() || n.location.HasProvedInheritedID() {
		return nil
	}
	if err := n.membership.CheckStoreIsAgreed(ctx, state.PeerNodes, state.listLocationIDs(state.StoreURL)); err != nil {
		return fmt.Errorf("store_url has changed, and %w. Start every node, with an empty data_dir if its disk is gone. "+
			"If the cluster already serves there, keep this data_dir and start with an empty one. "+
			"Otherwise, if one refuses the store, or a rehearsal has run on it, stop them all and repeat the copy. "+
			"That deletes whatever nodes with empty disks have written to this store, so first export the tenants that you need from them", err)
	}
	return nil
}

// checkNoMoveWasMissed returns an error while the cluster may have left the store at which the data directory last worked.
func (n *node) checkNoMoveWasMissed(ctx context.Context, stored cluster.Record) error {
	lastURL := n.binding.getState().StoreURL
	var group errgroup.Group
	group.Go(func() error { return n.membership.CheckMoveMarkers(ctx, lastURL != "") })
	if lastURL == n.config.StoreURL {
		group.Go(func() error { return n.membership.CheckNoMoveWasMissed(ctx, stored) })
	}
	return group.Wait()
}

// hasNewURL reports whether the data directory last worked at another store_url.
func (b *storeBinding) hasNewURL() bool {
	url := b.getState().StoreURL
	return url != "" && url != b.settings.StoreURL && !b.isAccepted.Load()
}

// acceptStore precedes the node's first epoch at a new store_url, which after a crash would look like that of a rehearsal.
// It also saves the lineage: if this registered process ends before its first epoch, peers must still accept its successor.
func (b *storeBinding) acceptStore(locationID peer.LocationID) {
	if state := b.getState(); state.StoreURL != "" {
		if b.hasNewURL() {
			state.StoreURL, state.LocationID = b.settings.StoreURL, locationID
		}
		if err := b.save(state); err != nil {
			slog.Warn("saving store_url and the process id in the store binding failed", "error", err)
		}
	}
	b.isAccepted.Store(true)
}

func (b *storeBinding) getStoreCheck() cluster.StoreCheck {
	switch {
	case !b.isMatched.Load():
		return cluster.StorePending
	case b.isDerived:
		return cluster.StoreAssumed
	case b.isAccepted.Load():
		return cluster.StoreConfirmed
	}
	return cluster.StoreMatched
}
