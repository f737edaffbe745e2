package cluster

import (
	"cmp"
	"context"
	"slices"
)

const (
	// MaxCandidateCount is the number of ring successors that may become log replicas. With three
	// failure domains of equal size, one node in a million finds fewer than two other domains among them.
	MaxCandidateCount = 36
	// typicalCopyCount is the number of replica copies up to which a candidate counts as unloaded.
	typicalCopyCount = 2
)

// candidateRank orders replica candidates. Lower is better.
type candidateRank int

const (
	// rankNewDomain is the best candidate of another failure domain, or one without a domain.
	rankNewDomain candidateRank = iota
	rankOtherDomain
	// rankUnconfirmed is a node whose record is not read yet or whose last probe failed.
	rankUnconfirmed
	rankOwnDomain
	rankDraining
)

type candidate struct {
	node, domain string
	rank         candidateRank
	copyCount    int
}

func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(max(a.copyCount, typicalCopyCount), max(b.copyCount, typicalCopyCount)))
}

func (m *Membership) describeCandidate(node string) candidate {
	known := m.GetMember(node)
	described := candidate{node: node, domain: known.Record.FailureDomain, rank: rankOtherDomain, copyCount: known.Status.CopyCount}
	switch {
	case known.Record.Draining, known.Record.Removed:
		described.rank = rankDraining
	case described.domain != "" && described.domain == m.Self().FailureDomain:
		described.rank = rankOwnDomain
	case known.ReadAt.IsZero() || known.ProbeErr != nil:
		described.rank = rankUnconfirmed
	}
	return described
}

// rankCandidates returns ring successors, best first. Equal candidates stay in ring order.
func (m *Membership) rankCandidates() (candidates []candidate) {
	others := m.ListActiveNodes()[1:]
	for _, node := range others[:min(len(others), MaxCandidateCount)] {
		candidates = append(candidates, m.describeCandidate(node))
	}
	slices.SortStableFunc(candidates, compareCandidates)
	domains := map[string]bool{}
	for index, current := range candidates {
		if current.rank == rankOtherDomain && (current.domain == "" || !domains[current.domain]) {
			candidates[index].rank, domains[current.domain] = rankNewDomain, true
		}
	}
	slices.SortStableFunc(candidates, compareCandidates)
	return candidates
}

// ListReplicaCandidates returns ring successors without blocking. Nodes in distinct
// failure domains come first, and within a rank those that hold few replica copies.
func (m *Membership) ListReplicaCandidates(ctx context.Context) (nodes []string) {
	if len(m.ListActiveNodes()) < minFleetSize && m.refreshing.CompareAndSwap(false, true) {
		go m.discoverNodes(ctx)
	}
	for _, current := range m.rankCandidates() {
		nodes = append(nodes, current.node)
	}
	return nodes
}

// FindMisplacedReplica returns one of replicas that shares this node's failure domain,
// provided that a node of another domain can replace it, or else "". It does not block.
func (m *Membership) FindMisplacedReplica(replicas []string) string {
	index := slices.IndexFunc(replicas, func(node string) bool { return m.describeCandidate(node).rank == rankOwnDomain })
	if index < 0 || !slices.ContainsFunc(m.rankCandidates(), func(spare candidate) bool {
		return spare.rank <= rankOtherDomain && !slices.Contains(replicas, spare.node)
	}) {
		return ""
	}
	return replicas[index]
}
