package simulation

import "bilberry.dev/bilberry/internal/log/replication/protocol"

// recoverEpoch makes one attempt to seal epochNumber, then calls complete.
func (p *process) recoverEpoch(epochNumber uint64, complete func()) {
	var record protocol.LogRecord
	p.requestStore(func(current *index) bool {
		if current.epoch != epochNumber || current.state == protocol.EpochSealed {
			return false
		}
		current.state = protocol.EpochRecovering
		current.revision++
		record = protocol.LogRecord{Log: buildLogID(epochNumber), Members: current.members, ResumeOffset: current.shipped, Proofs: current.proofs}
		return true
	}, func(succeeded bool) {
		if succeeded {
			p.fenceCopies(record, complete)
		} else {
			complete()
		}
	})
}

func (p *process) fenceCopies(record protocol.LogRecord, complete func()) {
	var machine *protocol.Recovery
	machine = protocol.NewRecovery(record, p.node.name, p.registerRequest(func(state protocol.Message) {
		p.simulation.sendMessages(machine.ReceiveState(state)...)
	}))
	p.runTicks(func() bool {
		p.simulation.sendMessages(machine.Tick()...)
		assessment, done := machine.Result()
		if done && assessment.HasQuorum && p.readTail(record, assessment) {
			p.sealEpoch(record, assessment, complete)
		} else if done {
			complete()
		}
		return !done
	})
}

// readTail reports whether a reachable copy holds the frames to seal, and checks their contents.
func (p *process) readTail(record protocol.LogRecord, assessment protocol.Assessment) bool {
	s := p.simulation
	for _, report := range assessment.Copies {
		source := s.findNode(report.Node)
		reachable := source.process != nil && s.now >= s.blockedUntil[[2]string{report.Node, p.node.name}]
		frames, found := source.disk[record.Log.Epoch].readFrames(record.ResumeOffset, assessment.End)
		if found && reachable && report.Start <= record.ResumeOffset && report.End == assessment.End {
			s.checkFrames(record.Log.Epoch, record.ResumeOffset, frames)
			return true
		}
	}
	return assessment.End == record.ResumeOffset
}

func (p *process) sealEpoch(record protocol.LogRecord, assessment protocol.Assessment, complete func()) {
	s := p.simulation
	hidesRollback := s.isUndetectableRollback(epoch, assessment)
	p.requestStore(func(current *index) bool {
		if current.epoch == record.Log.Epoch && current.state == protocol.EpochRecovering {
			current.state, current.shipped = protocol.EpochSealed, max(current.shipped, assessment.End)
			current.revision++
			s.recordSeal(hidesRollback)
		}
		return true
	}, func(succeeded bool) {
		if succeeded {
			for _, node := range record.ListNodes() {
				s.sendMessages(protocol.Message{Kind: protocol.KindSealed, From: p.node.name, To: node, Log: record.Log})
			}
		}
		complete()
	})
}
