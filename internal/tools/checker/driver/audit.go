package driver

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

const auditConcurrency = 8

// Audit makes the requests that let the judge explain every txid and timestamp
// answer. The load must have stopped.
func (d *Driver) Audit(ctx context.Context) error {
	start := d.Recorder.ReadClock()
	d.excludeUnreadyNodes(ctx)
	if err := visitConcurrently(d.failedForks, func(name string) error { return d.adoptFork(ctx, name) }); err != nil {
		return err
	}
	if err := visitConcurrently(append(d.listTenants(), d.expiring), func(t *tenant) error { return d.auditTenant(ctx, t) }); err != nil {
		return err
	}
	d.Recorder.Record(&history.Event{Kind: history.KindAudit, Start: start})
	return nil
}

// explainPublishedTxids restores the txids that no reply explains. It precedes damage,
// because the judge has no expected content after such a txid that can no longer be restored.
func (d *Driver) explainPublishedTxids(ctx context.Context) error {
	return visitConcurrently(d.listTenants(), func(t *tenant) error {
		return d.requireAnswers(ctx, t, d.restorePoint, t.takeUnexplainedPoints()...)
	})
}

// adoptFork adds the tenant name if its unacknowledged fork took effect.
func (d *Driver) adoptFork(ctx context.Context, name string) error {
	return d.WaitUntil(ctx, name, "an unacknowledged fork is usable or absent", func() error {
		event := d.listGenerations(ctx, &tenant{name: name})
		if event.GetErrorCode() == history.CodeTenantNotFound {
			return nil
		}
		if len(event.Reply.Generations) > 0 {
			d.addTenant(name, event.Reply.Generations[0].BaseTxid)
		}
		return getError(event)
	})
}

func (d *Driver) auditTenant(ctx context.Context, t *tenant) error {
	if t == d.expiring {
		return d.auditExpiringTenant(ctx)
	}
	resolve := d.restorePoint
	if !t.isDeleted.Load() {
		if err := d.auditLiveTenant(ctx, t); err != nil {
			return err
		}
		resolve = d.resolvePoint
	}
	// Restoring the latest point raises commitTxid to a deleted tenant's last txid.
	points := append(t.listMarkPoints(), history.Point{}, newTxidPoint(t.commitTxid))
	for _, target := range d.damagedTargets {
		if target.tenant == t {
			points = append(points, target.point)
		}
	}
	if err := d.requireAnswers(ctx, t, d.restorePoint, points...); err != nil {
		return err
	}
	if err := d.requireAnswers(ctx, t, d.restorePoint, t.listUnacknowledgedPoints()...); err != nil {
		return err
	}
	return d.requireAnswers(ctx, t, resolve, t.listAnswerSuccessors()...)
}

func (d *Driver) auditLiveTenant(ctx context.Context, t *tenant) error {
	restoreLatest := func(ctx context.Context, t *tenant) *history.Event { return d.restorePoint(ctx, t, history.Point{}) }
	readLatestAsPast := func(ctx context.Context, t *tenant) *history.Event {
		return d.sendPastRead(ctx, t, newTxidPoint(t.commitTxid))
	}
	err := d.requireRequests(ctx, t, d.sendWrite, d.verifyTenant, d.syncTenant, d.exportTenant, restoreLatest, readLatestAsPast,
		d.compactTenant, d.listGenerations, d.listOwnCommits)
	if err != nil {
		return err
	}
	return d.WaitUntil(ctx, t.name, "the tenant is protected and has its snapshot", func() error {
		event := d.getStatus(ctx, t)
		if status := event.Reply.Status; event.IsAcknowledged() && (!status.Protected || status.SnapshotPendingSince != nil) {
			return fmt.Errorf("protected is %t and snapshot_pending_since is %v", status.Protected, status.SnapshotPendingSince)
		}
		return getError(event)
	})
}

// requireAnswers repeats the request for each point until it succeeds or names a damaged object.
func (d *Driver) requireAnswers(ctx context.Context, t *tenant, send pointRequest, points ...history.Point) error {
	return visitConcurrently(points, func(point history.Point) error {
		d.auditSlots <- struct{}{}
		defer func() { <-d.auditSlots }()
		return d.WaitUntil(ctx, t.name, "a committed point is restored or reported as damaged", func() error {
			event := send(ctx, t, point)
			if code := event.GetErrorCode(); code == history.CodeObjectMissing || code == history.CodeObjectCorrupt {
				return nil
			}
			return getError(event)
		})
	})
}
