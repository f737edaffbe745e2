package pagestore

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/resource"
)

const (
	// fetchRangeBytes divides the database into aligned ranges. No read of the base crosses their bounds.
	fetchRangeBytes = 8 << 20
	// hydrationWorkerCount ranges in flight fill a 10 Gbit/s link at 90 MB/s a connection.
	hydrationWorkerCount = 16
	// fetchWorkerCount bounds the concurrent reads of one transaction, which are mostly of single pages.
	fetchWorkerCount = 64
)

// Hydrate fetches every absent page, checks the whole database checksum and makes the file durable. It delays neither
// readers nor the writer. After an error or a restart, another call continues with the pages that are still absent.
func (s *Store) Hydrate(ctx context.Context, throttle parallel.Throttle) error {
	return s.HydrateWithProgress(ctx, throttle, func() {})
}

// HydrateWithProgress is Hydrate, and calls onGrowth whenever MeasureFileSize has grown.
func (s *Store) HydrateWithProgress(ctx context.Context, throttle parallel.Throttle, onGrowth func()) error {
	if s.isReadOnly() {
		return errReadOnly
	}
	if s.IsHydrated() {
		return nil
	}
	// blockPool would keep these large buffers in circulation.
	buffers := make(chan *block, hydrationWorkerCount)
	for range hydrationWorkerCount {
		buffers <- new(block)
	}
	ranges := s.splitAtFetchRanges(pageRun{first: 1, count: int(s.base.position.PageCount)})
	err := visitRuns(ctx, ranges, hydrationWorkerCount, func(ctx context.Context, run pageRun) error {
		pages := <-buffers
		defer func() { buffers <- pages }()
		return s.fetchAbsentPages(ctx, run, pages, func() error {
			err := parallel.RunThrottled(ctx, throttle, len(pages.data), func() error {
				pages.computeHashes()
				return nil
			})
			if err != nil {
				return err
			}
			defer onGrowth()
			return s.keepIfSpace(*pages, resource.High, nil)
		})
	})
	if err != nil {
		return err
	}
	return s.withCheckpointLock(ctx, func(context.Context) error { return s.saveSparseState() })
}

func (s *Store) findFetchRange(page uint32) int { return int(page-1) / (fetchRangeBytes / s.pageSize) }

// countToRangeEnd returns the number of pages from page to the end of its fetch range.
func (s *Store) countToRangeEnd(page uint32) int {
	return (s.findFetchRange(page)+1)*(fetchRangeBytes/s.pageSize) - int(page-1)
}

func (s *Store) splitAtFetchRanges(runs ...pageRun) iter.Seq[pageRun] {
	return func(yield func(pageRun) bool) {
		for _, run := range runs {
			for run.count > 0 {
				part := pageRun{first: run.first, count: min(run.count, s.countToRangeEnd(run.first))}
				if !yield(part) {
					return
				}
				run = pageRun{first: part.getEnd(), count: run.count - part.count}
			}
		}
	}
}

// fetchAbsentPages reads run from its first to its last absent page into pages, and then calls keep.
func (s *Store) fetchAbsentPages(ctx context.Context, run pageRun, pages *block, keep func() error) error {
	absentRuns := s.listAbsentRuns(run)
	if len(absentRuns) == 0 {
		return nil
	}
	first := absentRuns[0].first
	pages.resetRun(pageRun{first: first, count: int(absentRuns[len(absentRuns)-1].getEnd() - first)}, s.pageSize)
	switch err := s.base.readPages(ctx, *pages); {
	case err == nil:
		return keep()
	case len(s.listAbsentRuns(run)) == 0:
		return nil // The end of hydration has closed the base.
	default:
		return cmp.Or(s.getFatalError(), err)
	}
}

// keepIfSpace keeps pages unless the Disk refuses them at priority. Afterwards they count in MeasureFileSize.
func (s *Store) keepIfSpace(pages block, priority resource.Priority, pacer *writebackPacer) error {
	space := s.options.Disk.NewReservation(s.options.Owner)
	defer space.Release()
	if err := space.GrowWithPriority(priority, s.computeStoredSize(int64(pages.count))); err != nil {
		return err
	}
	return s.keepPages(pages, pacer)
}

// readAbsentPrefix reads leading pages that a view has found absent, and returns their count.
// That is zero if they must be located again.
func (s *Store) readAbsentPrefix(ctx context.Context, pages block) (int, error) {
	pages = pages.slicePages(0, min(pages.count, s.countToRangeEnd(pages.first)))
	if err := s.base.readPages(ctx, pages); err != nil {
		if !s.IsAbsent(pages.first) {
			return 0, nil // The end of hydration has closed the base.
		}
		return 0, cmp.Or(s.getFatalError(), err)
	}
	pages.computeHashes()
	if !s.options.DiscardsFetchedPages {
		_ = s.keepIfSpace(pages, resource.Normal, nil) // Reads go on when the disk is full.
	}
	return pages.count, s.getFatalError()
}

// fetchChangedPages makes the pages present that t overwrites or truncates.
func (t *Transaction) fetchChangedPages(ctx context.Context) error {
	if t.store.IsHydrated() {
		return nil
	}
	changes, pageSize := &t.work.overlay, t.store.pageSize
	runs := slices.Collect(groupRuns(slices.Values(changes.sortPages()), runBytes/pageSize))
	runs = slices.AppendSeq(runs, changes.spilledPages.iterateRuns(pageSize))
	return t.fetchRuns(ctx, slices.AppendSeq(runs, iterateRange(t.pageCount, t.Base().PageCount, pageSize)))
}

// fetchRuns makes runs present. It reads in parallel, because SQLite overwrites free pages without reading them.
func (t *Transaction) fetchRuns(ctx context.Context, runs []pageRun) error {
	return t.store.fetchRuns(ctx, runs, func(pages block) error {
		if t.isReplay {
			return t.store.keepPages(pages, nil) // Refusing a durable transaction would only keep the database from opening.
		}
		return t.store.keepIfSpace(pages, choosePriority(0, t.isDeleting), nil)
	})
}

// PrefetchPages makes pages present, as a read of each would. It sorts pages.
func (s *Store) PrefetchPages(ctx context.Context, pages []uint32) error {
	slices.Sort(pages)
	runs := slices.Collect(groupRuns(slices.Values(slices.Compact(pages)), runBytes/s.pageSize))
	return s.fetchRuns(ctx, runs, func(pages block) error { return s.keepIfSpace(pages, resource.Normal, nil) })
}

func (s *Store) fetchRuns(ctx context.Context, runs []pageRun, keep func(block) error) error {
	runs = slices.DeleteFunc(runs, func(run pageRun) bool { return len(s.listAbsentRuns(run)) == 0 })
	if len(runs) == 0 {
		return nil
	}
	return visitRuns(ctx, s.splitAtFetchRanges(runs...), fetchWorkerCount,
		func(ctx context.Context, run pageRun) error {
			pages := blockPool.Get().(*block)
			defer blockPool.Put(pages)
			return s.fetchAbsentPages(ctx, run, pages, func() error {
				pages.computeHashes()
				return keep(*pages)
			})
		})
}
