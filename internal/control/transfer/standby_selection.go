package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// followInterval bounds how much a standby must replay when it claims its tenant.
	followInterval = 2 * time.Second
	// idleFollowInterval is how often the standby of a tenant without commits is checked.
	idleFollowInterval = 30 * time.Second
	// commitRateWindow is the time over which a tenant's commit rate is measured.
	commitRateWindow = 10 * time.Second
	// standbyRetention is how long a standby outlasts the load or size that it was chosen for.
	standbyRetention = 10 * time.Minute
	// standbyFailureTimeout is how long a standby may fail before it is replaced. A restart takes less.
	standbyFailureTimeout = 2 * time.Minute
	// standbyStallTimeout is how long a standby may hydrate no page. It may wait for other tenants' hydrations.
	standbyStallTimeout = 10 * time.Minute
	// A busy tenant below busySizeFactor times sparse_threshold_bytes is hydrated as quickly as a standby catches up.
	busySizeFactor = 64
	// maxStandbyCandidates bounds the search for a node in another failure domain.
	maxStandbyCandidates = 8
)

// standbyDemand decides whether a tenant needs a standby.
type standbyDemand struct {
	windowStart time.Time
	windowTxid  chain.Txid
	neededAt    time.Time
}

func (d *standbyDemand) observeTenant(settings *config.Config, now time.Time, txid chain.Txid, sizeBytes int64) bool {
	isNeeded := settings.StandbySizeBytes > 0 && sizeBytes >= settings.StandbySizeBytes
	if elapsed := now.Sub(d.windowStart); elapsed >= commitRateWindow {
		minCount := float64(settings.StandbyCommitRate) * elapsed.Seconds()
		isBusy := minCount > 0 && float64(txid-d.windowTxid) >= minCount
		isNeeded = isNeeded || (isBusy && sizeBytes/busySizeFactor >= settings.SparseThresholdBytes)
		d.windowStart, d.windowTxid = now, txid
	}
	if isNeeded {
		d.neededAt = now
	}
	return now.Sub(d.neededAt) < standbyRetention
}

// standbyLink is the owner's side of a tenant's standby. One goroutine at a time uses it.
type standbyLink struct {
	service   *Service
	tenant    Tenant
	demand    standbyDemand
	isRunning atomic.Bool

	// reached is the position at which the standby was hydrated at its last response, or else zero.
	reached chain.Position
	// respondedAt is the time of that response, and selectedAt that of the last search for a node.
	respondedAt, selectedAt time.Time
	// absentCount is the number of pages that the standby has lacked since progressedAt.
	absentCount  int
	progressedAt time.Time
	// failedNodes are skipped until no other node remains.
	failedNodes []string
}

// maintainStandbys gives each busy or large tenant a standby, and keeps that close to current.
func (s *Service) maintainStandbys(ctx context.Context) {
	// links omits the idle tenants that neither have nor need a standby.
	links := map[chain.TenantID]*standbyLink{}
	for range task.Repeat(ctx, "standby selection", followInterval) {
		for _, id := range s.Host.TakeChangedTenants() {
			if _, isLinked := links[id]; !isLinked {
				links[id] = nil
			}
		}
		now := time.Now()
		for id, link := range links {
			tenant := s.Host.FindTenant(id)
			if tenant == nil {
				delete(links, id)
				continue
			}
			if link == nil || link.tenant != tenant {
				link = s.newStandbyLink(tenant, now)
				links[id] = link
			}
			wasOpen := tenant.IsOpen()
			if link.startStepIfDue(now); !wasOpen && link.isUnused(now) {
				delete(links, id)
			}
		}
	}
}

func (l *standbyLink) isUnused(now time.Time) bool {
	return !l.isRunning.Load() && now.Sub(l.demand.neededAt) >= standbyRetention &&
		l.tenant.GetBackup().Manifest().Standby == ""
}

func (s *Service) newStandbyLink(tenant Tenant, now time.Time) *standbyLink {
	// The first search waits, so that after a failover the owners are hydrated before any new standby.
	link := &standbyLink{service: s, tenant: tenant, respondedAt: now, selectedAt: now}
	link.demand = standbyDemand{windowStart: now, windowTxid: tenant.GetLog().Head().Txid}
	if tenant.GetBackup().Manifest().Standby != "" {
		link.demand.neededAt = now // An earlier owner or process has measured the load.
	}
	return link
}

