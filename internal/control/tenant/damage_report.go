package tenant

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/backup/repair"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// This file has both sides of the call that tells a tenant of damage that another has met.

const maxReportRetryDelay = 15 * time.Second

type damageReport struct {
	Tenant chain.TenantID
	Keys   []string
}

// SendDamageReport implements repair.ReportSender.
func (s source) SendDamageReport(ctx context.Context, tenant chain.TenantID, keys []string) error {
	return sendDamageReport(ctx, s.host, damageReport{tenant, keys})
}

func sendDamageReport(ctx context.Context, shared *host, report damageReport) error {
	ctx, cancel := context.WithTimeout(ctx, ancestorCallTimeout)
	defer cancel()
	current, err := catalog.ReadManifest(ctx, shared.Store, report.Tenant)
	if err != nil || (current.Manifest.IsTombstone() && len(current.Manifest.Pins) == 0) {
		return err
	}
	_, err = cluster.Call(ctx, shared.Membership, current.Manifest.Owner.Stream.Node, reportObjectsMethod, report)
	return err
}

// reportSourceDamage is a restore.DamageHandler for a fork or reset that reads the backup of the tenant source.
func reportSourceDamage(ctx context.Context, shared *host, source chain.TenantID, err error, bypassed ...manifest.Damage) {
	report := damageReport{Tenant: source}
	if failure.IsDamage(err) {
		report.Keys = append(report.Keys, failure.From(err).Key)
	}
	for _, damage := range bypassed {
		report.Keys = append(report.Keys, damage.Key)
	}
	if err := sendDamageReport(context.WithoutCancel(ctx), shared, report); repair.MustRepeatReport(err) {
		slog.Warn("damage is not reported to its tenant yet", "tenant_id", source, "error", err)
		shared.tasks.Go(func(ctx context.Context) { repeatDamageReport(ctx, shared, report) })
	}
}

// repeatDamageReport sends report until its tenant has it or ctx ends, unless another call does so.
func repeatDamageReport(ctx context.Context, shared *host, report damageReport) {
	key := fmt.Sprint(report)
	if _, isRepeated := shared.repeatedReports.LoadOrStore(key, nil); isRepeated {
		return
	}
	defer shared.repeatedReports.Delete(key)
	for delay := time.Second; contextutil.Sleep(ctx, delay); delay = min(2*delay, maxReportRetryDelay) {
		if !repair.MustRepeatReport(sendDamageReport(ctx, shared, report)) {
			return
		}
	}
}

// newSourceDamageHandler returns a handler that passes its first call to reportSourceDamage, in the background.
func newSourceDamageHandler(shared *host, source chain.TenantID) restore.DamageHandler {
	var once sync.Once
	return func(err error, bypassed ...manifest.Damage) {
		once.Do(func() {
			shared.tasks.Go(func(ctx context.Context) { reportSourceDamage(ctx, shared, source, err, bypassed...) })
		})
	}
}

// reportReadDamage is a restore.DamageHandler for a read of t's own backup. Such a read can outlast a move,
// and so can the confirmation of its report. The report then goes to the current owner.
func (t *Tenant) reportReadDamage(err error, bypassed ...manifest.Damage) {
	forwardIfClosed := func(ctx context.Context) bool {
		isClosed := t.requests.getClosedError() != nil
		if isClosed && ctx.Err() == nil {
			reportSourceDamage(ctx, t.host, t.id, err, bypassed...)
		}
		return isClosed
	}
	if forwardIfClosed(t.host.tasks.Context()) {
		return
	}
	t.getBackup().ReportRestoreDamage(err, bypassed...)
	t.host.tasks.Go(func(ctx context.Context) {
		if t.getBackup().HandleDamageReport(ctx, nil) != nil && t.requests.waitUntilOpen(ctx) != nil {
			forwardIfClosed(ctx)
		}
	})
}

func (m *Manager) handleDamageReport(ctx context.Context, report damageReport) (struct{}, error) {
	tenant, err := m.Load(ctx, report.Tenant)
	if err == nil {
		err = tenant.getBackup().HandleDamageReport(ctx, report.Keys)
	}
	return struct{}{}, err
}
