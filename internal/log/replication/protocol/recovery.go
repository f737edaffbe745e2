package protocol

import "maps"

// recoveryTicks is the timeout of one round of fences.
const recoveryTicks = 2 * SuspectTicks

// Recovery fences the copies of a log whose index state is recovering, and finds its end.
//
// A quorum must reply in two consecutive rounds with the same load IDs.
// Its copies were then all fenced at one instant, after which no member can
// confirm the round that would validate a copy that lost its fence.
type Recovery struct {
	record  LogRecord
	node    string
	request uint64

	round             uint64
	roundTicks        int
	previous, current map[string]Message
	result            *Assessment
}

// NewRecovery returns a recovery run by node. request identifies it in replies. The first Tick starts it.
func NewRecovery(record LogRecord, node string, request uint64) *Recovery {
	return &Recovery{record: record, node: node, request: request, current: map[string]Message{}}
}

// Result returns the final assessment, once there is one. Without
// Assessment.HasQuorum, sealing at Assessment.End may lose acknowledged frames.
func (r *Recovery) Result() (Assessment, bool) {
	if r.result == nil {
		return Assessment{}, false
	}
	return *r.result, true
}

// Tick returns fences for the copies that have not replied in this round.
func (r *Recovery) Tick() []Message {
	r.roundTicks++
	r.evaluateRound()
	return r.buildFences()
}

// ReceiveState handles the reply to a fence and returns the fences of the next round, if that starts.
func (r *Recovery) ReceiveState(state Message) []Message {
	if state.Request != r.request || state.Round != r.round || !state.Has(FlagFenced) {
		return nil
	}
	r.current[state.From] = state
	r.record.Proofs = r.record.Proofs.Merge(state.Proofs)
	if r.evaluateRound(); r.round == state.Round {
		return nil
	}
	return r.buildFences()
}

func (r *Recovery) evaluateRound() {
	if r.result != nil {
		return
	}
	stable := maps.Clone(r.current)
	maps.DeleteFunc(stable, func(node string, state Message) bool {
		previous, replied := r.previous[node]
		return !replied || previous.LoadID != state.LoadID
	})
	// A copy that replied only in an earlier round still contributes its tail.
	known := map[string]Message{}
	maps.Copy(known, r.previous)
	maps.Copy(known, r.current)
	assessment := Assess(r.record, known)
	switch {
	case assessment.HasQuorum && Assess(r.record, stable).HasQuorum:
		r.result = &assessment
	case assessment.HasQuorum && len(stable) < len(r.current):
		r.round++
		r.roundTicks, r.previous, r.current = 0, known, map[string]Message{}
	case r.roundTicks >= recoveryTicks || !assessment.HasQuorum && assessment.isComplete():
		assessment.HasQuorum = false
		r.result = &assessment
	}
}

func (r *Recovery) buildFences() []Message {
	var fences []Message
	for _, node := range r.record.ListNodes() {
		if _, replied := r.current[node]; !replied && r.result == nil {
			fences = append(fences, Message{Kind: KindFence, From: r.node, To: node, Log: r.record.Log, Request: r.request, Round: r.round})
		}
	}
	return fences
}
