package pagestore

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/resource"
)

// The reads of a replacement's target hold comparisonWindowBytes at most,
// and each counts as minComparisonBytes at least.
const (
	comparisonWindowBytes = 64 << 20
	minComparisonBytes    = 256 << 10
)

// Replacement is one transaction after which the database equals a target state. It reads the target without the write
// lock: once the pages that differ from a view are staged, that view has the target's image of every other page.
// It is not safe for concurrent use.
type Replacement struct {
	state       *viewState
	target      chain.Position
	staged      overlay
	stagedSpace *resource.Reservation
	transaction *Transaction // nil before Begin
}

// SetChanges is Transaction.SetChanges. It requires the write lock.
func (r *Replacement) SetChanges(changes string) { r.transaction.SetChanges(changes) }

// PrepareReplacement stages the pages in which target differs from v. Of the pages that both have, it compares
// only candidates, which may be in any order, or all if that is nil. The caller closes the result.
func (v *View) PrepareReplacement(
	ctx context.Context, target chain.PageSource, candidates iter.Seq[uint32],
) (*Replacement, error) {
	s := v.state.store
	if target.PageSize() != s.pageSize {
		return nil, fmt.Errorf("the replacement has page size %d, expected %d", target.PageSize(), s.pageSize)
	}
	if !v.state.tryAddReference() {
		return nil, ErrClosed
	}
	r := &Replacement{
		state: v.state, target: target.Position(),
		staged: overlay{pages: map[uint32]*version{}}, stagedSpace: s.options.Disk.NewReservation(s.options.Owner),
	}
	err := v.VisitDifferences(ctx, target, candidates, r.stagePage)
	if err == nil && !s.IsHydrated() {
		// Commit needs the hashes of the truncated pages, and would fetch them under the write lock.
		truncated := iterateRange(r.target.PageCount, v.Position().PageCount, s.pageSize)
		_, err = sumRuns(ctx, truncated, s.pageSize, v.state.readBlock)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// VisitDifferences passes visit, in ascending order, each page of other that v lacks, and each of candidates
// that has another image in v. If candidates is nil, it compares every page.
func (v *View) VisitDifferences(
	ctx context.Context, other chain.PageSource, candidates iter.Seq[uint32],
	visit func(page uint32, data []byte) error,
) error {
	pageSize, pageCount := v.PageSize(), other.Position().PageCount
	pages := newDenseSet(pageCount)
	if candidates != nil {
		pages.removeSet(newDenseSet(v.Position().PageCount))
		for page := range candidates {
			pages.addPage(page)
		}
		pages.removeAbove(pageCount)
	}
	runs := func(yield func(pageRun, error) bool) {
		groupRuns(pages.iteratePages, fetchRangeBytes/pageSize)(func(run pageRun) bool { return yield(run, nil) })
	}
	window := parallel.Window[pageRun]{
		Capacity: comparisonWindowBytes,
		Weigh: func(run pageRun) int {
			return max(run.count*pageSize,
				minComparisonBytes)
		},
	}
	read := func(ctx context.Context, run pageRun) (*comparedRun, error) {
		return v.readComparedRun(ctx, other, run)
	}
	for run, err := range parallel.Map(ctx, runs, window, read) {
		for index := 0; err == nil && index < run.other.count; index++ {
			if data := run.other.getPage(index); !bytes.Equal(run.own.getImage(index).data, data) {
				err = visit(run.other.getNumber(index), data)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// comparedRun is one run of pages in two states. own lacks the pages beyond its state, and other has no hashes.
type comparedRun struct{ own, other block }

// readComparedRun reads both states at once, because each may wait for the store.
func (v *View) readComparedRun(ctx context.Context, other chain.PageSource, run pageRun) (*comparedRun, error) {
	compared := new(comparedRun)
	compared.other.resetRun(run, v.PageSize())
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return other.ReadPages(groupContext, run.first, compared.other.data) })
	group.Go(func() error { return v.state.readRun(groupContext, run, &compared.own) })
	return compared, runSteps(group.Wait, ctx.Err)
}

// IsShrinking reports whether the target is smaller than the view. The replacement then counts as a deletion.
func (r *Replacement) IsShrinking() bool { return r.target.PageCount < r.state.position.PageCount }

// MeasureWrittenBytes returns the size of the pages that Commit writes. It follows Begin.
func (r *Replacement) MeasureWrittenBytes() int64 {
	return int64(r.transaction.writeCount) * int64(r.state.store.pageSize)
}

// ListReplacedPages returns the pages of the view that the target changes or truncates, in any order. It precedes Begin.
func (r *Replacement) ListReplacedPages() (pages []uint32) {
	for page := uint32(1); page <= r.state.position.PageCount; page++ {
		if page > r.target.PageCount || r.staged.pages[page] != nil || r.staged.spilledPages.hasPage(page) {
			pages = append(pages, page)
		}
	}
	return pages
}

func (r *Replacement) stagePage(page uint32, data []byte) error {
	s := r.state.store
	if len(r.staged.pages)*s.pageSize >= s.limits.overlayBytes {
		addedBytes := s.computeStoredSize(int64(len(r.staged.pages)))
		if err := r.stagedSpace.GrowWithPriority(choosePriority(0, r.IsShrinking()), addedBytes); err != nil {
			return err
		}
		if err := r.staged.spillPages(s.directory, s.pageSize); err != nil {
			return err
		}
		r.stagedSpace.AddWritten(addedBytes)
	}
	written := allocateVersion(s.pageSize)
	copy(written.data, data)
	written.hash, r.staged.pages[page] = chain.HashPage(page, data), written
	return nil
}

// AcquireWriteLock takes the write lock unless r holds it. Commit or Close releases it.
func (r *Replacement) AcquireWriteLock(ctx context.Context) (err error) {
	if r.transaction == nil {
		r.transaction, err = r.state.store.BeginWrite(ctx)
	}
	return err
}

// Begin calls AcquireWriteLock, and reserves the transaction's disk space.
// It returns the position that Commit replaces.
func (r *Replacement) Begin(ctx context.Context) (before chain.Position, err error) {
	s := r.state.store
	if err = r.AcquireWriteLock(ctx); err != nil {
		return before, err
	}
	t := r.transaction
	pages, err := r.listPagesChangedSince(ctx)
	if err != nil {
		return before, err
	}
	t.SetDeleting(r.IsShrinking())
	t.work.overlay, r.staged = r.staged, t.work.overlay
	changes := &t.work.overlay
	t.writeCount = len(changes.pages) + changes.spilledCount
	spilledBytes := r.stagedSpace.GetAmount()
	r.stagedSpace.Release()
	s.space.writerBytes += spilledBytes
	s.space.writer.Record(s.space.writerBytes, spilledBytes)

	revertPages := func(images block) (err error) {
		for index := 0; err == nil && index < images.count; index++ {
			if page := images.getNumber(index); changes.pages[page] == nil && !changes.spilledPages.hasPage(page) {
				err = t.WritePage(page, images.getPage(index))
			}
		}
		return err
	}
	return t.Base(), runSteps(
		func() error { return t.Truncate(r.target.PageCount) },
		func() error { return t.reserveSpace(0, t.pageCount) },
		func() error { return r.state.copyPages(ctx, pages, revertPages) },
	)
}

// listPagesChangedSince returns the pages of both the view and the target that later commits changed or truncated.
func (r *Replacement) listPagesChangedSince(ctx context.Context) (pageSet, error) {
	s, base := r.state.store, r.transaction.Base()
	pageCount := min(r.state.position.PageCount, r.target.PageCount)
	pages := newDenseSet(pageCount)
	pages.removeSet(newDenseSet(base.PageCount))
	err := s.withCheckpointLock(ctx, func(context.Context) error {
		pages.addSet(r.state.undoPages)
		pages.addSet(s.listChangedPages(r.state.position.Txid, base.Txid))
		return nil
	})
	pages.removeAbove(pageCount)
	return pages, err
}

// Commit follows a successful Begin. It fails unless the result has the target's checksum. It logs only the pages
// that differ, takes a txid even if none does, and starts a checkpoint, but does not wait for durability.
func (r *Replacement) Commit(ctx context.Context) (after chain.Position, err error) {
	if after, _, err = r.transaction.commitChanges(ctx, &r.target.Checksum); err != nil {
		return after, err
	}
	s := r.state.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestCheckpointLocked()
	return after, nil
}

// Close discards whatever was not committed. It is idempotent and accepts a nil r.
func (r *Replacement) Close() {
	if r == nil || r.state == nil {
		return
	}
	if r.transaction != nil {
		r.transaction.Rollback()
	}
	r.staged.dropAllPages()
	r.stagedSpace.Release()
	r.state.releaseReference()
	r.state = nil
}
