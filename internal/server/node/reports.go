package node

import (
	"context"
	"sync"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/audit"
	"bilberry.dev/bilberry/internal/control/usage"
	"bilberry.dev/bilberry/internal/control/verificationlog"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// startReports starts the logs of usage and of verifications. stop follows the node's last request and job.
func (n *node) startReports(ctx context.Context, stopping <-chan struct{}) (stop func()) {
	options := audit.Options{
		Retention: n.config.AuditRetention, Node: backend{n}, Config: n.config, FS: n.files, Clock: n.clock.Now, Membership: n.membership,
	}
	n.verifications = verificationlog.Start(options)
	n.usage = usage.Start(options, func() []*usage.Account {
		if manager := n.lastTenants.Load(); manager != nil {
			return manager.ListUsageAccounts()
		}
		return nil
	})
	checkpoints := task.NewGroup(ctx)
	checkpoints.Go(n.usage.Run)
	// These uploads run beside the seal of the log, so a store that holds that up does not delay the stop again.
	for _, flush := range []func(context.Context) error{n.usage.Flush, n.verifications.Flush} {
		checkpoints.Go(func(ctx context.Context) {
			select {
			case <-stopping:
				_ = flush(ctx) // Close repeats it.
			case <-ctx.Done():
			}
		})
	}
	return func() {
		checkpoints.Close()
		var closing sync.WaitGroup
		closing.Go(n.verifications.Close)
		closing.Go(n.usage.Close)
		closing.Wait()
	}
}

// reportDormantSizes follows each scheduled restore of a dormant tenant, which has no owner to report its sizes.
func (n *node) reportDormantSizes(m *manifest.Manifest) {
	n.usage.OpenAccount(dormantSubject{m, n.store}).MarkChanged()
}

// dormantSubject implements usage.Subject.
type dormantSubject struct {
	manifest *manifest.Manifest
	store    objectstore.Store
}

func (s dormantSubject) GetManifest() *manifest.Manifest { return s.manifest }

func (s dormantSubject) MeasureSizes(ctx context.Context) (adminapi.UsageSizes, error) {
	byteCount, err := new(backup.SizeMeasurer).MeasureStoredBytes(ctx, s.store, s.manifest)
	return adminapi.UsageSizes{BackupBytes: byteCount, Deleted: true}, err
}

func (b backend) ReadUsage(ctx context.Context, query adminapi.UsageQuery, cursor string, limit int) (adminapi.UsageReport, error) {
	return b.usage.ReadReport(ctx, query, cursor, limit)
}

func (b backend) ReadVerifications(
	ctx context.Context, query adminapi.VerificationQuery, cursor string, limit int,
) (adminapi.VerificationPage, error) {
	return b.verifications.ReadPage(ctx, query, cursor, limit)
}

// Verify returns once the records of its checks are durable.
func (t apiTenant) Verify(ctx context.Context, request adminapi.VerifyRequest) (adminapi.VerifyResult, error) {
	defer t.node.verifications.WaitForRecords()
	return t.Tenant.Verify(ctx, request)
}
