package tenant

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// publicationTimeout is how long a request waits for its point to be published.
const publicationTimeout = 5 * time.Second

// publishTail publishes the tenant's log entries so far, or fails after publicationTimeout.
func (t *Tenant) publishTail(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, publicationTimeout)
	defer cancel()
	if err := t.manager.Stream.Flush(ctx, t.id); err != nil {
		return failure.Errorf(failure.Unavailable, "the log of tenant %q was not published within %s: %w", t.name, publicationTimeout, err)
	}
	return nil
}

// ResolvePoint waits for point to be published, and returns its position.
func (t *Tenant) ResolvePoint(ctx context.Context, point chain.Point) (chain.Position, error) {
	if err := t.confirmOwnership(ctx); err != nil {
		return chain.Position{}, err
	}
	if point == (chain.Point{}) {
		point = chain.AtTxid(t.log.DurableTxid())
	}
	if err := t.waitUntilPublished(ctx, point); err != nil {
		return chain.Position{}, err
	}
	published, _, _ := t.manager.Stream.Published(t.id)
	reader := t.getBackup().NewReader()
	reader.AddPositions(t.log.ReadPositionsAround(point, published.Txid)...)
	position, err := reader.Resolve(ctx, point)
	if failure.IsDamage(err) {
		t.getBackup().ReportRestoreDamage()
	}
	return position, err
}

func (t *Tenant) waitUntilPublished(ctx context.Context, point chain.Point) error {
	ctx, cancel := context.WithTimeout(ctx, publicationTimeout)
	defer cancel()
	for {
		head, closed := t.getBackup().StoredHead()
		if isAtOrBefore(point, head.Txid, closed) {
			return nil
		}
		if _, err := t.getPauseState(); err != nil {
			return err
		}
		if isAtOrBefore(point, t.log.Head().Txid, t.manager.Clock.Now()) && t.manager.Stream.Flush(ctx, t.id) == nil {
			continue
		}
		if !contextutil.Sleep(ctx, pollInterval) {
			return failure.Errorf(failure.NotBackedUp, "%s of tenant %q is not backed up after %s: the backup reaches txid %d and time %s",
				point, t.name, publicationTimeout, head.Txid, closed)
		}
	}
}

func isAtOrBefore(point chain.Point, txid chain.Txid, timestamp chain.Time) bool {
	if point.Txid != nil {
		return *point.Txid <= txid
	}
	return *point.Time <= timestamp
}

// restorePoint restores point from the backup into a temporary file, which the caller removes.
func (t *Tenant) restorePoint(ctx context.Context, point chain.Point) (string, chain.Position, error) {
	position, err := t.ResolvePoint(ctx, point)
	if err != nil {
		return "", position, err
	}
	path, result, err := t.manager.restoreToTemporaryFile(ctx, t.getBackup().NewReader(), position)
	if failure.IsDamage(err) || len(result.Damaged) > 0 {
		t.getBackup().ReportRestoreDamage()
	}
	return path, position, markTransient(err)
}

// RestoreToFile restores point into an unlinked file, which the caller closes.
func (t *Tenant) RestoreToFile(ctx context.Context, point chain.Point) (vfs.File, chain.Position, error) {
	path, position, err := t.restorePoint(ctx, point)
	if err != nil {
		return nil, position, err
	}
	defer t.manager.removeTemporaryFile(path)
	file, err := vfs.Open(t.manager.FS, path)
	return file, position, err
}

// Restore commits one transaction after which the database equals point, and
// undeletes the tenant. undoTxid is the last txid before that transaction.
func (t *Tenant) Restore(ctx context.Context, point chain.Point) (restored chain.Position, undoTxid chain.Txid, err error) {
	if err := t.beginChange(); err != nil {
		return restored, 0, err
	}
	defer t.endChange()
	path, restored, err := t.restorePoint(ctx, point)
	if err != nil {
		return restored, 0, err
	}
	defer t.manager.removeTemporaryFile(path)
	if undoTxid, err = t.replaceDatabase(ctx, path); err == nil && t.Deleted() {
		err = t.undelete(ctx)
	}
	if err != nil {
		return restored, 0, err
	}
	if err := t.getBackup().StartGeneration(ctx, manifest.ReasonRestore); err != nil {
		slog.Warn("an in-place restore continues the current generation", "tenant", t.name, "error", err)
	}
	return restored, undoTxid, nil
}

func (t *Tenant) replaceDatabase(ctx context.Context, path string) (undoTxid chain.Txid, err error) {
	if err := (gate{t}).AdmitWrite(ctx); err != nil {
		return 0, err
	}
	err = t.withPages(ctx, func(pages *pagestore.Store) error {
		before, after, err := pages.Replace(ctx, path)
		if errors.Is(err, pagestore.ErrClosed) {
			return markOutcomeUnknown(err)
		}
		if err != nil {
			return err
		}
		undoTxid = before.Txid
		return gate{t}.Confirm(ctx, after.Txid, true)
	})
	return undoTxid, markTransient(err)
}

func (t *Tenant) undelete(ctx context.Context) error {
	switch err := t.changeDeletion(ctx, t.commitUndeletion); {
	case err != nil:
		return markPartialEffect(err)
	case t.Deleted():
		return failure.Errorf(failure.PointExpired, "the backup of the deleted tenant %q has expired", t.name)
	}
	return nil
}

func (t *Tenant) commitUndeletion() error {
	err := t.commitChange(func(next *manifest.Manifest) {
		if !next.IsExpired() {
			next.DeletedAt = 0
		}
	})
	if err != nil {
		return err
	}
	return t.manager.retryStoreErrors(func(ctx context.Context) error { return t.bindName(ctx, catalog.RebindName) })
}
