package node

import (
	"context"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
)

// A data directory refuses a copy of the store that is older than the stored mark in its binding. The index of a
// quiet node is rarely written, so its mark is old. Only an owner and its log replicas can recover a stream, so
// these nodes advance their marks when the owner changes something that an outdated copy would undo.

const (
	// markPropagationInterval is how often a node that has appended to its log tells its replicas.
	markPropagationInterval = 5 * time.Second
	// markTimeout is the most that an unreachable replica delays an acknowledgement.
	markTimeout = 2 * time.Second

	advanceMarkMethod peer.Method[advanceMarkRequest, struct{}] = "advance-mark"
)

type advanceMarkRequest struct {
	// IsDeferred leaves the work to the next index write, which costs a busy node nothing.
	IsDeferred bool
}

func (n *node) advanceMark(ctx context.Context, request advanceMarkRequest) (_ struct{}, err error) {
	switch current := n.current.Load(); {
	case current == nil:
		err = n.newNotReadyError()
	case request.IsDeferred:
		current.Writer.ScheduleMarkAdvance()
	default:
		if err = current.Writer.AdvanceStoredMark(ctx); err == nil {
			n.saveStoreBinding(current.Writer)
		}
	}
	return struct{}{}, err
}

// advanceMarks runs advanceMark on this node and its log replicas. A failure leaves a weaker check and is only logged.
func (n *node) advanceMarks(ctx context.Context, request advanceMarkRequest) {
	current := n.current.Load()
	if current == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	var group errgroup.Group
	if !request.IsDeferred { // Otherwise this node's own log has advanced its mark.
		group.Go(func() error {
			_, err := n.advanceMark(ctx, request)
			return err
		})
	}
	for _, replica := range current.Leader.Stats().Replicas {
		group.Go(func() error {
			_, err := cluster.Call(ctx, n.membership, replica, advanceMarkMethod, request)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		slog.Debug("a stored mark was not advanced", "error", err)
	}
}

// advanceMarksAfterChange precedes the acknowledgement of a manifest change that no log holds. It returns changeErr.
func (n *node) advanceMarksAfterChange(ctx context.Context, changeErr error) error {
	if changeErr == nil {
		n.advanceMarks(ctx, advanceMarkRequest{})
	}
	return changeErr
}

// propagateMarks keeps the marks of quiet replicas close to this node's log, until ctx ends.
func (n *node) propagateMarks(ctx context.Context) {
	for propagatedOffset := uint64(0); contextutil.Sleep(ctx, markPropagationInterval); {
		if current := n.current.Load(); current != nil && current.Writer.GetScannedOffset() != propagatedOffset {
			propagatedOffset = current.Writer.GetScannedOffset()
			n.advanceMarks(ctx, advanceMarkRequest{IsDeferred: true})
		}
	}
}

// serveReplication first gives the check of the store time to end the process. A node that is restarted again and
// again on an outdated copy would otherwise lend its logs to a recovery there. During a store outage it goes on.
func (n *node) serveReplication(connection net.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), joinTimeout)
	defer cancel()
	_ = n.storeGate.WaitUntilOpen(ctx)
	n.replication.ServeConn(connection)
}
