package fleetjob

import (
	"context"
	"net/http"
	"net/url"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

const undoKeySuffix = "-undo"

func (r *Runner) restoreTenant(ctx context.Context, journal *Journal, tenant Tenant) (Result, error) {
	return r.requestRestore(ctx, tenant, adminapi.RestoreRequest{Point: journal.job.Point, IdempotencyKey: journal.job.ID, DryRun: r.IsDryRun})
}

// undoRestore asks the owner about a restore whose result is not in the journal, since only its reply may be lost.
func (r *Runner) undoRestore(ctx context.Context, journal *Journal, tenant Tenant) (Result, error) {
	applied, isRecorded := journal.findResult(stepApplied, tenant)
	if !isRecorded {
		var err error
		applied, err = r.requestRestore(ctx, tenant, adminapi.RestoreRequest{IdempotencyKey: journal.job.ID, DryRun: true})
		// A node looks for the key before it refuses a read-only tenant.
		if failure.CodeOf(err) == failure.Conflict && r.isReadOnly(ctx, tenant) {
			return Result{State: StateUnchanged}, nil
		}
		if err != nil || applied.State != StateDoneEarlier {
			return Result{State: StateUnchanged}, err
		}
	}
	return r.requestRestore(ctx, tenant, adminapi.RestoreRequest{
		Point: adminapi.Point{Txid: applied.UndoTxid}, IdempotencyKey: journal.job.ID + undoKeySuffix, DryRun: r.IsDryRun,
	})
}

// isReadOnly reports whether the status of tenant shows that it follows a file or that its writes are blocked.
func (r *Runner) isReadOnly(ctx context.Context, tenant Tenant) bool {
	status, err := retryCall(ctx, r, func(cluster *client.Client) (adminapi.TenantStatus, error) {
		return cluster.GetStatus(ctx, tenant.Name)
	})
	blocksWrites := status.Settings.BlockWrites != nil && *status.Settings.BlockWrites
	return err == nil && status.ID == tenant.ID && (status.Source != nil || blocksWrites)
}

func (r *Runner) requestRestore(ctx context.Context, tenant Tenant, request adminapi.RestoreRequest) (Result, error) {
	outcome, err := callTenant[adminapi.RestoreResult](ctx, r, http.MethodPost, tenant, "/restore", url.Values{"keep_deleted": {"true"}}, request)
	result := Result{State: r.getChangeState(), Receipt: &outcome.Receipt, UndoTxid: &outcome.UndoTxid, DiscardedCommits: outcome.DiscardedCommits}
	if outcome.Repeated {
		result.State = StateDoneEarlier
	}
	return result, err
}
