package fork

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
func (s *Service) SendDamageReport(ctx context.Context, tenant chain.TenantID, keys []string) error {
	return s.sendDamageReport(ctx, damageReport{tenant, keys})
}

func (s *Service) sendDamageReport(ctx context.Context, report damageReport) error {
	ctx, cancel := context.WithTimeout(ctx, ancestorCallTimeout)
	defer cancel()
	current, err := catalog.ReadManifest(ctx, s.Owners.Store, report.Tenant)
	if err != nil || (current.Manifest.IsTombstone() && len(current.Manifest.Pins) == 0) {
		return err
	}
	_, err = cluster.CallOwner(ctx, s.Owners.Membership, current.Manifest, reportObjectsMethod, report)
	return err
}

// ReportDamage is a restore.DamageHandler for a fork or reset that reads the backup of the tenant source.
func (s *Service) ReportDamage(ctx context.Context, source chain.TenantID, err error, bypassed ...manifest.Damage) {
	report := damageReport{Tenant: source}
	if failure.IsDamage(err) {
		report.Keys = append(report.Keys, failure.From(err).Key)
	}
	for _, damage := range bypassed {
		report.Keys = append(report.Keys, damage.Key)
	}
	if err := s.sendDamageReport(context.WithoutCancel(ctx), report); repair.MustRepeatReport(err) {
		slog.Warn("damage is not reported to its tenant yet", "tenant_id", source, "error", err)
		s.Tasks.Go(func(ctx context.Context) { s.repeatDamageReport(ctx, report) })
	}
}

// repeatDamageReport sends report until its tenant has it or ctx ends, unless another call does so.
func (s *Service) repeatDamageReport(ctx context.Context, report damageReport) {
	key := fmt.Sprint(report)
	if _, isRepeated := s.repeatedReports.LoadOrStore(key, nil); isRepeated {
		return
	}
	defer s.repeatedReports.Delete(key)
	for delay := time.Second; contextutil.Sleep(ctx, delay); delay = min(2*delay, maxReportRetryDelay) {
		if !repair.MustRepeatReport(s.sendDamageReport(ctx, report)) {
			return
		}
	}
}

// NewDamageHandler returns a handler that passes its first call to ReportDamage, in the background.
func (s *Service) NewDamageHandler(source chain.TenantID) restore.DamageHandler {
	var once sync.Once
	return func(err error, bypassed ...manifest.Damage) {
		once.Do(func() {
			s.Tasks.Go(func(ctx context.Context) { s.ReportDamage(ctx, source, err, bypassed...) })
		})
	}
}

func (load Loader) handleDamageReport(ctx context.Context, report damageReport) (struct{}, error) {
	tenant, err := load(ctx, report.Tenant)
	if err == nil {
		err = tenant.GetBackup().HandleDamageReport(ctx, report.Keys)
	}
	return struct{}{}, err
}
