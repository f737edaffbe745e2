package node

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/log/stream"
)

// sealRemainingLog ends a stop. A node that was not serving may have the unsealed log of an earlier
// epoch, and exit code 0 tells an operator that the store holds every commit.
func (n *node) sealRemainingLog(ctx context.Context) error {
	position, isFound, err := n.binding.FindUnsealedLog()
	if err == nil && isFound {
		ctx, cancel := progress.WithStallTimeout(ctx, sealTimeout)
		defer cancel()
		err = n.sealEarlierEpoch(ctx, chain.StreamID{Node: n.config.NodeID, Number: position.Number}, position.Epoch)
	}
	if err != nil {
		return newUnpublishedLogError(err)
	}
	return nil
}

// newUnpublishedLogError explains a stop whose seal failed with cause. In a store outage, sealTimeout may end before the store's own timeout.
func newUnpublishedLogError(cause error) error {
	err := fmt.Errorf("the tail of the log stays on this node and its replicas until it can be published: %w", cause)
	if failure.CodeOf(cause) == failure.Internal && errors.Is(cause, context.DeadlineExceeded) {
		return failure.Errorf(failure.Unavailable, "%w", err)
	}
	return err
}

func (n *node) sealEarlierEpoch(ctx context.Context, id chain.StreamID, epoch uint64) error {
	stored, err := n.membership.ReadOwnRecord(ctx)
	if err == nil {
		err = n.binding.CheckStore(ctx, n.store, stored)
	}
	if err != nil {
		return err
	}
	if index, err := stream.ReadIndex(ctx, n.store, id); err != nil || index.IsSealed(epoch) {
		return err
	}
	if !n.storeGate.IsOpen() {
		return errors.New("the node has not joined its cluster: " + *n.startupProblem.Load())
	}
	if err := n.membership.CheckNodeIDIsFree(ctx, stored); err != nil {
		return err
	}
	if index, err := stream.ReadRepairedIndex(ctx, n.store, id); err != nil || index.IsSealed(epoch) {
		return err
	}
	_, err = n.replication.Recover(ctx, id, false)
	return err
}
