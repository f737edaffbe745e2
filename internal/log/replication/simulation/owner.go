package simulation

import "bilberry.dev/bilberry/internal/log/replication/protocol"

const (
	windowBytes = 24
	batchBytes  = 8
	readPercent = 50
)

// owner seals the previous epoch, opens the next and leads it, again after each fence.
type owner struct {
	*process
	leader       *leader
	storedCopies map[uint64]*protocol.Copy
}

type leader struct {
	*process
	epoch   uint64
	file    *file
	machine *protocol.Leader

	opening, opened, syncing     bool
	confirmedRound, packedOffset uint64
}

func (o *owner) startIncarnation() {
	var read index
	o.requestStore(func(current *index) bool { read = *current; return true }, func(succeeded bool) {
		switch {
		case !succeeded:
			o.startIncarnation()
		case read.state != protocol.EpochSealed:
			o.recoverEpoch(read.epoch, o.startIncarnation)
		default:
			o.recordSealed(read.epoch)
			o.startLeader(read.epoch + 1)
		}
	})
}

func (o *owner) startLeader(epoch uint64) {
	if o.node.disk[epoch] == nil {
		o.node.disk[epoch] = &file{metadata: protocol.Metadata{Log: buildLogID(epoch), Fenced: true}}
	}
	l := &leader{process: o.process, epoch: epoch, file: o.node.disk[epoch]}
	l.machine = protocol.NewLeader(protocol.LeaderOptions{
		Log: buildLogID(epoch), ReplicaCount: o.simulation.scenario.replicaCount, WindowBytes: windowBytes,
		Request: o.registerRequest(func(status protocol.Message) {
			l.machine.ReceiveStatus(status)
			l.performEffects()
		}),
	})
	o.leader = l
	o.runTicks(l.handleTick)
}

func (o *owner) answerRequest(request protocol.Message) {
	epoch := request.Log.Epoch
	if o.leader != nil && o.leader.epoch == epoch {
		o.simulation.sendMessages(o.leader.machine.ReceiveStateRequest(request))
		return
	}
	if o.storedCopies[epoch] == nil {
		o.storedCopies[epoch] = o.loadCopy(epoch)
	}
	if request.Kind == protocol.KindFence {
		o.simulation.sendMessages(o.storedCopies[epoch].ReceiveFence(request)...)
	} else {
		o.simulation.sendMessages(o.storedCopies[epoch].ReceiveQuery(request, false))
	}
}

func (l *leader) handleTick() bool {
	s := l.simulation
	if l.machine.IsStopped() {
		l.owner.startIncarnation()
		return false
	}
	l.machine.Tick()
	var candidates []string
	if l.machine.NeedsCandidates() {
		for _, n := range s.nodes {
			candidates = append(candidates, n.name)
		}
	}
	l.machine.UpdateLearners(candidates)
	if !l.opening {
		l.openEpoch()
	}
	if l.opened {
		l.startStoreRequests()
		if s.drawChance(s.scenario.appendPercent) {
			l.scheduleStep(s.random.IntN(tickInterval), l.appendFrames)
		}
		if s.drawChance(readPercent) {
			l.scheduleStep(s.random.IntN(tickInterval), l.startRead)
		}
		if s.drawChance(s.scenario.shipPercent) || s.healed && s.drawChance(3) {
			l.shipFrames()
		}
	}
	l.performEffects()
	return true
}

func (l *leader) openEpoch() {
	var members []string
	if members, l.opening = l.machine.SelectInitialMembers(); !l.opening {
		return
	}
	l.swapIndex(func(next *index) bool {
		isNext := next.state == protocol.EpochSealed && next.epoch+1 == l.epoch
		*next = index{revision: next.revision, epoch: l.epoch, state: protocol.EpochOpen, members: members}
		return isNext
	}, func(succeeded bool) {
		if l.opened = succeeded; succeeded {
			l.machine.Open(members)
		} else {
			l.machine.Stop()
		}
	})
}

func (l *leader) startStoreRequests() {
	if members, due := l.machine.TakeProposal(); due {
		l.simulation.result.ReplicaChanges++
		l.swapIndex(func(next *index) bool {
			next.members = members
			return next.epoch == l.epoch && next.state == protocol.EpochOpen
		}, l.machine.CompleteProposal)
	}
	if l.simulation.defect == SkippedValidation {
		l.machine.CompleteIndexRead(l.machine.StartRound(), protocol.EpochOpen)
	}
	if round, due := l.machine.TakeIndexRead(); due {
		l.readEpochState(l.epoch, func(state protocol.EpochState, _ []string) { l.machine.CompleteIndexRead(round, state) })
	}
}

func (l *leader) startRead() {
	l.machine.StartNarrowRound()
	l.performEffects()
}

func (l *leader) appendFrames() {
	if l.machine.IsStopped() {
		return
	}
	for range 1 + l.simulation.random.IntN(4) {
		l.file.frames = append(l.file.frames, computeFrame(l.epoch, l.file.getEnd()))
	}
	l.machine.RecordAppended(l.file.getEnd())
	l.performEffects()
}

// shipFrames uploads a pack. It counts even during a recovery, but the index write after it then stops the leader.
func (l *leader) shipFrames() {
	durable, proofs := l.machine.DurableOffset(), l.machine.ListProofs()
	if uint64(len(l.file.readFrames(l.packedOffset, durable))) < durable-l.packedOffset {
		l.machine.Stop()
		return
	}
	l.packedOffset = durable
	fenced := false
	l.requestStore(func(current *index) bool {
		fenced = current.epoch != l.epoch || current.state != protocol.EpochOpen
		if current.epoch != l.epoch || current.state == protocol.EpochSealed {
			return false
		}
		current.shipped, current.proofs = max(current.shipped, durable), current.proofs.Merge(proofs)
		return !fenced
	}, func(succeeded bool) {
		if succeeded {
			l.machine.Release(durable)
		} else if fenced {
			l.machine.Stop()
		}
	})
}

func (l *leader) performEffects() {
	l.simulation.checkLeader(l)
	for _, node := range l.machine.ListPeers() {
		for l.machine.IsAppendDue(node) {
			message, withFrames, _ := l.machine.PrepareAppend(node)
			if withFrames {
				if message.Frames = l.file.readFrames(message.Offset, message.Offset+batchBytes); len(message.Frames) == 0 {
					l.machine.Stop()
					return
				}
				l.machine.RecordSent(message)
			}
			l.simulation.sendMessages(message)
		}
	}
	if end := l.file.getEnd(); !l.syncing && l.file.synced < end {
		l.syncing = true
		l.scheduleStep(l.simulation.drawLatency(20), func() {
			l.syncing, l.file.synced = false, end
			l.machine.RecordSynced(end)
			l.performEffects()
		})
	}
}
