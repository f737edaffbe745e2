package rowdiff

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/format/btree"
)

const (
	// The window of each frontier starts at a size that suits the number of changes that the caller wants. It doubles
	// while memory is available.
	minWindowBytes       = 512 << 10
	maxWindowBytes       = 16 << 20
	windowBytesPerChange = 256
	// A batch has rows up to either limit, or one larger row.
	maxBatchRowCount = 512
	maxBatchRowBytes = 4 << 20
)

// merger compares the two b-trees of a table in key order.
type merger struct {
	diff        *Diff
	pair        *TablePair
	frontiers   [sideCount]*frontier
	startKey    key
	windowBytes int
	memory      *resource.Reservation
	visit       func(*Change, Cursor) bool

	// cursor is at the last row that was matched.
	cursor Cursor
	// batch has the matched rows that have not been compared, and batchRowBytes the size of their payloads.
	batch         []rowPair
	batchRowBytes int
}

// rowPair is the cells with one key.
type rowPair struct {
	cells     [sideCount]btree.Cell
	isPresent [sideCount]bool
	cursor    Cursor
}

func (d *Diff) compareTable(ctx context.Context, start Cursor, expectedCount int, memory *resource.Reservation, visit func(*Change, Cursor) bool) error {
	m := &merger{diff: d, pair: d.tables[start.TableIndex], memory: memory, visit: visit, cursor: start}
	m.windowBytes = min(max(expectedCount*windowBytesPerChange, minWindowBytes), batchBytes)
	for side := range m.frontiers {
		m.frontiers[side] = &frontier{state: d.states[side], table: m.pair.getSide(side), pending: map[uint32]bool{}, leafDepth: &m.pair.leafDepths[side]}
	}
	if err := m.readStartKey(ctx); errors.Is(err, btree.ErrMalformed) {
		return errInvalidCursor
	} else if err != nil {
		return err
	}
	for side, f := range m.frontiers {
		if f.table != nil {
			m.pushSubtree(side, item{number: f.table.rootPage, depth: 1, needsSeek: start.Page != 0})
		}
	}
	if err := m.mergeTrees(ctx); err != nil {
		return fmt.Errorf("compare table %q: %w", m.pair.Name, err)
	}
	return nil
}

func (m *merger) readStartKey(ctx context.Context) error {
	if m.cursor.Page == 0 {
		return nil
	}
	f := m.frontiers[fromSide]
	if m.cursor.IsInSecondState {
		f = m.frontiers[toSide]
	}
	if f.table == nil {
		return errInvalidCursor
	}
	data, err := f.state.readRun(ctx, m.cursor.Page, 1)
	if err != nil {
		return err
	}
	page, err := f.state.parsePage(m.cursor.Page, data, f.table.HasRowID)
	if err != nil || m.cursor.CellIndex < 0 || m.cursor.CellIndex >= page.CountCells() {
		return errInvalidCursor
	}
	cell, err := page.GetCell(m.cursor.CellIndex)
	if err == nil {
		m.startKey, err = f.state.readKey(ctx, cell, f.table.order)
	}
	return err
}

func (m *merger) isDirty(page uint32) bool {
	return !m.diff.canSkipSubtrees(m.pair) || m.diff.dirty.contains(page)
}

func (m *merger) mergeTrees(ctx context.Context) (err error) {
	for err == nil {
		heads := [sideCount]*item{m.frontiers[fromSide].getHead(), m.frontiers[toSide].getHead()}
		switch {
		case heads[fromSide] == nil && heads[toSide] == nil:
			return m.flushBatch(ctx)
		case isUnread(heads[fromSide]) || isUnread(heads[toSide]):
			if err = m.flushBatch(ctx); err == nil {
				err = m.readAhead(ctx)
			}
		case len(m.batch) >= maxBatchRowCount || m.batchRowBytes >= maxBatchRowBytes:
			err = m.flushBatch(ctx)
		default:
			err = m.matchHeads(ctx, heads)
		}
	}
	return err
}

func isUnread(current *item) bool { return current != nil && current.page == nil }

