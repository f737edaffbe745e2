package fleetjob

import (
	"context"
	"net/http"
	"net/url"

	"bilberry.dev/bilberry/internal/base/adminapi"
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
		if err != nil || applied.State != StateDoneEarlier {
			return Result{State: StateUnchanged}, err
		}
	}
	return r.requestRestore(ctx, tenant, adminapi.RestoreRequest{
		Point: adminapi.Point{Txid: applied.UndoTxid}, IdempotencyKey: journal.job.ID + undoKeySuffix, DryRun: r.IsDryRun,
	})
}

func (r *Runner) requestRestore(ctx context.Context, tenant Tenant, request adminapi.RestoreRequest) (Result, error) {
	outcome, err := callTenant[adminapi.RestoreResult](ctx, r, http.MethodPost, tenant, "/restore", url.Values{"keep_deleted": {"true"}}, request)
	result := Result{State: r.getChangeState(), Receipt: &outcome.Receipt, UndoTxid: &outcome.UndoTxid, DiscardedCommits: outcome.DiscardedCommits}
	if outcome.Repeated {
		result.State = StateDoneEarlier
	}
	return result, err
}
