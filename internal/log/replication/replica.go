package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
)

// maxRemovalDelay bounds the time between attempts to remove a sealed copy.
const maxRemovalDelay = time.Minute

// errSealed is the cancellation cause that makes a replica remove its copy.
var errSealed = errors.New("epoch is sealed")

// replica drives the Copy and the Watcher of another node's log.
type replica struct {
	service   *Service
	log       protocol.LogID
	storage   copyStorage
	cancel    context.CancelCauseFunc
	workReady contextutil.Signal
	// isCompared is set once the epoch is sealed, and any commits beyond the seal are in the quarantine.
	isCompared atomic.Bool
	isSpaceLow atomic.Bool

	mutex   sync.Mutex // Held during disk I/O only while the copy is loaded.
	copy    *protocol.Copy
	watcher *protocol.Watcher
	// replyRoutes holds the connection of the last request from each node.
	replyRoutes map[string]sendFunc
	// silentSince is the time of the last KindAppend, or zero after a KindFence of the owner.
	silentSince time.Time
	// retainedOffset is the start of the frames whose pieces may be uncompacted.
	retainedOffset uint64
	ownerClock     clockReport
}

// openReplica requires s.mutex.
func (s *Service) openReplica(log protocol.LogID) (*replica, error) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	request := generateNonce()
	r := &replica{
		service: s, log: log, cancel: cancel, workReady: contextutil.NewSignal(), replyRoutes: map[string]sendFunc{},
		storage: copyStorage{disk: s.options.FS, directory: filepath.Join(s.getReplicasDirectory(), formatCopyName(log))},
		watcher: protocol.NewWatcher(log, s.options.NodeID, request),
	}
	var err error
	if r.copy, err = r.storage.loadCopy(log); err != nil {
		cancel(err)
		return nil, fmt.Errorf("load the copy of %s: %w", log, err)
	}
	s.replicas[log] = r
	s.replyHandlers.Store(request, r.receiveState)
	s.workers.Go(func() {
		defer s.replyHandlers.Delete(request)
		r.runUntilCancelled(ctx)
	})
	return r, nil
}

func (r *replica) runUntilCancelled(ctx context.Context) {
	var watching sync.WaitGroup
	watching.Go(func() { r.watchOwner(ctx) })
	r.writeQueuedWork(ctx)
	watching.Wait()
	r.storage.retainFile()
	if !errors.Is(context.Cause(ctx), errSealed) {
		return
	}
	if onSealed := r.service.options.OnSealed; onSealed != nil {
		r.mutex.Lock()
		go onSealed(r.log.Stream, r.log.Epoch, r.silentSince)
		r.mutex.Unlock()
	}
	for delay := r.service.options.SuspectTimeout; ; delay = min(2*delay, maxRemovalDelay) {
		err := r.removeCopy(r.service.ctx)
		if err == nil || r.service.ctx.Err() != nil {
			break
		}
		slog.Warn("removing a sealed replica copy failed", "log", r.log, "error", err)
		contextutil.Sleep(r.service.ctx, delay)
	}
	r.service.mutex.Lock()
	defer r.service.mutex.Unlock()
	delete(r.service.replicas, r.log)
}

// removeCopy reads the seal itself: the sender of KindSealed may have lost a race with a seal that accepted loss.
func (r *replica) removeCopy(ctx context.Context) error {
	index, err := stream.ReadIndex(ctx, r.service.options.Store, r.log.Stream)
	if err != nil {
		return err
	}
	if classifyEpoch(index, r.log.Epoch) != protocol.EpochSealed {
		return fmt.Errorf("the index is %s in epoch %d, expected a seal", index.State, index.Epoch)
	}
	names, err := listSubdirectories(r.storage.disk, r.storage.directory)
	for _, name := range names {
		_, quarantineErr := r.service.quarantineLostCommits(&index, r.log, filepath.Join(r.storage.directory, name))
		err = errors.Join(err, quarantineErr)
	}
	if err != nil {
		return err
	}
	r.isCompared.Store(true)
	if r.guardPieces(ctx); ctx.Err() != nil {
		return ctx.Err()
	}
	return r.storage.disk.RemoveAll(r.storage.directory)
}

