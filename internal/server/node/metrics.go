package node

import (
	"context"

	"bilberry.dev/bilberry/internal/server/metrics"
)

// collectMetrics gathers one scrape. The counters of an epoch restart with it.
func (n *node) collectMetrics() metrics.Snapshot {
	storeStats := n.store.Stats()
	snapshot := metrics.Snapshot{
		Node:               backend{n}.NodeStatus(),
		Tenants:            backend{n}.LocalStatuses(),
		Clock:              n.clock.Now,
		ClockError:         n.clock.MeasureMachineError(),
		ClockUncertainty:   n.clock.MeasureUncertainty() + n.measureCommitTimeLead(),
		VerifyInterval:     n.config.VerifyInterval,
		MinFreeDiskBytes:   n.config.MinFreeDiskBytes,
		ReplicasExpected:   n.config.LogReplicas,
		QuarantinedCopies:  n.countQuarantinedCopies(),
		OwnerlessTenants:   n.failover.CountDamagedTenants(),
		Failovers:          n.failover.GetCount(),
		Resources:          append(n.resources.ListUsage(), n.blockCache.GetUsage()),
		StoreRequests:      map[string]uint64{},
		StoreBytesSent:     uint64(storeStats.BytesSent),
		StoreBytesReceived: uint64(storeStats.BytesReceived),
	}
	snapshot.Node.Health = backend{n}.Health(context.Background())
	for method, count := range storeStats.Requests {
		snapshot.StoreRequests[method] = uint64(count)
		snapshot.StoreErrors += uint64(storeStats.Errors[method])
	}
	if current := n.current.Load(); current != nil {
		current.addMetrics(&snapshot)
	}
	return snapshot
}

func (e *runningEpoch) addMetrics(snapshot *metrics.Snapshot) {
	for _, local := range e.Tenants.ListTenants() {
		if local.IsOpen() {
			snapshot.OpenTenants++
		}
	}
	tenantStats, streamStats, backupStats := e.Tenants.Stats(), e.Writer.Stats(), e.backups.Stats()
	snapshot.ReplicasConnected = len(e.Leader.Stats().HealthyReplicas)
	snapshot.WritesThrottled, snapshot.WritesRefused = tenantStats.WritesThrottled, tenantStats.WritesRefused
	snapshot.Commits, snapshot.Packs = uint64(streamStats.TransactionCount), uint64(streamStats.PackCount)
	snapshot.Snapshots, snapshot.Compactions = uint64(backupStats.SnapshotCount), uint64(backupStats.CompactionCount)
	snapshot.Verifications, snapshot.VerificationFailures = uint64(backupStats.VerificationCount), uint64(backupStats.RepairCount)
	snapshot.JobFailures = uint64(backupStats.FailedJobCount)
}
