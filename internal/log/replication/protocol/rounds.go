package protocol

import "slices"

// A round asks whether the epoch is still open. One message to a peer serves all rounds started before it.
// A wide round is due to every peer. A narrow one is due to one member, which has one such request in flight at most.

// StartRound returns a new wide round.
func (l *Leader) StartRound() uint64 {
	l.addWideRound()
	l.advance()
	return l.round
}

// StartNarrowRound returns a new round for the member that has answered the latest one first.
// If that member stays silent, the next wide round serves it.
func (l *Leader) StartNarrowRound() uint64 {
	var fastest *peer
	for _, p := range l.peers {
		isCandidate := p.validated && slices.Contains(l.members, p.node)
		if isCandidate && (fastest == nil || p.isAheadOf(fastest)) {
			fastest = p
		}
	}
	// One member does not confirm a round for both member sets.
	if fastest == nil || l.proposal != nil {
		return l.StartRound()
	}
	l.round++
	l.narrowPeer = fastest
	return l.round
}

func (l *Leader) addWideRound() {
	l.round++
	l.wideRound = l.round
}

func (p *peer) isAheadOf(other *peer) bool {
	return p.answeredRound > other.answeredRound || p.answeredRound == other.answeredRound && p.answerNumber < other.answerNumber
}

func (l *Leader) recordAnswer(p *peer, round uint64) {
	if round > p.answeredRound {
		l.answerCount++
		p.answeredRound, p.answerNumber = round, l.answerCount
	}
}

// selectRound returns the round of the next message to p. A new one costs p a reply before its fsync.
func (l *Leader) selectRound(p *peer) uint64 {
	if p == l.narrowPeer && (p.answeredRound >= p.sentRound || p.sentRound < l.wideRound) {
		return l.round
	}
	return max(p.sentRound, l.wideRound)
}
