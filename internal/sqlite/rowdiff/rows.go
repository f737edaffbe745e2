package rowdiff

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// AreValuesEqual reports whether a and b have the same type and the same bytes.
func AreValuesEqual(a, b engine.Value) bool {
	switch {
	case a.Type != b.Type:
		return false
	case a.Type == engine.Integer:
		return a.Integer == b.Integer
	case a.Type == engine.Float:
		return math.Float64bits(a.Float) == math.Float64bits(b.Float)
	}
	return bytes.Equal(a.Bytes, b.Bytes)
}

// flushBatch compares the rows of the batch, and passes their changes and then the cursor to the visitor.
func (m *merger) flushBatch(ctx context.Context) error {
	if err := m.reserveMemory(); err != nil {
		return err
	}
	if err := m.readChains(ctx); err != nil {
		return err
	}
	var changes []Change
	var cursors []Cursor
	err := parallel.RunThrottled(ctx, m.diff.options.Throttle, m.batchRowBytes, func() error {
		for index := range m.batch {
			change, isChanged, err := m.compareRows(&m.batch[index])
			if err != nil {
				return err
			} else if isChanged {
				changes, cursors = append(changes, change), append(cursors, m.batch[index].cursor)
			}
		}
		return nil
	})
	for side := 0; side < sideCount && err == nil && m.diff.options.ComputesVirtualColumns; side++ {
		err = m.frontiers[side].computeVirtualColumns(ctx, changes, side)
	}
	if err != nil {
		return err
	}
	clear(m.batch)
	m.batch, m.batchRowBytes = m.batch[:0], 0
	for index := range changes {
		if !m.visit(&changes[index], cursors[index]) {
			return errStopped
		}
	}
	if !m.visit(nil, m.cursor) {
		return errStopped
	}
	return nil
}

// readChains extends each cell of the batch to its whole payload.
func (m *merger) readChains(ctx context.Context) error {
	type incompleteCell struct {
		*btree.Cell
		state *state
	}
	var cells []incompleteCell
	for index := range m.batch {
		for side, f := range m.frontiers {
			if cell := &m.batch[index].cells[side]; m.batch[index].isPresent[side] && cell.OverflowPage != 0 {
				cells = append(cells, incompleteCell{cell, f.state})
			}
		}
	}
	return forEachChain(ctx, cells, func(cell incompleteCell) int { return cell.PayloadSize }, func(ctx context.Context, cell incompleteCell) error {
		payload := append(make([]byte, 0, cell.PayloadSize), cell.Local...)
		err := cell.state.visitChain(ctx, *cell.Cell, func(_ uint32, content []byte) bool {
			payload = append(payload, content[:min(len(content), cell.PayloadSize-len(payload))]...)
			return true
		})
		cell.Local = payload
		return err
	})
}

func (m *merger) compareRows(pair *rowPair) (change Change, isChanged bool, err error) {
	var rows [sideCount][]engine.Value
	keySide := toSide
	for side := sideCount - 1; side >= 0; side-- {
		if pair.isPresent[side] {
			if rows[side], err = m.frontiers[side].decodeRow(pair.cells[side]); err != nil {
				return change, false, err
			}
			keySide = side
		}
	}
	change = Change{Table: m.pair, Operation: Update, Before: rows[fromSide], After: rows[toSide]}
	switch {
	case change.Before == nil:
		change.Operation = Insert
	case change.After == nil:
		change.Operation = Delete
	case m.pair.areRowsEqual(change.Before, change.After):
		return change, false, nil
	}
	for _, column := range m.pair.getSide(keySide).Key {
		if column.Column < 0 {
			change.Key = append(change.Key, engine.Value{Type: engine.Integer, Integer: pair.cells[keySide].RowID})
		} else {
			change.Key = append(change.Key, rows[keySide][column.Column])
		}
	}
	return change, true, nil
}

func (p *TablePair) areRowsEqual(before, after []engine.Value) bool {
	for index := range p.After.Columns {
		if p.IsColumnChanged(before, after, index) {
			return false
		}
	}
	return !slices.ContainsFunc(p.droppedColumns, func(index int) bool {
		return !AreValuesEqual(before[index], p.Before.Columns[index].Default)
	})
}