func (l *standbyLink) startStepIfDue(now time.Time) {
	tenant := l.tenant
	current, head := tenant.GetBackup().Manifest(), tenant.GetLog().Head()
	sizeBytes := int64(head.PageCount) * int64(current.PageSize)
	isNeeded := l.demand.observeTenant(l.service.Config, now, head.Txid, sizeBytes) &&
		!current.IsDeleted() && !current.IsShared()
	// Until the owner is hydrated and the backup repaired, the standby may be needed in the state that it has.
	isSettled := tenant.IsHydrated() && current.Protection() == manifest.Protected
	if !isSettled || (!isNeeded && current.Standby == "") || l.isRunning.Swap(true) {
		return
	}
	l.service.Tasks.Go(func(ctx context.Context) {
		defer l.isRunning.Store(false)
		var err error
		if isNeeded {
			err = l.advanceStandby(ctx, current.Standby, sizeBytes)
		} else {
			err = l.recordStandby(ctx, "")
		}
		if err != nil && ctx.Err() == nil {
			slog.Info("a tenant's standby is not current", "tenant", tenant.GetName(), "error", err)
		}
	})
}

// advanceStandby selects a standby if node is empty, and records it once it has accepted.
func (l *standbyLink) advanceStandby(ctx context.Context, node string, sizeBytes int64) (err error) {
	isNew := node == ""
	if isNew {
		if node, err = l.selectNode(ctx); node == "" {
			return err
		}
	}
	head, _ := l.tenant.GetBackup().StoredHead()
	request := followRequest{Tenant: l.tenant.ID(), Head: head, IsIdle: !isNew && head == l.reached, SizeBytes: sizeBytes}
	if request.IsIdle && time.Since(l.respondedAt) < idleFollowInterval {
		return nil
	}
	request.Tail = l.service.Stream.Tail(l.tenant.ID())
	response, err := cluster.Call(ctx, l.service.Membership, node, followMethod, request)
	if l.reached = (chain.Position{}); err == nil && response.IsAtHead {
		l.reached = head
	}
	if err == nil && (isNew || response.AbsentCount == 0 || response.AbsentCount != l.absentCount) || !l.service.IsStoreHealthy() {
		l.absentCount, l.progressedAt = response.AbsentCount, time.Now()
	}
	switch {
	case err == nil && time.Since(l.progressedAt) > standbyStallTimeout:
		l.failedNodes = append(l.failedNodes, node)
		stalled := fmt.Errorf("node %s has hydrated no page for %s", node, standbyStallTimeout)
		return errors.Join(stalled, l.recordStandby(ctx, ""))
	case err == nil:
		l.respondedAt, l.failedNodes = time.Now(), nil
		return l.recordStandby(ctx, node)
	case failure.IsDamage(err):
		l.tenant.GetBackup().ReportRestoreDamage(err)
		return errors.Join(err, l.recordStandby(ctx, ""))
	case isNew, failure.CodeOf(err) == failure.Conflict, time.Since(l.respondedAt) > standbyFailureTimeout:
		l.failedNodes = append(l.failedNodes, node)
		return errors.Join(err, l.recordStandby(ctx, ""))
	}
	return err
}

// selectNode prefers another failure domain. It returns "" if no node accepts tenants, or the last search is recent.
func (l *standbyLink) selectNode(ctx context.Context) (selected string, err error) {
	if len(l.failedNodes) == 0 && time.Since(l.selectedAt) < idleFollowInterval {
		return "", nil
	}
	l.selectedAt = time.Now()
	membership := l.service.Membership
	self := membership.Self()
	for excluded := append([]string{self.Node}, l.failedNodes...); len(excluded) <= maxStandbyCandidates; {
		var candidate cluster.Record
		if candidate, err = l.service.Placement.PlaceTenant(ctx, excluded...); err != nil {
			break
		}
		if self.FailureDomain == "" || candidate.FailureDomain != self.FailureDomain {
			return candidate.Node, nil
		}
		selected, excluded = cmp.Or(selected, candidate.Node), append(excluded, candidate.Node)
	}
	if selected == "" {
		l.failedNodes = nil
	}
	return selected, err
}

func (l *standbyLink) recordStandby(ctx context.Context, node string) error {
	if l.tenant.GetBackup().Manifest().Standby == node {
		return nil
	}
	return l.tenant.GetBackup().Update(ctx, func(next *manifest.Manifest) error {
		if !next.IsTombstone() {
			next.Standby = node
		}
		return nil
	})
}
