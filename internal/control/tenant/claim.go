package tenant

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/transfer"
)

// promotionVerifyDelay lets a promoted standby work off its backlog before it restores the whole backup.
const promotionVerifyDelay = time.Minute

// claimTenant answers failover.ClaimMethod. The work continues if the caller stops waiting.
func (m *Manager) claimTenant(ctx context.Context, request failover.ClaimRequest) (struct{}, error) {
	if !request.IsForDormant(request.Tenant) {
		// The index is read beside the manifest. PrepareClaim reports an error.
		m.host.tasks.Go(func(ctx context.Context) { _, _ = m.host.Packs.ReadAbandonedIndex(ctx, request.Stream) })
	}
	return struct{}{}, m.host.withExecutor(request.Tenant, func(claimer *executor) error {
		return claimer.reconcile(context.WithoutCancel(ctx), request)
	})
}

// scheduleVerification checks the backup of tenant, whose claim has reused local files.
func scheduleVerification(tenant *Tenant, claim *transfer.Claim) {
	if !claim.IsPromotion() {
		tenant.getBackup().RequestVerification()
		return
	}
	tenant.host.tasks.Go(func(ctx context.Context) {
		if contextutil.Sleep(ctx, promotionVerifyDelay) && tenant.requests.getClosedError() == nil {
			tenant.getBackup().RequestVerification()
		}
	})
}
