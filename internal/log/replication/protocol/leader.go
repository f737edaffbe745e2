package protocol

import (
	"math"
	"slices"
)

// LeaderOptions configures a Leader.
type LeaderOptions struct {
	Log LogID
	// Request is a random number that identifies this leader in replies.
	Request      uint64
	ReplicaCount int
	// WindowBytes bounds the bytes sent to a peer and not yet fsynced there.
	WindowBytes uint64
}

// peer is the leader's view of a member, or of a learner that is backfilled to become one.
type peer struct {
	node   string
	loadID uint64
	// firstRound is the first round that started after loadID was seen.
	firstRound uint64
	// validated is true once the copy with loadID is known not to have lost a fence that a recovery relies on.
	validated bool
	present   bool

	next, synced uint64
	proven       uint64 // The highest synced of all loads.

	sentRound, answeredRound, rewindRound uint64
	// answerNumber orders the peers that have the same answeredRound.
	answerNumber uint64

	target      uint64 // The log's end when the peer last reached its previous target.
	caughtUp    bool
	silentTicks int // Ticks since the last status.
	lagTicks    int // Ticks since the peer reached a target.
	stallTicks  int // Ticks since the peer reached a target or proven grew.

	isFull bool

	isLeaving    bool
	leavingTicks int // Ticks since the copy with loadID set FlagLeaving.
}

// Leader is the owner's side of one log. It decides which offset is durable.
type Leader struct {
	options LeaderOptions
	peers   []*peer
	members []string
	// proposal is the member set that the index may hold instead of members.
	proposal []string

	opened, stopped                bool
	released, end, synced, durable uint64
	round, confirmedRound          uint64
	// The rounds above wideRound are due only to narrowPeer.
	wideRound, answerCount uint64
	narrowPeer             *peer

	tickCount        int
	unconfirmedTicks int
	droppedAt        map[string]int
	proposalRequest  storeRequest
	indexRequest     storeRequest
	misplacedMember  string
}

// NewLeader returns the leader of an empty log. It acknowledges nothing before Open.
func NewLeader(options LeaderOptions) *Leader {
	return &Leader{options: options, droppedAt: map[string]int{}}
}

// Open records that the index holds the epoch with the given members.
func (l *Leader) Open(members []string) {
	l.opened, l.members, l.unconfirmedTicks = true, slices.Clone(members), 0
	for _, node := range members {
		if l.findPeer(node) == nil {
			l.addPeer(node)
		}
	}
	l.StartRound()
}

// Stop freezes DurableOffset and ConfirmedRound.
func (l *Leader) Stop() { l.stopped = true }

// IsStopped reports whether the leader was stopped or found itself fenced.
func (l *Leader) IsStopped() bool { return l.stopped }

// End returns the end of the frames that may be sent to peers.
func (l *Leader) End() uint64 { return l.end }

// DurableOffset returns the end of the frames fsynced on the owner and on one member.
func (l *Leader) DurableOffset() uint64 { return l.durable }

// ConfirmedRound returns the highest round that started before any seal of the epoch.
func (l *Leader) ConfirmedRound() uint64 { return l.confirmedRound }

// RecordAppended records the end of the owner's log, unsynced frames included.
func (l *Leader) RecordAppended(end uint64) { l.end = max(l.end, end) }

// RecordSynced records an fsync of the owner's log up to end.
func (l *Leader) RecordSynced(end uint64) {
	l.RecordAppended(end)
	l.synced = max(l.synced, end)
	l.advance()
}

// Release records that the stream index covers everything below offset.
func (l *Leader) Release(offset uint64) { l.released = max(l.released, offset) }

// ListProofs returns the highest fsynced offset of the owner and of each peer.
func (l *Leader) ListProofs() Proofs {
	proofs := append(make(Proofs, 0, 1+len(l.peers)), Proof{l.options.Log.Stream.Node, l.synced})
	for _, p := range l.peers {
		proofs = append(proofs, Proof{p.node, p.proven})
	}
	return proofs
}

// IsAppendDue reports whether PrepareAppend would return a message for node.
func (l *Leader) IsAppendDue(node string) bool {
	p := l.findPeer(node)
	return p != nil && !l.stopped && (p.sentRound != l.selectRound(p) || l.canSendFrames(p))
}

func (l *Leader) canSendFrames(p *peer) bool {
	return p.loadID != 0 && max(p.next, l.released) < min(l.end, p.synced+l.options.WindowBytes) && !l.isSpared(p)
}

