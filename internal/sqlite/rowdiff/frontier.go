package rowdiff

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/format/btree"
)

// item is a subtree that has not been read, or else consecutive cells of a page that has.
type item struct {
	number uint32
	depth  uint8
	// needsSeek marks a subtree that may have keys at or before the start of the merge.
	needsSeek bool
	// page is nil for a subtree.
	page *btree.Page
	// cellIndex is the next cell, and endIndex follows the last.
	cellIndex, endIndex int32
}

// frontier is the part of one b-tree that the merge has not passed.
type frontier struct {
	state *state
	table *Table
	// items is in descending key order, so that the next item is the last.
	items []item
	// leafDepth is 0 until a leaf has been read. The root has depth 1.
	leafDepth *atomic.Uint32
	// pending has the unread subtrees of items that are not dirty. Its value is set once the other frontier has the same one.
	pending   map[uint32]bool
	readCount uint32
	// headKey is nil until the key of the next cell has been read.
	headKey *key
	// storedValues is a buffer for decodeRow.
	storedValues []btree.Value
}

// getHead returns the next item that is not shared, or nil at the end.
func (f *frontier) getHead() *item {
	for len(f.items) > 0 {
		head := &f.items[len(f.items)-1]
		if !f.removeIfShared(head) {
			return head
		}
		f.items = f.items[:len(f.items)-1]
	}
	return nil
}

func (f *frontier) removeIfShared(current *item) bool {
	isShared := current.page == nil && f.pending[current.number]
	if isShared {
		delete(f.pending, current.number)
	}
	return isShared
}

// advance passes the next cell.
func (f *frontier) advance() {
	head := &f.items[len(f.items)-1]
	if head.cellIndex++; head.cellIndex == head.endIndex {
		*head, f.items = item{}, f.items[:len(f.items)-1]
	}
	f.headKey = nil
}

// interiorWeight makes an interior page count as several leaves, which bounds the children that one read adds to items.
const interiorWeight = 16

// popWindow removes the next items that are not shared, up to pageCount pages, and returns them in key order.
func (f *frontier) popWindow(pageCount int) (window []item) {
	leafDepth := cmp.Or(uint8(f.leafDepth.Load()), btree.MaxDepth)
	for pageCount > 0 && f.getHead() != nil {
		head := &f.items[len(f.items)-1]
		switch {
		case head.page == nil && head.depth < leafDepth:
			pageCount -= interiorWeight
		case head.page == nil || head.page.IsLeaf():
			pageCount--
		}
		window = append(window, *head)
		*head, f.items = item{}, f.items[:len(f.items)-1]
	}
	return window
}

// pushWindow returns window to f. It replaces each subtree whose page is in images by the items of that page.
func (m *merger) pushWindow(ctx context.Context, side int, window []item, images map[uint32][]byte) error {
	f := m.frontiers[side]
	for _, current := range slices.Backward(window) {
		// The other frontier may have matched the subtree since it was read.
		if data := images[current.number]; current.page != nil || data == nil || f.pending[current.number] {
			f.items = append(f.items, current)
		} else if err := m.pushPage(ctx, side, current, data); err != nil {
			return err
		}
	}
	return nil
}

func (m *merger) pushPage(ctx context.Context, side int, subtree item, data []byte) error {
	f := m.frontiers[side]
	delete(f.pending, subtree.number)
	page, err := f.state.parsePage(subtree.number, data, f.table.HasRowID)
	if err != nil {
		return err
	}
	if f.readCount++; subtree.depth > btree.MaxDepth || f.readCount > f.state.pageCount {
		return fmt.Errorf("%w: table %q has a cycle of pages", btree.ErrMalformed, f.table.Name)
	}
	firstIndex, isEqual := 0, false
	if subtree.needsSeek {
		if firstIndex, isEqual, err = f.state.searchPage(ctx, page, f.table.order, m.startKey); err != nil {
			return err
		}
		if isEqual {
			firstIndex++
		}
	}
	if page.IsLeaf() {
		if f.leafDepth.Store(uint32(subtree.depth)); firstIndex < page.CountCells() {
			f.items = append(f.items, item{number: subtree.number, page: &page, cellIndex: int32(firstIndex), endIndex: int32(page.CountCells())})
		}
		return nil
	}
	for index := page.CountCells(); index >= firstIndex; index-- {
		if index < page.CountCells() && !page.HasRowIDs() {
			f.items = append(f.items, item{number: subtree.number, page: &page, cellIndex: int32(index), endIndex: int32(index + 1)})
		}
		m.pushSubtree(side, item{
			number: page.GetChild(index), depth: subtree.depth + 1, needsSeek: subtree.needsSeek && index == firstIndex && !isEqual,
		})
	}
	return nil
}

// pushSubtree leaves out a subtree that is not dirty and that the other frontier has too, and marks it there as shared.
func (m *merger) pushSubtree(side int, subtree item) {
	f, other := m.frontiers[side], m.frontiers[1-side]
	if !m.isDirty(subtree.number) {
		if _, isPending := other.pending[subtree.number]; isPending {
			other.pending[subtree.number] = true
			return
		}
		f.pending[subtree.number] = false
	}
	f.items = append(f.items, subtree)
}
