package acceptloss

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/ownership"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	blockedLogPollInterval = 2 * time.Second
	// blockedLogLifetime exceeds the time between two attempts at a recovery. It ends the report
	// of a node that was itself partitioned, and so found no quorum for a log whose owner works.
	blockedLogLifetime = 30 * time.Second
)

// BlockedLogs tracks the logs that this node has failed to recover for lack of a quorum, and their tenants.
type BlockedLogs struct {
	lifetime context.Context
	store    objectstore.Store

	mutex   sync.Mutex
	byOwner map[string]*blockedLog
}

type blockedLog struct {
	report      replication.Report
	reportedAt  time.Time
	tenantNames []string
}

// NewBlockedLogs returns a tracker whose reads end with lifetime.
func NewBlockedLogs(lifetime context.Context, store objectstore.Store) *BlockedLogs {
	return &BlockedLogs{lifetime: lifetime, store: store, byOwner: map[string]*blockedLog{}}
}

// AddReport follows a recovery that has found no quorum.
func (b *BlockedLogs) AddReport(report replication.Report) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	blocked := b.byOwner[report.Stream.Node]
	if blocked == nil {
		blocked = new(blockedLog)
		b.byOwner[report.Stream.Node] = blocked
		go func() {
			for b.lifetime.Err() == nil && b.refreshLog(blocked) {
				contextutil.Sleep(b.lifetime, blockedLogPollInterval)
			}
		}()
	}
	blocked.report, blocked.reportedAt = report, time.Now()
}

// refreshLog reads the names of the log's tenants, and reports whether they still wait.
func (b *BlockedLogs) refreshLog(blocked *blockedLog) bool {
	b.mutex.Lock()
	report, names := blocked.report, blocked.tenantNames
	b.mutex.Unlock()
	index, err := stream.ReadIndex(b.lifetime, b.store, report.Stream)
	isSealed := err == nil && index.IsSealed(report.Epoch)
	if names == nil && !isSealed {
		names, _ = ownership.ListTenantNames(b.lifetime, b.store, report.Stream) // The next call tries again.
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	blocked.tenantNames = names
	if isSealed || time.Since(blocked.reportedAt) > blockedLogLifetime {
		delete(b.byOwner, report.Stream.Node)
		return false
	}
	return true
}

// AddProblems adds each blocked log to health.
func (b *BlockedLogs) AddProblems(health *adminapi.Health) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, owner := range slices.Sorted(maps.Keys(b.byOwner)) {
		if blocked := b.byOwner[owner]; len(blocked.tenantNames) > 0 {
			health.WaitingTenants = append(health.WaitingTenants, blocked.tenantNames...)
			health.Problems = append(health.Problems, fmt.Sprintf("%d tenants wait for the recovery of the log of node %s: %s",
				len(blocked.tenantNames), owner, DescribeRemedy(blocked.report)))
		}
	}
}

// DescribeRemedy tells an operator how to end the wait of a recovery that has no quorum.
func DescribeRemedy(report replication.Report) string {
	unreachable := report.ListNodes(protocol.ConditionUnreachable)
	acceptance := fmt.Sprintf("bilberry node accept-loss %s --dry-run", report.Stream.Node)
	switch {
	case report.InvalidEntry != nil:
		return "it has an invalid entry, so run: " + acceptance
	case len(unreachable) == 0:
		return "too few of its copies are intact; if no missing disk can return, run: " + acceptance
	case len(unreachable) == 1 && len(report.ListNodes(protocol.ConditionIntact)) == max(1, len(report.Copies)-1):
		return fmt.Sprintf("start node %[1]s, or if its machine is gone for good, run: bilberry node remove %[1]s --force",
			unreachable[0])
	default:
		return fmt.Sprintf("start the unreachable nodes (%s); only if that is impossible, run: %s",
			strings.Join(unreachable, ", "), acceptance)
	}
}
