// Package dormancy audits, verifies and expires the deleted tenants that have no owner. It only reads their backups.
// A tenant that is damaged or due gets an owner, which records the damage or expires it like any other.
package dormancy

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/dormantqueue"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// roundsPerAudit is how often in each audit period a node looks for new shards and due entries, without I/O.
	roundsPerAudit = 12
	// batchSize is the number of entries after which a batch takes no further shard.
	batchSize        = 20_000
	checkConcurrency = 8
)

// Auditor serves the shards of one node. The present nodes divide the shards into contiguous ranges, so one listing
// covers all of a node's. They need no agreement: a shard that two nodes audit only costs requests.
type Auditor struct {
	Store      objectstore.Store
	Clock      clock.Clock
	Backups    *backup.Service
	Membership *cluster.Membership
	// LoadTenant has an owner load the tenant of current, and check the objects at damagedKeys.
	LoadTenant func(ctx context.Context, current *manifest.Manifest, damagedKeys []string) error

	// auditedThrough has the end of the last audit period that is complete for each of this node's shards.
	auditedThrough [dormantqueue.ShardCount]chain.Time

	mutex sync.Mutex
	// expiring has the entries that are due before the next audit.
	expiring map[dormantqueue.Entry]struct{}
}

// Run returns when ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	a.expiring = map[dormantqueue.Entry]struct{}{}
	for range task.Repeat(ctx, "dormant audit", a.Backups.GetSchedule().Audit/roundsPerAudit) {
		if !a.Membership.FormatGate.Allows(formatgate.RecordFormat) {
			continue
		}
		if err := errors.Join(a.auditShards(ctx), a.expireDueTenants(ctx)); err != nil && ctx.Err() == nil {
			slog.Warn("the audit of dormant tenants failed and will be repeated", "error", err)
			a.Backups.CountFailedJob()
		}
	}
}

// findRange returns the shards of this node, from first and before end.
func (a *Auditor) findRange() (first, end dormantqueue.Shard) {
	self := a.Membership.Self().Node
	nodes := append(slices.DeleteFunc(slices.Clone(a.Membership.ListActiveNodes()), a.Membership.IsKnownAbsent), self)
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	index := slices.Index(nodes, self)
	return dormantqueue.Shard(index * dormantqueue.ShardCount / len(nodes)),
		dormantqueue.Shard((index + 1) * dormantqueue.ShardCount / len(nodes))
}

// auditShards audits those shards of this node that it has not audited in the current period.
func (a *Auditor) auditShards(ctx context.Context) (err error) {
	schedule, now := a.Backups.GetSchedule(), a.Clock.Now()
	periodEnd := now - now%chain.Time(schedule.Audit) + chain.Time(schedule.Audit)
	first, end := a.findRange()
	clear(a.auditedThrough[:first])
	clear(a.auditedThrough[end:])
	for shard := first; shard < end; shard++ {
		if through := &a.auditedThrough[shard]; *through == 0 || *through > periodEnd {
			*through = periodEnd.Add(-2 * schedule.Audit) // Its former node may not have finished the last period.
		}
	}
	for first < end && ctx.Err() == nil {
		runLength := slices.Index(a.auditedThrough[first:end], periodEnd)
		if runLength == 0 {
			first++
			continue
		} else if runLength < 0 {
			runLength = int(end - first)
		}
		current := &batch{Auditor: a, periodEnd: periodEnd, first: first, end: first + dormantqueue.Shard(runLength)}
		err = errors.Join(err, current.run(ctx))
		first = current.end
	}
	return err
}

func (a *Auditor) expireDueTenants(ctx context.Context) error {
	var due []dormantqueue.Entry
	now := a.Clock.Now()
	for entry := range a.expiring {
		if entry.IsDue(now) {
			due = append(due, entry)
		}
	}
	var group errgroup.Group
	group.SetLimit(checkConcurrency)
	for _, entry := range due {
		group.Go(func() error {
			err := a.loadIfDue(ctx, entry.Tenant)
			if err == nil {
				a.mutex.Lock()
				defer a.mutex.Unlock()
				delete(a.expiring, entry)
			}
			return err
		})
	}
	return group.Wait()
}
