package protocol

import (
	"cmp"
	"slices"
)

const (
	// replaceTicks is how long a member may lag before a learner is backfilled to replace it.
	replaceTicks = 2 * SuspectTicks
	// removeTicks is how long a member may make no progress before it is removed without a replacement.
	// Until then, a recovery after a restart of the owner has to wait for it.
	removeTicks = 5 * SuspectTicks
	// replyTicks is how long a reachable node may take to reply.
	replyTicks = SuspectTicks / 4
	// storeRetryTicks separates store requests of one kind.
	storeRetryTicks = SuspectTicks / 2
)

// storeRequest allows one request in flight, and delays the next one.
type storeRequest struct {
	inFlight bool
	nextTick int
}

func (r *storeRequest) tryStart(tickCount int) bool {
	if r.inFlight || tickCount < r.nextTick {
		return false
	}
	r.inFlight, r.nextTick = true, tickCount+storeRetryTicks
	return true
}

// Tick advances the timeouts and starts a heartbeat round.
func (l *Leader) Tick() {
	l.tickCount++
	l.unconfirmedTicks++
	for _, p := range l.peers {
		p.silentTicks++
		p.lagTicks++
		p.stallTicks++
		if p.isLeaving {
			p.leavingTicks++
		}
	}
	l.StartRound()
}

// ListPeers returns the members and the learners.
func (l *Leader) ListPeers() []string {
	return l.selectNodes(func(*peer) bool { return true })
}

// ListMembers returns the members known to be in the index, and those of them that keep up with the log.
func (l *Leader) ListMembers() (members, healthy []string) {
	return slices.Clone(l.members), l.selectNodes(l.isHealthyMember)
}

// MayBeMember reports whether node is in a member set that the index may hold.
func (l *Leader) MayBeMember(node string) bool {
	return slices.Contains(l.members, node) || slices.Contains(l.proposal, node)
}

