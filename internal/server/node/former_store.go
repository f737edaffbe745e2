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
	// markerRetryLifetime ends the requests to a former endpoint that is gone.
	markerRetryLifetime = 30 * 24 * time.Hour
)

// pendingMarker is a move marker that an outage has kept from the store at StoreURL.
type pendingMarker struct {
	StoreURL  string             `json:"store_url"`
	Marker    cluster.MoveMarker `json:"marker"`
	ExpiresAt chain.Time         `json:"expires_at"`
}

// markFormerStore precedes acceptStore at a new store_url, so that a node that has missed the move does not serve the former
// bucket. That bucket may be gone or need other credentials, so a failure is only logged, and an outage retried, by later processes too.
func (n *node) markFormerStore(ctx context.Context) {
	if n.binding.hasNewURL() && !n.location.HasProvedInheritedID() {
		state := n.binding.getState()
		id := chain.StreamID{Node: n.config.NodeID, Number: state.Stream.Number}
		pending := &pendingMarker{
			StoreURL: state.StoreURL, Marker: cluster.MoveMarker{Stream: id, Epoch: state.Stream.Epoch},
			ExpiresAt: n.clock.Now().Add(markerRetryLifetime),
		}
		err := n.writeMoveMarker(context.WithoutCancel(ctx), pending, formerStoreTimeout)
		if err != nil {
			slog.Warn("the move is not recorded at the former store_url; if that is another bucket, revoke the nodes' access to it",
				"former_store_url", state.StoreURL, "error", err)
		}
		if isStoreOutage(err) {
			n.binding.pendingMarker.Store(pending)
		}
	}
	if pending := n.binding.pendingMarker.Load(); pending != nil {
		go n.retryMoveMarker(ctx, pending)
	}
}

func isStoreOutage(err error) bool {
	return failure.CodeOf(err) == failure.Unavailable || errors.Is(err, context.DeadlineExceeded)
}

func (n *node) retryMoveMarker(ctx context.Context, pending *pendingMarker) {
	for delay := time.Second; contextutil.Sleep(ctx, delay); delay = min(2*delay, markerRetryTimeout) {
		err := n.writeMoveMarker(ctx, pending, markerRetryTimeout)
		if ctx.Err() == nil && (!isStoreOutage(err) || n.clock.Now() > pending.ExpiresAt) {
			n.binding.pendingMarker.Store(nil)
			return
		}
	}
}

func (n *node) writeMoveMarker(ctx context.Context, pending *pendingMarker, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	options := n.config.GetStoreOptions()
	options.Transport = n.storeTransport
	former, err := objectstore.Open(ctx, pending.StoreURL, options)
	if err != nil {
		return err
	}
	return n.membership.MarkFormerStore(ctx, former, pending.Marker)
}
