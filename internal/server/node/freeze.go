package node

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/storeguard"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// waitForActiveRecord returns once the cluster record does not refuse this joined node, ctx ends or the refusal is permanent.
// No epoch runs meanwhile. last is the one that has ended, or nil.
func (n *node) waitForActiveRecord(ctx context.Context, last *runningEpoch) error {
	for isSealed := false; ; {
		refused := n.record.GetRefusal()
		switch {
		case refused == nil:
			return nil
		case storeguard.IsPermanentRefusal(refused):
			return refused
		case !storeguard.IsFrozen(refused) || isSealed:
			n.reportStartupProblem(refused)
		default:
			err := n.sealForPromotion(ctx, last)
			if isSealed = err == nil; !isSealed {
				err = fmt.Errorf("the node has not sealed its stream: %w", err)
			}
			n.reportStartupProblem(errors.Join(refused, err))
		}
		if !contextutil.Sleep(ctx, storeguard.RefusalPollInterval) {
			return nil
		}
		_ = n.record.CheckRecord(ctx) // An inconclusive check keeps the refusal.
	}
}

// sealForPromotion publishes the node's log. Its stop marker then tells `store promote` that the node changes no more manifests.
func (n *node) sealForPromotion(ctx context.Context, last *runningEpoch) error {
	ctx, cancel := progress.WithStallTimeout(ctx, sealTimeout)
	defer cancel()
	self := n.membership.Self()
	if stored, err := n.membership.ReadOwnRecord(ctx); err != nil || stored.ProcessID != self.ProcessID {
		return err // Only the registered process knows whether it has stopped.
	}
	index, err := stream.ReadRepairedIndex(ctx, n.store, self.Stream())
	if errors.Is(err, objectstore.ErrNotFound) || err == nil && index.State == pack.StateAbandoned {
		return nil
	}
	if err == nil && index.State != pack.StateSealed {
		_, err = n.replication.Recover(ctx, self.Stream(), false)
	}
	if err != nil {
		return err
	}
	if n.isLastEpoch(last) && last.Writer.Epoch() == index.Epoch {
		n.saveSealedBinding(ctx, last.Writer)
		if n.binding.GetState().Stream.HasStopMarker {
			return nil
		}
	}
	return n.writeStopMarker(ctx, self.Stream(), index.Epoch)
}

// confirmEpoch follows the opening of an epoch of id. Either a promotion sees that epoch and this node's id, or
// this read sees the promotion. It waits for the store, since giving up leaves an open epoch that needs a recovery.
func (n *node) confirmEpoch(ctx context.Context, id chain.StreamID) error {
	err := n.retryStartupStep(ctx, func(ctx context.Context) error {
		if err := n.record.CheckRecord(ctx); n.record.GetRefusal() == nil {
			return err
		}
		return nil
	})
	if err = errors.Join(err, ctx.Err(), n.record.GetRefusal()); err != nil {
		return fmt.Errorf("confirm the new epoch of stream %s: %w", id, err)
	}
	return nil
}
