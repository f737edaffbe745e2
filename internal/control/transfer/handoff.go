package transfer

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// caughtUpDuration is the length of a catch-up round below which requests are paused for the last one.
	caughtUpDuration = 700 * time.Millisecond
	maxCatchUpRounds = 10
	// minCatchUpGain is the fraction by which a round must be shorter than the previous one for another to follow.
	minCatchUpGain = 0.2
	// lazyMoveIdleDuration is how long a tenant must have been unused to move with sparse files.
	lazyMoveIdleDuration = 5 * time.Second
	// attachTimeout is how long the target may make no progress while requests are paused.
	attachTimeout = 5 * time.Second
	// coverTimeout and pausedCoverTimeout bound the compaction of the log before and during the pause.
	coverTimeout       = 5 * time.Second
	pausedCoverTimeout = 600 * time.Millisecond
)

// Move makes node the tenant's owner. That node catches up from the backup
// first, so the pause of requests does not depend on the database's size.
func (s *Service) Move(ctx context.Context, tenant Tenant, node string) error {
	return s.moveAndHold(ctx, tenant, node, 0)
}

// moveAndHold is Move, after which the tenant is not rebalanced for holdTime.
func (s *Service) moveAndHold(ctx context.Context, tenant Tenant, node string, holdTime time.Duration) error {
	if node == s.Config.NodeID {
		return tenant.ConfirmServing(ctx)
	}
	if _, err := s.Membership.FindNode(ctx, node); err != nil {
		return err
	}
	task := &handoff{Detachment: s.NewDetachment(tenant), tenant: tenant, node: node, holdTime: holdTime}
	err := tenant.RunMove(ctx, action.Handlers{
		lifecycle.VerifyBackup:  tenant.VerifyBackup,
		lifecycle.CopyToTarget:  task.copyToTarget,
		lifecycle.Detach:        action.ReportOutcome(task.Detach),
		lifecycle.AttachTarget:  action.ReportOutcome(task.attachTarget),
		lifecycle.CommitHandoff: task.commitHandoff,
		lifecycle.Reattach:      action.ReportOutcome(task.Reattach),
	})
	if failure.IsDamage(err) {
		tenant.GetBackup().ReportRestoreDamage(err)
	} else if err == nil {
		s.Host.RecordHandoff(tenant.ID(), task.owner.Epoch)
		task.openTarget(context.WithoutCancel(ctx))
		s.SaveVersions()
	}
	return err
}

// handoff is the owner's side of a move.
type handoff struct {
	*Detachment
	tenant   Tenant
	node     string
	holdTime time.Duration
	// owner is the ownership that the handoff commits.
	owner manifest.Ownership
	// holdsName is the state of the tenant when that commit begins.
	holdsName bool
}

func (h *handoff) copyToTarget(ctx context.Context) (lifecycle.Event, error) {
	tenant := h.tenant
	err, isCovered := tenant.PublishTail(ctx), true
	if err == nil {
		err = tenant.GetBackup().CompleteUndoSnapshots(ctx)
		if action.IsDiskRefusal(err) && !tenant.IsOpen() {
			err = nil // No view can be opened here. The files are retired, as after a failover.
		}
	}
	previousDuration := time.Duration(math.MaxInt64)
	for round := 0; err == nil && round < maxCatchUpRounds; round++ {
		isCovered = isCovered && h.coverLog(ctx, coverTimeout)
		copied, _ := tenant.GetBackup().StoredHead()
		startTime := time.Now()
		h.owner.Stream, err = cluster.Call(progress.WithSubscription(ctx), h.service.Membership, h.node, h.selectCopyMethod(ctx), tenant.ID())
		// On a slow store no round is short, so the rounds also end once another would not shorten the pause.
		duration := time.Since(startTime)
		hasConverged := duration.Seconds() > (1-minCatchUpGain)*previousDuration.Seconds()
		if duration < caughtUpDuration || hasConverged || tenant.GetLog().Head().Txid == copied.Txid {
			break
		}
		previousDuration = duration
	}
	if err == nil {
		return action.ClassifyError(nil)
	}
	return action.ClassifyVerification(fmt.Errorf("copy tenant %q to node %s: %w", tenant.GetName(), h.node, err), action.GetProtection(tenant.GetBackup().Manifest()))
}

// selectCopyMethod lets an idle tenant move before its pages do.
func (h *handoff) selectCopyMethod(ctx context.Context) peer.Method[chain.TenantID, chain.StreamID] {
	err := h.tenant.CloseIfIdle(ctx, lazyMoveIdleDuration)
	if err == nil && !h.tenant.IsOpen() {
		return prepareMethod
	}
	return copyMethod
}

// coverLog compacts the published log into verified segments, so that the new owner does not depend on packs
// whose only other copy is here. A move goes on without that, since this node keeps its log until it is covered.
func (h *handoff) coverLog(ctx context.Context, timeout time.Duration) (isCovered bool) {
	tenantBackup := h.tenant.GetBackup()
	head, _ := tenantBackup.StoredHead()
	if current := tenantBackup.Manifest(); current.IsTombstone() || current.Compacted.Txid >= head.Txid {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// If CoverLog finds damage, its repair continues after ctx has ended.
	result := make(chan error, 1)
	h.service.Tasks.Go(func(context.Context) { result <- tenantBackup.CoverLog(ctx, head.Txid) })
	var err error
	select {
	case err = <-result:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		slog.Info("a move continues with an uncompacted log", "tenant", h.tenant.GetName(), "error", err)
	}
	return err == nil
}

func (h *handoff) attachTarget(ctx context.Context) error {
	h.owner.Epoch, h.owner.Start, h.owner.ClosedTime = h.end.Epoch+1, h.end.Start, h.end.ClosedTime
	var covering sync.WaitGroup
	defer covering.Wait()
	covering.Go(func() { h.coverLog(ctx, pausedCoverTimeout) })
	attachCtx, cancel := progress.WithStallTimeout(ctx, attachTimeout)
	defer cancel()
	progress.ExpectStepDuration(attachCtx, h.service.Stream.PackLatency())
	_, err := cluster.Call(attachCtx, h.service.Membership, h.node, attachMethod, h.newJoinRequest())
	return err
}

func (h *handoff) commitHandoff(context.Context) (lifecycle.Event, error) {
	h.holdsName = h.tenant.GetState().HoldsName()
	change := &detachedChange{Detachment: h.Detachment, delegate: h.delegateHandoff, change: func(next *manifest.Manifest) error {
		ownerChange{owner: h.owner, placedUntil: h.service.computePlacedUntil(h.holdTime)}.applyTo(next)
		return nil
	}}
	result, err := change.commit()
	if h.tenant.GetBackup().Manifest().Owner == h.owner {
		return action.ClassifyError(nil) // An attempt without a response took effect.
	}
	if failure.IsDamage(err) && change.previous.Load() != nil && h.commitOverLostManifest(h.service.Tasks.Context(), change) == nil {
		return action.ClassifyError(nil)
	}
	return result, err
}
