package tenant

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/sqlite/undo"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// bytesPerQueryTimeout is the size of database for which a statement of an undo gets one more query_timeout.
const bytesPerQueryTimeout = 64 << 20

// Revert undoes the row changes of the commits from first to last, in one transaction.
func (t *Tenant) Revert(
	ctx context.Context, first, last chain.Txid, request adminapi.RevertRequest,
) (result adminapi.RevertResult, err error) {
	err = t.runUndo(ctx, func(ctx context.Context, options undo.Options) error {
		// A point waits for a future txid, which would revert a commit that the caller has never seen.
		if latest := t.log.Head().Txid; last > latest {
			return failure.Errorf(failure.NotBackedUp, "tenant %q has no txid %d: its latest commit is txid %d", t.name, last, latest)
		}
		positions, err := t.resolveDiffPoints(ctx, chain.AtTxid(first-1), chain.AtTxid(last))
		if err != nil {
			return err
		}
		points, err := t.openPointPair(ctx, positions, t.newPastPageOptions(ctx))
		if err != nil {
			return err
		}
		defer points.Close()
		commits := undo.Commits{Before: points.pages[0], After: points.pages[1], ChangedPages: points.changedPages}
		options.StatementTimeout = t.getUndoTimeout(commits.Before, commits.After)
		result.RevertReport, result.UndoOutcome, err = undo.Revert(ctx, commits, undoHistory{t}, request, options)
		return err
	})
	return result, err
}

// RestoreTable creates a table as it was at point, in one transaction.
func (t *Tenant) RestoreTable(
	ctx context.Context, point chain.Point, request adminapi.RestoreTableRequest,
) (result adminapi.RestoreTableResult, err error) {
	err = t.runUndo(ctx, func(ctx context.Context, options undo.Options) error {
		past, err := t.openUndoPoint(ctx, point)
		if err != nil {
			return err
		}
		defer past.Close()
		result.Receipt, options.StatementTimeout = adminapi.NewReceipt(past.Position()), t.getUndoTimeout(past)
		result.RestoreTableReport, result.UndoOutcome, err = undo.RestoreTable(ctx, past, undoHistory{t}, request, options)
		return err
	})
	return result, err
}

// openUndoPoint requires a ctx that lasts until the result is closed.
func (t *Tenant) openUndoPoint(ctx context.Context, point chain.Point) (*restore.Pages, error) {
	position, err := t.resolvePoint(objectstore.WithUrgentReads(ctx), t.host.history.GetLimits(t.share).PastSQLStore, point)
	if err != nil {
		return nil, err
	}
	return t.openPastPages(ctx, position, t.newPastPageOptions(ctx))
}

// getUndoTimeout grows with the largest database that a statement may have to copy or scan.
func (t *Tenant) getUndoTimeout(states ...chain.PageSource) time.Duration {
	pageCount := t.log.Head().PageCount
	for _, state := range states {
		pageCount = max(pageCount, state.Position().PageCount)
	}
	return t.host.Config.QueryTimeout * time.Duration(1+int64(pageCount)*int64(states[0].PageSize())/bytesPerQueryTimeout)
}

// runUndo gives write a session, in the tenant's share of the node. Moves and deletions wait for it as for a restore.
func (t *Tenant) runUndo(ctx context.Context, write func(context.Context, undo.Options) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A tenant that refuses writes does so before anything is read.
	if err := t.checkWritable(); err != nil {
		return err
	}
	if err := (commitGate{t}).AdmitWrite(ctx, false); err != nil {
		return err
	}
	if !t.restores.tryBeginTask() {
		return failure.Errorf(failure.Conflict, "tenant %q: %w", t.name, action.RefusalError(lifecycle.TaskRunning))
	}
	defer t.restores.endTask()
	session, err := t.OpenSession(ctx, false)
	if err != nil {
		return err
	}
	defer session.Close()
	ownership := t.GetOwnership()
	ownership.RecordOpen(session)
	options := undo.Options{
		Session: session, Engine: t.newEngineOptions(), Memory: t.host.Resources.Memory, Throttle: t.newPastPageOptions(ctx).Throttle,
	}
	options.Engine.RefusesDoubleQuotedStrings = nil // It reads only definitions that SQLite has accepted.
	options.Engine.PendingRewrites = &t.database.pendingRewrites
	err = write(ctx, options)
	session.Close()
	// A conflict describes rows too, so it must not come from a fenced owner or from commits that are not durable.
	if confirmError := session.Confirm(ctx); confirmError != nil && (err == nil || session.HasCommitted() || failure.CodeOf(err) == failure.Conflict) {
		return confirmError
	}
	ownership.RecordConfirmed(session)
	return action.MarkTransient(err)
}

// undoHistory implements undo.History.
type undoHistory struct{ *Tenant }

func (h undoHistory) FindJump(after, through chain.Txid) (from, to chain.Txid, found bool) {
	current := h.getBackup().Manifest()
	if gap, isCrossed := current.FindCrossedGap(after, through); isCrossed {
		from, to, found, through = gap.Parent.Txid, gap.Base.Txid, true, gap.Parent.Txid
	}
	if rewind, isRewound := current.FindRewind(after, through); isRewound {
		return rewind.Base.Txid - 1, rewind.Base.Txid, true
	}
	return from, to, found
}

// ReadRecords prefers the local log. That may release a commit at any time, and the store then continues.
func (h undoHistory) ReadRecords(ctx context.Context, after, through chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		err := commitGate(h).Confirm(ctx, through, false)
		if records, isInLog := h.log.ReadRecords(after, through); err == nil && isInLog {
			for record, logError := range records {
				if logError != nil {
					break
				}
				if !yield(record, nil) {
					return
				}
				if record.Final {
					after = record.Txid
				}
			}
		}
		if after == through {
			return
		}
		if err == nil {
			err = h.waitUntilPublished(ctx, chain.AtTxid(through))
		}
		if err != nil {
			yield(chain.Record{}, failure.Errorf(failure.Unavailable, "the later commits cannot be read yet: %v", err))
			return
		}
		h.getBackup().NewReaderOf(h.host.history.GetLimits(h.share).PastSQLStore).ReadRecords(ctx, after, through)(yield)
	}
}

func (h undoHistory) OpenLatest(ctx context.Context) (undo.ClosablePages, error) {
	view, err := h.database.openView(ctx, func(pages *pagestore.Store) (*pagestore.View, error) { return pages.BeginRead(), nil })
	if err != nil {
		return nil, err
	}
	return view, nil
}

func (h undoHistory) OpenPages(ctx context.Context, txid chain.Txid) (undo.ClosablePages, error) {
	pages, err := h.openUndoPoint(ctx, chain.AtTxid(txid))
	if err != nil {
		return nil, err
	}
	return pages, nil
}
