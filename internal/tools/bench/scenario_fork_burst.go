package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/tools/workload"
)

// forksPerNeighbour sets the number of tenants that commit during a burst.
const forksPerNeighbour = 10

// runForkBurst requests all forks at once, evenly from their sources, and writes to each.
func (t *trial) runForkBurst(ctx context.Context) error {
	t.service.SpreadsTenants = true
	sources := make([]workload.Tenant, min(cmp.Or(t.SourceCount, t.TenantCount), t.TenantCount))
	for index := range sources {
		sources[index] = t.getPopulation().BuildTenant(index, workload.ClassDormant, float64(t.SizeBytes), 0, workload.Burst{})
	}
	neighbours := t.buildNeighbours(len(sources), max(1, t.TenantCount/forksPerNeighbour))
	if err := runConcurrently(ctx, slices.Concat(sources, neighbours), idleSetupConcurrency, t.createTenant); err != nil {
		return err
	}
	points, err := t.commitToEach(ctx, sources)
	if err != nil {
		return err
	}
	pointsBySource := map[string]restoreCheck{}
	for _, point := range points {
		pointsBySource[point.tenant] = point
	}
	checks := make([]restoreCheck, t.TenantCount)
	err = t.runOperations(ctx, neighbours, func(ctx context.Context, log *operationLog) {
		start := log.run.GetElapsed()
		var forks sync.WaitGroup
		for index := range checks {
			forks.Go(func() {
				fork := sources[index%len(sources)]
				point := pointsBySource[fork.Name]
				fork.Name = fmt.Sprint(fork.Name, "-fork-", index)
				log.timeOperation(ctx, "fork_to_first_write", func(ctx context.Context) (err error) {
					checks[index], err = t.forkAtPoint(ctx, point, fork)
					return err
				})
			})
		}
		forks.Wait()
		log.metrics.add("burst_s", (log.run.GetElapsed() - start).Seconds())
	})
	if err != nil {
		return err
	}
	checks = slices.DeleteFunc(checks, func(check restoreCheck) bool { return check.tenant == "" })
	return t.runChecks(ctx, checks[:min(len(checks), t.VerifyCount)])
}
