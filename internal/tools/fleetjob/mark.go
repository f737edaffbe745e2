package fleetjob

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

// createMark fixes the txid first, because only the creation of a mark at a txid is idempotent.
func (r *Runner) createMark(ctx context.Context, journal *Journal, tenant Tenant) (Result, error) {
	planned, isPlanned := journal.findResult(stepMarkPlanned, tenant)
	if !isPlanned {
		planned, isPlanned = journal.findResult(stepMarkFound, tenant)
	}
	if !isPlanned {
		var err error
		if planned, err = r.planMark(ctx, journal, tenant); err != nil {
			return planned, err
		}
	}
	result := Result{State: r.getChangeState(), Receipt: planned.Receipt}
	request := adminapi.MarkRequest{
		Name: journal.job.MarkName, Point: adminapi.Point{Txid: &planned.Receipt.Txid}, ExpiresIn: journal.job.ExpiresIn, DryRun: r.IsDryRun,
	}
	_, err := callTenant[adminapi.Mark](ctx, r, http.MethodPost, tenant, "/marks", url.Values{}, request)
	return result, err
}

func (r *Runner) planMark(ctx context.Context, journal *Journal, tenant Tenant) (Result, error) {
	query, point := url.Values{}, journal.job.Point
	if point.Timestamp != nil {
		query.Set("timestamp", point.Timestamp.Format(time.RFC3339Nano))
	} else if point.Mark != "" {
		query.Set("mark", point.Mark)
	}
	receipt, err := callTenant[adminapi.Receipt](ctx, r, http.MethodGet, tenant, "/point", query, nil)
	if err != nil {
		return Result{}, err
	}
	existing, err := r.findMark(ctx, tenant, journal.job.MarkName)
	planned, plannedStep := Result{Tenant: tenant, State: StatePlanned, Receipt: &receipt}, stepMarkPlanned
	if existing != nil {
		if plannedStep = stepMarkFound; existing.Receipt.Txid != receipt.Txid {
			err = failure.Errorf(failure.Conflict, "tenant %q already has the mark %q at txid %d, expected txid %d or another name",
				tenant.Name, existing.Name, existing.Receipt.Txid, receipt.Txid)
		}
	}
	if err != nil || r.IsDryRun {
		return planned, err
	}
	return planned, journal.record(plannedStep, planned)
}

// findMark returns nil if tenant has no mark with name.
func (r *Runner) findMark(ctx context.Context, tenant Tenant, name string) (*adminapi.Mark, error) {
	list, err := callTenant[adminapi.MarkList](ctx, r, http.MethodGet, tenant, "/marks", url.Values{}, nil)
	for _, mark := range list.Marks {
		if mark.Name == name {
			return &mark, nil
		}
	}
	return nil, err
}

// deleteMark spares a mark that preceded the job, or that has since been made for another txid.
func (r *Runner) deleteMark(ctx context.Context, journal *Journal, tenant Tenant) (Result, error) {
	planned, isPlanned := journal.findResult(stepMarkPlanned, tenant)
	if !isPlanned {
		return Result{State: StateUnchanged}, nil
	}
	mark, err := r.findMark(ctx, tenant, journal.job.MarkName)
	if mark == nil || mark.Receipt.Txid != planned.Receipt.Txid {
		return Result{State: StateUnchanged}, err
	}
	if !r.IsDryRun {
		_, err = callTenant[adminapi.Mark](ctx, r, http.MethodDelete, tenant, "/marks/"+mark.Name, url.Values{}, nil)
	}
	if failure.CodeOf(err) == failure.NotFound {
		err = nil // The reply to an earlier attempt was lost.
	}
	return Result{State: r.getChangeState(), Receipt: planned.Receipt}, err
}
