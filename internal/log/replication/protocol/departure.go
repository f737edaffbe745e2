package protocol

import "slices"

// A node that stops or is drained sets FlagLeaving in its statuses, and the leader takes it out of the member
// set. While it is listed, its restart or removal and one failure of another node would block the recovery.

// backfillTicks is how long a leaving member stays for the backfill of its replacement.
const backfillTicks = SuspectTicks

func (p *peer) isResponsive() bool { return p.loadID != 0 && p.stallTicks < replyTicks }

func (l *Leader) isLeavingMember(p *peer) bool { return l.isHealthyMember(p) && p.isLeaving }

// isReleasableMember reports whether p is leaving, and need not wait for a replacement.
func (l *Leader) isReleasableMember(p *peer) bool {
	// UpdateLearners adds the replacement after the next tick.
	if !l.isLeavingMember(p) || p.leavingTicks == 0 {
		return false
	}
	hasOtherMember := slices.ContainsFunc(l.peers, func(other *peer) bool {
		return !l.isLearner(other) && !other.isLeaving && other.isResponsive()
	})
	hasReplacement := slices.ContainsFunc(l.peers, func(other *peer) bool {
		return l.isLearner(other) && !other.isLeaving
	})
	return hasOtherMember && (!hasReplacement || p.leavingTicks >= backfillTicks)
}

// isAcceptableLearner excludes a leaving node, unless the log can commit nothing without it.
func (l *Leader) isAcceptableLearner(p *peer) bool {
	return !p.isLeaving || !slices.ContainsFunc(l.peers, l.isHealthyMember)
}

// isReleased reports whether node gains nothing by waiting: it is no member, or no other node can hold the log.
func (l *Leader) isReleased(node string) bool {
	if !l.opened || l.stopped {
		return false
	}
	leaving := l.findPeer(node)
	if !l.MayBeMember(node) {
		return leaving == nil || leaving.isLeaving // Another learner could still be proposed.
	}
	hasAlternative := slices.ContainsFunc(l.peers, func(p *peer) bool { return !p.isLeaving && p.isResponsive() })
	return leaving.leavingTicks >= 2*replyTicks && !hasAlternative
}
