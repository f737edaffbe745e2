package undo

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// laterLayout locates the columns of a stage in the rows of a later commit.
type laterLayout struct {
	pair *rowdiff.TablePair
	// bits has the bit in a stage's mask for each column of pair.After, or 0 if that was added.
	bits []int64
	// primaryKey has the indexes of the stage's primary key in pair.After.
	primaryKey []int
}

// findPair refuses the revert if the commit txid leaves no way to follow the rows of t.
func (h *historyScan) findPair(t *stage, pairs []*rowdiff.TablePair, txid chain.Txid) *rowdiff.TablePair {
	name := t.name
	if t.isSpatial() {
		name += "_node"
	} else if t.index != nil {
		name += "_content"
	}
	position := slices.IndexFunc(pairs, func(pair *rowdiff.TablePair) bool {
		return pair.Before != nil && pair.After != nil && isSameName(pair.Before.Name, name) && isSameName(pair.After.Name, name)
	})
	if position < 0 {
		h.refuseTable(t, fmt.Sprintf("txid %d dropped or renamed it, or changed its key", txid))
		return nil
	}
	pair := pairs[position]
	for index := 0; pair.Before.SQL != pair.After.SQL && index < len(t.columns); index++ {
		if t.locateColumn(pair.After, index) < 0 {
			h.refuseTable(t, fmt.Sprintf("txid %d dropped or renamed its column %.100q", txid, t.columns[index].name))
			return nil
		}
	}
	return pair
}

// locateColumn returns the position of t.columns[index] in a later definition of t or of its content table, or -1.
func (t *stage) locateColumn(later *rowdiff.Table, index int) int {
	name := t.columns[index].name
	if t.index != nil {
		name = fmt.Sprint("c", index)
	}
	return slices.IndexFunc(later.Columns, func(column rowdiff.Column) bool { return isSameName(column.Name, name) })
}

func (t *stage) getLayout(pair *rowdiff.TablePair) laterLayout {
	if t.layout.pair == nil || t.layout.pair.After != pair.After {
		t.layout = laterLayout{bits: make([]int64, len(pair.After.Columns))}
		for index := range t.columns {
			t.layout.bits[t.locateColumn(pair.After, index)] = getColumnBit(index)
		}
		for _, column := range t.primaryKey {
			t.layout.primaryKey = append(t.layout.primaryKey, t.locateColumn(pair.After, t.findColumn(column.name)))
		}
	}
	t.layout.pair = pair
	return t.layout
}

// isVacuum reports whether the commit that leads to next has changed the schema cookie, but no definition.
func (h *historyScan) isVacuum(diff *rowdiff.Diff, next chain.PageSource) bool {
	const cookieOffset, cookieBytes = 40, 4
	var cookies [2]string
	page := make([]byte, next.PageSize())
	for side, state := range [2]chain.PageSource{h.current, next} {
		h.setError(state.ReadPages(h.ctx, 1, page))
		cookies[side] = string(page[cookieOffset:][:cookieBytes])
	}
	return cookies[0] != cookies[1] && len(diff.ListSchemaChanges()) == 0
}

// markLaterChanges records the keys of t that the commit that leads to next has written.
func (h *historyScan) markLaterChanges(t *stage, diff *rowdiff.Diff, pair *rowdiff.TablePair, next chain.PageSource) {
	txid, isVacuum := next.Position().Txid, t.mayBeRenumbered() && h.isVacuum(diff, next)
	h.visitChanges(diff, pair, func(change rowdiff.Change) {
		if isVacuum {
			h.refuseTable(t, fmt.Sprintf("it has no key, and the VACUUM of txid %d renumbered its rows", txid))
		}
		h.markLaterChange(t, change, txid)
	})
}

func (h *historyScan) markLaterChange(t *stage, change rowdiff.Change, txid chain.Txid) {
	t.countChange(change.Operation)
	layout := t.getLayout(change.Table)
	mask := layout.findChangedColumns(change, h.request.MergeColumns)
	if mask == 0 {
		return
	}
	t.row = append(t.row[:0], newInteger(int64(txid)), newInteger(mask))
	t.laterKeys.addRow(append(t.row, change.Key...))
	if t.primaryKey != nil && change.After != nil {
		t.row[1] = newInteger(allColumns)
		for _, position := range layout.primaryKey {
			t.row = append(t.row, change.After[position])
		}
		t.laterPrimaryKeys.addRow(t.row)
	}
}

// findChangedColumns returns the mask of the staged changes with which change conflicts. The values
// that a migration gives a new column do not count.
func (l laterLayout) findChangedColumns(change rowdiff.Change, mergesColumns bool) (mask int64) {
	if change.Operation != rowdiff.Update {
		return allColumns
	}
	for position, bit := range l.bits {
		if l.pair.BeforeColumns[position] < 0 || !l.pair.IsColumnChanged(change.Before, change.After, position) {
			continue
		}
		if !mergesColumns || slices.Contains(l.primaryKey, position) {
			return allColumns
		}
		mask |= bit | otherColumnBit
	}
	return mask
}