func (l *Leader) selectNodes(matches func(*peer) bool) []string {
	var nodes []string
	for _, p := range l.peers {
		if matches(p) {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

func (l *Leader) isLearner(p *peer) bool       { return !slices.Contains(l.members, p.node) }
func (l *Leader) isHealthyMember(p *peer) bool { return !l.isLearner(p) && p.keepsUp() }
func (l *Leader) isLaggingMember(p *peer) bool { return !l.isLearner(p) && !p.keepsUp() }

// keepsUp gives up a silent peer early, so that a failed node is replaced before its tenants join this log.
func (p *peer) keepsUp() bool { return p.lagTicks < replaceTicks && p.silentTicks < SuspectTicks }

func (l *Leader) isStalledMember(p *peer) bool { return !l.isLearner(p) && p.stallTicks >= removeTicks }

func (l *Leader) isRemovableMember(p *peer) bool {
	return l.isStalledMember(p) || l.isReleasableMember(p)
}

// canRemoveMember reports whether a removable member would leave a healthy one behind.
func (l *Leader) canRemoveMember() bool {
	return slices.ContainsFunc(l.peers, l.isRemovableMember) && slices.ContainsFunc(l.peers, l.isHealthyMember)
}

// SetMisplacedMember makes node, unless it is "", the subject of a replacement, as if it lagged.
func (l *Leader) SetMisplacedMember(node string) { l.misplacedMember = node }

func (l *Leader) isRetainedMember(p *peer) bool {
	return l.isHealthyMember(p) && !p.isLeaving && p.node != l.misplacedMember
}

func (l *Leader) isMisplacedMember(p *peer) bool {
	return l.isHealthyMember(p) && !p.isLeaving && p.node == l.misplacedMember
}

func (l *Leader) isReadyLearner(p *peer) bool {
	return l.isLearner(p) && p.validated && p.caughtUp && p.lagTicks < SuspectTicks && l.isAcceptableLearner(p)
}

func (l *Leader) countVacancies() int {
	return l.options.ReplicaCount - len(l.selectNodes(l.isRetainedMember))
}

func (l *Leader) addPeer(node string) {
	l.addWideRound()
	l.peers = append(l.peers, &peer{node: node, firstRound: l.round, target: l.end})
}

// NeedsCandidates reports whether UpdateLearners would use its argument.
func (l *Leader) NeedsCandidates() bool { return l.proposal == nil && l.countVacancies() > 0 }

// UpdateLearners keeps one learner per missing or lagging member. candidates
// lists preferred nodes first. A stalled or leaving learner is exchanged for a spare.
func (l *Leader) UpdateLearners(candidates []string) {
	if l.proposal != nil {
		return
	}
	spares := slices.DeleteFunc(slices.Clone(candidates), func(node string) bool {
		return node == l.options.Log.Stream.Node || l.findPeer(node) != nil
	})
	slices.SortStableFunc(spares, func(a, b string) int { return cmp.Compare(l.droppedAt[a], l.droppedAt[b]) })
	vacancyCount, spareCount := l.countVacancies(), len(spares)
	l.peers = slices.DeleteFunc(l.peers, func(p *peer) bool {
		if !l.isLearner(p) {
			return false
		}
		stalled := p.stallTicks >= replaceTicks || p.loadID == 0 && p.stallTicks >= replyTicks
		if (stalled || p.leavingTicks >= replyTicks) && spareCount > 0 {
			spareCount--
			l.droppedAt[p.node] = l.tickCount
			return true
		}
		vacancyCount--
		return vacancyCount < 0
	})
	for _, node := range spares {
		if vacancyCount > 0 && l.findPeer(node) == nil {
			l.addPeer(node)
			vacancyCount--
		}
	}
}

// SelectInitialMembers returns the peers that hold an empty copy, once there are ReplicaCount
// of them, or at least one after half a suspect timeout. The epoch must not be open in the index
// yet: no fence exists then, so these load IDs are valid.
func (l *Leader) SelectInitialMembers() ([]string, bool) {
	nodes := l.selectNodes(func(p *peer) bool { return p.present })
	if len(nodes) < l.options.ReplicaCount && (len(nodes) == 0 || l.tickCount < 2*replyTicks) {
		return nil, false
	}
	l.validatePeers(l.round)
	if staying := l.selectNodes(func(p *peer) bool { return p.present && !p.isLeaving }); len(staying) > 0 {
		return staying, true
	}
	return nodes, true
}

// TakeProposal returns a member set to write to the index. CompleteProposal must follow.
// Until a write succeeds, the same set is proposed again and quorums need both sets.
func (l *Leader) TakeProposal() ([]string, bool) {
	if !l.opened || l.stopped {
		return nil, false
	}
	if l.proposal == nil {
		l.proposeMembers(l.selectReplacement())
	}
	return l.proposal, l.proposal != nil && l.proposalRequest.tryStart(l.tickCount)
}

// selectReplacement returns the member set with the ready learners in it, or nil.
func (l *Leader) selectReplacement() []string {
	learners := l.selectNodes(l.isReadyLearner)
	if len(learners) == 0 || l.countVacancies() <= 0 {
		return nil
	}
	nodes := slices.Concat(l.selectNodes(l.isRetainedMember), learners,
		l.selectNodes(l.isMisplacedMember), l.selectNodes(l.isLeavingMember), l.selectNodes(l.isLaggingMember))
	return nodes[:min(len(nodes), l.options.ReplicaCount)]
}

// proposeMembers does nothing if nodes is empty, or if only a departing member holds some acknowledged frames.
func (l *Leader) proposeMembers(nodes []string) {
	if len(nodes) > 0 && l.findHighestValue(nodes, getSynced) >= l.durable {
		l.proposal = nodes
	}
}

// CompleteProposal records whether the index is known to hold the proposal.
func (l *Leader) CompleteProposal(succeeded bool) {
	l.proposalRequest.inFlight = false
	if !succeeded {
		return
	}
	l.members, l.proposal = l.proposal, nil
	for _, node := range l.selectNodes(l.isLearner) {
		l.droppedAt[node] = l.tickCount
	}
	l.peers = slices.DeleteFunc(l.peers, l.isLearner)
	l.advance()
}

// TakeIndexRead reports whether the driver should read the index, which is the case only
// while no member confirms rounds or a member is to be removed. CompleteIndexRead must follow.
func (l *Leader) TakeIndexRead() (round uint64, due bool) {
	timeoutTicks := SuspectTicks
	if slices.ContainsFunc(l.peers, func(p *peer) bool { return p.loadID != 0 && !p.validated }) {
		timeoutTicks = 2
	}
	isNeeded := l.unconfirmedTicks >= timeoutTicks || l.proposal == nil && l.canRemoveMember()
	return l.round, l.opened && !l.stopped && isNeeded && l.indexRequest.tryStart(l.tickCount)
}

// CompleteIndexRead records the result of a read that started after round. A
// recovery changes the index before it fences, so an open epoch had no fence to lose.
func (l *Leader) CompleteIndexRead(round uint64, state EpochState) {
	l.indexRequest.inFlight = false
	if state == EpochOpen {
		l.validatePeers(round)
		l.advance()
		// A removal starts only after the store has answered. While its write is
		// pending, the member cannot acknowledge alone even if it returns.
		if l.proposal == nil && l.canRemoveMember() {
			l.proposeMembers(l.selectNodes(func(p *peer) bool { return !l.isLearner(p) && !l.isRemovableMember(p) }))
		}
	} else if state > EpochOpen {
		l.Stop()
	}
}
