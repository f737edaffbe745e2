package protocol

import "slices"

// A member whose disk has no space to spare sets FlagFull in its statuses. It still accepts frames: only the
// leader knows whether commits can do without it.

// canAcknowledge reports whether p would make new frames durable, if it is in the member set.
func (p *peer) canAcknowledge() bool { return p.validated && p.isResponsive() }

// isSpared reports whether p is full, and each member set that the index may hold has a better member.
func (l *Leader) isSpared(p *peer) bool {
	hasBetterMember := func(nodes []string) bool {
		return slices.ContainsFunc(l.peers, func(other *peer) bool {
			return slices.Contains(nodes, other.node) && other.canAcknowledge() && (!other.isFull || other.synced > p.synced)
		})
	}
	return p.isFull && hasBetterMember(l.members) && (!slices.Contains(l.proposal, p.node) || hasBetterMember(l.proposal))
}

// AreReplicasFull reports whether only full members can make new frames durable.
func (l *Leader) AreReplicasFull() bool {
	hasMember := func(isFull bool) bool {
		return slices.ContainsFunc(l.peers, func(p *peer) bool { return !l.isLearner(p) && p.canAcknowledge() && p.isFull == isFull })
	}
	return hasMember(true) && !hasMember(false)
}
