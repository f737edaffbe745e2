// Package placement chooses the node that receives a new, moving or ownerless tenant.
package placement

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/rebalance"
)

const (
	// SampleSize is the number of nodes whose loads a choice compares.
	SampleSize       = 3
	targetSampleSize = 4
	// maxHealthSampleSize bounds the search for a healthy node, which finds none in a store outage.
	maxHealthSampleSize = 4 * SampleSize
	// targetListingLifetime is long because every node lists, even an idle one. A new node tells its neighbors itself.
	targetListingLifetime = 10 * time.Minute
	// loadMargin is the difference in load that overrides the order of the
	// candidates. It keeps concurrent placements from all choosing one node.
	loadMargin = 2
	// On a loaded node the margin is 1/loadMarginDivisor of the load.
	loadMarginDivisor = 4
	// busyProbeTimeout is how long a placement that has found no node waits for this node's answer to its own probe.
	busyProbeTimeout = 10 * time.Second
)

// Members is what a Policy needs of cluster.Membership.
type Members interface {
	ListActiveNodes() []string
	LoadNodes(ctx context.Context, maxAge time.Duration) []string
	GetMember(node string) cluster.Member
	IsKnownAbsent(node string) bool
	ProbeSample(ctx context.Context, nodes []string) []cluster.Status
	ShareProbes(ctx context.Context, nodes []string) []cluster.Status
	Self() cluster.Record
	SendProbe(ctx context.Context, node string, timeout time.Duration) (cluster.Status, error)
}

// Policy is safe for concurrent use.
type Policy struct {
	members                       Members
	placementCursor, targetCursor atomic.Uint64
}

// NewPolicy returns a Policy that chooses among members.
func NewPolicy(members Members) *Policy { return &Policy{members: members} }

// PlaceTenant chooses the owner of a new or moving tenant, among the nodes that are not excluded.
func (p *Policy) PlaceTenant(ctx context.Context, excluded ...string) (cluster.Record, error) {
	// A new node announces itself to its neighbors, so the listing need not delay this placement.
	go p.members.LoadNodes(context.WithoutCancel(ctx), cluster.ListingLifetime)
	ring := p.members.ListActiveNodes()
	first := (p.placementCursor.Add(1) - 1) % uint64(len(ring))
	return p.chooseNode(ctx, slices.Concat(ring[first:], ring[:first]), excluded)
}

// ChooseClaimer chooses the next owner of a failed node's tenant. After preferred, the
// candidates are in rendezvous order, so nodes that decide independently tend to agree.
// sharesProbes suits many choices at once: it compares older loads, and passes over a silent node sooner.
func (p *Policy) ChooseClaimer(
	ctx context.Context, tenant chain.TenantID, preferred string, excluded []string, sharesProbes bool,
) (cluster.Record, error) {
	if preferred != "" {
		record, err := p.chooseNode(ctx, []string{preferred}, excluded)
		if err == nil && p.members.GetMember(preferred).Status.IsHealthy() {
			return record, nil
		}
	}
	go p.members.LoadNodes(context.WithoutCancel(ctx), cluster.ListingLifetime)
	seed := xxh3.Hash(tenant[:])
	candidates := slices.SortedFunc(slices.Values(p.members.ListActiveNodes()), func(a, b string) int {
		return cmp.Compare(xxh3.HashStringSeed(a, seed), xxh3.HashStringSeed(b, seed))
	})
	if sharesProbes {
		present, _ := p.splitByPresence(slices.DeleteFunc(slices.Clone(candidates), func(node string) bool {
			return slices.Contains(excluded, node)
		}))
		if best := findBestOwner(ctx, present, p.members.ShareProbes); best != nil && best.IsHealthy() {
			return best.Record, nil
		}
	}
	return p.chooseNode(ctx, candidates, excluded)
}

// chooseNode returns the least loaded of the first few candidates that accept tenants.
// It returns an unhealthy node only if it finds no other, as in a store outage.
func (p *Policy) chooseNode(ctx context.Context, candidates, excluded []string) (cluster.Record, error) {
	candidates = slices.DeleteFunc(candidates, func(node string) bool { return slices.Contains(excluded, node) })
	present, absent := p.splitByPresence(candidates)
	best := findBestOwner(ctx, present, p.members.ProbeSample)
	if best == nil {
		best = findBestOwner(ctx, absent, p.members.ProbeSample) // The return of a node may not have been announced yet.
	}
	if best != nil {
		return best.Record, nil
	}
	// This node runs, so if it has missed its own probe, it was only busy.
	if self := p.members.Self().Node; slices.Contains(candidates, self) && p.members.GetMember(self).ProbeErr != nil {
		if status, err := p.members.SendProbe(ctx, self, busyProbeTimeout); err == nil && status.AcceptsTenants() {
			return status.Record, nil
		}
	}
	return cluster.Record{}, failure.Errorf(failure.Unavailable, "none of %d nodes accepts a tenant: each is down, starting, draining or out of space; see `bilberry node list`", len(candidates))
}

// splitByPresence separates the nodes that have failed over. The probe of a lost machine would wait for its timeout.
func (p *Policy) splitByPresence(nodes []string) (present, absent []string) {
	for _, node := range nodes {
		if p.members.IsKnownAbsent(node) {
			absent = append(absent, node)
		} else {
			present = append(present, node)
		}
	}
	return present, absent
}

func findBestOwner(
	ctx context.Context, candidates []string, probe func(context.Context, []string) []cluster.Status,
) (best *cluster.Status) {
	probedCount := 0
	for sample := range slices.Chunk(candidates, SampleSize) {
		for _, status := range probe(ctx, sample) {
			if status.AcceptsTenants() && (best == nil || isBetterOwner(status, *best)) {
				best = &status
			}
		}
		if probedCount += len(sample); best != nil && (best.IsHealthy() || probedCount >= maxHealthSampleSize) {
			break
		}
	}
	return best
}

func isBetterOwner(candidate, best cluster.Status) bool {
	if candidate.IsHealthy() != best.IsHealthy() {
		return candidate.IsHealthy()
	}
	isSlow := func(status cluster.Status) bool { return status.Usage != nil && status.Usage.IsDiskSlow }
	if isSlow(candidate) != isSlow(best) {
		return isSlow(best)
	}
	return candidate.Load+max(loadMargin, best.Load/loadMarginDivisor) <= best.Load
}

// SampleTargets returns the nodes that accept tenants, among included and a few others that differ in each call.
func (p *Policy) SampleTargets(ctx context.Context, included string) (targets []rebalance.Target) {
	p.members.LoadNodes(ctx, targetListingLifetime)
	others, _ := p.splitByPresence(p.members.ListActiveNodes()[1:])
	first := int(p.targetCursor.Add(targetSampleSize) % uint64(max(1, len(others))))
	nodes := slices.Concat(others[first:], others[:first])[:min(len(others), targetSampleSize)]
	if included != "" && !slices.Contains(nodes, included) {
		nodes = append(nodes, included)
	}
	for _, status := range p.members.ProbeSample(ctx, nodes) {
		if status.AcceptsTenants() && status.IsHealthy() && status.Usage != nil {
			targets = append(targets, rebalance.Target{Node: status.Record.Node, Usage: *status.Usage})
		}
	}
	return targets
}
