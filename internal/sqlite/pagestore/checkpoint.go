package pagestore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/resource"
)

// checkpoint is the plan to bring the database file to one state.
type checkpoint struct {
	state  *viewState
	pages  pageSet
	header header
}

// copyPages passes the pages of c to write.
func (c *checkpoint) copyPages(ctx context.Context, write func(block) error) error {
	return c.state.copyPages(ctx, c.pages, func(pages block) error {
		defer c.state.store.recordCheckpointProgress(len(pages.data))
		return write(pages)
	})
}

// Checkpoint waits until every transaction committed so far is durable and
// writes it to the database file. Checkpoints also start automatically.
func (s *Store) Checkpoint(ctx context.Context) error {
	return s.withCheckpointLock(ctx, s.runCheckpoint)
}

// withCheckpointLock calls action under checkpointLock with a context that Close also cancels.
func (s *Store) withCheckpointLock(ctx context.Context, action func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stop := context.AfterFunc(s.lifetime, func() { cancel(ErrClosed) })
	defer stop()
	if s.checkpointLock.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer s.checkpointLock.Release(1)
	if err := s.getFatalError(); err != nil {
		return err
	}
	return action(ctx)
}

// runCheckpoint needs checkpointLock.
func (s *Store) runCheckpoint(ctx context.Context) error {
	defer s.resetCheckpointSpace()
	reclaimSpace := func(wasRefused bool) {
		if err := s.reclaimUndoSpace(wasRefused); err != nil {
			slog.Warn("shrinking the shared undo file failed", "path", s.directory.path, "error", err)
		}
	}
	reclaimSpace(false)
	// A journal that the header may name must be applied before it is replaced.
	err := s.applyJournaled(ctx)
	if err == nil {
		err = s.journalCurrentState(ctx)
		if errors.Is(err, resource.ErrExhausted) && s.hasEvictableState() {
			// A failed checkpoint would refuse writers until its retry.
			reclaimSpace(true)
			err = s.journalCurrentState(ctx)
		}
	}
	if err == nil {
		err = s.applyJournaled(ctx)
	}
	if err != nil {
		err = s.reportDamage(fmt.Errorf("checkpoint of %s: %w", s.directory.path, err))
	}
	s.recordCheckpointResult(err, ctx.Err() != nil)
	return err
}

// journalCurrentState does everything that precedes the first change to the
// database file, and sets s.journaled unless the file is already current.
func (s *Store) journalCurrentState(ctx context.Context) error {
	s.lockLatestState()
	s.scheduler.isRequested = false
	durableTxid := s.durableTxid
	state := s.acquireStateLocked()
	s.mutex.Unlock()
	defer func() {
		if s.journaled == nil {
			state.releaseReference()
		}
	}()

	target := state.position
	if target.Txid == s.checkpointed.Txid {
		return nil
	}
	if target.Txid > durableTxid {
		if err := s.options.Log.WaitDurable(ctx, target.Txid); err != nil {
			return fmt.Errorf("wait until txid %d is durable: %w", target.Txid, err)
		}
	}
	plan := &checkpoint{
		state:  state,
		pages:  s.listChangedPages(s.checkpointed.Txid, target.Txid),
		header: header{pageSize: s.pageSize, position: target},
	}
	plan.pages.removeAbove(target.PageCount)
	// Undo images come last, so that short views have ended and need none.
	err := runSteps(
		s.saveSparseState,
		func() error {
			growthCount := max(0, int64(target.PageCount)-int64(s.checkpointed.PageCount))
			defer s.space.checkpoint.AddWritten(s.computeStoredSize(growthCount))
			return s.database.allocatePages(s.checkpointed.PageCount, target.PageCount, s.pageSize)
		},
		func() error { return writeJournal(ctx, s.directory, plan, s.space.checkpoint) },
		func() error { return s.saveUndoImages(ctx, target) },
	)
	if err != nil {
		// Release the disk space of the attempt, which the node log may need.
		return errors.Join(err, s.directory.removeFile(journalFileName), s.database.truncatePages(s.checkpointed.PageCount, s.pageSize))
	}
	s.journaled = plan
	return nil
}

// applyJournaled writes s.journaled, if any, to the database file. After an
// error its versions stay in place for readers, and the next attempt writes
// all of them again: the kernel discards the data of a failed fsync.
func (s *Store) applyJournaled(ctx context.Context) error {
	plan := s.journaled
	if plan == nil {
		return nil
	}
	obsoletePages := newDenseSet(s.checkpointed.PageCount)
	obsoletePages.removeSet(newDenseSet(plan.header.position.PageCount))
	obsoletePages.addSet(plan.pages)
	err := applyCheckpoint(s.database, plan.header, obsoletePages, func(write func(block) error) error {
		return plan.copyPages(ctx, write)
	})
	if err != nil {
		return s.checkKeptPages(err)
	}
	s.journaled = nil
	s.advanceCheckpointed(plan.state.position)
	plan.state.releaseReference()

	s.mutex.Lock()
	s.counters.Checkpoints++
	s.mutex.Unlock()
	return s.directory.removeFile(journalFileName)
}

// applyCheckpoint writes the pages that copyPages yields to database. The
// header durably names the journal for as long as the file mixes two states.
// obsoletePages are those that it overwrites or truncates. It is idempotent.
func applyCheckpoint(database *pageFile, pending header, obsoletePages pageSet, copyPages func(write func(block) error) error) error {
	complete := header{pageSize: pending.pageSize, position: pending.position}
	return database.rewritePages(obsoletePages, new(writebackPacer), func(writeBlock func(block) error) error {
		return runSteps(
			func() error { return writeHeader(database.hashes, pending) },
			func() error { return copyPages(writeBlock) },
			func() error { return database.truncatePages(pending.position.PageCount, pending.pageSize) },
			database.syncFiles,
			func() error { return writeHeader(database.hashes, complete) },
		)
	})
}
