// Package rebalance decides which tenants a node moves to other nodes by itself. It does no I/O.
package rebalance

import (
	"cmp"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Interval is the time between two calls of Plan.
const Interval = 10 * time.Second

const (
	// minRoundCount is the number of consecutive rounds that must find a Reason before a tenant moves.
	minRoundCount    = 3
	maxMovesPerRound = 4
	// slowRoundCount is for how many rounds a node counts as slow. Its disk may look fast only because it is idle.
	slowRoundCount = int(30 * time.Minute / Interval)

	// A disk is slow if an fsync takes slowSyncLatency, and slowSyncFactor times as long as on the target.
	slowSyncLatency = 50 * time.Millisecond
	slowSyncFactor  = 4
	// maxTargetDiskUsage is below every threshold of ReasonDiskSpace, so a move never causes the next.
	maxTargetDiskUsage = 0.7

	// bytesPerSecondPerLoad is the log rate that weighs as much as one idle tenant.
	bytesPerSecondPerLoad = 64 << 10
	// A tenant overloads its node at overloadBytesPerSecond, or with
	// at least overloadRequestCount running or waiting requests, and more than it commits in a second.
	overloadBytesPerSecond = 8 << 20
	overloadRequestCount   = 32
)

// thresholds are the imbalances that are worth a move.
type thresholds struct {
	// The node's load must exceed the target's by loadDifference, and by loadFraction of itself.
	loadDifference, loadFraction float64
	diskUsage                    float64
}

// Moves begin at the first thresholds and continue down to the second.
var (
	startThresholds = thresholds{loadDifference: 8, loadFraction: 0.3, diskUsage: 0.85}
	stopThresholds  = thresholds{loadDifference: 4, loadFraction: 0.15, diskUsage: 0.75}
)

// Reason is why a node moves tenants away.
type Reason string

// The reasons, the most urgent first.
const (
	ReasonSlowDisk  Reason = "slow_disk"
	ReasonDiskSpace Reason = "disk_space"
	ReasonLoad      Reason = "load"
)

// Usage is what a node tells the others about itself.
type Usage struct {
	// Load is the sum of ComputeLoad over the node's live tenants.
	Load float64 `json:"load"`
	// StoredBytes is the size of their databases, and FreeBytes the space for more.
	StoredBytes int64         `json:"stored_bytes"`
	FreeBytes   int64         `json:"free_bytes"`
	SyncLatency time.Duration `json:"sync_latency"`
	IsDiskSlow  bool          `json:"is_disk_slow,omitempty"`
}

func (u Usage) computeDiskUsage(addedBytes int64) float64 {
	return float64(u.StoredBytes+addedBytes) / float64(max(1, u.StoredBytes+u.FreeBytes))
}

func (u *Usage) addTenant(tenant Tenant, count int64) {
	u.Load += float64(count) * tenant.ComputeLoad()
	u.StoredBytes += count * tenant.SizeBytes
	u.FreeBytes -= count * tenant.SizeBytes
}

// Target is another node that accepts tenants.
type Target struct {
	Node string
	Usage
}

// Tenant is a live tenant of the node.
type Tenant struct {
	ID                               chain.TenantID
	SizeBytes                        int64
	BytesPerSecond, CommitsPerSecond float64
	RequestCount                     int
	// Standby is a node that already has a copy, or "".
	Standby string
	// IsMovable is false after a recent move, and while the tenant's backup or local copy is incomplete.
	IsMovable bool
}

// ComputeLoad returns 1 for an idle tenant.
func (t Tenant) ComputeLoad() float64 { return 1 + t.BytesPerSecond/bytesPerSecondPerLoad }

// isOverloading reports whether the tenant would harm the tenants of any node that it moved to.
func (t Tenant) isOverloading() bool {
	hasQueue := t.RequestCount >= overloadRequestCount && float64(t.RequestCount) > t.CommitsPerSecond
	return hasQueue || t.BytesPerSecond >= overloadBytesPerSecond
}

// Observation is the input of one round.
type Observation struct {
	Usage          Usage
	Tenants        []Tenant
	Targets        []Target
	IsStoreHealthy bool
}

// State is what a round passes to the next. The first one gets the zero value.
type State struct {
	// Target is the node that the round found best, or "". The next round must observe
	// it again, or one empty node among hundreds would never be seen in consecutive rounds.
	Target string

	reason Reason
	// roundCount is the number of consecutive rounds that have found reason.
	roundCount int
	// slowRoundsLeft is not zero for a while after ReasonSlowDisk has moved a tenant.
	slowRoundsLeft int
}

// IsDiskSlow is the value of Usage.IsDiskSlow.
func (s State) IsDiskSlow() bool { return s.slowRoundsLeft > 0 }

// Move gives Tenant to Node.
type Move struct {
	Tenant chain.TenantID
	Node   string
	Reason Reason
}

// Plan returns the moves of one round.
func Plan(previous State, observed Observation) ([]Move, State) {
	next := State{slowRoundsLeft: max(0, previous.slowRoundsLeft-1)}
	if !observed.IsStoreHealthy {
		return nil, next
	}
	for _, reason := range []Reason{ReasonSlowDisk, ReasonDiskSpace, ReasonLoad} {
		current := round{reason: reason, limits: startThresholds, source: observed.Usage}
		roundCount := 1
		if reason == previous.reason {
			roundCount += previous.roundCount
		}
		if roundCount > minRoundCount {
			current.limits = stopThresholds
		}
		moves := current.planMoves(slices.Clone(observed.Tenants), slices.Clone(observed.Targets))
		if len(moves) == 0 {
			continue
		}
		next.Target, next.reason, next.roundCount = moves[0].Node, reason, roundCount
		if roundCount < minRoundCount {
			return nil, next
		}
		if reason == ReasonSlowDisk {
			next.slowRoundsLeft = slowRoundCount
		}
		return moves, next
	}
	return nil, next
}

// round plans the moves for one Reason.
type round struct {
	reason Reason
	limits thresholds
	// source is the node's usage, and bytesPerSecond its log rate, after the moves so far.
	source         Usage
	bytesPerSecond float64
}

// planMoves takes the tenants that help most first. Of equal ones it takes the small, whose moves are cheap.
func (r *round) planMoves(tenants []Tenant, targets []Target) (moves []Move) {
	for _, tenant := range tenants {
		r.bytesPerSecond += tenant.BytesPerSecond
	}
	slices.SortStableFunc(tenants, func(a, b Tenant) int {
		if r.reason == ReasonDiskSpace {
			return cmp.Compare(b.SizeBytes, a.SizeBytes)
		}
		return cmp.Or(cmp.Compare(int(b.ComputeLoad()), int(a.ComputeLoad())), cmp.Compare(a.SizeBytes, b.SizeBytes))
	})
	for _, tenant := range tenants {
		if target := r.chooseTarget(tenant, targets); target != nil && len(moves) < maxMovesPerRound {
			moves = append(moves, Move{Tenant: tenant.ID, Node: target.Node, Reason: r.reason})
			target.addTenant(tenant, 1)
			r.source.addTenant(tenant, -1)
			r.bytesPerSecond -= tenant.BytesPerSecond
		}
	}
	return moves
}

// chooseTarget returns the tenant's standby, or else the least loaded target, if a move to it helps.
func (r *round) chooseTarget(tenant Tenant, targets []Target) (best *Target) {
	if !tenant.IsMovable || tenant.isOverloading() {
		return nil
	}
	for index, target := range targets {
		switch {
		case !r.isImprovedBy(tenant, target.Usage):
		case target.Node == tenant.Standby:
			return &targets[index]
		case best == nil || target.Load < best.Load:
			best = &targets[index]
		}
	}
	return best
}

func (r *round) isImprovedBy(tenant Tenant, target Usage) bool {
	if target.IsDiskSlow || isSlower(target, r.source) || target.computeDiskUsage(tenant.SizeBytes) > maxTargetDiskUsage {
		return false
	}
	switch r.reason {
	case ReasonSlowDisk:
		return isSlower(r.source, target)
	case ReasonDiskSpace:
		return r.source.computeDiskUsage(0) > r.limits.diskUsage
	default:
		// The target must not end up above this node, and moving the only busy tenant would just move the peak.
		minDifference := max(r.limits.loadDifference, r.limits.loadFraction*r.source.Load, 2*tenant.ComputeLoad())
		isOnlyBusy := tenant.ComputeLoad() >= 2 && tenant.BytesPerSecond > r.bytesPerSecond*2/3
		return r.source.Load-target.Load >= minDifference && !isOnlyBusy
	}
}

func isSlower(node, other Usage) bool {
	return node.SyncLatency >= max(slowSyncLatency, slowSyncFactor*other.SyncLatency)
}
