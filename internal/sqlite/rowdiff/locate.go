package rowdiff

import (
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/format/btree"
)

// tree is a b-tree of the second state.
type tree struct {
	rootPage uint32
	order    keyOrder
	// isCompared is set for a selected table. The other trees matter only for the overflow pages that they own.
	isCompared bool
}

// target is a page that decodes as a b-tree page, and whose tree is sought. It may be a free page.
type target struct {
	number      uint32
	page        btree.Page
	hasOverflow bool
	// cell gives the key, and has no overflow chain if there is such a cell.
	cell      btree.Cell
	isLocated bool
}

// newTarget returns nil unless data can be a b-tree page with a cell.
func (s *state) newTarget(number uint32, data []byte) *target {
	page, err := btree.ParsePage(number, data[:s.header.UsableSize])
	if err != nil || page.CountCells() == 0 {
		return nil
	}
	found := &target{number: number, page: page}
	for index := range page.CountCells() {
		cell, err := page.GetCell(index)
		if err != nil {
			return nil
		}
		if index == 0 || found.cell.OverflowPage != 0 {
			found.cell = cell
		}
		found.hasOverflow = found.hasOverflow || cell.OverflowPage != 0
	}
	return found
}

func (s *dirtySearch) listTableTrees() {
	isCompared := map[*Table]bool{}
	for _, pair := range s.tables {
		isCompared[pair.After] = pair.hasSameLayout
	}
	s.trees = []*tree{{rootPage: btree.SchemaRootPage}}
	for _, table := range s.to.tables {
		if table.keyError == nil {
			s.trees = append(s.trees, &tree{rootPage: table.rootPage, order: table.order, isCompared: isCompared[table]})
		}
	}
}

func (s *dirtySearch) addIndexTrees(ctx context.Context) error {
	s.hasIndexTrees = true
	return s.to.withSession(ctx, func(query queryFunc) error {
		for _, object := range s.to.objects {
			if object.Type != "index" {
				continue
			}
			rows, err := query("PRAGMA main.index_xinfo(" + QuoteIdentifier(object.Name) + ")")
			if err != nil {
				return err
			}
			if order := decodeOrder(rows, s.to.header.Encoding); order != nil {
				s.trees = append(s.trees, &tree{rootPage: object.rootPage, order: order})
			}
		}
		return nil
	})
}

// descent is a page of a tree, and the targets whose keys lead to it.
type descent struct {
	tree    *tree
	number  uint32
	parent  *descent
	targets []*target
}

func listPageNumbers(descents []*descent) []uint32 {
	numbers := make([]uint32, len(descents))
	for index, current := range descents {
		numbers[index] = current.number
	}
	return numbers
}

// markAncestors marks the page of start, and those that lead to it.
func (s *dirtySearch) markAncestors(start *descent) {
	for ancestor := start; ancestor != nil; ancestor = ancestor.parent {
		s.dirty.add(ancestor.number)
	}
}

// locateTargets searches each tree for the key of each target, and marks the pages that lead to it as dirty.
// It descends all trees together, a level at a time, and reads at most one leaf of each.
func (s *dirtySearch) locateTargets(ctx context.Context, targets []*target) (err error) {
	if !s.hasIndexTrees && slices.ContainsFunc(targets, func(t *target) bool { return t.hasOverflow && !t.page.HasRowIDs() }) {
		if err := s.addIndexTrees(ctx); err != nil {
			return err
		}
	}
	var level []*descent
	for _, current := range s.trees {
		root := &descent{tree: current, number: current.rootPage}
		for _, sought := range targets {
			if (current.isCompared || sought.hasOverflow) && sought.page.HasRowIDs() == current.order.hasRowIDs() {
				root.targets = append(root.targets, sought)
			}
		}
		level = append(level, root)
	}
	for depth := 0; len(level) > 0 && err == nil; depth++ {
		if depth == btree.MaxDepth {
			return btree.ErrMalformed
		}
		level, err = s.descendLevel(ctx, s.removeLocated(level))
	}
	return err
}

// removeLocated records the targets that are pages of level, and returns the descents that have other targets.
func (s *dirtySearch) removeLocated(level []*descent) []*descent {
	for _, current := range level {
		for _, sought := range current.targets {
			if sought.number != current.number {
				continue
			}
			if sought.isLocated = true; sought.hasOverflow {
				s.owners.add(sought.number)
			}
			s.markAncestors(current)
		}
	}
	return slices.DeleteFunc(level, func(current *descent) bool {
		current.targets = slices.DeleteFunc(current.targets, func(sought *target) bool { return sought.isLocated })
		return len(current.targets) == 0
	})
}

func (s *dirtySearch) descendLevel(ctx context.Context, level []*descent) (children []*descent, _ error) {
	// All leaves of a tree have the same depth, so one page tells whether to read the others.
	var samples, others []*descent
	hasChildren := map[*tree]bool{}
	for index, current := range level {
		if index == 0 || current.tree != level[index-1].tree {
			samples = append(samples, current)
		} else {
			others = append(others, current)
		}
	}
	descend := func(descents []*descent) error {
		for batch := range slices.Chunk(descents, s.getBatchSize()) {
			images, err := s.to.readPages(ctx, listPageNumbers(batch))
			for _, current := range batch {
				if err == nil {
					children, hasChildren[current.tree], err = s.appendChildren(ctx, children, current, images[current.number])
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	if err := descend(samples); err != nil {
		return nil, err
	}
	if err := descend(slices.DeleteFunc(others, func(current *descent) bool { return !hasChildren[current.tree] })); err != nil {
		return nil, err
	}
	slices.SortStableFunc(children, func(a, b *descent) int { return int(a.tree.rootPage) - int(b.tree.rootPage) })
	return children, nil
}

// appendChildren passes each target of parent to the child that its key leads to.
func (s *dirtySearch) appendChildren(ctx context.Context, children []*descent, parent *descent, data []byte) (_ []*descent, isInterior bool, _ error) {
	order := parent.tree.order
	page, err := s.to.parsePage(parent.number, data, order.hasRowIDs())
	if err != nil || page.IsLeaf() {
		return children, false, err
	}
	byIndex := map[int]*descent{}
	for _, sought := range parent.targets {
		soughtKey, err := s.to.readKey(ctx, sought.cell, order)
		if errors.Is(err, btree.ErrMalformed) {
			continue // It is a free page, or belongs to a tree with shorter keys.
		} else if err != nil {
			return nil, false, err
		}
		index, _, err := s.to.searchPage(ctx, page, order, soughtKey)
		if err != nil {
			return nil, false, err
		}
		if byIndex[index] == nil {
			byIndex[index] = &descent{tree: parent.tree, number: page.GetChild(index), parent: parent}
			children = append(children, byIndex[index])
		}
		byIndex[index].targets = append(byIndex[index].targets, sought)
	}
	return children, true, nil
}