func (r *replica) answerRequest(request protocol.Message, reply sendFunc) {
	if request.Kind == protocol.KindRead {
		reply(answerRead(request, r.storage.findFile(request.Offset))...)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch request.Kind {
	case protocol.KindAppend:
		if len(request.Frames) > 0 && r.service.isFrozen.Load() {
			return
		}
		r.replyRoutes[request.From] = reply
		r.silentSince, r.retainedOffset = time.Now(), request.Start-min(request.Start, request.Synced)
		r.ownerClock.observeAppend(request.Time, r.service.options.Clock.Now())
		r.watcher.ReceiveAppend(request)
		r.sendReplies(r.copy.ReceiveAppend(request))
	case protocol.KindFence:
		r.replyRoutes[request.From] = reply
		if request.From == r.log.Stream.Node {
			r.silentSince = time.Time{}
		}
		r.sendReplies(r.copy.ReceiveFence(request))
	default:
		reply(r.copy.ReceiveQuery(request, r.watcher.IsOwnerAlive()))
	}
	r.workReady.Notify()
}

// sendReplies requires r.mutex.
func (r *replica) sendReplies(replies []protocol.Message) {
	for _, reply := range replies {
		reply.Flags |= protocol.FlagLeaving.When(r.service.isLeaving.Load()) |
			protocol.FlagFull.When(r.service.isCopyFull(r.copy.GetRetainedBytes()))
		if reply.Kind == protocol.KindStatus {
			reply.Time = r.service.options.Clock.Now()
		} else {
			r.service.attachClockReport(&reply, r.ownerClock)
		}
		r.replyRoutes[reply.To](reply)
	}
}

func (r *replica) receiveState(state protocol.Message) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if released := r.watcher.ReceiveState(state); released > 0 {
		r.copy.Release(released)
		r.retainedOffset = released - min(released, state.Offset)
	}
	r.workReady.Notify()
}

// writeQueuedWork is the group commit: one fsync covers all frames received during the previous one.
func (r *replica) writeQueuedWork(ctx context.Context) {
	for contextutil.WaitForEvent(ctx, r.workReady) {
		r.mutex.Lock()
		if r.copy.NeedsReload() {
			// After an error the failed copy stays, and the next request repeats the attempt.
			if loaded, err := r.storage.loadCopy(r.log); err == nil {
				r.copy = loaded
			}
		}
		work, found := r.copy.TakeWork()
		work.TrimBefore = r.findTrimOffset()
		r.mutex.Unlock()
		if !found {
			_ = r.storage.trimFile(work.TrimBefore) // The next batch reports an error.
			continue
		}
		err := r.storage.performWork(work)
		r.mutex.Lock()
		r.sendReplies(r.copy.CompleteWork(work, err == nil))
		r.mutex.Unlock()
		if err != nil {
			r.service.writeFailureCount.Add(1)
			slog.Warn("replica copy lags after a failed write", "log", r.log, "error", err)
			contextutil.Sleep(ctx, r.service.options.SuspectTimeout/2)
		}
	}
}

// watchOwner relies on time.Ticker dropping the ticks of a process that does not run.
func (r *replica) watchOwner(ctx context.Context) {
	ticker := r.service.newTicker()
	defer ticker.Stop()
	for contextutil.WaitForEvent(ctx, ticker.C) {
		r.mutex.Lock()
		queries := r.watcher.Tick()
		round, due := r.watcher.TakeIndexRead()
		r.mutex.Unlock()
		r.service.transport.sendMessages(queries...)
		r.isSpaceLow.Store(r.service.isSpaceLow())
		if due {
			r.handleTimeout(ctx, round)
		}
	}
}

func (r *replica) handleTimeout(ctx context.Context, round uint64) {
	state, members := r.service.readEpochState(ctx, r.log)
	r.mutex.Lock()
	suspected := r.watcher.CompleteIndexRead(round, state, members)
	silentTicks, graceTicks := r.watcher.GetSilence()
	r.mutex.Unlock()
	if state == protocol.EpochSealed {
		r.service.recordSealed(r.log)
	} else if suspected {
		r.service.suspicionCount.Add(1)
		if state == protocol.EpochOpen {
			slog.Warn("fencing a silent owner", "log", r.log,
				"silence", r.service.convertTicks(silentTicks), "grace", r.service.convertTicks(graceTicks))
		}
		if _, err := r.service.recoverEpoch(ctx, r.log, false); err != nil && ctx.Err() == nil {
			slog.Warn("recovery of a suspected owner's log failed", "log", r.log, "error", err)
		}
	}
}
