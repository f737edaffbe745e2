package rowdiff

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/btree"
)

// A page is dirty if it or a page below it has changed, overflow pages included. A subtree or an overflow chain whose
// first page is the same in both states, and is not dirty, is equal in both.
//
// Pages do not refer to their parents. But the highest changed page below an unchanged one has the same parent in both
// states, so it is enough to find the ancestors of each changed page in the second state. A b-tree page is found by
// its first key (locate.go), and an overflow page by the cell whose chain leads to it (overflow.go, scan.go).

const (
	// batchBytes is the size of the pages of one state that are held at once.
	batchBytes = 4 << 20
	// concurrentBatchCount is the number of batches that are read while the pages of another are located.
	concurrentBatchCount = 3
	// A change of over minStreamedBytes and of over a quarter of the pages is compared whole, which reads each page once.
	minStreamedBytes = 32 << 20
)

// collectCandidates returns the pages whose images may differ, or nil if all rows should be compared.
func (d *Diff) collectCandidates() *pageSet {
	from, to := d.states[fromSide], d.states[toSide]
	if d.options.ChangedPages == nil || from.pageCount == 0 || to.pageCount == 0 || from.source.PageSize() != to.source.PageSize() {
		return nil
	}
	commonCount, pageCount := min(from.pageCount, to.pageCount), max(from.pageCount, to.pageCount)
	candidates := newPageSet(pageCount)
	for page := range d.options.ChangedPages {
		if page > 0 && page <= commonCount {
			candidates.add(page)
		}
	}
	for page := pageCount; page > commonCount; page-- {
		candidates.add(page)
	}
	if candidates.count > max(minStreamedBytes/to.source.PageSize(), int(pageCount/4)) {
		return nil
	}
	return candidates
}

func (d *Diff) getBatchSize() int { return batchBytes / d.states[toSide].source.PageSize() }

// readImages returns the pages with numbers of each state that has them.
func (d *Diff) readImages(ctx context.Context, numbers []uint32) (images [sideCount]map[uint32][]byte, _ error) {
	reads, ctx := errgroup.WithContext(ctx)
	for side, current := range d.states {
		reads.Go(func() (err error) {
			defer parallel.RecoverPanic(&err)
			images[side], err = current.readPages(ctx, slices.DeleteFunc(slices.Clone(numbers), func(number uint32) bool {
				return !current.hasPage(number)
			}))
			return err
		})
	}
	err := reads.Wait()
	return images, err
}

// prefetchCandidates lets the sources cache the first batch while the schemas are read.
func (d *Diff) prefetchCandidates(ctx context.Context, candidates *pageSet) error {
	for batch := range candidates.splitIntoBatches(d.getBatchSize()) {
		_, err := d.readImages(ctx, batch)
		return err
	}
	return nil
}

// dirtySearch finds the dirty pages of a Diff.
type dirtySearch struct {
	*Diff
	to                *state
	candidates, dirty *pageSet
	// suspects has the changed pages that may be overflow pages in both states, and whose role is not known yet.
	suspects *pageSet
	// owners has the located pages that have a cell with an overflow chain.
	owners *pageSet
	trees  []*tree
	// hasIndexTrees is set once trees includes the indexes.
	hasIndexTrees bool
	// checksum is that of the first state, plus the differences of the pages that have been read.
	checksum chain.Checksum
}

// findDirtyPages returns nil if candidates lacks a changed page.
func (d *Diff) findDirtyPages(ctx context.Context, candidates *pageSet) (*pageSet, error) {
	from, to := d.states[fromSide], d.states[toSide]
	if from.header.UsableSize != to.header.UsableSize {
		return nil, nil
	}
	memory, err := d.options.Memory.Reserve(d.options.Engine.Owner, sideCount*int64(min((concurrentBatchCount+1)*batchBytes, candidates.count*to.header.PageSize)+batchBytes))
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	pageCount := max(from.pageCount, to.pageCount)
	search := &dirtySearch{
		Diff: d, to: to, candidates: candidates, checksum: from.source.Position().Checksum,
		dirty: newPageSet(pageCount), suspects: newPageSet(pageCount), owners: newPageSet(pageCount),
	}
	search.listTableTrees()
	type batch struct {
		numbers []uint32
		images  [sideCount]map[uint32][]byte
	}
	readBatch := func(ctx context.Context, numbers []uint32) (batch, error) {
		images, err := d.readImages(ctx, numbers)
		return batch{numbers, images}, err
	}
	batches := parallel.FromSlice(slices.Collect(candidates.splitIntoBatches(d.getBatchSize())))
	for current, err := range parallel.Map(ctx, batches, parallel.Window[[]uint32]{Capacity: concurrentBatchCount}, readBatch) {
		if err == nil {
			err = search.addCandidates(ctx, current.numbers, current.images)
		}
		if err != nil {
			return nil, err
		}
	}
	// A page that was truncated and came back with zeros is in no transaction.
	if search.checksum != to.source.Position().Checksum {
		return nil, nil
	}
	if err := search.resolveSuspects(ctx); err != nil {
		return nil, err
	}
	return search.dirty, nil
}

func (s *dirtySearch) addCandidates(ctx context.Context, numbers []uint32, images [sideCount]map[uint32][]byte) error {
	var targets []*target
	err := parallel.RunThrottled(ctx, s.options.Throttle, len(numbers)*s.to.header.PageSize, func() error {
		for _, number := range numbers {
			before, after := images[fromSide][number], images[toSide][number]
			if bytes.Equal(before, after) {
				continue
			}
			s.dirty.add(number)
			if before != nil {
				s.checksum = s.checksum.Sub(chain.HashPage(number, before))
			}
			if after == nil {
				continue
			}
			if s.checksum = s.checksum.Add(chain.HashPage(number, after)); s.to.header.IsFixedPage(number) {
				continue
			}
			if before != nil && s.states[fromSide].mayBeOverflowPage(number, before) && s.to.mayBeOverflowPage(number, after) {
				s.suspects.add(number)
			}
			if found := s.to.newTarget(number, after); found != nil {
				targets = append(targets, found)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.locateTargets(ctx, targets)
}

// mayBeOverflowPage excludes every b-tree page of a database below 2^25 pages, whose type would be too high a link.
func (s *state) mayBeOverflowPage(number uint32, data []byte) bool {
	nextPage, _ := btree.SplitOverflowPage(data)
	return number != btree.SchemaRootPage && nextPage <= s.pageCount
}
