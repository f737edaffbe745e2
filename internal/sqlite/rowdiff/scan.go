package rowdiff

import (
	"context"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/format/btree"
)

// samplePageCount is the number of pages of each table that show whether its rows have overflow chains.
const samplePageCount = 64

// treeScan is one pass over a tree in search of the cells whose chains have suspects.
type treeScan struct {
	search *dirtySearch
	// firstPages, if not nil, selects the chains that are followed.
	firstPages *pageSet
	// remainingCount is the number of pages with rows that may still be read.
	remainingCount int
	readCount      uint32
	hasOverflow    bool
}

// scanTables is the last resort. It reads the compared tables until no suspect is left, those that are seen to have
// overflow chains first. A suspect that remains afterwards belongs to none of them.
func (s *dirtySearch) scanTables(ctx context.Context) error {
	var likely, unlikely []*tree
	for _, current := range s.trees {
		if !current.isCompared {
			continue
		}
		sample := &treeScan{search: s, remainingCount: samplePageCount}
		if err := sample.visitPages(ctx, []*descent{{tree: current, number: current.rootPage}}, 1); err != nil {
			return err
		}
		if sample.remainingCount <= 0 && sample.hasOverflow {
			likely = append(likely, current)
		} else if sample.remainingCount <= 0 {
			unlikely = append(unlikely, current)
		}
	}
	for _, current := range append(likely, unlikely...) {
		// Most chains are contiguous, so the first pass reads only those that start near a suspect.
		for _, firstPages := range []*pageSet{s.listPagesNearSuspects(maxSearchRadiusBytes), nil} {
			scan := &treeScan{search: s, firstPages: firstPages, remainingCount: math.MaxInt}
			if err := scan.visitPages(ctx, []*descent{{tree: current, number: current.rootPage}}, 1); err != nil {
				return err
			} else if !scan.hasOverflow {
				break
			}
		}
	}
	return nil
}

// visitPages scans the subtrees of pages, which have the same depth.
func (t *treeScan) visitPages(ctx context.Context, pages []*descent, depth int) error {
	// The size of a batch stays small until it is known to have leaves, because it bounds the children that are held.
	for batchSize := interiorWeight; len(pages) > 0 && t.remainingCount > 0 && t.search.suspects.count > 0; {
		batch := pages[:min(batchSize, len(pages), t.remainingCount)]
		pages = pages[len(batch):]
		if t.readCount += uint32(len(batch)); depth > btree.MaxDepth || t.readCount > t.search.to.pageCount {
			return btree.ErrMalformed
		}
		children, err := t.visitBatch(ctx, batch)
		if err != nil {
			return err
		}
		if len(children) == 0 {
			t.remainingCount, batchSize = t.remainingCount-len(batch), 2*t.search.getBatchSize()
		}
		if err := t.visitPages(ctx, children, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (t *treeScan) visitBatch(ctx context.Context, batch []*descent) (children []*descent, _ error) {
	s := t.search
	images, err := s.to.readPages(ctx, listPageNumbers(batch))
	if err != nil {
		return nil, err
	}
	var cells []btree.Cell
	var owners []*descent
	for _, current := range batch {
		data := images[current.number]
		if _, err := s.to.parsePage(current.number, data, current.tree.order.hasRowIDs()); err != nil {
			return nil, err
		}
		for _, child := range btree.ListChildren(current.number, data) {
			children = append(children, &descent{tree: current.tree, number: child, parent: current})
		}
		if found := s.to.newTarget(current.number, data); found != nil && found.hasOverflow {
			t.hasOverflow, cells = true, slices.AppendSeq(cells, found.visitOverflowCells)
			owners = append(owners, slices.Repeat([]*descent{current}, len(cells)-len(owners))...)
		}
	}
	selected := slices.DeleteFunc(slices.Clone(cells), func(cell btree.Cell) bool {
		return t.firstPages != nil && !t.firstPages.contains(cell.OverflowPage)
	})
	if err := s.followCells(ctx, selected, false); err != nil {
		return nil, err
	}
	for index, cell := range cells {
		if s.dirty.contains(cell.OverflowPage) {
			s.markAncestors(owners[index])
		}
	}
	return children, nil
}
