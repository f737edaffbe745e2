package tenant

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// promotionVerifyDelay lets a promoted standby work off its backlog before it restores the whole backup.
const promotionVerifyDelay = time.Minute

// claimTenant answers cluster.ClaimMethod. The work continues if the caller stops waiting.
func (m *Manager) claimTenant(ctx context.Context, request cluster.ClaimRequest) (struct{}, error) {
	// The index is read beside the manifest. prepareClaim reports an error.
	m.host.tasks.Go(func(ctx context.Context) { _, _ = m.host.Packs.ReadAbandonedIndex(ctx, request.Stream) })
	return struct{}{}, m.host.withExecutor(request.Tenant, func(claimer *executor) error {
		return claimer.reconcile(context.WithoutCancel(ctx), request)
	})
}

// claim makes this node the owner of a tenant whose stream is abandoned.
type claim struct {
	local    *localCopy
	previous *catalog.Verified
	reader   *restore.Reader
	// owner is the ownership that the claim commits.
	owner manifest.Ownership
	// uncertainTimes has the ranges that the former stream holds for the manifest.
	uncertainTimes []clock.UncertainRange
	// wasDetached is set if the former owner stopped during a handoff, deletion or undeletion.
	wasDetached bool
}

// prepareClaim returns nil unless previous names an abandoned stream.
func prepareClaim(ctx context.Context, local *localCopy, previous *catalog.Verified) (*claim, error) {
	packs, former := local.host.Packs, previous.Manifest.Owner
	index, err := packs.ReadAbandonedIndex(ctx, former.Stream)
	if index == nil {
		return nil, err
	}
	if err := previous.Manifest.CheckUnderstood(); err != nil {
		return nil, err
	}
	if len(index.Losses) > 0 {
		if previous, err = local.applyAcceptedLoss(ctx, previous); err != nil {
			return nil, err
		}
		former = previous.Manifest.Owner
	}
	tail := stream.FindTail(former.Stream, index, local.id, former.Epoch)
	prepared := &claim{local: local, previous: previous, reader: restore.NewReader(packs, previous.Manifest, &tail)}
	prepared.wasDetached, prepared.uncertainTimes = !index.Tenants[local.id].Attached, tail.UncertainTimes
	owner := manifest.Ownership{Stream: local.host.Stream.ID(), Epoch: former.Epoch + 1, Start: previous.Manifest.Compacted}
	if !previous.Manifest.IsTombstone() {
		if owner.Start, owner.ClosedTime, err = prepared.reader.Head(ctx); err != nil {
			return nil, prepared.describeError(err)
		}
	}
	owner.ClosedTime = max(owner.ClosedTime, owner.Start.Time, index.ClosedTime, former.ClosedTime)
	prepared.owner = owner
	return prepared, nil
}

func (c *claim) describeError(err error) error {
	return fmt.Errorf("claim tenant %q from stream %s: %w", c.previous.Manifest.Name, c.previous.Manifest.Owner.Stream, err)
}

func (c *claim) copyDatabase(ctx context.Context, request cluster.ClaimRequest) (lifecycle.Event, error) {
	previous := c.previous.Manifest
	result, err := classifyCopy(c.local.copyFromBackup(ctx, c.reader, c.owner.Start), previous, c.owner.Start)
	if err == nil {
		return result, nil
	}
	if result.Kind == lifecycle.BackupDamaged {
		if request.AcceptsLossOf(previous.Owner) {
			result = lifecycle.Event{Kind: lifecycle.LossAccepted}
		}
		err = fmt.Errorf("%w; only node %[2]s may have the database: start it, "+
			"or if its disk is lost run `bilberry node accept-loss %[2]s --dry-run`",
			err, previous.Owner.Stream.Node)
	}
	return result, c.describeError(err)
}

// scheduleVerification checks the backup of tenant, whose claim has reused local files.
func (c *claim) scheduleVerification(tenant *Tenant) {
	if c.previous.Manifest.Standby != tenant.host.Config.NodeID {
		tenant.getBackup().RequestVerification()
		return
	}
	tenant.host.tasks.Go(func(ctx context.Context) {
		if contextutil.Sleep(ctx, promotionVerifyDelay) && tenant.requests.getClosedError() == nil {
			tenant.getBackup().RequestVerification()
		}
	})
}

// commitClaim returns register.ErrConflict if the manifest has changed since prepareClaim.
func (c *claim) commitClaim(ctx context.Context, hasDatabase bool) (*catalog.Verified, error) {
	owner, next := c.owner, c.previous.Manifest.Clone()
	if err := c.local.getLog().Attach(ctx, owner.Epoch, owner.Start, owner.ClosedTime); err != nil {
		return nil, err
	}
	if !hasDatabase && next.Protection() == manifest.Protected {
		next.MarkUnrepairable(owner.Start.Txid, owner.ClosedTime)
	}
	setOwner(next, owner)
	next.PlacedUntil = 0
	next.AddUncertainTimes(c.uncertainTimes)
	claimed, err := c.local.host.swapAsOwner(ctx, c.previous, next)
	if err == nil {
		slog.Info("claimed a tenant",
			"tenant", next.Name, "tenant_id", next.Tenant, "from_stream", c.previous.Manifest.Owner.Stream, "txid", owner.Start.Txid)
	}
	return claimed, err
}
