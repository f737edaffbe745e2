package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/bench/service"
)

// costMeter measures what a period of load consumes.
type costMeter struct {
	*trial
	traffic, finalCompaction storeTraffic
	cpuSeconds               float64
	cpuSampleCounts          map[service.CPUCategory]float64
	retainedBytes            atomic.Int64
}

func (t *trial) runOneServer(ctx context.Context) error {
	meter := &costMeter{trial: t, cpuSampleCounts: map[service.CPUCategory]float64{}}
	histories, err := t.runServerLoad(ctx, meter.measureUsage, meter.profileNodes)
	if err != nil {
		return err
	}
	meter.finalCompaction, err = t.measureTraffic(ctx, func() error {
		return runConcurrently(ctx, histories, setupConcurrency, func(ctx context.Context, history measure.History) error {
			byteCount, err := t.system.MeasureRetainedBytes(ctx, history.Tenant)
			meter.retainedBytes.Add(byteCount)
			return err
		})
	})
	if err != nil {
		return err
	}
	meter.finalCompaction.before = meter.traffic.after // Compaction also runs while the restores are checked.
	commitCount := t.result.Load.ComputeTotal().AcknowledgedCount
	if commitCount == 0 {
		return errors.New("no commit was acknowledged")
	}
	meter.addMetrics(float64(commitCount), float64(measure.CountCommits(histories)))
	if txid, exists := chooseCommit(histories[0]); exists && t.service != nil {
		_, err = t.runCheck(ctx, newEventCheck(histories[0], txid)) // The compacted history must be exact too.
	}
	return err
}

func (m *costMeter) measureUsage(ctx context.Context, run *load.Run) (err error) {
	m.traffic, err = m.measureTraffic(ctx, func() error {
		before, beforeErr := m.system.ReadCPUSeconds(ctx)
		run.SleepUntil(ctx, m.Duration)
		after, afterErr := m.system.ReadCPUSeconds(ctx)
		m.cpuSeconds = after - before
		return errors.Join(beforeErr, afterErr)
	})
	return err
}

func (m *costMeter) profileNodes(ctx context.Context, _ *load.Run) error {
	if m.service == nil {
		return nil
	}
	var mutex sync.Mutex
	return runConcurrently(ctx, m.service.Nodes, len(m.service.Nodes), func(ctx context.Context, node *service.Node) error {
		encoded, err := m.service.FetchCPUProfile(ctx, node, m.Duration)
		if err == nil && m.ProfileDirectory != "" {
			path := filepath.Join(m.ProfileDirectory, m.Workload+"-"+filepath.Base(node.ID)+".pprof")
			err = errors.Join(os.MkdirAll(m.ProfileDirectory, 0o700), os.WriteFile(path, encoded, 0o600))
		}
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		return service.CountSamples(encoded, m.cpuSampleCounts)
	})
}

// getCPUSeconds returns the share of the measured CPU time that the profiles attribute to category.
func (m *costMeter) getCPUSeconds(category service.CPUCategory) float64 {
	var totalCount float64
	for _, count := range m.cpuSampleCounts {
		totalCount += count
	}
	return m.cpuSeconds * m.cpuSampleCounts[category] / max(1, totalCount)
}

// addMetrics divides by commitCount what the interval consumed, and by countWithWarmUp what covers the whole history.
func (m *costMeter) addMetrics(commitCount, countWithWarmUp float64) {
	metrics := &m.result.Metrics
	metrics.addRequestRates(m.traffic, m.Duration)
	metrics.addUploads(m.traffic, "bytes_per_txn", commitCount)
	metrics.add("all_levels_bytes_per_txn", m.traffic.countUploadedBytes()/commitCount+m.finalCompaction.countUploadedBytes()/countWithWarmUp)
	retainedPerCommit := float64(m.retainedBytes.Load()) / countWithWarmUp
	metrics.add("retained_bytes_per_txn", retainedPerCommit)

	backupSeconds := m.cpuSeconds - m.getCPUSeconds(service.CPUSQL)
	metrics.add("cpu_cores", m.cpuSeconds/m.Duration.Seconds())
	metrics.add("backup_cpu_us_per_txn", 1e6*backupSeconds/commitCount)
	if m.service != nil {
		metrics.add("backup_runtime_cpu_us_per_txn", 1e6*m.getCPUSeconds(service.CPURuntime)/commitCount)
		metrics.add("backup_polling_cpu_us_per_txn", 1e6*m.getCPUSeconds(service.CPUPolling)/commitCount)
		metrics.add("sql_cpu_us_per_txn", 1e6*m.getCPUSeconds(service.CPUSQL)/commitCount)
	}

	requestCost := 1e6 * m.traffic.computeRequestCost() / commitCount
	storageCost := 1e6 * retainedPerCommit * pricePerByteMonth
	cpuCost := 1e6 * backupSeconds * pricePerCPUSecond / commitCount
	metrics.add("dollars_per_million_commits", requestCost+storageCost+cpuCost)
	metrics.add("request_dollars_per_million_commits", requestCost)
	metrics.add("storage_dollars_per_million_commits", storageCost)
	metrics.add("cpu_dollars_per_million_commits", cpuCost)
}
