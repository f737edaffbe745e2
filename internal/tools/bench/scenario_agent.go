package bench

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/bench/agent"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const idleFileBytes = 100e3

// fileMeter measures what the backup of local files consumes, and what it does to their writer.
type fileMeter struct {
	*trial
	traffic                    storeTraffic
	daemonSeconds, nodeSeconds float64
	peakWALBytes               int64
}

// useAgent makes the trial's cluster the destination of an agent, and local files the target of the load.
func (t *trial) useAgent() {
	server := agent.New(t.service, agent.Options{Binary: t.Binary, Directory: t.Directory, HasNoBackup: t.hasNoBackup})
	if t.system, t.files = server, server.Files; t.hasNoBackup {
		t.service, t.VerifyCount = nil, 0
	} else {
		t.agent = server
	}
}

func (t *trial) runAgent(ctx context.Context) error {
	tenants := t.getPopulation().BuildServer()
	if err := t.createTenants(ctx, tenants); err != nil {
		return err
	}
	meter, durations := &fileMeter{trial: t}, measure.NewHistogram()
	recordDurations := func(ctx context.Context, run *load.Run) error {
		busy := t.files.GetDatabase(tenants[0].Name)
		busy.RecordDurations(durations)
		defer busy.RecordDurations(nil)
		run.SleepUntil(ctx, t.Duration)
		return nil
	}
	if _, err := t.applyLoad(ctx, tenants, meter.measureUsage, meter.pollWALSizes, recordDurations); err != nil {
		return err
	}
	metrics, commitCount := &t.result.Metrics, float64(t.result.Load.ComputeTotal().AcknowledgedCount)
	if commitCount == 0 {
		return errors.New("no commit was acknowledged")
	}
	metrics.addHistogram("busy_transaction", durations)
	metrics.add("peak_wal_mb", float64(meter.peakWALBytes)/1e6)
	if t.hasNoBackup {
		*metrics = slices.DeleteFunc(*metrics, func(metric Metric) bool { return strings.Contains(metric.Name, "_lag_") })
		return nil
	}
	metrics.add("daemon_cpu_us_per_txn", 1e6*meter.daemonSeconds/commitCount)
	metrics.add("node_cpu_us_per_txn", 1e6*meter.nodeSeconds/commitCount)
	metrics.add("uploaded_bytes_per_txn", meter.traffic.countUploadedBytes()/commitCount)
	return meter.finishTrial(ctx)
}

// runIdleAgent commits once to each file in the first quarter of the warm-up, and leaves its connection open.
func (t *trial) runIdleAgent(ctx context.Context) error {
	tenants := make([]workload.Tenant, t.TenantCount)
	for index := range tenants {
		tenants[index] = t.getPopulation().BuildTenant(index, workload.ClassDormant, idleFileBytes, 0, workload.Burst{})
	}
	if err := t.createTenants(ctx, tenants); err != nil {
		return err
	}
	meter := &fileMeter{trial: t}
	if _, err := t.runLoad(ctx, func(ctx context.Context, run *load.Run) {
		for index, tenant := range tenants {
			arrival := t.WarmUp/4*time.Duration(index)/time.Duration(len(tenants)) - t.WarmUp
			run.AddTenant(ctx, tenant, slices.Values([]time.Duration{arrival}))
		}
	}, meter.measureUsage); err != nil {
		return err
	}
	return meter.finishTrial(ctx)
}

func (m *fileMeter) readCPUSeconds(ctx context.Context) (daemonSeconds, nodeSeconds float64, err error) {
	if daemonSeconds, err = m.system.ReadCPUSeconds(ctx); err == nil && m.service != nil {
		nodeSeconds, err = m.service.ReadCPUSeconds(ctx)
	}
	return daemonSeconds, nodeSeconds, err
}

func (m *fileMeter) measureUsage(ctx context.Context, run *load.Run) (err error) {
	if m.hasNoBackup {
		return nil
	}
	m.traffic, err = m.measureTraffic(ctx, func() error {
		daemonBefore, nodeBefore, beforeErr := m.readCPUSeconds(ctx)
		run.SleepUntil(ctx, m.Duration)
		daemonAfter, nodeAfter, afterErr := m.readCPUSeconds(ctx)
		m.daemonSeconds, m.nodeSeconds = daemonAfter-daemonBefore, nodeAfter-nodeBefore
		return errors.Join(beforeErr, afterErr)
	})
	return err
}

// pollWALSizes does not wait for the end of the load, because Litestream truncates a WAL.
func (m *fileMeter) pollWALSizes(ctx context.Context, run *load.Run) error {
	for tenants := m.files.ListTenants(); contextutil.Sleep(ctx, load.PollInterval); {
		for _, tenant := range tenants {
			info, err := os.Stat(m.files.GetDatabase(tenant).Path + "-wal")
			if err != nil {
				return err
			}
			m.peakWALBytes = max(m.peakWALBytes, info.Size())
		}
		if run.GetElapsed() >= m.Duration {
			break
		}
	}
	return nil
}

// finishTrial adds the metrics that do not depend on the number of commits, and checks the agent's tenants.
func (m *fileMeter) finishTrial(ctx context.Context) error {
	metrics := &m.result.Metrics
	metrics.add("daemon_cpu_cores", m.daemonSeconds/m.Duration.Seconds())
	metrics.add("node_cpu_cores", m.nodeSeconds/m.Duration.Seconds())
	metrics.addRequestRates(m.traffic, m.Duration)
	if m.agent == nil {
		return nil
	}
	peakBytes, err := m.agent.ReadPeakMemory()
	if err != nil {
		return err
	}
	metrics.add("daemon_peak_memory_mb", float64(peakBytes)/1e6)
	tenants := m.files.ListTenants()
	if err := runConcurrently(ctx, tenants, setupConcurrency, m.agent.CheckCapture); err != nil {
		return err
	}
	tenants = tenants[:min(len(tenants), m.VerifyCount)]
	if err := runConcurrently(ctx, tenants, restoreConcurrency, m.compareWithSource); err != nil {
		return err
	}
	metrics.add("identical_file_count", float64(len(tenants)))
	return nil
}

// compareWithSource closes the file of tenant, and requires that a restore has the same bytes.
func (t *trial) compareWithSource(ctx context.Context, tenant string) error {
	source := t.files.GetDatabase(tenant)
	if err := source.Close(); err != nil {
		return err
	}
	expected, err := hashFile(source.Path, wholeFile)
	if err == nil {
		_, err = t.runCheck(ctx, newHashCheck(tenant, source.GetCommitCount(), wholeFile, expected))
	}
	return err
}
