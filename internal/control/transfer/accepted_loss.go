package transfer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// ApplyOwnLoss is applyAcceptedLoss for a manifest that names this node's stream.
func (t *Target) ApplyOwnLoss(ctx context.Context, current *catalog.Verified) (*catalog.Verified, error) {
	tail, epoch := t.service.Stream.Tail(t.id), current.Manifest.Owner.Epoch
	if tail.OwnershipEpoch != epoch {
		tail = stream.Tail{Loss: t.service.Stream.Loss()}
	}
	// An attachment in this stream epoch began after every loss, even if it is not published yet.
	if restore.FindPendingLoss(current.Manifest, tail) == nil || t.getLog().OwnershipEpoch() == epoch {
		return current, nil
	}
	return t.applyAcceptedLoss(ctx, current)
}

// applyAcceptedLoss commits the gap that a loss of the owner's stream requires, unless current has it.
// That stream is this node's or is abandoned. One manifest change does it all, so a crash leaves it undone or done.
func (t *Target) applyAcceptedLoss(ctx context.Context, current *catalog.Verified) (*catalog.Verified, error) {
	store, previous := t.service.Store, current.Manifest
	tail, err := stream.ReadTail(ctx, store, previous.Owner.Stream, t.id, previous.Owner.Epoch)
	loss := restore.FindPendingLoss(previous, tail)
	if err != nil || loss == nil || previous.IsTombstone() {
		return current, err
	}
	head := previous.FindHead(tail.GetEnd())
	survivor, err := t.findSurvivor(ctx, restore.NewReader(store, previous, &tail), head.Position)
	if err != nil {
		return nil, fmt.Errorf("find the last surviving state of tenant %q: %w", previous.Name, err)
	}
	next, now := previous.Clone(), t.service.Clock.Now()
	gap := manifest.NewGap(survivor, head, loss.EndTime, loss.Slot.Key(previous.Owner.Stream))
	if previous.Owner.HasUnknownSuccessor {
		gap.SkipSuccessorTxids()
	}
	gap.RecordPublication(previous, head)
	next.AddGap(gap, loss.Slot.Epoch, generation.NewID(now), now)
	if err := verify.UpdateLostRanges(ctx, store, next, gap.Base); err != nil {
		return nil, err
	}
	committed, err := catalog.SwapManifest(ctx, store, current, next)
	if err != nil {
		return nil, failure.Errorf(failure.Unavailable, "record the accepted loss of tenant %q: %w", next.Name, err)
	}
	slog.Error("a tenant continues after an accepted loss",
		"tenant", next.Name, "surviving_txid", survivor.Txid, "base_txid", gap.Base.Txid)
	return committed, nil
}

// findSurvivor returns head if the store or the local copy leads to it, or else the last state that the store does.
func (t *Target) findSurvivor(ctx context.Context, reader *restore.Reader, head chain.Position) (chain.Position, error) {
	readable, err := reader.FindLastReadable(ctx, head)
	if err != nil || readable == head {
		return readable, err
	}
	role := localcopy.NewRole(reader)
	role.NeedsEveryPage = true
	t.files.ReclaimLog()
	defer t.files.Close()
	pages, err := t.files.Advance(ctx, head, role)
	if err == nil {
		err = errors.Join(pages.Checkpoint(ctx), pages.Verify(ctx))
	}
	if localcopy.IsUnusable(err) {
		return readable, nil
	}
	return head, err
}
