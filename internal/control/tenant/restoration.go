package tenant

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Restore commits one transaction after which the database equals point, and
// undeletes the tenant. undoTxid is the last txid before that transaction.
func (t *Tenant) Restore(ctx context.Context, point chain.Point) (restored chain.Position, undoTxid chain.Txid, err error) {
	task, names := &restoration{detachment: detachment{tenant: t}, point: point}, naming{executor: t.executor}
	if t.Deleted() {
		defer t.startNameMarkerUpdate()
	}
	// A tenant that may no longer grow can still go back to a smaller state.
	task.file = t.host.newTemporaryFile(t.share, resource.High)
	defer task.file.remove()
	err = t.runTask(ctx, lifecycle.RestoreRequested, handlers{
		lifecycle.VerifyBackup:    task.restoreAndVerify,
		lifecycle.Detach:          reportOutcome(task.detach),
		lifecycle.BeginUndeletion: task.beginUndeletion,
		lifecycle.BindName: func(ctx context.Context) (lifecycle.Event, error) {
			return names.bindName(ctx, task.rebindName)
		},
		lifecycle.Reattach:          reportOutcome(task.reattach),
		lifecycle.OverwriteDatabase: task.overwriteDatabase,
		lifecycle.RecordName:        reportOutcome(names.recordName),
		lifecycle.MarkDeleted:       reportOutcome(names.markDeleted),
		lifecycle.StartGeneration:   reportOutcome(task.startGeneration),
	})
	return task.position, task.undoTxid, err
}

// restoration is an in-place restore.
type restoration struct {
	detachment
	point chain.Point

	// file holds position.
	file     *temporaryFile
	position chain.Position
	undoTxid chain.Txid
}

// restoreAndVerify restores the point. Meanwhile it proves that the state which the point replaces is restorable,
// since the live database may be its only intact copy. The log keeps the commits that follow the proof.
func (r *restoration) restoreAndVerify(ctx context.Context) (result lifecycle.Event, err error) {
	if r.position, err = r.tenant.ResolvePoint(ctx, r.point); err != nil {
		return classifyError(err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.tenant.restorePosition(ctx, r.position, r.file) })
	group.Go(func() (err error) {
		if result, err = r.tenant.verifyBackup(ctx); err != nil {
			return fmt.Errorf("the restore could not be undone, because the current state does not restore: %w", err)
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return classifyError(err)
	}
	return result, nil
}

func (r *restoration) beginUndeletion(context.Context) (lifecycle.Event, error) {
	err := r.tenant.commitChange(func(next *manifest.Manifest) error {
		if next.IsExpired() {
			return failure.Errorf(failure.PointExpired, "the backup of the deleted tenant %q has expired", next.Name)
		}
		if next.DeletedAt != 0 {
			r.tenant.previousDeletedAt.Store(int64(next.DeletedAt))
			next.PendingName, next.DeletedAt = &manifest.PendingName{Txid: r.end.Start.Txid, DeletedAt: next.DeletedAt}, 0
		}
		return nil
	})
	if failure.CodeOf(err) == failure.PointExpired {
		return lifecycle.Event{Kind: lifecycle.Refused}, err
	}
	return classifyError(markPartialEffect(err))
}

func (r *restoration) rebindName(_ context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	return r.tenant.host.retryUntilDefinite(func(ctx context.Context) error {
		return catalog.RebindName(ctx, store, name, id)
	})
}

func (r *restoration) overwriteDatabase(ctx context.Context) (lifecycle.Event, error) {
	result, commits := lifecycle.Refused, commitGate{r.tenant}
	err := commits.AdmitWrite(ctx, false)
	if err == nil {
		err = r.tenant.database.withPages(ctx, func(pages *pagestore.Store) error {
			before, after, err := pages.Replace(ctx, r.file.path)
			if err != nil && !errors.Is(err, pagestore.ErrClosed) {
				return err
			}
			if result = lifecycle.Failed; err != nil {
				return markOutcomeUnknown(err)
			}
			r.undoTxid = before.Txid
			return commits.Confirm(ctx, after.Txid, true)
		})
	}
	if err == nil {
		result = lifecycle.Succeeded
	}
	return lifecycle.Event{Kind: result}, err
}

// startGeneration first compacts the commits that followed the proof, so that an undo depends on no unread pack.
func (r *restoration) startGeneration(ctx context.Context) (err error) {
	tenantBackup := r.tenant.getBackup()
	if tenantBackup.Manifest().Compacted.Txid < r.undoTxid {
		err = tenantBackup.CoverLog(ctx, r.undoTxid)
	}
	if err = errors.Join(err, tenantBackup.StartGeneration(ctx, manifest.ReasonRestore)); err != nil {
		slog.Warn("the backup catches up with an in-place restore in the background", "tenant", r.tenant.name, "error", err)
	}
	return err
}
