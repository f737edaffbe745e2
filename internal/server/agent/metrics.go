package agent

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// FileState says what an agent does with a file.
type FileState string

// The states of a file.
const (
	// Copying precedes the tenant.
	Copying   FileState = "copying"
	Following FileState = "following"
	Resyncing FileState = "resyncing"
	// Failed means that the file is not being captured. The log has the cause.
	Failed  FileState = "failed"
	CutOver FileState = "cut_over"
)

// Status sums up an agent's files.
type Status struct {
	FileCounts map[FileState]int
	// BlockedFileCount files refuse writes because the spool is full.
	BlockedFileCount int
	// Lag is the age of the last time through which every followed file is known to be published.
	Lag time.Duration
	// UnpublishedFileCount files have spool entries that the published position does not cover.
	UnpublishedFileCount                     int
	HeartbeatAge                             time.Duration
	SpoolBytes, MaxWALBytes                  int64
	CommitCount, ResyncCount, WriteLockCount int64
}

// GetStatus is safe for concurrent use.
func (a *Agent) GetStatus() Status {
	a.mutex.Lock()
	status := Status{
		FileCounts:   map[FileState]int{Copying: 0, Following: 0, Resyncing: 0, Failed: len(a.unnamedFiles), CutOver: 0},
		HeartbeatAge: time.Since(a.heartbeatTime), SpoolBytes: a.budget.GetUsedBytes(),
		CommitCount: a.commitCount.Load(), ResyncCount: a.resyncCount.Load(), WriteLockCount: a.writeLockCount.Load(),
	}
	a.mutex.Unlock()
	for _, file := range a.listFollowers() {
		file.updateStatus(func() {
			state := file.getStateLocked()
			status.FileCounts[state]++
			if status.MaxWALBytes = max(status.MaxWALBytes, file.walBytes); file.blocksWrites {
				status.BlockedFileCount++
			}
			if file.spool != nil && !file.spool.IsPublished() {
				status.UnpublishedFileCount++
			}
			if state == Following || state == Resyncing {
				status.Lag = max(status.Lag, time.Since(file.publishedTime))
			}
		})
	}
	return status
}

func (f *follower) getStateLocked() FileState {
	switch {
	case f.isCutOver:
		return CutOver
	case f.startProblem != "" || f.reader == nil && f.captureProblem != "" || f.binding.Session.IsCopying() && f.uploadProblem != "":
		return Failed
	case f.binding.Session.IsCopying():
		return Copying
	case f.isResyncing || f.reader == nil:
		return Resyncing
	}
	return Following
}

// NewMetricsHandler serves /metrics. It shows no names, so it needs no token.
func (a *Agent) NewMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(a.collectMetrics), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return routes
}

func (a *Agent) collectMetrics(output chan<- prometheus.Metric) {
	addMetric := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("bilberry_agent_"+name, help, nil, labels), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	status := a.GetStatus()
	for state, count := range status.FileCounts {
		addMetric(gauge, "files", "Matching files in the state.", float64(count), prometheus.Labels{"state": string(state)})
	}
	addMetric(gauge, "blocked_files", "Files that refuse writes because the spool is full.", float64(status.BlockedFileCount), nil)
	addMetric(gauge, "unpublished_files", "Files whose spool the published position does not cover.", float64(status.UnpublishedFileCount), nil)
	addMetric(gauge, "lag_seconds", "Age of the last time through which the agent knows that every commit is published.", status.Lag.Seconds(), nil)
	addMetric(gauge, "heartbeat_age_seconds", "Time since the last heartbeat that the cluster has answered.", status.HeartbeatAge.Seconds(), nil)
	addMetric(gauge, "spool_bytes", "Size of the spool.", float64(status.SpoolBytes), nil)
	addMetric(gauge, "spool_limit_bytes", "The value of --max-spool-bytes, or less if the disk is short of space.",
		float64(a.budget.MeasureLimit(a.options.FS, a.options.SpoolDirectory)), nil)
	addMetric(gauge, "wal_max_bytes", "Size of the committed frames in the largest WAL.", float64(status.MaxWALBytes), nil)
	addMetric(counter, "commits_total", "Commits that were captured.", float64(status.CommitCount), nil)
	addMetric(counter, "resyncs_total", "Scans that followed a period in which commits may have been missed.", float64(status.ResyncCount), nil)
	addMetric(counter, "write_locks_total", "Times that the agent took a write lock to let a WAL restart.", float64(status.WriteLockCount), nil)
}
