//go:build linux

package large_test

import (
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	maxLag          = 2 * time.Second
	warmUpDuration  = 2 * time.Second
	maxLoadDuration = 2 * time.Hour
	importLimit     = 8
)

// interval is a range of offsets from the start of a load.
type interval struct{ from, to time.Duration }

func (i interval) containsOffset(offset time.Duration) bool { return i.from <= offset && offset < i.to }

// openLoad is an open-loop load that runs until stopLoad.
type openLoad struct {
	*load.Run
	isStopped atomic.Bool
}

func (f *fixture) importNeighbors() {
	var group errgroup.Group
	group.SetLimit(importLimit)
	for _, neighbor := range f.neighbors {
		path := f.t.TempDir() + "/source.sqlite"
		group.Go(func() error {
			if err := workload.BuildFile(f.t.Context(), neighbor, path); err != nil {
				return err
			}
			return f.AddTenant(f.t.Context(), neighbor.Name, path)
		})
	}
	require.NoError(f.t, group.Wait())
}

// startLoad writes to tenants, and to the neighbors, which it imports first.
func (f *fixture) startLoad(tenants ...workload.Tenant) *openLoad {
	f.importNeighbors()
	started := &openLoad{Run: load.NewRun(f.t.Context(), f.Service, time.Now())}
	for _, tenant := range append(tenants, f.neighbors...) {
		started.AddTenant(f.t.Context(), tenant, func(yield func(time.Duration) bool) {
			for arrival := range tenant.GenerateArrivals(0, maxLoadDuration) {
				if started.isStopped.Load() || !yield(arrival) {
					return
				}
			}
		})
	}
	started.SleepUntil(f.t.Context(), warmUpDuration)
	return started
}

func (f *fixture) stopLoad(running *openLoad) []measure.History {
	time.Sleep(warmUpDuration)
	running.isStopped.Store(true)
	return running.Finish(f.t.Context())
}

// findMaxLag returns the highest lag in seconds among the commits whose acknowledgement time satisfies isIncluded.
func findMaxLag(histories []measure.History, isIncluded func(time.Duration) bool) (seconds float64) {
	for _, history := range histories {
		for attempt := range history.Attempts.All() {
			if attempt.IsAcknowledged() && isIncluded(attempt.Finished) {
				seconds = max(seconds, float64(history.ComputeLag(attempt)))
			}
		}
	}
	return seconds
}

func (f *fixture) logLatencies(name string, histories []measure.History, class workload.Class, intervals ...interval) {
	f.t.Helper()
	latencies := measure.NewHistogram()
	for _, current := range intervals {
		latencies.Merge(measure.CollectLatencies(histories, class, current.from, current.to))
	}
	f.t.Logf("commit latency of class %s %s: p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, maximum %.1f ms", class, name,
		latencies.GetMilliseconds(50), latencies.GetMilliseconds(99), latencies.GetMilliseconds(99.9), latencies.GetMilliseconds(100))
}

// requireExactBackup restores the large tenant from the store alone. The result must
// equal the live database and hold each acknowledged commit of history once.
func (f *fixture) requireExactBackup(history measure.History) {
	expected := f.exportLargeTenant()
	for attempt := range history.Attempts.All() {
		require.LessOrEqual(f.t, attempt.Txid, uint64(expected.Txid))
	}
	f.destroyNodes()
	eventCounts, err := workload.CountEvents(f.requireExactRestore(expected), history.FirstSequence)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, eventCounts)
	require.NoError(f.t, history.CheckEvents(eventCounts, uint64(expected.Txid)))
}
