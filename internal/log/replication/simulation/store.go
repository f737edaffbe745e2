package simulation

import "bilberry.dev/bilberry/internal/log/replication/protocol"

// index models the stream index together with the packs that it covers.
type index struct {
	revision, epoch uint64
	state           protocol.EpochState
	members         []string
	shipped         uint64
	proofs          protocol.Proofs
}

func (i *index) classifyEpoch(epoch uint64) (protocol.EpochState, []string) {
	switch {
	case i.epoch < epoch:
		return protocol.EpochUnopened, nil
	case i.epoch > epoch:
		return protocol.EpochSealed, nil
	}
	return i.state, i.members
}

// requestStore runs apply atomically at the store and passes its result to
// complete. A request that fails may still be applied, before or after complete.
func (p *process) requestStore(apply func(*index) bool, complete func(succeeded bool)) {
	s := p.simulation
	unreachable := s.now < p.node.storeBlockedUntil
	failed := unreachable || !s.healed && s.drawChance(s.scenario.storeFailurePercent)
	if failed {
		p.scheduleStep(s.drawLatency(500), func() { complete(false) })
		if !unreachable {
			s.scheduleEvent(s.drawFaultDuration(), func() { apply(&s.index) })
		}
		return
	}
	s.scheduleEvent(s.drawLatency(50), func() {
		succeeded := apply(&s.index)
		p.scheduleStep(s.drawLatency(50), func() { complete(succeeded) })
	})
}

// swapIndex reads the index and replaces it by compare-and-swap, if change returns true.
func (p *process) swapIndex(change func(*index) bool, complete func(succeeded bool)) {
	var next index
	p.requestStore(func(current *index) bool { next = *current; return true }, func(succeeded bool) {
		if !succeeded || !change(&next) {
			complete(false)
			return
		}
		p.requestStore(func(current *index) bool {
			if current.revision != next.revision {
				return false
			}
			if current.epoch == next.epoch {
				next.shipped, next.proofs = current.shipped, current.proofs
			}
			*current = next
			current.revision++
			return true
		}, complete)
	})
}

func (p *process) readEpochState(epoch uint64, complete func(protocol.EpochState, []string)) {
	var read index
	p.requestStore(func(current *index) bool { read = *current; return true }, func(succeeded bool) {
		if succeeded {
			complete(read.classifyEpoch(epoch))
		} else {
			complete(protocol.EpochUnknown, nil)
		}
	})
}