// PrepareAppend returns the next message for node, if one is due. If withFrames is true, the
// driver adds whole frames from message.Offset and calls RecordSent before sending.
func (l *Leader) PrepareAppend(node string) (message Message, withFrames, due bool) {
	if !l.IsAppendDue(node) {
		return Message{}, false, false
	}
	p := l.findPeer(node)
	p.next = max(p.next, l.released)
	p.sentRound = l.selectRound(p)
	return Message{
		Kind: KindAppend, From: l.options.Log.Stream.Node, To: node, Log: l.options.Log,
		Request: l.options.Request, Round: p.sentRound, LoadID: p.loadID,
		Start: l.released, Offset: p.next, Proofs: l.ListProofs(),
	}, l.canSendFrames(p), true
}

// RecordSent advances the peer's send offset past message.Frames.
func (l *Leader) RecordSent(message Message) {
	end := message.Offset + uint64(len(message.Frames))
	l.RecordAppended(end)
	if p := l.findPeer(message.To); p != nil && p.loadID == message.LoadID && p.next == message.Offset {
		p.next = end
	}
}

// ReceiveStatus handles KindStatus.
func (l *Leader) ReceiveStatus(status Message) {
	if status.Request != l.options.Request {
		return
	}
	if status.Has(FlagFenced) {
		l.Stop()
	}
	p := l.findPeer(status.From)
	if l.stopped || p == nil || status.Round < p.firstRound || status.Offset > l.end {
		return
	}
	if status.LoadID != p.loadID {
		l.addWideRound()
		*p = peer{
			node: p.node, loadID: status.LoadID, firstRound: l.round, next: status.Offset,
			proven: p.proven, target: l.end, lagTicks: p.lagTicks, stallTicks: p.stallTicks,
		}
	}
	if status.Has(FlagGap) && status.Round >= p.rewindRound {
		l.addWideRound()
		p.next, p.rewindRound = status.Offset, l.round
	}
	l.recordAnswer(p, status.Round)
	p.silentTicks = 0
	p.isLeaving, p.isFull = p.isLeaving || status.Has(FlagLeaving), status.Has(FlagFull)
	if status.Has(FlagPresent) {
		p.recordSynced(status.Synced, l.end)
	}
	l.advance()
}

func (p *peer) recordSynced(synced, logEnd uint64) {
	p.present, p.synced = true, max(p.synced, synced)
	if p.synced > p.proven {
		p.proven, p.stallTicks = p.synced, 0
	}
	if p.synced >= p.target {
		p.caughtUp, p.target, p.lagTicks, p.stallTicks = true, logEnd, 0, 0
	}
}

// ReceiveStateRequest handles KindQuery and KindFence for the owner's copy.
func (l *Leader) ReceiveStateRequest(request Message) Message {
	if request.Kind == KindFence {
		l.Stop()
	}
	alive := !l.stopped && l.unconfirmedTicks < 2*SuspectTicks
	// Until Open, another process with this node's id may be the one that has opened the epoch.
	reply := request.NewReply(KindState, FlagPresent|FlagVerified.When(l.opened)|FlagFenced.When(l.stopped)|FlagAlive.When(alive))
	reply.Flags |= FlagReleased.When(l.isReleased(request.From))
	reply.LoadID, reply.Start, reply.Synced, reply.Proofs = l.options.Request, l.released, l.synced, l.ListProofs()
	return reply
}

func (l *Leader) advance() {
	if !l.opened || l.stopped {
		return
	}
	if round := min(l.round, l.findQuorumValue(getAnsweredRound)); round > l.confirmedRound {
		l.confirmedRound, l.unconfirmedTicks = round, 0
		l.validatePeers(round)
	}
	l.durable = max(l.durable, min(l.synced, l.findQuorumValue(getSynced)))
}

// validatePeers accepts the load IDs seen before round started. The caller
// knows that no recovery had fenced all members by then.
func (l *Leader) validatePeers(round uint64) {
	for _, p := range l.peers {
		if p.loadID != 0 && p.firstRound <= round {
			p.validated = true
		}
	}
}

func getAnsweredRound(p *peer) uint64 { return p.answeredRound }
func getSynced(p *peer) uint64        { return p.synced }

// findQuorumValue returns the highest value reached in each member set that the index may hold.
func (l *Leader) findQuorumValue(getValue func(*peer) uint64) uint64 {
	return min(l.findHighestValue(l.members, getValue), l.findHighestValue(l.proposal, getValue))
}

// findHighestValue considers validated peers only. An empty nodes imposes no bound.
func (l *Leader) findHighestValue(nodes []string, getValue func(*peer) uint64) uint64 {
	if len(nodes) == 0 {
		return math.MaxUint64
	}
	var highest uint64
	for _, p := range l.peers {
		if p.validated && slices.Contains(nodes, p.node) {
			highest = max(highest, getValue(p))
		}
	}
	return highest
}

func (l *Leader) findPeer(node string) *peer {
	for _, p := range l.peers {
		if p.node == node {
			return p
		}
	}
	return nil
}
