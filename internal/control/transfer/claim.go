package transfer

import (
	"context"
	"fmt"
	"log/slog"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// Claim makes this node the owner of a tenant whose stream is abandoned.
type Claim struct {
	target   *Target
	previous *catalog.Verified
	reader   *restore.Reader
	ownerChange
	// WasDetached is set if the former owner stopped during a handoff, deletion or undeletion.
	WasDetached bool
}

// PrepareClaim returns nil unless previous names an abandoned stream.
func (t *Target) PrepareClaim(ctx context.Context, previous *catalog.Verified) (*Claim, error) {
	packs, former := t.service.Packs, previous.Manifest.Owner
	index, err := packs.ReadAbandonedIndex(ctx, former.Stream)
	if index == nil {
		return nil, err
	}
	if err := previous.Manifest.CheckNoUnknownFields(); err != nil {
		return nil, err
	}
	if len(index.Losses) > 0 {
		if previous, err = t.applyAcceptedLoss(ctx, previous); err != nil {
			return nil, err
		}
		former = previous.Manifest.Owner
	}
	tail := stream.FindTail(former.Stream, index, t.id, former.Epoch)
	prepared := &Claim{target: t, previous: previous, reader: restore.NewReader(packs, previous.Manifest, &tail)}
	prepared.WasDetached, prepared.uncertainTimes = !index.Tenants[t.id].Attached, tail.UncertainTimes
	owner := manifest.Ownership{Stream: t.service.Stream.ID(), Epoch: former.Epoch + 1, Start: previous.Manifest.Compacted}
	if !previous.Manifest.IsTombstone() {
		if owner.Start, owner.ClosedTime, err = prepared.reader.Head(ctx); err != nil {
			return nil, prepared.describeError(err)
		}
	}
	owner.ClosedTime = max(owner.ClosedTime, owner.Start.Time, index.ClosedTime, former.ClosedTime)
	prepared.owner = owner
	return prepared, nil
}

func (c *Claim) describeError(err error) error {
	return fmt.Errorf("claim tenant %q from stream %s: %w", c.previous.Manifest.Name, c.previous.Manifest.Owner.Stream, err)
}

// CopyDatabase performs lifecycle.CopyDatabase.
func (c *Claim) CopyDatabase(ctx context.Context, request failover.ClaimRequest) (lifecycle.Event, error) {
	previous := c.previous.Manifest
	result, err := classifyCopy(c.target.copyFromBackup(ctx, c.reader, c.owner.Start), previous, c.owner.Start)
	if err == nil {
		return result, nil
	}
	if result.Kind == lifecycle.BackupDamaged {
		if request.AcceptsLossOf(previous.Owner) {
			result = lifecycle.Event{Kind: lifecycle.LossAccepted}
		} else if c.isOwnInterruptedSwitch() {
			// As after any switch, the collector keeps the replaced state until the store has it.
			if err := c.target.files.RetireFiles(); err != nil {
				return action.ClassifyError(c.describeError(err))
			}
			result = lifecycle.Event{Kind: lifecycle.LossAccepted}
		}
		err = fmt.Errorf("%w; only node %[2]s may have the database: start it, "+
			"or if its disk is lost run `bilberry node accept-loss %[2]s --dry-run`",
			err, previous.Owner.Stream.Node)
	}
	return result, c.describeError(err)
}

// isOwnInterruptedSwitch reports whether this node has committed a switch as the tenant's last txid, and still has files.
// If those do not lead to that txid, it has stopped before it had the new state, so no other disk is worth waiting for.
func (c *Claim) isOwnInterruptedSwitch() bool {
	previous, headTxid := c.previous.Manifest, c.owner.Start.Txid
	_, isSwitch := previous.FindRewind(headTxid-1, headTxid)
	return isSwitch && previous.Owner.Stream.Node == c.target.service.Config.NodeID && c.target.files.HasData()
}

// JoinStream performs lifecycle.JoinStream.
func (c *Claim) JoinStream(ctx context.Context) error { return c.target.joinStream(ctx, c.owner) }

// CommitClaim returns register.ErrConflict if the manifest has changed since PrepareClaim.
func (c *Claim) CommitClaim(ctx context.Context, hasDatabase bool) (*catalog.Verified, error) {
	owner, next := c.owner, c.previous.Manifest.Clone()
	if !hasDatabase && next.Protection() == manifest.Protected {
		next.MarkUnrepairable(owner.Start.Txid, owner.ClosedTime)
	}
	c.applyTo(next)
	claimed, err := c.target.service.SwapAsOwner(ctx, c.previous, next)
	if err == nil {
		slog.Info("claimed a tenant",
			"tenant", next.Name, "tenant_id", next.Tenant, "from_stream", c.previous.Manifest.Owner.Stream, "txid", owner.Start.Txid)
	}
	return claimed, err
}

// IsPromotion reports whether this node was the standby of the former owner.
func (c *Claim) IsPromotion() bool {
	return c.previous.Manifest.Standby == c.target.service.Config.NodeID
}
