package tenant

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/dormancy"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// dormancyChecksPerDelay is how often in each dormant_after an unused tenant calls mayBecomeDormant.
const dormancyChecksPerDelay = 12

// dormancyTimer measures for how long a deleted tenant has been unused.
type dormancyTimer struct {
	mutex sync.Mutex
	// timer is nil unless the tenant is deleted and loaded. It has fired while an attempt runs.
	timer     *time.Timer
	usedAt    time.Time
	isStopped bool
}

func (d *dormancyTimer) recordUse() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.usedAt = time.Now()
}

func (d *dormancyTimer) measureUnusedDuration() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Since(d.usedAt)
}

func (d *dormancyTimer) stop() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isStopped = true; d.timer != nil {
		d.timer.Stop()
	}
}

// scheduleDormancy follows each change of the tenant's state.
func (t *Tenant) scheduleDormancy() {
	isDeleted, d := t.executor.GetState().Existence == lifecycle.Deleted, &t.dormancy
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !isDeleted && d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
	if !isDeleted || d.timer != nil || d.isStopped {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(t.host.Config.DormantAfter, func() {
		t.host.tasks.Go(func(ctx context.Context) {
			delay := t.attemptDormancy(ctx)
			d.mutex.Lock()
			defer d.mutex.Unlock()
			if d.timer == timer && !d.isStopped {
				timer.Reset(delay)
			}
		})
	})
	d.timer, d.usedAt = timer, time.Now()
}

// attemptDormancy returns the delay before the next attempt, which a tenant that is still loaded needs.
func (t *Tenant) attemptDormancy(ctx context.Context) time.Duration {
	delay := t.host.Config.DormantAfter
	if remainder := delay - t.dormancy.measureUnusedDuration(); remainder > 0 {
		return remainder
	}
	if !t.mayBecomeDormant() {
		return max(delay/dormancyChecksPerDelay, time.Second)
	}
	err := t.makeDormant(ctx)
	if err != nil && failure.CodeOf(err) != failure.Conflict && t.requests.getClosedError() == nil {
		slog.Warn("a deleted tenant stays loaded, and becomes dormant later", "tenant", t.name, "error", err)
	}
	return max(delay, time.Second)
}

func (t *Tenant) mayBecomeDormant() bool {
	state := t.executor.GetState()
	return t.host.Membership.FormatGate.Allows(formatgate.RecordFormat) && state.Existence == lifecycle.Deleted &&
		state.Task == lifecycle.NoTask && eviction{t}.isBackupComplete() &&
		t.getBackup().MayBecomeDormant(t.getBackup().Manifest())
}

func (t *Tenant) makeDormant(ctx context.Context) error {
	proved, err := t.proveBackup(ctx)
	if proved == nil {
		return err
	}
	if unpublished, err := t.publishUncertainTimes(ctx); err != nil || len(unpublished) > 0 {
		return err
	}
	return t.host.transfers.MakeDormant(ctx, transferSource{t}, proved, func() error {
		if t.dormancy.measureUnusedDuration() < t.host.Config.DormantAfter {
			return failure.Errorf(failure.Conflict, "tenant %q has received a request", t.name)
		}
		return nil
	})
}

// proveBackup compacts the log and reads every object, while the files can still repair one.
// It returns the manifest of those objects, or nil if the tenant needs its owner.
func (t *Tenant) proveBackup(ctx context.Context) (*manifest.Manifest, error) {
	if err := t.host.readBacks.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.host.readBacks.Release(1)
	if _, err := t.verifyBackup(ctx); err != nil || !t.mayBecomeDormant() {
		return nil, err
	}
	proved := t.getBackup().Manifest()
	findings, err := t.host.Backups.CheckCompacted(ctx, proved, backup.CheckEveryByte)
	if len(findings) > 0 {
		return nil, t.getBackup().HandleDamageReport(ctx, slices.Sorted(maps.Keys(findings)))
	} else if err != nil {
		return nil, err
	}
	return proved, nil
}

// auditDormantTenants audits and expires this node's share of the dormant tenants until ctx ends.
func (h *host) auditDormantTenants(ctx context.Context) {
	auditor := &dormancy.Auditor{
		Store: h.Store, Clock: h.Clock, Backups: h.Backups, Membership: h.Membership,
		LoadTenant: func(ctx context.Context, current *manifest.Manifest, damagedKeys []string) error {
			err := h.forks.SendDamageReport(ctx, current.Tenant, damagedKeys)
			if owner := current.Owner.Stream; err != nil && owner != (chain.StreamID{}) {
				// A delayed claim may have named a stream after its failover. The next attempt reports any error.
				_ = h.Reassigner.ReassignTenant(ctx, failover.ClaimRequest{Tenant: current.Tenant, Stream: owner})
			}
			return err
		},
	}
	auditor.Run(ctx)
}
