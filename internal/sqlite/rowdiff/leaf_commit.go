package rowdiff

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/btree"
)

// maxUnambiguousPageCount is the size up to which no overflow page starts with the type of a b-tree page.
const maxUnambiguousPageCount = 1 << 25

// PageChange is a page that a commit has written.
type PageChange struct {
	Number        uint32
	Before, After []byte
}

// LeafComparer compares the commits that follow a Diff, as long as they change only cells within leaves. Most small
// commits do, and it takes a tenth of the time of Open. It is not safe for concurrent use.
type LeafComparer struct {
	state *state
	// mergers has one element for each compared table, which only decodes its rows.
	mergers []*merger
}

// NewLeafComparer returns a LeafComparer for tables, which are elements of ListTables with an After. d may be closed.
func (d *Diff) NewLeafComparer(tables []*TablePair) *LeafComparer {
	c := &LeafComparer{state: &state{header: d.states[toSide].header}}
	for _, pair := range tables {
		rows := &frontier{state: c.state, table: pair.After, leafDepth: new(atomic.Uint32)}
		c.mergers = append(c.mergers, &merger{pair: matchColumns(pair.After, pair.After), frontiers: [sideCount]*frontier{rows, rows}})
	}
	return c
}

// CompareCommit returns the changes of each table in the commit that has written pages, and has led to state to.
// If isComplete is false, it needs Open. If it has changed the schema, so do the commits after it.
func (c *LeafComparer) CompareCommit(ctx context.Context, to chain.PageSource, pages []PageChange) (changes [][]Change, isComplete bool, _ error) {
	c.state.source, c.state.pageCount = to, to.Position().PageCount
	changes = make([][]Change, len(c.mergers))
	for _, page := range pages {
		if page.Number == btree.SchemaRootPage {
			if !hasOnlyNewCounters(page) {
				return nil, false, nil
			}
			continue
		}
		leaves, areLeaves := c.parseLeaves(page)
		if !areLeaves {
			return nil, false, nil
		}
		for index, m := range c.mergers {
			isOwner, err := c.isLeafOf(ctx, m, page.Number, leaves[toSide])
			if isOwner {
				changes[index], isComplete, err = m.appendLeafChanges(ctx, changes[index], leaves)
			}
			if err != nil || isOwner && !isComplete {
				return nil, false, explainError(err)
			}
		}
	}
	return changes, true, nil
}

// hasOnlyNewCounters reports whether page 1 has the same schema cookie, size, freelist and content.
func hasOnlyNewCounters(page PageChange) bool {
	const changeCounterOffset, changeCounterEnd, versionsOffset = 24, 28, 92
	isEqual := func(start, end int) bool { return bytes.Equal(page.Before[start:end], page.After[start:end]) }
	return isEqual(0, changeCounterOffset) && isEqual(changeCounterEnd, versionsOffset) && isEqual(btree.HeaderSize, len(page.After))
}

func (c *LeafComparer) parseLeaves(page PageChange) (leaves [sideCount]btree.Page, areLeaves bool) {
	for side, image := range [sideCount][]byte{page.Before, page.After} {
		var err error
		if leaves[side], err = btree.ParsePage(page.Number, image[:c.state.header.UsableSize]); err != nil || !leaves[side].IsLeaf() {
			return leaves, false
		}
	}
	return leaves, c.state.pageCount < maxUnambiguousPageCount && leaves[fromSide].HasRowIDs() == leaves[toSide].HasRowIDs()
}

// isLeafOf searches the table of m for the first key of leaf. Only a root can be empty.
func (c *LeafComparer) isLeafOf(ctx context.Context, m *merger, number uint32, leaf btree.Page) (bool, error) {
	f := m.frontiers[toSide]
	if number == f.table.rootPage || leaf.CountCells() == 0 || leaf.HasRowIDs() != f.table.HasRowID {
		return number == f.table.rootPage, nil
	}
	cell, err := leaf.GetCell(0)
	var sought key
	if err == nil {
		sought, err = c.state.readKey(ctx, cell, f.table.order)
	}
	if errors.Is(err, btree.ErrMalformed) {
		return false, nil // It is a free page, or belongs to a tree with shorter keys.
	}
	current := f.table.rootPage
	for depth := uint32(1); err == nil && current != number && depth != f.leafDepth.Load() && depth <= btree.MaxDepth; depth++ {
		var data []byte
		var page btree.Page
		if data, err = c.state.readRun(ctx, current, 1); err == nil {
			page, err = c.state.parsePage(current, data, f.table.HasRowID)
		}
		if err != nil || page.IsLeaf() {
			f.leafDepth.Store(depth)
			break
		}
		var index int
		index, _, err = c.state.searchPage(ctx, page, f.table.order, sought)
		current = page.GetChild(index)
	}
	return err == nil && current == number, err
}

// appendLeafChanges merges two images of a leaf. It is incomplete if a cell with an overflow chain differs.
func (m *merger) appendLeafChanges(ctx context.Context, changes []Change, leaves [sideCount]btree.Page) (_ []Change, isComplete bool, err error) {
	for indexes := [sideCount]int{}; ; {
		var pair rowPair
		for side, leaf := range leaves {
			if pair.isPresent[side] = indexes[side] < leaf.CountCells(); pair.isPresent[side] {
				if pair.cells[side], err = leaf.GetCell(indexes[side]); err != nil {
					return nil, false, err
				}
			}
		}
		before, after := &pair.cells[fromSide], &pair.cells[toSide]
		switch hasBoth := pair.isPresent[fromSide] && pair.isPresent[toSide]; {
		case !pair.isPresent[fromSide] && !pair.isPresent[toSide]:
			return changes, true, nil
		case hasBoth && before.RowID == after.RowID && before.PayloadSize == after.PayloadSize &&
			before.OverflowPage == after.OverflowPage && bytes.Equal(before.Local, after.Local):
			indexes[fromSide]++
			indexes[toSide]++
			continue
		case before.OverflowPage != 0 || after.OverflowPage != 0:
			return nil, false, nil
		}
		if changes, err = m.appendLowerRow(ctx, changes, &pair); err != nil {
			return nil, false, err
		}
		for side, isPresent := range pair.isPresent {
			if isPresent {
				indexes[side]++
			}
		}
	}
}

// appendLowerRow leaves only the cells with the lower key in pair, and appends their change.
func (m *merger) appendLowerRow(ctx context.Context, changes []Change, pair *rowPair) (_ []Change, err error) {
	if pair.isPresent[fromSide] && pair.isPresent[toSide] {
		var keys [sideCount]key
		for side := 0; side < sideCount && err == nil; side++ {
			keys[side], err = m.frontiers[side].state.readKey(ctx, pair.cells[side], m.pair.After.order)
		}
		if err != nil {
			return nil, err
		}
		order := m.pair.After.order.compareKeys(keys[fromSide], keys[toSide])
		pair.isPresent = [sideCount]bool{order <= 0, order >= 0}
	}
	change, isChanged, err := m.compareRows(pair)
	if isChanged {
		changes = append(changes, change)
	}
	return changes, err
}
