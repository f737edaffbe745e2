package pagestore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

// checkpointScheduler is the state of automatic checkpoints, guarded by Store.mutex.
type checkpointScheduler struct {
	isRunning   bool                  // the background goroutine exists
	isRequested bool                  // a checkpoint is due regardless of the limits
	lastErr     error                 // result of the last attempt that was not cancelled
	finished    contextutil.Broadcast // notified when an attempt ends
}

func (s *Store) isCheckpointDueLocked() bool {
	if s.fatalErr != nil || errors.Is(s.scheduler.lastErr, ErrDamaged) || s.position.Txid == s.checkpointed.Txid {
		return false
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
		s.scheduler.finished.NotifyAll()
		s.mutex.Unlock()
	}
}

// recordCheckpointResult needs checkpointLock. It schedules a retry after a
// failure, and after a cancellation that left the database file half written.
func (s *Store) recordCheckpointResult(err error, isCancelled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasFailed := err != nil && !isCancelled
	if err == nil || hasFailed {
		s.scheduler.lastErr = err
	}
	if hasFailed || s.journaled != nil {
		s.scheduler.isRequested = true
		s.startCheckpointIfDueLocked()
	}
	s.scheduler.finished.NotifyAll()
}

// waitForCapacity delays a writer while checkpoints lag, and refuses it while they fail.
func (s *Store) waitForCapacity(ctx context.Context) error {
	for {
		finished, err := s.checkCapacity()
		if finished == nil {
			return err
		}
		select {
		case <-finished:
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
	isFull := dirtyBytes >= s.limits.dirtyBytes || len(s.spilledCommits) >= s.limits.spilledCommitCount ||
		s.options.Budget.isExceededBy(dirtyBytes)
	if s.fatalErr != nil || !isFull {
		return nil, s.fatalErr
	}
	s.requestCheckpointLocked()
	if err := s.scheduler.lastErr; err != nil {
		return nil, fmt.Errorf("writes are refused until a checkpoint succeeds: %w", err)
	}
	s.counters.WriterWaits++
	return s.scheduler.finished.GetChannel(), nil
}

func (s *Store) addDirtyBytesLocked(delta int64) {
	s.options.Budget.addDirtyBytes(s, delta, s.dirtyBytes.Add(delta))
}
