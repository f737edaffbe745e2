package simulation

import (
	"slices"

	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

type replica struct {
	*process
	epoch   uint64
	copy    *protocol.Copy
	watcher *protocol.Watcher
	// recovering suspends the watcher, as in the real driver.
	recovering bool
}

func (p *process) openReplica(epoch uint64) {
	r := &replica{process: p, epoch: epoch, copy: p.loadCopy(epoch)}
	r.watcher = protocol.NewWatcher(buildLogID(epoch), p.node.name, p.registerRequest(func(state protocol.Message) {
		r.copy.Release(r.watcher.ReceiveState(state))
		r.startDiskWork()
	}))
	p.replicas[epoch] = r
	p.runTicks(func() bool {
		if !r.isRemoved() && !r.recovering {
			r.watchOwner()
		}
		return !r.isRemoved()
	})
}

func (r *replica) isRemoved() bool { return r.epoch <= r.sealedEpoch }

func (r *replica) answerRequest(request protocol.Message) {
	s := r.simulation
	switch {
	case request.Kind == protocol.KindAppend:
		r.watcher.ReceiveAppend(request)
		s.sendMessages(r.copy.ReceiveAppend(request)...)
	case request.Kind == protocol.KindQuery:
		s.sendMessages(r.copy.ReceiveQuery(request, r.watcher.IsOwnerAlive()))
	case s.defect == RemovedFence:
		reply := r.copy.ReceiveQuery(request, false)
		reply.Flags |= protocol.FlagFenced
		s.sendMessages(reply)
	default:
		s.sendMessages(r.copy.ReceiveFence(request)...)
	}
	r.startDiskWork()
}

// startDiskWork writes and fsyncs in separate steps, so that a crash can fall between them.
func (r *replica) startDiskWork() {
	s := r.simulation
	work, found := r.copy.TakeWork()
	if !found {
		return
	}
	succeeds := s.healed || !s.drawChance(s.scenario.diskFullPercent)
	r.scheduleDiskStep(func() {
		if succeeds || s.drawChance(50) {
			r.node.disk.writeWork(r.epoch, work)
			frames := slices.Concat(work.Frames...)
			s.checkFrames(r.epoch, r.node.disk[r.epoch].getEnd()-uint64(len(frames)), frames)
		}
		r.scheduleDiskStep(func() { r.completeDiskWork(work, succeeds) })
	})
}

func (r *replica) scheduleDiskStep(step func()) {
	r.scheduleStep(r.simulation.drawLatency(10), func() {
		if !r.isRemoved() {
			step()
		}
	})
}

func (r *replica) completeDiskWork(work protocol.DiskWork, succeeded bool) {
	if f := r.node.disk[r.epoch]; succeeded && r.simulation.defect != SkippedFsync {
		f.synced = f.getEnd()
	}
	r.simulation.sendMessages(r.copy.CompleteWork(work, succeeded)...)
	r.startDiskWork()
	if !succeeded {
		r.scheduleStep(suspectTimeout/2, func() {
			if r.copy.NeedsReload() {
				r.copy = r.loadCopy(r.epoch)
			}
		})
	}
}

func (r *replica) watchOwner() {
	r.simulation.sendMessages(r.watcher.Tick()...)
	round, due := r.watcher.TakeIndexRead()
	if !due {
		return
	}
	r.readEpochState(r.epoch, func(state protocol.EpochState, members []string) {
		r.recovering = r.watcher.CompleteIndexRead(round, state, members)
		if state == protocol.EpochSealed {
			r.recordSealed(r.epoch)
		} else if r.recovering {
			r.recoverEpoch(r.epoch, func() { r.recovering = false })
		}
	})
}
