package bench

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/workload"
)

// neighbourBytes and neighbourRate describe the tenants whose commits run beside creations and forks.
const (
	neighbourBytes = 1e6
	neighbourRate  = 1
)

// buildNeighbours returns count tenants with a light load, from the index firstIndex on.
func (t *trial) buildNeighbours(firstIndex, count int) (tenants []workload.Tenant) {
	for index := firstIndex; index < firstIndex+count; index++ {
		tenants = append(tenants,
			t.getPopulation().BuildTenant(index, workload.ClassSteady, neighbourBytes, neighbourRate, workload.Burst{}))
	}
	return tenants
}

// runOperations runs perform beside the load of neighbours, and measures the cluster meanwhile.
func (t *trial) runOperations(ctx context.Context, neighbours []workload.Tenant, perform func(context.Context, *operationLog)) error {
	log := new(operationLog)
	actions := []action{t.measureFleet, func(ctx context.Context, run *load.Run) error {
		log.run = run
		perform(ctx, log)
		t.result.Load.Operations = log.operations
		return ctx.Err()
	}}
	if t.ProfileDirectory != "" {
		actions = append(actions, (&costMeter{trial: t, cpuSampleCounts: map[service.CPUCategory]float64{}}).profileNodes)
	}
	_, err := t.applyLoad(ctx, neighbours, actions...)
	t.result.Metrics = append(t.result.Metrics, log.metrics...)
	return err
}

// operationLog collects the operations of concurrent clients, and the metrics of their whole.
type operationLog struct {
	run        *load.Run
	mutex      sync.Mutex
	operations []Operation
	metrics    Metrics
}

// timeOperation records the duration and the error of perform, and reports whether that succeeded.
func (l *operationLog) timeOperation(ctx context.Context, kind string, perform func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	start := l.run.GetElapsed()
	err := perform(ctx)
	operation := Operation{Kind: kind, StartSeconds: start.Seconds(), DurationSeconds: (l.run.GetElapsed() - start).Seconds()}
	if err != nil {
		slog.Warn("an operation failed", "kind", kind, "error", err)
		operation.ErrorCode = string(failure.CodeOf(err))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operations = append(l.operations, operation)
	return err == nil
}

// runChurn has its clients only create tenants in the first half of the interval.
// In the second half each creates a tenant, writes to it and deletes it, in a loop.
func (t *trial) runChurn(ctx context.Context) error {
	t.service.SpreadsTenants = true
	neighbours := t.buildNeighbours(0, t.TenantCount)
	if err := t.createTenants(ctx, neighbours); err != nil {
		return err
	}
	var created []string
	err := t.runOperations(ctx, neighbours, func(ctx context.Context, log *operationLog) {
		created = t.runClosedLoop(log, "creations", t.Duration/2, func(name string) bool {
			return log.timeOperation(ctx, "create", func(ctx context.Context) error { return t.createEmpty(ctx, name) })
		})
		t.runClosedLoop(log, "cycles", t.Duration, func(name string) bool { return t.runCycle(ctx, log, name) })
	})
	if err != nil {
		return err
	}
	return t.checkCreatedTenants(ctx, created[:min(len(created), t.VerifyCount)])
}

// runClosedLoop has each client call perform with new names until end, and returns the names for which it succeeded.
func (t *trial) runClosedLoop(log *operationLog, label string, end time.Duration, perform func(name string) bool) (names []string) {
	var mutex sync.Mutex
	var clients sync.WaitGroup
	run, start := log.run, log.run.GetElapsed()
	for client := range t.ClientCount {
		clients.Go(func() {
			for index := 0; index == 0 || run.GetElapsed() < end; index++ {
				if name := fmt.Sprintf("bench-%x-%s-%d-%d", t.Seed, label, client, index); perform(name) {
					mutex.Lock()
					names = append(names, name)
					mutex.Unlock()
				}
			}
		})
	}
	clients.Wait()
	log.metrics.add(label+"_per_s", float64(len(names))/(run.GetElapsed()-start).Seconds())
	return names
}

func (t *trial) createEmpty(ctx context.Context, name string) error {
	status, err := t.service.ChooseNode().CreateTenant(ctx, name, adminapi.CreateRequest{})
	t.service.SetOwner(name, status.Owner)
	return err
}

// writeName commits a table that holds the name of its tenant, and returns the txid.
func (t *trial) writeName(ctx context.Context, name string) (uint64, error) {
	return t.service.Commit(ctx, name, []workload.Statement{
		{SQL: "CREATE TABLE label(name)"}, {SQL: "INSERT INTO label VALUES (?)", Arguments: []any{name}},
	})
}

func (t *trial) runCycle(ctx context.Context, log *operationLog, name string) bool {
	return log.timeOperation(ctx, "create_to_first_write", func(ctx context.Context) (err error) {
		if err = t.createEmpty(ctx, name); err == nil {
			_, err = t.writeName(ctx, name)
		}
		return err
	}) && log.timeOperation(ctx, "delete", func(ctx context.Context) error {
		_, err := t.service.ChooseNode().DeleteTenant(ctx, name)
		return err
	})
}

// checkCreatedTenants writes to each tenant, and requires that its backup then equals its export.
func (t *trial) checkCreatedTenants(ctx context.Context, names []string) error {
	return runConcurrently(ctx, names, setupConcurrency, func(ctx context.Context, name string) error {
		txid, err := t.writeName(ctx, name)
		hasher := sha256.New()
		if err == nil {
			_, err = t.service.ChooseNode().ExportTenant(ctx, name, hasher)
		}
		if err != nil {
			return fmt.Errorf("use the created tenant %s: %w", name, err)
		}
		check := newHashCheck(name, txid, byteRange{length: math.MaxInt64}, fileHash(hasher.Sum(nil)))
		return t.runChecks(ctx, []restoreCheck{check})
	})
}
