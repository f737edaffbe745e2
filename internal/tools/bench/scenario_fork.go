package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	forkSourceRate  = 10
	forkConcurrency = 4
)

// runFork forks each source once, at a random past commit, so that no fork can reuse an earlier one's reads.
func (t *trial) runFork(ctx context.Context) error {
	sources := make([]workload.Tenant, t.TenantCount)
	for index := range sources {
		sources[index] = t.getPopulation().BuildTenant(index, workload.ClassSteady, 10e6, forkSourceRate, workload.Burst{})
	}
	t.service.SpreadsTenants = true
	if err := t.createTenants(ctx, sources); err != nil {
		return err
	}
	histories, err := t.applyLoad(ctx, sources)
	if err != nil {
		return err
	}
	slog.Info("forking", "count", len(histories))
	var mutex sync.Mutex
	var durations []measure.Number
	var checks []restoreCheck
	err = runConcurrently(ctx, histories, forkConcurrency, func(ctx context.Context, source measure.History) error {
		fork, start := sources[0], time.Now()
		fork.Name = source.Tenant + "-fork"
		check, err := t.forkAndCommit(ctx, source, fork)
		mutex.Lock()
		defer mutex.Unlock()
		durations, checks = append(durations, measure.Number(time.Since(start).Seconds())), append(checks, check)
		return err
	})
	if err != nil {
		return err
	}
	t.result.Metrics.addDistribution("fork_to_first_write", durations)
	return t.runChecks(ctx, checks)
}

// forkAndCommit returns a check that the fork holds its first write and exactly the source's commits up to the fork point.
func (t *trial) forkAndCommit(ctx context.Context, source measure.History, fork workload.Tenant) (restoreCheck, error) {
	txid, _ := chooseCommit(source) // Txid 0 is the imported database.
	return t.forkAtPoint(ctx, newEventCheck(source, txid), fork)
}

// forkAtPoint forks the tenant and txid of point. Its result checks the fork as point does, and for its first write.
func (t *trial) forkAtPoint(ctx context.Context, point restoreCheck, fork workload.Tenant) (restoreCheck, error) {
	status, err := t.service.ChooseNode().ForkTenant(ctx, point.tenant, fork.Name, chain.AtTxid(chain.Txid(point.txid)))
	if err != nil {
		return restoreCheck{}, fmt.Errorf("fork %s at txid %d: %w", point.tenant, point.txid, err)
	}
	t.service.SetOwner(fork.Name, status.Owner)
	firstWrite, err := t.commitOnce(ctx, fork)
	if err != nil {
		return restoreCheck{}, err
	}
	return restoreCheck{fork.Name, firstWrite.txid, func(path string) error {
		return errors.Join(firstWrite.compareFile(path), point.compareFile(path))
	}}, nil
}

// commitOnce commits one transaction and returns the check that a restore at its txid holds it.
func (t *trial) commitOnce(ctx context.Context, tenant workload.Tenant) (restoreCheck, error) {
	sequence := time.Now().UnixMicro()
	txid, err := t.service.Commit(ctx, tenant.Name, workload.NewTransactionBuilder(tenant).Build(sequence, sequence))
	if err != nil {
		return restoreCheck{}, fmt.Errorf("write to %s: %w", tenant.Name, err)
	}
	history := measure.History{Tenant: tenant.Name, FirstSequence: sequence, Attempts: measure.NewAttemptLog([]measure.Attempt{{Sequence: sequence, Txid: txid}})}
	return newEventCheck(history, txid), nil
}

// runChecks runs each check once its tenant's commits are published.
func (t *trial) runChecks(ctx context.Context, checks []restoreCheck) error {
	return runConcurrently(ctx, checks, restoreConcurrency, func(ctx context.Context, check restoreCheck) error {
		_, err := t.service.FindOwner(check.tenant).SyncTenant(ctx, check.tenant)
		if err == nil {
			_, err = t.runCheck(ctx, check)
		}
		return err
	})
}
