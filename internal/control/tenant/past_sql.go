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
	cpuShare := shared.Scheduler.OpenGroup(t.share)
	context.AfterFunc(ctx, cpuShare.Close)
	options := restore.PageOptions{
		Cache: shared.BlockCache, MayRestoreFully: true, OnDamage: t.reportReadDamage,
		Options: restore.Options{
			FS:            resource.ScratchFS{FS: shared.FS, Pool: shared.Resources.Disk, Owner: t.share},
			TempDirectory: filepath.Join(shared.Config.DataDir, localcopy.TemporaryDirectory),
			Budget:        shared.restoreBudget,
			Throttle:      func(ctx context.Context, _ int) (func(), error) { return cpuShare.AcquireSlot(ctx) },
		},
	}
	shared.tasks.Go(func(context.Context) { reader.PrefetchPoint(ctx, point, options) })
	position, err := t.resolvePoint(objectstore.WithUrgentReads(ctx), limits.PastSQLStore, point)
	if err != nil {
		return nil, action.MarkTransient(err)
	}
	options.Slots = limits.SelectRestoreSlots(int64(position.PageCount) * int64(reader.Manifest().PageSize))
	// The point may have been published after reader was made.
	pages, err := t.getBackup().NewReaderOf(limits.PastSQLStore).OpenPages(ctx, position, options)
	if err != nil {
		return nil, action.MarkTransient(err)
	}
	// The pages need no owner, but a fenced one may not know that the token was revoked.
	confirmOwnership := func(ctx context.Context) error { return commitGate{t}.Confirm(ctx, 0, false) }
	engineOptions := t.newEngineOptions()
	engineOptions.RefusesDoubleQuotedStrings = func() bool { return t.getBackup().Manifest().RefusesDoubleQuotedStringsAt(position.Txid) }
	return pastsql.Open(pages, engineOptions, confirmOwnership), nil
}
