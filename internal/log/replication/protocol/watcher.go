package protocol

import "slices"

// nonMemberTicks is the query interval of a copy that the leader or the index does not list.
const nonMemberTicks = 15 * SuspectTicks

// Watcher decides when a replica starts the recovery of its owner's log. It counts
// ticks, not elapsed time, so a paused or CPU-starved process accumulates no silence.
type Watcher struct {
	log     LogID
	node    string
	request uint64
	// peers are the other nodes that are believed to hold a copy, the owner included.
	peers []string

	round        uint64
	silentTicks  int // Ticks since the last KindAppend.
	waitTicks    int // Ticks until the timeout.
	agreeing     []string
	readingIndex bool
	lateness     lateness
	hasHeartbeat bool
}

// NewWatcher returns the watcher of node's copy. request identifies it in replies.
func NewWatcher(log LogID, node string, request uint64) *Watcher {
	return &Watcher{
		log: log, node: node, request: request, peers: []string{log.Stream.Node},
		silentTicks: SuspectTicks, waitTicks: SuspectTicks,
	}
}

// IsOwnerAlive reports whether the leader sent a message within the last half suspect timeout, plus its grace.
func (w *Watcher) IsOwnerAlive() bool {
	return w.silentTicks < SuspectTicks/2+w.lateness.getGraceTicks()
}

// GetSilence returns the ticks since the leader's last message, and the extension of the timeout for a busy owner.
func (w *Watcher) GetSilence() (silentTicks, graceTicks int) {
	return w.silentTicks, w.lateness.getGraceTicks()
}

// CancelGrace records that the owner's process has ended, so its silence is not that of a busy node.
func (w *Watcher) CancelGrace() { w.lateness = lateness{} }

// ReceiveAppend records a message from the leader and cancels any suspicion.
func (w *Watcher) ReceiveAppend(request Message) {
	if w.hasHeartbeat {
		w.lateness.recordHeartbeat(w.silentTicks)
	}
	w.silentTicks, w.hasHeartbeat, w.peers = 0, true, w.peers[:1]
	for _, proof := range request.Proofs {
		w.addPeer(proof.Node)
	}
	w.restartTimeout(SuspectTicks)
}

func (w *Watcher) addPeer(node string) bool {
	isNew := node != w.node && !slices.Contains(w.peers, node)
	if isNew {
		w.peers = append(w.peers, node)
	}
	return isNew
}

func (w *Watcher) restartTimeout(waitTicks int) {
	w.round++
	w.waitTicks, w.agreeing = waitTicks, nil
}

// Tick returns the queries to send. They go out during the last quarter of the timeout.
func (w *Watcher) Tick() []Message {
	w.silentTicks++
	w.waitTicks--
	nodes := w.peers
	if w.waitTicks >= replyTicks {
		if w.silentTicks < replyTicks || !w.isWithinGrace() {
			return nil
		}
		// A refused connection must cancel the grace before other members ask whether the owner is alive.
		nodes = nodes[:1]
	}
	queries := make([]Message, len(nodes))
	for index, node := range nodes {
		queries[index] = Message{Kind: KindQuery, From: w.node, To: node, Log: w.log, Request: w.request, Round: w.round}
	}
	return queries
}

func (w *Watcher) isWithinGrace() bool {
	graceTicks := w.lateness.getGraceTicks()
	return graceTicks > 0 && w.silentTicks < SuspectTicks+graceTicks
}

// ReceiveState handles the reply to a query. It returns the offset for Copy.Release,
// which is how a replaced member, which receives no KindAppend, frees its disk space.
func (w *Watcher) ReceiveState(state Message) (released uint64) {
	if state.Request != w.request || state.Round != w.round {
		return 0
	}
	if state.From == w.log.Stream.Node && state.Has(FlagFenced) {
		w.CancelGrace()
	}
	switch {
	case !state.Has(FlagAlive):
		if !slices.Contains(w.agreeing, state.From) {
			w.agreeing = append(w.agreeing, state.From)
		}
	case state.From == w.log.Stream.Node && state.Proofs.findIndex(w.node) < 0:
		w.restartTimeout(nonMemberTicks)
		return state.Start
	default:
		w.restartTimeout(max(w.waitTicks, SuspectTicks/2))
	}
	return 0
}

// TakeIndexRead reports whether the timeout ended without any sign of the
// leader, so that the driver should read the index. CompleteIndexRead must follow.
func (w *Watcher) TakeIndexRead() (round uint64, due bool) {
	if w.waitTicks > 0 || w.readingIndex || w.isWithinGrace() {
		return 0, false
	}
	w.readingIndex = true
	return w.round, true
}

// CompleteIndexRead reports whether to start a recovery. An open epoch needs the agreement
// of the owner or of another member, because this node may be the partitioned one.
func (w *Watcher) CompleteIndexRead(round uint64, state EpochState, members []string) bool {
	w.readingIndex = false
	if round != w.round {
		return false
	}
	agreed := len(members) == 1 || slices.ContainsFunc(w.agreeing, func(node string) bool {
		return node == w.log.Stream.Node || slices.Contains(members, node)
	})
	isMember := slices.Contains(members, w.node)
	waitTicks := SuspectTicks
	for _, node := range members {
		if w.addPeer(node) {
			waitTicks = replyTicks
		}
	}
	if state != EpochUnknown && !isMember {
		waitTicks = max(nonMemberTicks, w.silentTicks)
	}
	w.restartTimeout(waitTicks)
	return isMember && (state == EpochRecovering || state == EpochOpen && agreed)
}
