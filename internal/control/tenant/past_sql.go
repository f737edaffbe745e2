package tenant

import (
	"context"
	"path/filepath"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pastsql"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// OpenPastSession starts a read-only SQL session at point. It reads the backup, so the tenant may be deleted.
func (t *Tenant) OpenPastSession(ctx context.Context, point chain.Point) (*engine.Session, error) {
	if err := t.AdmitRequest(ctx); err != nil {
		return nil, err
	}
	// The name of a deleted mark may be used for another txid.
	point, err := t.getBackup().Manifest().ResolveMark(point)
	if err != nil {
		return nil, err
	}
	// A point that is still open may have expired. Only its resolution tells that from an uncertain timestamp.
	if restore.CheckRetained(t.getBackup().Manifest(), point) != nil {
		if _, err := t.resolvePoint(ctx, t.host.Store, point); err != nil {
			return nil, action.MarkTransient(err)
		}
	}
	key := pastsql.Key{Owner: t.share, Tenant: t.id, Point: point.String(), Opener: t.getBackup()}
	return t.host.pastPoints.OpenSession(ctx, key, func(ctx context.Context) (*pastsql.Database, error) {
		return t.openPastDatabase(ctx, point)
	})
}

// openPastDatabase requires a ctx that lasts until the result is closed.
func (t *Tenant) openPastDatabase(ctx context.Context, point chain.Point) (*pastsql.Database, error) {
	shared, limits := t.host, t.host.history.GetLimits(t.share)
	reader := t.getBackup().NewReaderOf(limits.PastSQLStore)
	options := t.newPastPageOptions(ctx)
	shared.tasks.Go(func(context.Context) { reader.PrefetchPoint(ctx, point, options) })
	position, err := t.resolvePoint(objectstore.WithUrgentReads(ctx), limits.PastSQLStore, point)
	if err != nil {
		return nil, action.MarkTransient(err)
	}
	pages, err := t.openPastPages(ctx, position, options)
	if err != nil {
		return nil, action.MarkTransient(err)
	}
	// The pages need no owner, but a fenced one may not know that the token was revoked.
	confirmOwnership := func(ctx context.Context) error { return commitGate{t}.Confirm(ctx, 0, false) }
	engineOptions := t.newEngineOptions()
	engineOptions.RefusesDoubleQuotedStrings = func() bool { return t.getBackup().Manifest().RefusesDoubleQuotedStringsAt(position.Txid) }
	return pastsql.Open(pages, engineOptions, confirmOwnership), nil
}

// newPastPageOptions returns options that read in the tenant's share of the node until ctx ends.
func (t *Tenant) newPastPageOptions(ctx context.Context) restore.PageOptions {
	shared := t.host
	cpuShare := shared.Scheduler.OpenGroup(t.share)
	context.AfterFunc(ctx, cpuShare.Close)
	return restore.PageOptions{
		Cache: shared.BlockCache, MayRestoreFully: true, OnDamage: t.reportReadDamage,
		Options: restore.Options{
			FS:            resource.ScratchFS{FS: shared.FS, Pool: shared.Resources.Disk, Owner: t.share},
			TempDirectory: filepath.Join(shared.Config.DataDir, localcopy.TemporaryDirectory),
			Budget:        shared.restoreBudget,
			Throttle:      func(ctx context.Context, _ int) (func(), error) { return cpuShare.AcquireSlot(ctx) },
		},
	}
}

// openPastPages uses a new reader, because position may have been published after any earlier one was made.
func (t *Tenant) openPastPages(ctx context.Context, position chain.Position, options restore.PageOptions) (*restore.Pages, error) {
	limits := t.host.history.GetLimits(t.share)
	reader := t.getBackup().NewReaderOf(limits.PastSQLStore)
	options.Slots = limits.SelectRestoreSlots(int64(position.PageCount) * int64(reader.Manifest().PageSize))
	return reader.OpenPages(ctx, position, options)
}
