package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ErrNeedsFullRestore reports stored data that cannot be read page by page, such as that of an earlier release.
var ErrNeedsFullRestore = errors.New("the point can only be restored as a whole")

// PageOptions configures OpenPages.
type PageOptions struct {
	Cache *blockcache.Cache
	// MayRestoreFully replaces ErrNeedsFullRestore by a restore into an unlinked file.
	MayRestoreFully bool
	// SkipsTopPages is for a caller that runs no SQL, and so needs no prefetch of the tops of the b-trees.
	SkipsTopPages bool
	// SkipsSmallSnapshot is for a caller that opens many tenants at once. Others prefetch a small snapshot whole.
	SkipsSmallSnapshot bool
	// Options configures such a restore. Its Throttle and RequirePins also apply to reads on demand.
	Options
	// OnDamage, if not nil, is called after a read has met a referenced object that is missing or corrupt.
	OnDamage DamageHandler
}

// DamageHandler receives the error of a read, which may be nil, and the damaged objects that the read has avoided.
type DamageHandler func(err error, bypassed ...manifest.Damage)

// Pages reads one state of a tenant from the store on demand. Each page is exact, or the error names
// the object at fault. It outlasts compaction, and is safe for concurrent use.
type Pages struct {
	reader   *Reader
	position chain.Position
	options  PageOptions
	// tasks runs the prefetches, and a full restore.
	tasks     *task.Group
	readahead readahead
	// stateName identifies the state in the keys of its extents.
	stateName string

	// path is the latest plan that worked. file replaces it once no plan can be read by page.
	path     atomic.Pointer[pagePlan]
	file     atomic.Pointer[restoredFile]
	restores singleflight.Group
}

func (r *Reader) newPages(at chain.Position, options PageOptions) *Pages {
	p := &Pages{reader: r, position: at, options: options, tasks: task.NewGroup(context.Background())}
	p.stateName = r.Manifest().Tenant.String() + at.Checksum.String()
	p.readahead = readahead{
		pageSize: r.Manifest().PageSize, pageCount: at.PageCount,
		limitBytes: int(min(maxReadaheadBytes, options.Cache.GetBlockCapacity()/2)) / extentBytes * extentBytes,
	}
	return p
}

// OpenPages returns the pages of at, whatever the retention horizon. ctx covers only the call.
func (r *Reader) OpenPages(ctx context.Context, at chain.Position, options PageOptions) (*Pages, error) {
	p := r.newPages(at, options)
	err := p.runWithPlan(ctx, nil, func(*pagePlan) error { return nil })
	if errors.Is(err, ErrNeedsFullRestore) && options.MayRestoreFully {
		err = p.restoreFully(ctx)
	}
	if err != nil {
		p.tasks.Close()
		return nil, err
	}
	return p, nil
}

// PlanPages is OpenPages without MayRestoreFully, and reads only metadata. The caller can overlap LoadIndexes
// with its own work.
func (r *Reader) PlanPages(ctx context.Context, at chain.Position, options PageOptions) (*Pages, error) {
	damage, initial := &damageSet{}, r.view.Load()
	err := r.runWithReload(ctx, damage, func(current *view) error {
		_, err := (&planner{damage: damage, requiresPins: options.RequirePins}).planPages(ctx, current, at.Txid, options)
		return err
	})
	if failure.IsDamage(err) {
		err = cmp.Or(initial.checkNewForkBase(ctx, at.Txid), err)
	}
	if err != nil {
		return nil, r.describeError(fmt.Sprint("read the pages of txid ", at.Txid), err)
	}
	return r.newPages(at, options), nil
}

// LoadIndexes reads and checks what the first read would otherwise wait for.
func (p *Pages) LoadIndexes(ctx context.Context) error {
	err := p.runWithPlan(ctx, nil, func(*pagePlan) error { return nil })
	if errors.Is(err, ErrNeedsFullRestore) {
		return p.awaitFullRestore(ctx)
	}
	return err
}

// Position implements chain.PageSource.
func (p *Pages) Position() chain.Position { return p.position }

// PageSize implements chain.PageSource.
func (p *Pages) PageSize() int { return p.readahead.pageSize }

