package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/log/logfile"
)

// diskRetryDelay separates attempts after a failed read or a full disk.
const diskRetryDelay = 100 * time.Millisecond

// sender is the goroutine of one peer, so that reading the file for a slow peer delays no other.
type sender struct {
	ready  contextutil.Signal
	cancel context.CancelFunc
}

// syncAppendedFrames is the group commit: one fsync, and one message to
// each replica, covers all frames appended since the previous one started.
func (l *Leader) syncAppendedFrames() {
	groupPacer := &pacer{interval: l.service.options.CommitInterval}
	for contextutil.WaitForEvent(l.ctx, l.syncReady) {
		l.delayGroup(groupPacer)
		startTime := time.Now()
		groupPacer.recordGroup(startTime)
		l.syncReady.Reset()
		l.syncUrgent.Reset()
		end, err := l.closeGroup(l.ctx)
		if err != nil {
			l.stopWithError(err)
			return
		}
		l.updateMachine(func() { l.machine.RecordAppended(end) })
		end, err = l.file.SyncTo(end)
		if err != nil && !errors.Is(err, logfile.ErrAllocation) {
			l.stopWithError(fmt.Errorf("fsync the log of %s: %w", l.log, err))
			return
		}
		if l.service.options.ReplicaCount == 0 {
			l.file.RecordEnd() // No other copy proves the end of the acknowledged frames.
		}
		l.updateMachine(func() { l.machine.RecordSynced(end) })
		if err != nil && contextutil.Sleep(l.ctx, diskRetryDelay) {
			l.syncReady.Notify()
		}
	}
}

func (l *Leader) delayGroup(groupPacer *pacer) {
	startTime := time.Now()
	delay := groupPacer.computeDelay(startTime)
	if delay == 0 {
		return
	}
	select {
	case <-time.After(delay):
		groupPacer.recordDelay(startTime, delay, time.Unix(0, l.lastAppendTime.Load()))
	case <-l.syncUrgent:
	case <-l.ctx.Done():
	}
}

// reconcileSenders requires l.mutex.
func (l *Leader) reconcileSenders() {
	peers := l.machine.ListPeers()
	for node, sender := range l.senders {
		if !slices.Contains(peers, node) {
			sender.cancel()
			delete(l.senders, node)
		}
	}
	for _, node := range peers {
		if _, found := l.senders[node]; !found && !l.machine.IsStopped() {
			ctx, cancel := context.WithCancel(l.ctx)
			ready := contextutil.NewSignal()
			l.senders[node] = sender{ready, cancel}
			l.workers.Go(func() {
				for contextutil.WaitForEvent(ctx, ready) {
					l.sendNextAppend(ctx, node)
				}
			})
		}
	}
}

func (l *Leader) sendNextAppend(ctx context.Context, node string) {
	l.mutex.Lock()
	message, withFrames, due := l.machine.PrepareAppend(node)
	end := l.machine.End()
	l.mutex.Unlock()
	if !due {
		return
	}
	message.Synced = l.countRetainedBytes(message.Start)
	var err error
	if withFrames {
		message.Frames, err = l.file.ReadFrames(message.Offset, int(min(end-message.Offset, batchBytes)))
		if errors.Is(err, logfile.ErrCorruptFrame) {
			message.Frames, err = l.readFromMembers(ctx, message.Offset, err)
		}
		l.sentBytes.Add(uint64(len(message.Frames)))
		l.updateMachine(func() { l.machine.RecordSent(message) })
	}
	if recorder := l.service.options.TimeRecorder; recorder != nil {
		message.Time = recorder.GetComparableTime()
	}
	l.service.transport.sendMessages(message)
	if errors.Is(err, logfile.ErrCorruptFrame) && ctx.Err() == nil {
		// If the frame was acknowledged, the recovery waits for the member that has it.
		l.stopWithError(fmt.Errorf("read the log of %s for replica %s: %w", l.log, node, err))
	} else if err != nil {
		slog.Warn("reading the log for a replica failed", "log", l.log, "replica", node, "error", err)
		contextutil.Sleep(ctx, diskRetryDelay)
	}
}

// readFromMembers returns a member's frames at offset, where the owner's copy has damage,
// or else that error. Ending the epoch would stop commits for the rest of a store outage.
func (l *Leader) readFromMembers(ctx context.Context, offset uint64, damage error) ([]byte, error) {
	offsets := l.CopyOffsets()
	for _, member := range l.Stats().Replicas {
		if offsets[member] > offset {
			if frames, _ := l.service.readRemoteFrames(ctx, member, l.log, offset, batchBytes); len(frames) > 0 {
				slog.Warn("a member supplied frames that are damaged in the node's log", "member", member, "error", damage)
				return frames, nil
			}
		}
	}
	return nil, damage
}

func (l *Leader) runTicks() {
	ticker := l.service.newTicker()
	defer ticker.Stop()
	for running := true; running; running = contextutil.WaitForEvent(l.ctx, ticker.C) {
		var misplaced string
		if findMisplaced := l.service.options.FindMisplacedReplica; findMisplaced != nil {
			misplaced = findMisplaced(l.Stats().Replicas)
		}
		var needsCandidates bool
		l.updateMachine(func() {
			l.machine.Tick()
			l.machine.SetMisplacedMember(misplaced)
			needsCandidates = l.machine.NeedsCandidates()
		})
		var candidates []string
		if needsCandidates {
			candidates = l.service.options.Candidates()
		}
		l.updateMachine(func() {
			l.machine.UpdateLearners(candidates)
			l.reconcileSenders()
			l.startStoreRequests()
		})
	}
}

// startStoreRequests requires l.mutex.
func (l *Leader) startStoreRequests() {
	if replicas, due := l.machine.TakeProposal(); due {
		l.workers.Go(func() { l.writeProposal(replicas) })
	}
	if round, due := l.machine.TakeIndexRead(); due {
		l.workers.Go(func() {
			state, _ := l.service.readEpochState(l.ctx, l.log)
			l.updateMachine(func() { l.machine.CompleteIndexRead(round, state) })
		})
	}
}

func (l *Leader) writeProposal(replicas []string) {
	err := l.setReplicas(l.ctx, slices.Clone(replicas))
	l.updateMachine(func() { l.machine.CompleteProposal(err == nil) })
	switch {
	case err == nil:
		slog.Info("log replicas changed", "log", l.log, "replicas", replicas)
	case errors.Is(err, ErrFenced):
		l.stopWithError(ErrFenced)
	case l.Err() == nil:
		slog.Warn("changing the log replicas failed", "log", l.log, "replicas", replicas, "error", err)
	}
}
