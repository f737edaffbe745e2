package tenant

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// confirmTimeout bounds a response's wait for a log replica.
const confirmTimeout = 15 * time.Second

// OpenSession starts a SQL session on the live database.
func (t *Tenant) OpenSession(ctx context.Context, readOnly bool) (session *engine.Session, err error) {
	for session == nil && err == nil {
		if err := t.requests.waitForAdmission(ctx, true); err != nil {
			return nil, err
		}
		if t.IsDeleted() {
			return nil, t.newDeletedWhileWaitingError()
		}
		err = t.database.withPages(ctx, func(pages *pagestore.Store) (err error) {
			session, err = t.database.tryOpenSession(ctx, pages, readOnly, t.admitsSessions, t.newEngineOptions)
			return err
		})
	}
	return session, err
}

func (t *Tenant) admitsSessions() bool { return t.requests.admitsSessions() && !t.IsDeleted() }

func (t *Tenant) newEngineOptions() engine.Options {
	settings := t.host.Config
	return engine.Options{
		Gate:                       commitGate{t},
		CheckClock:                 t.checkReplicas,
		FS:                         t.host.FS,
		Disk:                       t.host.Resources.Disk,
		Descriptors:                t.host.Resources.Descriptors,
		Owner:                      t.share,
		TempDirectory:              filepath.Join(settings.DataDir, localcopy.TemporaryDirectory),
		Scheduler:                  t.host.Scheduler,
		HeapBudget:                 t.host.heapBudget,
		RefusesDoubleQuotedStrings: func() bool { return !t.getBackup().Manifest().AllowsDoubleQuotedStrings() },
		IsCaptured:                 t.isUncheckedCapture,
		AllowsNewFunctions:         t.host.isUpgraded,
		WritesSummaries:            t.host.isUpgraded,
		AdmitCommit:                t.admitCommit,
		OnCommit:                   func(rowCount int64) { t.usage.CountCommits(1, rowCount) },
		AdmitLargeCommit:           t.admitLargeCommit,
		Limits: engine.Limits{
			QueryTimeout:       settings.QueryTimeout,
			TransactionTimeout: settings.TransactionTimeout,
			MemoryBytes:        settings.SQLMemoryLimit,
		},
	}
}

// admitLargeCommit is engine.Options.AdmitLargeCommit. The caller holds the write lock until release.
func (t *Tenant) admitLargeCommit(sizeBytes int64, isDeletion bool) (release func(), _ error) {
	if isDeletion {
		return t.host.writes.AdmitLargeDeletion(t.log, sizeBytes)
	}
	return t.host.writes.AdmitLargeCommit(t.log, sizeBytes)
}

// Export returns the live database at its latest commit, once that is durable.
func (t *Tenant) Export(ctx context.Context) (ExportView, error) {
	if err := t.waitUntilResumed(ctx); err != nil {
		return ExportView{}, err
	}
	view, err := t.database.openView(ctx, func(pages *pagestore.Store) (*pagestore.View, error) {
		return pages.BeginRead(), nil
	})
	if err != nil {
		return ExportView{}, err
	}
	err = commitGate{t}.Confirm(ctx, view.Position().Txid, false)
	if err == nil && !t.executor.local.IsHydrated() {
		// Once a response has begun, it cannot name a damaged object.
		err = view.fetchAbsentPages(ctx)
	}
	if err != nil {
		return ExportView{}, errors.Join(action.MarkTransient(err), view.Close())
	}
	return ExportView{view}, nil
}

// commitGate implements engine.Gate.
type commitGate struct{ *Tenant }

func (g commitGate) AdmitWrite(ctx context.Context, isDeletion bool) error {
	if err := g.checkWritable(); err != nil {
		return &engine.Error{Code: engine.CodeReadOnly, Message: err.Error()}
	}
	return g.admitToLog(ctx, isDeletion)
}

// admitToLog is AdmitWrite for any writer, an agent included.
func (g commitGate) admitToLog(ctx context.Context, isDeletion bool) error {
	if g.requests.isReadOnly() {
		return g.requests.newPausedError()
	}
	if err := g.executor.hydration.GetDamage(); err != nil {
		return err // No restore could give back a commit on such files.
	}
	if isDeletion {
		return g.host.writes.AdmitDeletion(ctx, g.log.Size(), &g.deletionLogLimit)
	}
	err := g.host.writes.AdmitWrite(ctx, g.log.Size())
	if err == nil {
		g.deletionLogLimit.Store(0)
	}
	return err
}

// Confirm holds a response until the state that it saw is durable and current.
// A request's own durable commit proves that this node was the owner.
func (g commitGate) Confirm(ctx context.Context, txid chain.Txid, committed bool) error {
	replicaCtx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	// Without a commit, this may be an interactive transaction, which holds the write lock during the wait.
	if (!committed || engine.HasUrgentCommits(ctx)) && g.log.DurableTxid() < txid {
		g.host.Leader.SkipCommitDelay()
	}
	err := g.log.WaitDurable(replicaCtx, txid)
	if err == nil && !committed {
		err = g.host.Leader.ConfirmOwnership(replicaCtx)
	}
	if confirmRead := g.requests.confirmRead.Load(); err == nil && !committed && confirmRead != nil {
		if err := (*confirmRead)(replicaCtx); err != nil {
			return failure.Errorf(failure.Unavailable, "tenant %q is being moved, and may have another owner: %v", g.name, err)
		}
	}
	if err == nil && committed && g.host.Config.Acknowledge == config.AcknowledgeStore {
		err = g.host.Stream.Flush(ctx, g.id)
	}
	switch {
	case err == nil:
		return nil
	case committed:
		return failure.Errorf(failure.OutcomeUnknown, "txid %d of tenant %q may or may not be durable: %w", txid, g.name, err)
	}
	return g.newUnconfirmedError(err)
}

// checkReplicas refuses a write before it has any effect, if no log replica answers.
func (t *Tenant) checkReplicas(ctx context.Context) error {
	if err := t.host.Leader.WaitForRecentAnswer(ctx, confirmTimeout); err != nil {
		return t.newUnconfirmedError(err)
	}
	return nil
}

func (t *Tenant) newUnconfirmedError(cause error) error {
	return failure.Errorf(failure.Unavailable, "no log replica confirmed that node %s owns tenant %q: %w",
		t.host.Config.NodeID, t.name, cause)
}
