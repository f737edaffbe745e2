package simulation

import "bilberry.dev/bilberry/internal/log/replication/protocol"

// recoverEpoch makes one attempt to seal epochNumber, then calls complete.
func (p *process) recoverEpoch(epochNumber uint64, complete func()) {
	var epoch protocol.Epoch
	p.requestStore(func(current *index) bool {
		if current.epoch != epochNumber || current.state == protocol.EpochSealed {
			return false
		}
		current.state = protocol.EpochRecovering
		current.revision++
		epoch = protocol.Epoch{Log: buildLogID(epochNumber), Members: current.members, ResumeOffset: current.shipped, Proofs: current.proofs}
		return true
	}, func(succeeded bool) {
		if succeeded {
			p.fenceCopies(epoch, complete)
		} else {
			complete()
		}
	})
}

func (p *process) fenceCopies(epoch protocol.Epoch, complete func()) {
	var machine *protocol.Recovery
	machine = protocol.NewRecovery(epoch, p.node.name, p.registerRequest(func(state protocol.Message) {
		p.simulation.sendMessages(machine.ReceiveState(state)...)
	}))
	p.runTicks(func() bool {
		p.simulation.sendMessages(machine.Tick()...)
		assessment, done := machine.Result()
		if done && assessment.HasQuorum && p.readTail(epoch, assessment) {
			p.sealEpoch(epoch, assessment, complete)
		} else if done {
			complete()
		}
		return !done
	})
}

// readTail reports whether a reachable copy holds the frames to seal, and checks their contents.
func (p *process) readTail(epoch protocol.Epoch, assessment protocol.Assessment) bool {
	s := p.simulation
	for _, report := range assessment.Copies {
		source := s.findNode(report.Node)
		reachable := source.process != nil && s.now >= s.blockedUntil[[2]string{report.Node, p.node.name}]
		frames, found := source.disk[epoch.Log.Epoch].readFrames(epoch.ResumeOffset, assessment.End)
		if found && reachable && report.Start <= epoch.ResumeOffset && report.End == assessment.End {
			s.checkFrames(epoch.Log.Epoch, epoch.ResumeOffset, frames)
			return true
		}
	}
	return assessment.End == epoch.ResumeOffset
}

func (p *process) sealEpoch(epoch protocol.Epoch, assessment protocol.Assessment, complete func()) {
	s := p.simulation
	hidesRollback := s.isUndetectableRollback(epoch, assessment)
	p.requestStore(func(current *index) bool {
		if current.epoch == epoch.Log.Epoch && current.state == protocol.EpochRecovering {
			current.state, current.shipped = protocol.EpochSealed, max(current.shipped, assessment.End)
			current.revision++
			s.recordSeal(hidesRollback)
		}
		return true
	}, func(succeeded bool) {
		if succeeded {
			for _, node := range epoch.ListNodes() {
				s.sendMessages(protocol.Message{Kind: protocol.KindSealed, From: p.node.name, To: node, Log: epoch.Log})
			}
		}
		complete()
	})
}
