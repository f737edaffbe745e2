package node

import (
	"context"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// formerStoreTimeout is the most that an unreachable former store delays the first start at a new store_url.
const formerStoreTimeout = 3 * time.Second

// markFormerStore precedes acceptStore at a new store_url, so that a node that has missed the move does not
// serve the former bucket. A failure is only logged, since that bucket may be gone or need other credentials.
func (n *node) markFormerStore(ctx context.Context) {
	if !n.binding.hasNewURL() || n.location.HasProvedInheritedID() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), formerStoreTimeout) // No later start repeats it.
	defer cancel()
	state, options := n.binding.getState(), n.config.GetStoreOptions()
	options.Transport = n.storeTransport
	former, err := objectstore.Open(ctx, state.StoreURL, options)
	if err == nil {
		id := chain.StreamID{Node: n.config.NodeID, Number: state.Stream.Number}
		err = n.membership.MarkFormerStore(ctx, former, cluster.MoveMarker{Stream: id, Epoch: state.Stream.Epoch})
	}
	if err != nil {
		slog.Warn("the move is not recorded at the former store_url; if that is another bucket, revoke the nodes' access to it",
			"former_store_url", state.StoreURL, "error", err)
	}
}
