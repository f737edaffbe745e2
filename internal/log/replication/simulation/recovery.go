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
		record = protocol.LogRecord{
			Log: buildLogID(epochNumber), Members: current.members, ResumeOffset: current.shipped, Proofs: current.proofs,
		}
		return true
	}, func(succeeded bool) {
		if succeeded {
			p.fenceCopies(record, protocol.DamageOffsets{}, complete)
		} else {
			complete()
		}
	})
}

func (p *process) fenceCopies(record protocol.LogRecord, damage protocol.DamageOffsets, complete func()) {
	var machine *protocol.Recovery
	machine = protocol.NewRecovery(record, p.node.name, p.registerRequest(func(state protocol.Message) {
		state.Flags |= protocol.FlagVerified.When(p.simulation.defect == TrustedDisk)
		p.simulation.sendMessages(machine.ReceiveState(damage.TruncateState(state))...)
	}))
	p.runTicks(func() bool {
		p.simulation.sendMessages(machine.Tick()...)
		assessment, done := machine.Result()
		if !done {
			return true
		}
		switch offset, allReplied := p.readTail(record, assessment); {
		case assessment.HasQuorum && offset == assessment.End:
			p.sealEpoch(record, assessment, complete)
		case assessment.HasQuorum && allReplied && damage.Record(assessment.Copies, offset):
			p.fenceCopies(record, damage, complete)
		default:
			complete()
		}
		return false
	})
}

// readTail takes each range of the frames to seal from any copy. It returns the offset
// that it reached, and whether every copy that claims the frame there was reachable.
func (p *process) readTail(record protocol.LogRecord, assessment protocol.Assessment) (offset uint64, allReplied bool) {
	s := p.simulation
	for offset = record.ResumeOffset; offset < assessment.End; {
		previousOffset := offset
		allReplied = true
		for _, report := range assessment.Copies {
			source := s.findNode(report.Node)
			if source.process != nil && s.now >= s.blockedUntil[[2]string{report.Node, p.node.name}] {
				offset += uint64(len(source.disk[record.Log.Epoch].readFrames(offset, report.End)))
			} else if offset < report.End {
				allReplied = false
			}
		}
		if offset == previousOffset {
			break
		}
	}
	return offset, allReplied
}

func (p *process) sealEpoch(record protocol.LogRecord, assessment protocol.Assessment, complete func()) {
	s := p.simulation
	p.requestStore(func(current *index) bool {
		if current.epoch == record.Log.Epoch && current.state == protocol.EpochRecovering {
			current.state, current.shipped = protocol.EpochSealed, max(current.shipped, assessment.End)
			current.revision++
			s.recordSeal()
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
