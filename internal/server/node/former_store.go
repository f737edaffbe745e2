package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// formerStoreTimeout is the most that an unreachable former store delays the first start at a new store_url.
	formerStoreTimeout = 3 * time.Second
	// markerRetryTimeout bounds each later attempt, and the delay between two.
	markerRetryTimeout = time.Minute
)

// markFormerStore precedes acceptStore at a new store_url, so that a node that has missed the move does not serve the former
// bucket. That bucket may be gone or need other credentials, so a failure is only logged, and an outage retried until ctx ends.
func (n *node) markFormerStore(ctx context.Context) {
	if !n.binding.hasNewURL() || n.location.HasProvedInheritedID() {
		return
	}
	state := n.binding.getState()
	err := n.writeMoveMarker(context.WithoutCancel(ctx), state, formerStoreTimeout) // No later start repeats it.
	if err == nil {
		return
	}
	slog.Warn("the move is not recorded at the former store_url; if that is another bucket, revoke the nodes' access to it",
		"former_store_url", state.StoreURL, "error", err)
	go func() {
		isOutage := func() bool {
			return failure.CodeOf(err) == failure.Unavailable || errors.Is(err, context.DeadlineExceeded)
		}
		for delay := time.Second; isOutage() && contextutil.Sleep(ctx, delay); delay = min(2*delay, markerRetryTimeout) {
			err = n.writeMoveMarker(ctx, state, markerRetryTimeout)
		}
	}()
}

func (n *node) writeMoveMarker(ctx context.Context, state bindingState, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	options := n.config.GetStoreOptions()
	options.Transport = n.storeTransport
	former, err := objectstore.Open(ctx, state.StoreURL, options)
	if err != nil {
		return err
	}
	id := chain.StreamID{Node: n.config.NodeID, Number: state.Stream.Number}
	return n.membership.MarkFormerStore(ctx, former, cluster.MoveMarker{Stream: id, Epoch: state.Stream.Epoch})
}
