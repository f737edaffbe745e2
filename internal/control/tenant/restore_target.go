package tenant

import (
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

// maxListedLogBytes is as much of the local log as takes about one round trip to the store to read.
const maxListedLogBytes = 8 << 20

// restoreTarget is the state to which an in-place restore sets tenant: a position in
// the backup of reader, which is the tenant's own or that of the source of a fork.
type restoreTarget struct {
	tenant   *Tenant
	reader   *restore.Reader
	position chain.Position
}

type closablePageSource interface {
	chain.PageSource
	Close() error
}

var errLargeDifference = errors.New("the target differs in too many pages for a transaction")

// prepareReplacement reads the pages in which the target may differ from current. It returns errLargeDifference
// instead if switchPageCount is not zero, that many pages may differ, and the store can serve the target sparsely.
func (r restoreTarget) prepareReplacement(
	ctx context.Context, pages *pagestore.Store, switchPageCount int,
) (*pagestore.Replacement, error) {
	current := pages.BeginRead()
	defer current.Close()
	var source closablePageSource
	var candidates iter.Seq[uint32]
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		source, err = r.openPages(groupContext, pages)
		return err
	})
	group.Go(func() (err error) {
		candidates, err = r.listCandidates(groupContext, current.Position().Txid)
		if errors.Is(err, restore.ErrNeedsFullRestore) || failure.CodeOf(err) == failure.PointExpired {
			candidates, err = nil, nil // Every page is compared.
		}
		return err
	})
	err := group.Wait()
	if source != nil {
		defer source.Close()
	}
	if err != nil {
		return nil, err
	}
	if stored, isStored := source.(*restore.Pages); isStored && switchPageCount > 0 && !stored.IsRestoredFully() &&
		countCandidates(candidates, current.Position(), r.position) >= switchPageCount {
		return nil, errLargeDifference
	}
	return current.PrepareReplacement(ctx, source, candidates)
}

// countCandidates returns how many pages of target a replacement of current reads.
func countCandidates(candidates iter.Seq[uint32], current, target chain.Position) int {
	if candidates == nil {
		return int(target.PageCount)
	}
	commonCount := min(current.PageCount, target.PageCount)
	count := int(target.PageCount - commonCount)
	for page := range candidates {
		if page <= commonCount {
			count++
		}
	}
	return count
}

// openPages prefers a snapshot view, which may be the only intact copy of the state before an earlier restore.
func (r restoreTarget) openPages(ctx context.Context, pages *pagestore.Store) (closablePageSource, error) {
	for _, name := range pages.SnapshotViewNames() {
		view, err := pages.OpenSnapshotView(name)
		if err != nil {
			continue // Its snapshot has just been committed.
		}
		if view.Position().Checksum == r.position.Checksum {
			return view, nil
		}
		_ = view.Close() // cannot fail
	}
	return r.openStoredPages(ctx, r.tenant.host.BlockCache)
}

func (r restoreTarget) openStoredPages(ctx context.Context, cache *blockcache.Cache) (closablePageSource, error) {
	shared := r.tenant.host
	options := restore.PageOptions{Cache: cache, MayRestoreFully: true, Options: restore.Options{
		// A tenant that may no longer grow can still go back to a smaller state.
		FS: resource.ScratchFS{
			FS: shared.FS, Pool: shared.Resources.Disk, Owner: r.tenant.share, Priority: resource.High,
		},
		TempDirectory: filepath.Join(shared.Config.DataDir, localcopy.TemporaryDirectory),
		Budget:        shared.restoreBudget,
	}}
	if r.isOwnPoint() {
		options.OnDamage = r.tenant.getBackup().ReportRestoreDamage
	} else {
		options.OnDamage = shared.forks.NewDamageHandler(r.reader.Manifest().Tenant)
	}
	stored, err := r.reader.OpenPages(ctx, r.position, options)
	if err != nil {
		return nil, err
	}
	return stored, nil
}

func (r restoreTarget) isOwnPoint() bool { return r.reader.Manifest().Tenant == r.tenant.id }

// listCandidates returns the pages that the transactions between the target and the tenant's currentTxid have patched.
// The path from a fork to a point of its source passes through the fork's origin.
func (r restoreTarget) listCandidates(ctx context.Context, currentTxid chain.Txid) (iter.Seq[uint32], error) {
	targetTxid := r.position.Txid
	if r.isOwnPoint() {
		return r.tenant.listChangedPages(ctx, targetTxid, currentTxid)
	}
	origin, isFork := r.tenant.getBackup().Manifest().FindOrigin()
	if !isFork || origin.Tenant != r.reader.Manifest().Tenant {
		return nil, restore.ErrNeedsFullRestore
	}
	sourcePages, err := r.reader.ListChangedPages(ctx, min(origin.Txid, targetTxid), max(origin.Txid, targetTxid))
	if err != nil {
		return nil, err
	}
	ownPages, err := r.tenant.listChangedPages(ctx, origin.Txid, currentTxid)
	return concatenatePages(sourcePages, ownPages), err
}

// listChangedPages is restore.Reader.ListChangedPages for committed transactions,
// in any order. It prefers the local log.
func (t *Tenant) listChangedPages(ctx context.Context, after, through chain.Txid) (iter.Seq[uint32], error) {
	if err := (commitGate{t}).Confirm(ctx, through, false); err != nil {
		return nil, err
	}
	if records, isInLog := t.log.ReadRecords(after, through); isInLog {
		// The index of a layer lists its pages without their patches.
		limitBytes := math.MaxInt
		if t.getBackup().Manifest().Compacted.Txid > after {
			limitBytes = maxListedLogBytes
		}
		if pages, isListed := listPatchedPages(records, limitBytes); isListed {
			return pages, nil
		}
	}
	if err := t.waitUntilPublished(ctx, chain.AtTxid(through)); failure.CodeOf(err) == failure.NotBackedUp {
		// That code would refer to the requested point, which is published.
		return nil, failure.Errorf(failure.Unavailable, "the state to replace is not published yet: %v", err)
	} else if err != nil {
		return nil, err
	}
	return t.getBackup().NewReader().ListChangedPages(ctx, after, through)
}

// listPatchedPages fails if the patches exceed limitBytes or are unreadable.
func listPatchedPages(records chain.Records, limitBytes int) (_ iter.Seq[uint32], isListed bool) {
	pages := map[uint32]struct{}{}
	for record, err := range records {
		if err != nil || limitBytes < 0 {
			return nil, false
		}
		for _, pagePatch := range record.Patches {
			pages[pagePatch.Page] = struct{}{}
			limitBytes -= len(pagePatch.Data)
		}
	}
	return maps.Keys(pages), true
}