// readAhead reads the dirty subtrees in the window of each frontier, whose children may turn out to be shared. Only
// without any does it read the other subtrees, which one state alone has, such as the leaves that a DELETE has freed.
func (m *merger) readAhead(ctx context.Context) error {
	if err := m.reserveMemory(); err != nil {
		return err
	}
	var windows [sideCount][]item
	hasDirtySubtree := false
	for side, f := range m.frontiers {
		if f.table != nil {
			windows[side] = f.popWindow(m.windowBytes / f.state.header.PageSize)
		}
		hasDirtySubtree = hasDirtySubtree || slices.ContainsFunc(windows[side], func(current item) bool {
			return current.page == nil && m.isDirty(current.number)
		})
	}
	var images [sideCount]map[uint32][]byte
	reads, readContext := errgroup.WithContext(ctx)
	for side, window := range windows {
		var numbers []uint32
		for _, current := range window {
			if current.page == nil && (hasDirtySubtree && m.isDirty(current.number) || !hasDirtySubtree && isUnread(&window[0])) {
				numbers = append(numbers, current.number)
			}
		}
		reads.Go(func() (err error) {
			defer parallel.RecoverPanic(&err)
			images[side], err = m.frontiers[side].state.readPages(readContext, numbers)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for side, window := range windows {
		if err := m.pushWindow(ctx, side, window, images[side]); err != nil {
			return err
		}
	}
	// Only a window that was filled with pages to read is too small.
	if readBytes := max(len(images[fromSide]), len(images[toSide])) * m.diff.getPageSize(); readBytes >= m.windowBytes/2 {
		formerBytes := m.windowBytes
		if m.windowBytes = min(2*formerBytes, maxWindowBytes); m.reserveMemory() != nil {
			m.windowBytes = formerBytes
		}
	}
	return nil
}

// reserveMemory covers the pages and items of both frontiers, and the payloads and values of the batch.
func (m *merger) reserveMemory() error {
	return m.memory.Resize(int64(sideCount*(m.windowBytes+min(m.windowBytes, batchBytes)) + 3*m.batchRowBytes))
}

// matchHeads passes the cell with the lowest key in each frontier that has it, and adds the pair to the batch.
func (m *merger) matchHeads(ctx context.Context, heads [sideCount]*item) (err error) {
	var pair rowPair
	for side, head := range heads {
		if pair.isPresent[side] = head != nil; head != nil {
			if pair.cells[side], err = head.page.GetCell(int(head.cellIndex)); err != nil {
				return fmt.Errorf("page %d: %w", head.number, err)
			}
		}
	}
	isEqual := pair.isPresent == [sideCount]bool{true, true} && m.areCellsEqual(&pair.cells[fromSide], &pair.cells[toSide])
	if !isEqual && pair.isPresent == [sideCount]bool{true, true} {
		order, err := m.compareHeadKeys(ctx, &pair)
		if err != nil {
			return err
		}
		pair.isPresent = [sideCount]bool{order <= 0, order >= 0}
	}
	for side, head := range heads {
		if pair.isPresent[side] {
			m.cursor.Page, m.cursor.CellIndex, m.cursor.IsInSecondState = head.number, int(head.cellIndex), side == toSide
			m.frontiers[side].advance()
			if !isEqual {
				m.batchRowBytes += pair.cells[side].PayloadSize
			}
		}
	}
	if pair.cursor = m.cursor; !isEqual {
		m.batch = append(m.batch, pair)
	}
	return nil
}

// areCellsEqual reports whether the cells show that the rows are equal, without a read of their chains.
func (m *merger) areCellsEqual(a, b *btree.Cell) bool {
	return m.pair.hasSameLayout && a.RowID == b.RowID && a.PayloadSize == b.PayloadSize && bytes.Equal(a.Local, b.Local) &&
		a.OverflowPage == b.OverflowPage && (a.OverflowPage == 0 || !m.isDirty(a.OverflowPage))
}

func (m *merger) compareHeadKeys(ctx context.Context, pair *rowPair) (int, error) {
	for side, f := range m.frontiers {
		if f.headKey == nil {
			headKey, err := f.state.readKey(ctx, pair.cells[side], f.table.order)
			if err != nil {
				return 0, err
			}
			f.headKey = &headKey
		}
	}
	return m.pair.After.order.compareKeys(*m.frontiers[fromSide].headKey, *m.frontiers[toSide].headKey), nil
}
