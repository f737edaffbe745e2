package replication

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
)

var (
	// ErrFenced reports that a recovery of the leader's epoch has started.
	ErrFenced = stream.ErrFenced
	// ErrClosed reports that the Leader or its Service was closed.
	ErrClosed = errors.New("log leader is closed")
)

// Leader appends to the log of one epoch. It is safe for concurrent use.
type Leader struct {
	service   *Service
	log       protocol.LogID
	file      *logfile.Log
	ctx       context.Context // Its cause is Err.
	cancel    context.CancelCauseFunc
	workers   sync.WaitGroup
	closeFile func() error
	syncReady contextutil.Signal
	// syncUrgent ends the delay of the next group commit.
	syncUrgent contextutil.Signal
	started    atomic.Bool

	mutex       sync.Mutex // Never held during I/O.
	machine     *protocol.Leader
	setReplicas func(context.Context, []string) error
	senders     map[string]sender
	// widenTimer is armed while awaitedRound is unconfirmed.
	widenTimer   *time.Timer
	awaitedRound uint64

	stateChanged contextutil.Broadcast

	// groupMutex orders each commit before or after the end of a group. openHeader is nil until the next commit.
	groupMutex sync.Mutex
	openHeader *groupHeader

	// These copy the machine's state, so that a commit never takes mutex.
	durableOffset, confirmedRound *watermark
	groupEnd                      atomic.Uint64
	// confirmedAt is when confirmedRound last advanced.
	confirmedAt atomic.Pointer[time.Time]
	// lastAppendTime is the input of the pacer, in Unix nanoseconds.
	lastAppendTime atomic.Int64

	sentBytes, retainedOffset atomic.Uint64
}

// LeaderStats holds the counters and gauges of a Leader.
type LeaderStats struct {
	// Replicas are the members in the index, of which HealthyReplicas keep up with the log.
	Replicas, HealthyReplicas []string
	SentBytes                 uint64
}

func newLeader(s *Service, log protocol.LogID, file *logfile.Log) *Leader {
	request := generateNonce()
	l := &Leader{
		service: s, log: log, file: file, closeFile: sync.OnceValue(file.Close), senders: map[string]sender{},
		syncReady: contextutil.NewSignal(), syncUrgent: contextutil.NewSignal(),
		durableOffset: newWatermark(), confirmedRound: newWatermark(),
		machine: protocol.NewLeader(protocol.LeaderOptions{
			Log: log, Request: request, ReplicaCount: s.options.ReplicaCount, WindowBytes: windowBytes,
		}),
	}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.widenTimer = time.AfterFunc(math.MaxInt64, l.widenRound)
	s.replyHandlers.Store(request, func(status protocol.Message) {
		if recorder := s.options.TimeRecorder; recorder != nil {
			recorder.ObserveReplica(status.Time) // It precedes the acknowledgement of the commits that status makes durable.
		}
		l.updateMachine(func() { l.machine.ReceiveStatus(status) })
	})
	context.AfterFunc(l.ctx, func() {
		s.replyHandlers.Delete(request)
		l.widenTimer.Stop()
	})
	l.workers.Go(l.syncAppendedFrames)
	l.workers.Go(l.runTicks)
	return l
}

// File returns the owner's copy, for reading and trimming.
func (l *Leader) File() *logfile.Log { return l.file }

// Append adds a frame without waiting for I/O. After logfile.ErrAllocation the leader remains usable.
func (l *Leader) Append(payload []byte) (offset, end uint64, err error) {
	if err := l.Err(); err != nil {
		return 0, 0, err
	}
	if offset, end, err = l.file.Append(payload); err != nil {
		return 0, 0, err
	}
	l.lastAppendTime.Store(time.Now().UnixNano())
	l.syncReady.Notify()
	if end >= l.groupEnd.Load()+fullGroupBytes {
		l.SkipCommitDelay()
	}
	return offset, end, nil
}

// SkipCommitDelay starts the group commit of the frames appended so far without waiting for more.
func (l *Leader) SkipCommitDelay() { l.syncUrgent.Notify() }