// IsColumnChanged reports whether an update has changed the column of After at index. A virtual column never counts.
func (p *TablePair) IsColumnChanged(before, after []engine.Value, index int) bool {
	column := &p.After.Columns[index]
	if beforeIndex := p.BeforeColumns[index]; beforeIndex >= 0 {
		return !column.IsVirtual && !AreValuesEqual(before[beforeIndex], after[index])
	}
	return !column.IsVirtual && !AreValuesEqual(column.Default, after[index])
}

// decodeRow returns the values that SQL would read from cell, whose Local is the whole payload.
func (f *frontier) decodeRow(cell btree.Cell) ([]engine.Value, error) {
	payload := cell.Local
	if cell.OverflowPage == 0 {
		payload = bytes.Clone(payload) // A change that is kept must not keep its page.
	}
	stored, neededSize, _ := btree.DecodeRecord(f.storedValues[:0], payload, f.table.storedCount)
	if f.storedValues = stored; neededSize > len(payload) {
		return nil, fmt.Errorf("%w: a record exceeds its payload of %d bytes", btree.ErrMalformed, len(payload))
	}
	row := make([]engine.Value, len(f.table.Columns))
	for index := range row {
		if column := &f.table.Columns[index]; column.position >= len(stored) {
			row[index] = column.Default
		} else if column.position != notStored {
			row[index] = convertValue(stored[column.position], column.isReal, f.state.header.Encoding)
		}
	}
	if rowIDColumn := f.table.Key[0].Column; f.table.HasRowID && rowIDColumn >= 0 {
		row[rowIDColumn] = engine.Value{Type: engine.Integer, Integer: cell.RowID}
	}
	return row, nil
}

func convertValue(stored btree.Value, isReal bool, encoding btree.Encoding) engine.Value {
	switch {
	case stored.Kind == btree.Integer && isReal:
		return engine.Value{Type: engine.Float, Float: float64(stored.Number)}
	case stored.Kind == btree.Integer:
		return engine.Value{Type: engine.Integer, Integer: stored.Number}
	case stored.Kind == btree.Real && !math.IsNaN(stored.GetReal()):
		return engine.Value{Type: engine.Float, Float: stored.GetReal()}
	case stored.Kind == btree.Text:
		return engine.Value{Type: engine.Text, Bytes: encoding.ConvertToUTF8(stored.Content)}
	case stored.Kind == btree.Blob:
		return engine.Value{Type: engine.Blob, Bytes: stored.Content}
	}
	return engine.Value{}
}

// computeVirtualColumns has SQLite evaluate the virtual columns in one side of changes.
func (f *frontier) computeVirtualColumns(ctx context.Context, changes []Change, side int) error {
	if f.table == nil || len(changes) == 0 {
		return nil
	}
	var indexes []int
	var names, conditions []string
	for index, column := range f.table.Columns {
		if column.IsVirtual {
			indexes, names = append(indexes, index), append(names, QuoteIdentifier(column.Name))
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	if err := f.table.checkKeyName(); err != nil {
		return err
	}
	for _, column := range f.table.Key {
		conditions = append(conditions, QuoteIdentifier(column.Name)+" = ? COLLATE "+column.Collation)
	}
	sql := "SELECT " + strings.Join(names, ", ") + " FROM main." + QuoteIdentifier(f.table.Name) + " WHERE " + strings.Join(conditions, " AND ")
	return f.state.withSession(ctx, func(query queryFunc) error {
		for _, change := range changes {
			row := [sideCount][]engine.Value{change.Before, change.After}[side]
			if row == nil {
				continue
			}
			computed, err := query(sql, change.Key...)
			if err != nil {
				return fmt.Errorf("compute the virtual columns at txid %d: %w", f.state.source.Position().Txid, err)
			} else if len(computed) != 1 {
				return fmt.Errorf("%w: a key selects %d rows, expected 1", btree.ErrMalformed, len(computed))
			}
			for position, index := range indexes {
				row[index] = computed[0][position]
			}
		}
		return nil
	})
}
