package pagestore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/resource"
)

// checkpointScheduler is the state of automatic checkpoints, guarded by Store.mutex.
type checkpointScheduler struct {
	isRunning   bool                  // the background goroutine exists
	isRequested bool                  // a checkpoint is due regardless of the limits
	lastErr     error                 // result of the last attempt that was not cancelled
	progressed  contextutil.Broadcast // notified when an attempt ends or allowedBytes grows
	// allowedBytes is the dirty memory below which writers continue although a limit is reached.
	// It is zero until a writer waits for the current attempt.
	allowedBytes int64
	// wasSpaceRefused makes a checkpoint due even without a commit, because it reclaims the space of undo images.
	wasSpaceRefused bool
}

// A checkpoint frees its memory only at its end, which on a slow disk is beyond the timeout of a statement.
// So a waiting writer may add one byte for each writtenPerAllowedByte that the checkpoint writes. A
// checkpoint writes each page twice, so that adds at most a quarter of its size.
const writtenPerAllowedByte = 8

func (s *Store) recordCheckpointProgress(writtenBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.scheduler.allowedBytes > 0 {
		s.scheduler.allowedBytes += int64(writtenBytes / writtenPerAllowedByte)
		s.scheduler.progressed.NotifyAll()
	}
}

func (s *Store) isCheckpointDueLocked() bool {
	if s.fatalErr != nil || errors.Is(s.scheduler.lastErr, ErrDamaged) {
		return false
	}
	if s.scheduler.wasSpaceRefused || s.position.Txid == s.checkpointed.Txid {
		return s.scheduler.wasSpaceRefused
	}
	return s.scheduler.isRequested || len(s.spilledCommits) > 0 ||
		s.dirtyBytes.Load() >= s.limits.checkpointBytes ||
		s.position.Txid-s.checkpointed.Txid >= s.limits.checkpointTransactions
}

func (s *Store) startCheckpointIfDueLocked() {
	if !s.scheduler.isRunning && s.isCheckpointDueLocked() {
		s.scheduler.isRunning = true
		s.background.Go(s.runDueCheckpoints)
	}
}

// requestCheckpointLocked starts a background checkpoint unless one is running.
func (s *Store) requestCheckpointLocked() {
	if !s.scheduler.isRunning {
		s.scheduler.isRequested = true
		s.startCheckpointIfDueLocked()
	}
}

func (s *Store) runDueCheckpoints() {
	for isDue := true; isDue; {
		if err := s.Checkpoint(s.lifetime); err != nil && s.lifetime.Err() == nil {
			slog.Warn("background checkpoint failed", "error", err)
			contextutil.Sleep(s.lifetime, s.limits.retryInterval)
		}
		s.mutex.Lock()
		isDue = s.isCheckpointDueLocked()
		s.scheduler.isRunning = isDue
		s.scheduler.progressed.NotifyAll()
		s.mutex.Unlock()
	}
}

// recordCheckpointResult needs checkpointLock. It schedules a retry after a
// failure, and after a cancellation that left the database file half written.
func (s *Store) recordCheckpointResult(err error, isCancelled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scheduler.allowedBytes = 0
	hasFailed := err != nil && !isCancelled
	if err == nil || hasFailed {
		s.scheduler.lastErr = err
	}
	if errors.Is(err, resource.ErrExhausted) {
		s.recordSpaceRefusalLocked()
	}
	if hasFailed || s.journaled != nil {
		s.scheduler.isRequested = true
		s.startCheckpointIfDueLocked()
	}
	s.scheduler.progressed.NotifyAll()
}

// waitForCapacity delays a writer while checkpoints lag, and refuses it while they fail.
func (s *Store) waitForCapacity(ctx context.Context) error {
	for {
		progressed, err := s.checkCapacity()
		if progressed == nil {
			return err
		}
		select {
		case <-progressed:
		case <-s.lifetime.Done():
			return ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkCapacity returns a channel to wait for, or else whether a write may start.
func (s *Store) checkCapacity() (<-chan struct{}, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	dirtyBytes := s.dirtyBytes.Load()
	isMemoryFull := dirtyBytes >= s.scheduler.allowedBytes &&
		(dirtyBytes >= s.limits.dirtyBytes || s.options.Budget.isExceededBy(dirtyBytes))
	isFull := isMemoryFull || len(s.spilledCommits) >= s.limits.spilledCommitCount
	if s.fatalErr != nil || !isFull {
		return nil, s.fatalErr
	}
	s.requestCheckpointLocked()
	if err := s.scheduler.lastErr; err != nil {
		return nil, fmt.Errorf("writes are refused until a checkpoint succeeds: %w", err)
	}
	if isMemoryFull && s.scheduler.allowedBytes == 0 {
		s.scheduler.allowedBytes = dirtyBytes
	}
	s.counters.WriterWaits++
	return s.scheduler.progressed.GetChannel(), nil
}

func (s *Store) addDirtyBytesLocked(delta int64) {
	s.options.Budget.addDirtyBytes(s, delta, s.dirtyBytes.Add(delta))
}
