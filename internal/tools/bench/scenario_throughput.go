package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	bisectionCount = 3
	overloadFactor = 2
	// maxSustainedLatencyMilliseconds bounds the p99, because a higher one shows a growing queue.
	maxSustainedLatencyMilliseconds = 500
)

func (t *trial) runThroughput(ctx context.Context) error {
	if !(t.StartRate >= 1) {
		return fmt.Errorf("--start-rate is %g, expected at least 1", t.StartRate)
	}
	if err := t.createTenants(ctx, t.getPopulation().BuildSkewed(0)); err != nil {
		return err
	}
	summary := &t.result.Metrics
	loadFractions := map[float64]float64{}
	maxRate, err := findMaxRate(t.StartRate, func(rate float64) (isSustained bool, err error) {
		isSustained, loadFractions[rate], err = t.runStep(ctx, "", rate)
		return isSustained, err
	})
	if err != nil {
		return err
	}
	if maxRate == 0 {
		return errors.New("no rate was sustained; pass a lower --start-rate")
	}
	summary.add("max_sustained_per_s", maxRate*loadFractions[maxRate])
	summary.add("max_before_compaction_per_s", maxRate)
	if _, _, err := t.runStep(ctx, "overload:", overloadFactor*maxRate); err != nil {
		return err
	}
	var refusedCount, failedCount int64
	for code, count := range t.result.Load.ComputeTotal().ErrorCounts {
		if measure.IsRefusal(code) {
			refusedCount += count
		} else if code != measure.CodeNotSent {
			failedCount += count
		}
	}
	summary.add("overload_refused_count", float64(refusedCount))
	summary.add("overload_failed_count", float64(failedCount))
	_, _, err = t.runStep(ctx, "recovery:", maxRate/2)
	return err
}

// findMaxRate doubles the rate until it is not sustained, and then bisects. It returns zero if no rate is sustained.
func findMaxRate(startRate float64, isSustained func(rate float64) (bool, error)) (float64, error) {
	lower, upper := 0.0, math.Inf(1)
	for rate, remaining := startRate, bisectionCount; remaining >= 0; {
		switch sustained, err := isSustained(rate); {
		case err != nil:
			return 0, err
		case sustained:
			lower = rate
		default:
			upper = rate
		}
		if rate *= 2; !math.IsInf(upper, 1) {
			rate, remaining = (lower+upper)/2, remaining-1
		}
	}
	return lower, nil
}

func (t *trial) runStep(ctx context.Context, label string, rate float64) (isSustained bool, loadFraction float64, err error) {
	t.startResult(fmt.Sprintf("%s%.0f/s", label, rate))
	tenants := t.getPopulation().BuildSkewed(rate)
	for index := range tenants {
		tenants[index].Seed += uint64(len(t.results)) // A step must not rewrite the values of an earlier one.
	}
	meter := &cpuMeter{trial: t}
	histories, err := t.applyLoad(ctx, tenants, t.measureOwner, meter.measureInterval)
	if err == nil {
		loadFraction, err = meter.addMetrics(ctx, histories)
	}
	if err != nil {
		return false, 0, err
	}
	summary := t.result.Load.Summary
	isSustained = float64(summary.ComputeHeadlineLag()) < measure.PromisedLag.Seconds() &&
		computeAcknowledgedPercent(summary.ComputeTotal()) >= minAcknowledgedPercent &&
		summary.Latencies[workload.ClassSteady].GetMilliseconds(99) < maxSustainedLatencyMilliseconds
	slog.Info("step finished", "rate", rate, "sustained", isSustained)
	return isSustained, loadFraction, nil
}

func (t *trial) measureOwner(ctx context.Context, run *load.Run) error {
	t.measureNodes(ctx, run, t.service.Nodes[:1])
	return nil
}
