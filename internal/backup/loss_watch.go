package backup

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
)

// A recursive deletion of the bucket removes the stream index long before it reaches a given tenant, so one audit at
// that moment finds nothing. After such a loss every tenant is audited again and again, at growing intervals.

const (
	minLossAuditInterval = 5 * time.Second
	// lossAuditIntervalPerTenant bounds the request rate of a node with many tenants.
	lossAuditIntervalPerTenant = 50 * time.Millisecond
	// lossAgeDivisor makes the interval a fraction of the time since the last damage was found.
	lossAgeDivisor = 8

	manifestRewriteTimeout       = time.Minute
	manifestRewriteRetryInterval = time.Second
	manifestRewriteConcurrency   = 32
)

// RewriteLostManifests must precede the end of an epoch that has lost objects, because a manifest may remain only in memory.
// It gives up after manifestRewriteTimeout.
func (s *Service) RewriteLostManifests(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, manifestRewriteTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(manifestRewriteConcurrency)
	for _, tenant := range s.listTenants() {
		group.Go(func() error {
			for {
				err := tenant.committer.ConfirmOwnership(ctx)
				if err == nil || failure.CodeOf(err) == failure.NotOwner {
					return nil
				}
				if !contextutil.Sleep(ctx, manifestRewriteRetryInterval) {
					return err
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		slog.Warn("the stream epoch ends before every manifest is checked", "error", err)
	}
}

// watchForFurtherLoss repeats the audits after each NotifyIndexLost, until ctx ends.
func (s *Service) watchForFurtherLoss(ctx context.Context) {
	for contextutil.WaitForEvent(ctx, s.indexLost) {
		s.repeatAudits(ctx)
	}
}

// repeatAudits returns once its interval has grown to that of the regular audit.
func (s *Service) repeatAudits(ctx context.Context) {
	damagedObjects := &s.resources.Counters.DamagedObjects
	for lastLoss, lastCount := time.Now(), damagedObjects.Load(); ; {
		if count := damagedObjects.Load(); count != lastCount {
			lastLoss, lastCount = time.Now(), count
		}
		interval := max(minLossAuditInterval, time.Since(lastLoss)/lossAgeDivisor,
			time.Duration(len(s.listTenants()))*lossAuditIntervalPerTenant)
		if interval >= s.schedule.Audit {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-s.indexLost:
			lastLoss = time.Now()
		case <-time.After(interval):
			for _, tenant := range s.listTenants() {
				tenant.planner.Request(jobAudit)
			}
		}
	}
}
