package fleetjob

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

const maxRetryInterval = 2 * time.Second

// Runner applies or undoes a job.
type Runner struct {
	// Connect returns a client of the cluster. It is called again after a node has failed.
	Connect func() (*client.Client, error)
	// Concurrency is the number of tenants in progress.
	Concurrency int
	// RetryTimeout bounds the repetitions of one call. The run stops once no call has had a final answer for as long.
	RetryTimeout time.Duration
	// IsDryRun changes neither a tenant nor the journal.
	IsDryRun bool
	// OnProgress is called, concurrently, after each tenant.
	OnProgress func(finishedCount, tenantCount int)

	cluster atomic.Pointer[client.Client]
	// answerCount counts the calls that had a final answer.
	answerCount atomic.Int64
}

// errUnreachable stops a run.
var errUnreachable = errors.New("the cluster has completed no call")

// tenantStep does the work of a run for one tenant.
type tenantStep func(*Runner, context.Context, *Journal, Tenant) (Result, error)

// Apply does what the job of journal has left to do. A tenant's failure is in its Result, and a later call repeats it.
func (r *Runner) Apply(ctx context.Context, journal *Journal) (Report, error) {
	if _, isUndone := journal.findResult(stepUndoStarted, Tenant{}); isUndone {
		return Report{}, failure.Errorf(failure.Conflict, "the undo of the journal %s has begun; use a new journal for a new run", journal.path)
	}
	if journal.job.Kind == KindMark {
		return r.runStep(ctx, journal, stepApplied, (*Runner).createMark), nil
	}
	return r.runStep(ctx, journal, stepApplied, (*Runner).restoreTenant), nil
}

// Undo reverses whatever the job of journal has done, recorded or not.
func (r *Runner) Undo(ctx context.Context, journal *Journal) (Report, error) {
	if _, hasStarted := journal.findResult(stepUndoStarted, Tenant{}); !hasStarted && !r.IsDryRun {
		if err := journal.record(stepUndoStarted, Result{}); err != nil {
			return Report{}, err
		}
	}
	if journal.job.Kind == KindMark {
		return r.runStep(ctx, journal, stepUndone, (*Runner).deleteMark), nil
	}
	return r.runStep(ctx, journal, stepUndone, (*Runner).undoRestore), nil
}

// runStep calls work for each tenant that has no entry of the step finished.
func (r *Runner) runStep(ctx context.Context, journal *Journal, finished step, work tenantStep) Report {
	tenants := journal.job.Tenants
	report := Report{
		Kind: journal.job.Kind, IsUndo: finished == stepUndone, DryRun: r.IsDryRun, Journal: journal.path,
		StateCounts: map[State]int{}, Tenants: make([]Result, len(tenants)),
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var finishedCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(r.Concurrency)
	for index, tenant := range tenants {
		group.Go(func() error {
			result, err := r.finishTenant(ctx, journal, finished, work, tenant)
			if errors.Is(err, errJournal) || errors.Is(err, errUnreachable) || failure.CodeOf(err) == failure.Unauthorized {
				stop(err)
			}
			if err != nil {
				result = Result{Tenant: tenant, State: StateFailed, Error: failure.From(err)}
			}
			report.Tenants[index] = result
			r.OnProgress(int(finishedCount.Add(1)), len(tenants))
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	for _, result := range report.Tenants {
		report.StateCounts[result.State]++
	}
	report.DiscardedCommitCount = sumDiscardedCommits(report.Tenants)
	return report
}

func sumDiscardedCommits(results []Result) *uint64 {
	var sum uint64
	for _, result := range results {
		if result.DiscardedCommitCount != nil {
			sum += *result.DiscardedCommitCount
		} else if result.UndoTxid != nil {
			return nil
		}
	}
	return &sum
}

func (r *Runner) finishTenant(ctx context.Context, journal *Journal, finished step, work tenantStep, tenant Tenant) (Result, error) {
	if result, isFinished := journal.findResult(finished, tenant); isFinished {
		result.State = StateDoneEarlier
		return result, nil
	}
	if ctx.Err() != nil {
		return Result{}, fmt.Errorf("the run stopped before this tenant: %w", context.Cause(ctx))
	}
	result, err := work(r, ctx, journal, tenant)
	if result.Tenant = tenant; err == nil && !r.IsDryRun && result.State != StateUnchanged {
		err = journal.record(finished, result)
	}
	return result, err
}

// getChangeState returns the state of a tenant for which the run has work.
func (r *Runner) getChangeState() State {
	if r.IsDryRun {
		return StatePlanned
	}
	return StateDone
}

func isTransient(err error) bool {
	code := failure.CodeOf(err)
	return code == failure.Unavailable || code == failure.OutcomeUnknown || code == failure.RateLimited || code == failure.BacklogFull
}

// retryCall repeats call, which must be idempotent, while a node or a reply is lost, or the node is overloaded.
func retryCall[Value any](ctx context.Context, r *Runner, call func(*client.Client) (Value, error)) (Value, error) {
	intervals, answerCount := backoff.NewExponentialBackOff(), r.answerCount.Load()
	intervals.InitialInterval, intervals.MaxInterval = maxRetryInterval/20, maxRetryInterval
	value, err := backoff.Retry(ctx, func() (value Value, err error) {
		cluster := r.cluster.Load()
		if cluster == nil {
			if cluster, err = r.Connect(); err != nil {
				return value, backoff.Permanent(err)
			}
			r.cluster.Store(cluster)
		}
		if value, err = call(cluster); !isTransient(err) {
			r.answerCount.Add(1)
			return value, backoff.Permanent(err)
		}
		if errors.Is(err, client.ErrNotSent) {
			r.cluster.CompareAndSwap(cluster, nil)
		}
		return value, err
	}, backoff.WithBackOff(intervals), backoff.WithMaxElapsedTime(r.RetryTimeout))
	if isTransient(err) && r.answerCount.Load() == answerCount {
		err = fmt.Errorf("%w for %s: %w", errUnreachable, r.RetryTimeout, err)
	}
	return value, err
}

// callTenant is retryCall for a route of tenant. The call fails if another tenant has taken the name.
func callTenant[Value any](ctx context.Context, r *Runner, method string, tenant Tenant, route string, query url.Values, body any) (Value, error) {
	query.Set("expected_id", tenant.ID.String())
	path := "/v1/tenants/" + url.PathEscape(tenant.Name) + route + "?" + query.Encode()
	return retryCall(ctx, r, func(cluster *client.Client) (Value, error) {
		return client.Call[Value](ctx, cluster, method, path, body)
	})
}