// DurableOffset returns the end of the frames that are fsynced on the owner and on one member replica.
func (l *Leader) DurableOffset() uint64 { return l.durableOffset.Load().value }

// WaitDurable waits until DurableOffset reaches offset. After an error, the seal may still include the frames.
func (l *Leader) WaitDurable(ctx context.Context, offset uint64) error {
	return l.waitForWatermark(ctx, l.durableOffset, offset)
}

// CopyOffsets returns the highest fsynced offset of the owner and of each current or proposed member.
func (l *Leader) CopyOffsets() map[string]uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offsets := map[string]uint64{}
	for _, proof := range l.machine.ListProofs() {
		if proof.Node == l.log.Stream.Node || l.machine.MayBeMember(proof.Node) {
			offsets[proof.Node] = proof.Offset
		}
	}
	return offsets
}

// ReleaseReplicas lets the replicas discard the frames below offset, a frame boundary that the index covers.
func (l *Leader) ReleaseReplicas(offset uint64) {
	l.updateMachine(func() { l.machine.Release(offset) })
}

// Done is closed when the leader is fenced, has failed or is closed.
func (l *Leader) Done() <-chan struct{} { return l.ctx.Done() }

// Err returns nil until Done is closed, then ErrFenced, ErrClosed or the disk error.
func (l *Leader) Err() error { return context.Cause(l.ctx) }

// Stop ends the heartbeats and fails the waiting commits with cause. Unlike Close it does not wait for the disk.
func (l *Leader) Stop(cause error) { l.stopWithError(cause) }

// GetSyncProgress returns the end of the frames that are fsynced on the owner, and whether others wait for that.
func (l *Leader) GetSyncProgress() (syncedOffset uint64, isPending bool) {
	syncedOffset = l.CopyOffsets()[l.log.Stream.Node]
	return syncedOffset, l.Err() == nil && l.groupEnd.Load() > syncedOffset
}

// Close stops the leader and closes File, which remains readable. It does not seal the epoch.
func (l *Leader) Close() error {
	l.stopWithError(ErrClosed)
	l.workers.Wait()
	return l.closeFile()
}

// Stats returns the current counters.
func (l *Leader) Stats() LeaderStats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	members, healthy := l.machine.ListMembers()
	return LeaderStats{Replicas: members, HealthyReplicas: healthy, SentBytes: l.sentBytes.Load()}
}

func (l *Leader) stopWithError(err error) {
	l.updateMachine(func() {
		l.machine.Stop()
		l.cancel(err)
	})
}

// updateMachine runs update under the mutex, then wakes the goroutines that it affects.
func (l *Leader) updateMachine(update func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update()
	if l.machine.IsStopped() {
		l.cancel(ErrFenced)
		l.durableOffset.wakeWaiters()
		l.confirmedRound.wakeWaiters()
	}
	l.stateChanged.NotifyAll()
	l.durableOffset.advanceTo(l.machine.DurableOffset())
	l.publishConfirmedRound()
	l.groupEnd.Store(l.machine.End())
	for node, sender := range l.senders {
		if l.machine.IsAppendDue(node) {
			sender.ready.Notify()
		}
	}
}

func (l *Leader) waitForWatermark(ctx context.Context, mark *watermark, value uint64) error {
	for state := mark.Load(); state.value < value; state = mark.Load() {
		if err := errors.Join(l.Err(), ctx.Err()); err != nil {
			return err
		}
		select {
		case <-state.selectChannel(): // updateMachine also closes it after cancelling l.ctx.
		case <-ctx.Done():
		}
	}
	return nil
}

// waitUntil evaluates condition under the mutex after each change of the machine.
func (l *Leader) waitUntil(ctx context.Context, condition func() bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !condition() {
		if err := errors.Join(l.Err(), ctx.Err()); err != nil {
			return err
		}
		notified := l.stateChanged.GetChannel()
		l.mutex.Unlock()
		select {
		case <-notified:
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
		l.mutex.Lock()
	}
	return nil
}
