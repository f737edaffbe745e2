package metrics

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

// snapshotCollector converts a Snapshot to metrics at each scrape.
type snapshotCollector func() Snapshot

// Describe sends nothing, so that registration does not take a snapshot of a node that is still starting.
func (snapshotCollector) Describe(chan<- *prometheus.Desc) {}

func (c snapshotCollector) Collect(metrics chan<- prometheus.Metric) {
	snapshot, output := c(), metricWriter(metrics)
	output.writeNodeGauges(snapshot)
	output.writeCounters(snapshot)
	output.writeResources(snapshot)
	output.writeTenantGauges(summarizeTenants(snapshot, snapshot.Clock.Now().AsTime()))
}

type metricWriter chan<- prometheus.Metric

func (w metricWriter) writeMetric(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("bilberry_"+name, help, nil, labels), kind, value)
}

func (w metricWriter) writeGauge(name, help string, value float64) {
	w.writeMetric(prometheus.GaugeValue, name, help, value, nil)
}

func (w metricWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}

func (w metricWriter) writeCounter(name, help string, value uint64) {
	w.writeMetric(prometheus.CounterValue, name, help, float64(value), nil)
}

func (w metricWriter) writeNodeGauges(snapshot Snapshot) {
	node := snapshot.Node
	w.writeMetric(prometheus.GaugeValue, "node_info", "Identity of the node.", 1,
		prometheus.Labels{"node": node.ID, "version": node.Version, "failure_domain": node.FailureDomain})
	w.writeFlag("ready", "Whether the node serves requests.", node.Health.Ready)
	w.writeFlag("draining", "Whether the node refuses new tenants.", node.Draining)
	w.writeFlag("store_available", "Whether the object store answers.", node.Health.StoreAvailable)
	w.writeGauge("clock_error_seconds", "How far the machine's clock is ahead of the time that the node uses.", snapshot.ClockError.Seconds())
	w.writeGauge("clock_uncertainty_seconds", "How far a new commit time may be from the true time, or 0 while the clocks agree.",
		snapshot.ClockUncertainty.Seconds())
	w.writeGauge("log_bytes", "Size of the node log.", float64(node.LogBytes))
	w.writeGauge("log_limit_bytes", "The max_log_bytes setting.", float64(node.MaxLogBytes))
	w.writeGauge("disk_free_bytes", "Free space in data_dir.", float64(node.DiskFreeBytes))
	w.writeGauge("disk_min_free_bytes", "The min_free_disk_bytes setting.", float64(snapshot.MinFreeDiskBytes))
	w.writeGauge("log_replicas_expected", "The log_replicas setting.", float64(snapshot.ReplicasExpected))
	w.writeGauge("log_replicas_connected", "Replicas that receive the node log.", float64(snapshot.ReplicasConnected))
	w.writeGauge("copies_quarantined", "Logs and database files with commits that no backup has.",
		float64(snapshot.QuarantinedCopies))
	w.writeGauge("tenants_open", "Tenants whose database is open.", float64(snapshot.OpenTenants))
}

func (w metricWriter) writeCounters(snapshot Snapshot) {
	w.writeCounter("published_transactions_total", "Transactions published to the object store.", snapshot.Commits)
	w.writeCounter("writes_throttled_total", "Writes delayed by backpressure.", snapshot.WritesThrottled)
	w.writeCounter("writes_refused_total", "Writes refused with backlog_full.", snapshot.WritesRefused)
	w.writeCounter("packs_total", "Published packs.", snapshot.Packs)
	w.writeCounter("snapshots_total", "Committed snapshots.", snapshot.Snapshots)
	w.writeCounter("compactions_total", "Committed compactions.", snapshot.Compactions)
	w.writeCounter("verifications_total", "Completed verifications.", snapshot.Verifications)
	w.writeCounter("verification_failures_total", "Verifications that found damage.", snapshot.VerificationFailures)
	w.writeCounter("job_failures_total", "Failed attempts of background jobs.", snapshot.JobFailures)
	w.writeCounter("failovers_total", "Streams of failed nodes that this node abandoned.", snapshot.Failovers)
	w.writeCounter("store_errors_total", "Failed requests to the object store.", snapshot.StoreErrors)
	w.writeCounter("store_sent_bytes_total", "Bytes sent to the object store.", snapshot.StoreBytesSent)
	w.writeCounter("store_received_bytes_total", "Bytes received from the object store.", snapshot.StoreBytesReceived)
	for method, count := range snapshot.StoreRequests {
		w.writeMetric(prometheus.CounterValue, "store_requests_total", "Requests to the object store.", float64(count), prometheus.Labels{"method": method})
	}
}

func (w metricWriter) writeResources(snapshot Snapshot) {
	for _, usage := range snapshot.Resources {
		labels := prometheus.Labels{"resource": usage.Name}
		w.writeMetric(prometheus.GaugeValue, "resource_capacity", "What work may reserve, in bytes or as a count.",
			float64(usage.Capacity), labels)
		w.writeMetric(prometheus.GaugeValue, "resource_reserved", "What work has reserved.", float64(usage.Reserved), labels)
		w.writeMetric(prometheus.CounterValue, "resource_refusals_total", "Refused reservations.",
			float64(usage.RefusedCount), labels)
	}
}

func (w metricWriter) writeTenantGauges(summary tenantSummary) {
	w.writeGauge("tenants", "Tenants that the node owns, without deleted ones.", summary.tenantCount)
	w.writeGauge("database_bytes", "Total size of the tenants' databases.", summary.databaseBytes)
	w.writeGauge("tenants_unprotected", "Tenants whose chain is broken and not yet repaired.", summary.unprotectedCount)
	w.writeGauge("tenants_with_lost_ranges", "Tenants with retained transactions that cannot be restored.", summary.lostCount)
	w.writeGauge("tenants_verification_overdue", "Tenants not verified for twice verify_interval.", summary.overdueCount)
	w.writeGauge("tenants_followed", "Tenants that follow a file.", summary.followedCount)
	w.writeGauge("tenants_source_silent", "Followed tenants whose agent has made no call for 10 s.", summary.silentCount)
	w.writeGauge("source_silence_max_seconds", "The longest time since the last call of a followed tenant's agent.", summary.maxSilenceSeconds)
	w.writeGauge("tenants_with_uncaptured_periods", "Tenants with a retained period whose commits the agent missed.", summary.uncapturedCount)
	w.writeGauge("snapshots_pending", "Tenants with a generation that has no snapshot yet.", summary.pendingSnapshotCount)
	w.writeGauge("snapshot_pending_max_seconds", "Age of the oldest pending snapshot.", summary.maxPendingSeconds)
	w.writeGauge("backup_lag_max_seconds", "Age of the oldest unpublished commit.", summary.maxLagSeconds)
	for index, threshold := range lagThresholds {
		w.writeMetric(prometheus.GaugeValue, "tenants_lagging", "Tenants whose backup lag exceeds over_seconds.",
			summary.laggingCounts[index], prometheus.Labels{"over_seconds": strconv.FormatFloat(threshold, 'g', -1, 64)})
	}
}
