package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	storeCheckInterval = time.Second
	// storeCheckTimeout keeps the health routes within the usual probe timeout of 1 s during an outage.
	storeCheckTimeout = 700 * time.Millisecond
	// storeCheckPrefix precedes the node id, so that a fleet summary does not send every node to one key.
	storeCheckPrefix = "health-check/"
)

// storeCheck tests the store on demand, since an idle node makes no other request.
type storeCheck struct {
	mutex     contextutil.Mutex
	checkedAt time.Time
	reachable bool
	hasIndex  bool
}

// checkStore reports whether the store answers, and whether it has the stream index of the current epoch, if any.
func (n *node) checkStore(ctx context.Context) (isReachable, hasIndex bool) {
	check := &n.storeCheck
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if time.Since(check.checkedAt) > storeCheckInterval {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeCheckTimeout)
		defer cancel()
		var reading sync.WaitGroup
		reading.Go(func() {
			current := n.current.Load()
			check.hasIndex = current == nil || current.CheckIndexExists(ctx, current.lifetime, n.store)
		})
		_, err := n.store.Get(ctx, storeCheckPrefix+n.config.NodeID) // Head needs two requests for an absent key.
		reading.Wait()
		check.checkedAt, check.reachable = time.Now(), err == nil || errors.Is(err, objectstore.ErrNotFound)
	}
	return check.reachable, check.hasIndex
}

// lacksReplica reports whether no log replica answers. It sends no request while one keeps up.
func (n *node) lacksReplica(ctx context.Context) bool {
	current := n.current.Load()
	return current != nil && n.config.LogReplicas > 0 && len(current.Leader.Stats().HealthyReplicas) == 0 &&
		current.Leader.WaitForRecentAnswer(ctx, storeCheckTimeout) != nil
}

func (b backend) Health(ctx context.Context) adminapi.Health {
	lacksReplica := make(chan bool, 1)
	go func() { lacksReplica <- b.lacksReplica(ctx) }()
	isReachable, hasIndex := b.checkStore(ctx)
	health := adminapi.Health{StoreAvailable: isReachable && b.store.IsHealthy(), LacksReplica: <-lacksReplica}
	if !health.StoreAvailable {
		health.Problems = append(health.Problems, "the object store is unavailable")
	} else if !hasIndex {
		health.Problems = append(health.Problems, "the object store does not return this node's stream index; do not restart the node")
	}
	health.Problems = append(health.Problems, b.listClockProblems()...)
	if nodes := b.membership.GetReachability().OtherStoreNodes; len(nodes) > 0 {
		health.Problems = append(health.Problems, fmt.Sprintf("the processes at the addresses of nodes %q use another store", nodes))
	}
	health.Problems = append(health.Problems, b.faults.ListProblems()...)
	if nodes := b.membership.ListOutdatedNodes(); len(nodes) > 0 {
		health.Problems = append(health.Problems, fmt.Sprintf("nodes %q run a release that cannot read this cluster's format; upgrade them", nodes))
	}
	if count := b.countQuarantinedCopies(); count > 0 {
		health.Problems = append(health.Problems,
			fmt.Sprintf("%d copies in quarantine/, retired/ or salvaged/ of data_dir hold commits that no backup has", count))
	}
	b.blockedLogs.AddProblems(&health)
	b.addOwnerlessProblems(&health)
	current := b.current.Load()
	if current == nil {
		health.Problems = append(health.Problems, *b.startupProblem.Load())
		return health
	}
	stats := current.Tenants.Stats()
	if health.Ready = stats.Loaded; !stats.Loaded {
		health.Problems = append(health.Problems, "the node is loading its tenants")
	}
	if count := current.backups.CountUnprotectedTenants(); count > 0 {
		health.Problems = append(health.Problems, fmt.Sprintf("the backups of %d tenants are not known to restore", count))
	}
	if stats.Full {
		health.Problems = append(health.Problems, "writes are throttled or refused for lack of log or disk space")
	}
	if count := len(current.Leader.Stats().HealthyReplicas); count < b.config.LogReplicas {
		health.Problems = append(health.Problems, fmt.Sprintf("%d of %d log replicas keep up", count, b.config.LogReplicas))
	}
	return health
}

// countQuarantinedCopies counts the logs and database files that wait for an operator.
func (n *node) countQuarantinedCopies() int {
	if n.faults.HasDiskFailed() {
		return 0 // The listings may hang.
	}
	logs, err := n.replication.ListQuarantinedLogs()
	if err != nil {
		slog.Warn("listing the quarantined log copies failed", "error", err)
	}
	count := len(logs)
	if current := n.current.Load(); current != nil {
		unproved, err := current.Tenants.ListUnprovedPaths()
		if err != nil {
			slog.Warn("listing the retired copies failed", "error", err)
		}
		count += len(unproved)
	}
	return count
}

func (b backend) NodeStatus() adminapi.NodeStatus {
	status := adminapi.NodeStatus{
		Node:        describeNode(b.membership.Self()),
		Version:     b.version,
		StartedAt:   b.startedAt.UTC(),
		MaxLogBytes: b.config.MaxLogBytes,
	}
	if current := b.current.Load(); current != nil {
		stats := current.Tenants.Stats()
		status.TenantCount, status.LogBytes, status.DiskFreeBytes = stats.TenantCount, stats.LogBytes, stats.DiskFreeBytes
		status.Replicas = current.Leader.Stats().Replicas
	}
	return status
}

func (b backend) LocalStatuses() (statuses []adminapi.TenantStatus) {
	if current := b.current.Load(); current != nil {
		for _, local := range current.Tenants.ListTenants() {
			statuses = append(statuses, local.LocalStatus())
		}
	}
	return statuses
}

func describeNode(record cluster.Record) adminapi.Node {
	return adminapi.Node{ID: record.Node, URL: record.URL, FailureDomain: record.FailureDomain, Draining: record.Draining}
}

func (n *node) getProbeStatus() cluster.Status {
	status := cluster.Status{CopyCount: n.replication.Stats().CopyCount, Time: n.machineClock.Now()}
	status.LacksStore, status.Suspect = !n.store.IsHealthy(), n.faults.IsSuspect()
	if current := n.current.Load(); current != nil {
		stats := current.Tenants.Stats()
		status.Ready, status.Full, status.Load = !n.hasClosedListener.Load(), stats.Full, stats.Load
		status.Replicas, status.Usage = current.Leader.Stats().Replicas, current.Tenants.GetUsage()
	}
	if n.storeGate.IsOpen() {
		status.ExpiryTime = n.clock.GetExpiryTime()
	}
	status.Failed = !status.Ready && n.faults.HasFailed()
	return status
}
