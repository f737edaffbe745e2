package bench

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

// cpuMeter measures the CPU time of a transaction on the first node, which is the owner, and on the others.
type cpuMeter struct {
	*trial
	atStart, atEnd cpuSample
}

type cpuSample struct{ ownerSeconds, otherSeconds float64 }

func (m *cpuMeter) readSample(ctx context.Context) (cpuSample, error) {
	owner, ownerErr := m.service.ReadResources(ctx, m.service.Nodes[0])
	totalSeconds, totalErr := m.service.ReadCPUSeconds(ctx)
	return cpuSample{owner.CPUSeconds, totalSeconds - owner.CPUSeconds}, errors.Join(ownerErr, totalErr)
}

func (m *cpuMeter) measureInterval(ctx context.Context, run *load.Run) (err error) {
	if m.atStart, err = m.readSample(ctx); err == nil {
		run.SleepUntil(ctx, m.Duration)
		m.atEnd, err = m.readSample(ctx)
	}
	return err
}

// addMetrics compacts what the load has left, because a short run ends before most of its compaction is due.
// It returns the part of the owner's CPU time that remains for the load if that compaction is included.
func (m *cpuMeter) addMetrics(ctx context.Context, histories []measure.History) (loadFraction float64, _ error) {
	before, beforeErr := m.readSample(ctx)
	compactErr := runConcurrently(ctx, histories, setupConcurrency, func(ctx context.Context, history measure.History) error {
		_, err := m.service.FindOwner(history.Tenant).CompactTenant(ctx, history.Tenant)
		return err
	})
	after, afterErr := m.readSample(ctx)
	commitCount := max(1, float64(m.result.Load.ComputeTotal().AcknowledgedCount))
	loadSeconds := (m.atEnd.ownerSeconds - m.atStart.ownerSeconds) / commitCount
	compactionSeconds := (after.ownerSeconds - before.ownerSeconds) / float64(max(1, measure.CountCommits(histories)))
	m.result.Metrics.add("owner_cpu_us_per_txn", 1e6*loadSeconds)
	m.result.Metrics.add("compaction_cpu_us_per_txn", 1e6*compactionSeconds)
	m.result.Metrics.add("other_nodes_cpu_us_per_txn", 1e6*(m.atEnd.otherSeconds-m.atStart.otherSeconds)/commitCount)
	return loadSeconds / (loadSeconds + compactionSeconds), errors.Join(beforeErr, compactErr, afterErr)
}
