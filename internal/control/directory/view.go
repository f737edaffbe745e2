package directory

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/control/peer"
)

// domainCandidateCount is the expected number of nodes among which a shard looks for other failure domains.
// Without a limit, the first node to return in a lost zone would receive every shard.
const domainCandidateCount = 36

// member is what gossip spreads about a node.
type member struct {
	peer.Address
	FailureDomain string `json:"failure_domain,omitempty"`
	// Generation is raised by the node itself, when it starts and when it learns that it counts as absent.
	Generation int64 `json:"generation"`
	// IsAbsent is set by another node once the node has failed over or is removed.
	IsAbsent bool `json:"absent,omitempty"`
	// IsRegistered is set by any node once the node's tenants have been registered. Later generations keep it.
	IsRegistered bool `json:"registered,omitempty"`
}

// getProcess returns the fields of m that decide whether it is a replica.
func (m member) getProcess() member {
	m.IsRegistered = false
	return m
}

// combine returns what m and other, two states of one node, show together.
func (m member) combine(other member) member {
	isRegistered := m.IsRegistered || other.IsRegistered
	isNewer := other.Generation > m.Generation || other.Generation == m.Generation && other.IsAbsent && !m.IsAbsent
	if isNewer || m.Node == "" {
		m = other
	}
	m.IsRegistered = isRegistered
	return m
}

func (m member) isPresent() bool { return m.URL != "" && !m.IsAbsent }

// view is an immutable set of members, and the replicas that follow from it.
type view struct {
	members map[string]member
	// digest is equal for equal members.
	digest    uint64
	createdAt time.Time
	present   []hashedMember
	replicas  [shardCount]atomic.Pointer[[]member]
}

type hashedMember struct {
	member
	hash uint64
}

func newView(members map[string]member) *view {
	created := &view{members: members, createdAt: time.Now()}
	for _, current := range members {
		created.digest += xxh3.HashString(fmt.Sprint(current.Node, " ", current.Generation, current.IsAbsent, current.IsRegistered))
		if current.isPresent() {
			created.present = append(created.present, hashedMember{current.getProcess(), xxh3.HashString(current.Node)})
		}
	}
	return created
}

// getReplicas returns the replicas of index, best first. The caller must not modify them.
func (v *view) getReplicas(index shard) []member {
	replicas := v.replicas[index].Load()
	if replicas == nil {
		replicas = new(v.chooseReplicas(index))
		v.replicas[index].Store(replicas)
	}
	return *replicas
}

// chooseReplicas uses rendezvous hashing, so a change of one member moves only that member's shards.
func (v *view) chooseReplicas(index shard) (replicas []member) {
	type candidate struct {
		member *member
		score  uint64
	}
	var candidates []candidate
	maxScore := uint64(math.MaxUint64)
	if len(v.present) > domainCandidateCount {
		maxScore = maxScore / uint64(len(v.present)) * domainCandidateCount
	}
	var input [2]byte
	input[0], input[1] = byte(index), byte(index>>8)
	for position := range v.present {
		if score := xxh3.HashSeed(input[:], v.present[position].hash); score <= maxScore {
			candidates = append(candidates, candidate{&v.present[position].member, score})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	for len(replicas) < replicaCount && len(candidates) > 0 {
		next := max(0, slices.IndexFunc(candidates, func(current candidate) bool {
			domain := current.member.FailureDomain
			return domain == "" || !slices.ContainsFunc(replicas, func(chosen member) bool { return chosen.FailureDomain == domain })
		}))
		replicas = append(replicas, *candidates[next].member)
		candidates = slices.Delete(candidates, next, next+1)
	}
	return replicas
}

// listTargets returns the replicas of the name and of the id of entry, each once.
func (v *view) listTargets(entry Entry) (targets []member) {
	for _, index := range entry.getShards() {
		for _, replica := range v.getReplicas(index) {
			if !slices.Contains(targets, replica) {
				targets = append(targets, replica)
			}
		}
	}
	return targets
}

// isRegistered is also true of an absent node, whose tenants have been registered by their next owners.
func (v *view) isRegistered(node string) bool {
	return v.members[node].IsRegistered || v.members[node].IsAbsent
}

func (v *view) isReplica(node string, index shard) bool {
	return slices.ContainsFunc(v.getReplicas(index), func(replica member) bool { return replica.Node == node })
}
