package simulation

import (
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

type node struct {
	simulation        *simulation
	name              string
	disk, oldDisk     disk
	process           *process // nil while the node is down.
	storeBlockedUntil int
	tickInterval      int
}

// process is the volatile state of a node. It corresponds to replication.Service.
type process struct {
	simulation    *simulation
	node          *node
	pausedUntil   int
	replicas      map[uint64]*replica
	sealedEpoch   uint64
	replyHandlers map[uint64]func(protocol.Message)
	owner         *owner
}

func (n *node) startProcess() {
	if n.process != nil {
		return
	}
	p := &process{simulation: n.simulation, node: n, replicas: map[uint64]*replica{}, replyHandlers: map[uint64]func(protocol.Message){}}
	n.process = p
	if n.name == ownerName {
		p.owner = &owner{process: p, storedCopies: map[uint64]*protocol.Copy{}}
		p.owner.startIncarnation()
		return
	}
	for _, epoch := range slices.Sorted(maps.Keys(n.disk)) {
		p.openReplica(epoch)
	}
}

// crashProcess keeps a random prefix of each file's unsynced frames.
func (n *node) crashProcess() {
	n.process = nil
	for _, epoch := range slices.Sorted(maps.Keys(n.disk)) {
		f := n.disk[epoch]
		f.synced += n.simulation.random.Uint64N(f.getEnd() - f.synced + 1)
	}
	n.disk = n.disk.cloneSynced()
}

func (p *process) scheduleStep(delay int, step func()) {
	p.simulation.scheduleEvent(delay, func() { p.runWhenResumed(step) })
}

// runWhenResumed drops step if the process has crashed.
func (p *process) runWhenResumed(step func()) {
	if p.node.process != p {
		return
	}
	if remaining := p.pausedUntil - p.simulation.now; remaining > 0 {
		p.scheduleStep(remaining, step)
		return
	}
	step()
}

// runTicks calls tick periodically until it returns false.
func (p *process) runTicks(tick func() bool) {
	if tick() {
		p.scheduleStep(p.node.tickInterval, func() { p.runTicks(tick) })
	}
}

func (p *process) registerRequest(handler func(protocol.Message)) uint64 {
	request := p.simulation.drawNonce()
	p.replyHandlers[request] = handler
	return request
}

func (p *process) loadCopy(epoch uint64) *protocol.Copy {
	f := p.node.disk[epoch]
	if f == nil {
		return protocol.NewCopy(buildLogID(epoch), p.simulation.drawNonce())
	}
	f.synced = f.getEnd()
	return protocol.LoadCopy(f.metadata, f.start, f.synced, p.simulation.drawNonce())
}

func (p *process) receiveMessage(message protocol.Message) {
	switch epoch := message.Log.Epoch; {
	case message.Kind == protocol.KindStatus || message.Kind == protocol.KindState:
		if handler := p.replyHandlers[message.Request]; handler != nil {
			handler(message)
		}
	case message.Kind == protocol.KindSealed:
		p.recordSealed(epoch)
	case epoch <= p.sealedEpoch && message.Kind == protocol.KindAppend:
		p.simulation.sendMessages(message.NewReply(protocol.KindStatus, protocol.FlagFenced))
	case epoch <= p.sealedEpoch:
		p.simulation.sendMessages(message.NewReply(protocol.KindState, protocol.FlagFenced))
	case p.owner != nil:
		p.owner.answerRequest(message)
	default:
		if p.replicas[epoch] == nil {
			p.openReplica(epoch)
		}
		p.replicas[epoch].answerRequest(message)
	}
}

func (p *process) recordSealed(sealedEpoch uint64) {
	if p.simulation.defect == RemovedFence && p.owner == nil {
		return
	}
	p.sealedEpoch = max(p.sealedEpoch, sealedEpoch)
	maps.DeleteFunc(p.replicas, func(epoch uint64, _ *replica) bool { return epoch <= sealedEpoch })
	maps.DeleteFunc(p.node.disk, func(epoch uint64, _ *file) bool { return epoch <= sealedEpoch })
	if p.owner != nil && p.owner.leader != nil && p.owner.leader.epoch <= sealedEpoch {
		p.owner.leader.machine.Stop()
	}
}