// ReadPages implements chain.PageSource.
func (p *Pages) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	interval := newPageInterval(firstPage, len(buffer), p.PageSize())
	switch {
	case len(buffer) == 0:
		return nil
	case firstPage == 0 || len(buffer)%p.PageSize() != 0 || max(firstPage, interval.last) > p.position.PageCount:
		return fmt.Errorf("%d bytes from page %d are not whole pages of a database of %d pages of %d bytes",
			len(buffer), firstPage, p.position.PageCount, p.PageSize())
	case p.file.Load() == nil:
		if err := p.readFromStore(ctx, interval, buffer); !errors.Is(err, ErrNeedsFullRestore) {
			return err
		}
		if err := p.awaitFullRestore(ctx); err != nil {
			return err
		}
	}
	return p.file.Load().readPages(firstPage, buffer)
}

// Close ends the background reads, and releases any temporary file.
func (p *Pages) Close() error {
	p.tasks.Close()
	if file := p.file.Load(); file != nil {
		return file.Close()
	}
	return nil
}

func (p *Pages) readFromStore(ctx context.Context, interval pageInterval, buffer []byte) error {
	if interval.countPages() == 1 {
		return p.readAndPrefetch(ctx, interval.first, buffer)
	}
	return p.buildPages(ctx, interval, buffer)
}

func (p *Pages) buildPages(ctx context.Context, interval pageInterval, buffer []byte) error {
	return p.runWithPlan(ctx, p.path.Load(), func(path *pagePlan) error {
		return path.readPages(ctx, interval, buffer)
	})
}

// runWithPlan calls use with path, unless that is nil, and then with other plans for as long as it loses an object.
// Damage is not remembered between calls, because it may concern only a few pages of the best plan.
func (p *Pages) runWithPlan(ctx context.Context, path *pagePlan, use func(*pagePlan) error) error {
	damage := &damageSet{}
	var bypassed []manifest.Damage
	err := p.reader.runWithReload(ctx, damage, func(current *view) error {
		if previous := path; previous != nil {
			path = nil
			return use(previous)
		}
		pathPlanner := planner{damage: damage, requiresPins: p.options.RequirePins}
		next, err := p.openPlan(ctx, &pathPlanner, current)
		if err == nil {
			err = use(next)
		}
		if bypassed = pathPlanner.avoided; err == nil {
			p.path.Store(next)
		}
		return err
	})
	if failure.IsDamage(err) && !p.options.IgnoreRetention && !p.reader.Manifest().CanPin(p.position.Txid) {
		// The point has expired since it was resolved.
		err, bypassed = checkPoint(p.reader.Manifest(), chain.AtTxid(p.position.Txid), true), nil
	}
	if p.options.OnDamage != nil && (len(bypassed) > 0 || failure.IsDamage(err)) {
		p.options.OnDamage(err, bypassed...)
	}
	if err == nil {
		return nil
	}
	return p.reader.describeError(fmt.Sprint("read the pages of txid ", p.position.Txid), err)
}

func (p *Pages) openPlan(ctx context.Context, pathPlanner *planner, current *view) (*pagePlan, error) {
	ctx = objectstore.WithUrgentReads(ctx)
	path, err := pathPlanner.planPages(ctx, current, p.position.Txid, p.options)
	if err != nil {
		return nil, err
	}
	indexes, err := path.loadIndexes(ctx)
	if err != nil {
		return nil, err
	}
	// Indexes that the cache cannot hold together would be read again for every page.
	if indexes.measureMemory() > p.options.Cache.GetIndexCapacity() {
		return nil, ErrNeedsFullRestore
	}
	if p.path.Load() == nil {
		p.tasks.Go(func(ctx context.Context) { path.prefetchTopPages(ctx, indexes) })
	}
	end, err := path.findEnd(ctx, indexes.histories)
	if err != nil {
		return nil, err
	}
	if err := checkSameState(end, p.position); err != nil {
		return nil, failure.NewCorrupt(getManifestKey(current.manifest.Tenant), err)
	}
	return path, nil
}

func (p *Pages) restoreFully(ctx context.Context) error {
	file, err := p.reader.restoreUnlinked(ctx, p.position, p.options)
	p.file.Store(file)
	return err
}

// awaitFullRestore lets the restore continue after ctx ends, because it may take longer than any one statement.
func (p *Pages) awaitFullRestore(ctx context.Context) error {
	result := p.restores.DoChan("", func() (any, error) {
		ctx, end, ok := p.tasks.Begin(context.Background())
		if !ok {
			return nil, failure.Errorf(failure.Unavailable, "the pages of txid %d are closed", p.position.Txid)
		}
		defer end()
		if p.file.Load() != nil {
			return nil, nil
		}
		return nil, p.restoreFully(ctx)
	})
	select {
	case finished := <-result:
		return finished.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}
