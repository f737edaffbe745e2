package tenant

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ResolvePoint is resolvePoint for a call that is not an operation, and so needs a limit of its own.
func (t *Tenant) ResolvePoint(ctx context.Context, point chain.Point) (chain.Position, error) {
	return t.resolvePoint(ctx, t.host.history.GetLimits(t.share).PointStore, point)
}

// resolvePublishedPoint waits for point to be published, and returns its position.
func (t *Tenant) resolvePublishedPoint(ctx context.Context, store objectstore.Store, point chain.Point) (chain.Position, error) {
	if err := t.confirmServing(ctx); err != nil {
		return chain.Position{}, err
	}
	point, markErr := t.getBackup().Manifest().ResolveMark(point)
	if markErr != nil {
		return chain.Position{}, markErr
	}
	if point == (chain.Point{}) {
		point = chain.AtTxid(t.log.DurableTxid())
	}
	if err := t.waitUntilPublished(ctx, point); err != nil {
		return chain.Position{}, err
	}
	if _, closed := t.getBackup().StoredHead(); point.Time != nil && closed > t.host.Clock.Now().Add(clock.Resolution) {
		// A clock that was ahead closed this time, so it does not prove that every earlier commit is published.
		if err := t.waitUntilPublished(ctx, chain.AtTxid(t.log.DurableTxid())); err != nil {
			return chain.Position{}, err
		}
	}
	if feed := t.GetFeed(); feed != nil && point.Time != nil {
		feed.WaitUntilClosed(ctx, *point.Time)
	}
	var unpublishedRanges []clock.UncertainRange
	if point.Time != nil {
		var err error
		if unpublishedRanges, err = t.publishUncertainTimes(ctx); err != nil {
			return chain.Position{}, err
		}
	}
	published, _, _ := t.host.Stream.Published(t.id)
	reader := t.getBackup().NewReaderOf(store)
	reader.UseCache(t.host.BlockCache)
	reader.UseUnpublishedRanges(unpublishedRanges)
	reader.AddPositions(t.log.ReadPositionsAround(point, published.Txid)...)
	position, err := reader.Resolve(ctx, point)
	if failure.IsDamage(err) {
		t.reportReadDamage(err)
	}
	return position, restore.BoundCandidates(err, t.log.DurableTxid())
}

func (t *Tenant) waitUntilPublished(ctx context.Context, point chain.Point) error {
	deadline := time.Now().Add(publicationTimeout)
	for {
		head, closed := t.getBackup().StoredHead()
		if isAtOrBefore(point, head.Txid, closed) {
			return nil
		}
		if err := t.requests.getClosedError(); err != nil {
			return err
		}
		isCommitted := isAtOrBefore(point, t.log.Head().Txid, t.host.Clock.Now())
		if isCommitted && time.Now().Before(deadline) && t.publishTail(ctx) == nil {
			continue
		}
		if !time.Now().Before(deadline) || !contextutil.Sleep(ctx, pollInterval) {
			return failure.Errorf(failure.NotBackedUp,
				"%s of tenant %q is not backed up after %s: the backup reaches txid %d and time %s",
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

// restorePosition restores position from the backup into output.
func (t *Tenant) restorePosition(ctx context.Context, position chain.Position, output *temporaryFile) error {
	result, err := output.restorePosition(ctx, t.getBackup().NewReader(), position)
	if failure.IsDamage(err) || len(result.Damaged) > 0 {
		t.reportReadDamage(err, result.Damaged...)
	}
	return action.MarkTransient(err)
}

// RestoreToFile restores point into an unlinked file, which the caller closes. The end of ctx and a purge close it too.
func (t *Tenant) RestoreToFile(ctx context.Context, point chain.Point) (vfs.File, chain.Position, error) {
	position, err := t.resolvePoint(ctx, t.host.Store, point)
	if err != nil {
		return nil, position, err
	}
	file, err := t.host.downloads.openFile(ctx, t.id, func(ctx context.Context) (file vfs.File, err error) {
		output := t.host.newTemporaryFile(t.share, resource.Normal)
		if err = t.restorePosition(ctx, position, output); err == nil {
			file, err = output.openUnlinked()
		}
		if err != nil {
			output.remove()
		}
		return file, err
	})
	return file, position, err
}
