package undo

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/commitlog"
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

// findPair refuses the revert if commit leaves no way to follow the rows of t.
func (h *historyScan) findPair(t *stage, pairs []*rowdiff.TablePair, commit loggedCommit) *rowdiff.TablePair {
	name, txid := t.name, commit.position.Txid
	if t.isSpatial() {
		name += "_node"
	} else if t.index != nil {
		name += "_content"
	}
	position := slices.IndexFunc(pairs, func(pair *rowdiff.TablePair) bool {
		return pair.Before != nil && pair.After != nil && isSameName(pair.Before.Name, name) && isSameName(pair.After.Name, name)
	})
	if position < 0 || t.index == nil && pairs[position].HasPassedName(pairs) {
		h.refuseTable(t, fmt.Sprintf("txid %d dropped or renamed it, or changed its key", txid))
		return nil
	}
	pair := pairs[position]
	if pair.Before.SQL == pair.After.SQL {
		return pair
	}
	counts, isInPlace := findCounts(commit.changes, t.name), pair.HasSameRoot()
	if commit.changes.HasRowCounts {
		isInPlace = (counts.Inserted == 0 || counts.Deleted == 0) && (isInPlace || pair.MayMoveRoot() && counts.Inserted+counts.Deleted == 0) &&
			!mayBeCopied(commit.changes, pair, pairs)
	}
	for index := range t.columns {
		if column := t.locateColumn(pair.After, index); column < 0 || pair.BeforeColumns[column] < 0 || isInPlace && hasTakenName(pair, column) {
			h.refuseTable(t, fmt.Sprintf("txid %d dropped or renamed its column %.100q", txid, t.columns[index].name))
			return nil
		}
	}
	return pair
}

// hasTakenName reports whether the column of pair.After at position is another than the one that had its name.
// ALTER TABLE adds columns only at the end, so one that stays follows no other columns than before.
func hasTakenName(pair *rowdiff.TablePair, position int) bool {
	former := pair.BeforeColumns[position]
	return position > former || slices.ContainsFunc(pair.BeforeColumns[:position], func(earlier int) bool { return earlier > former })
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

// tableSet is a subset of the tables of a schema, by folded name. If isUnknown is set, it may lack any.
type tableSet struct {
	names     map[string]bool
	isUnknown bool
}

func newTableSet(objects schema) tableSet {
	set := tableSet{names: map[string]bool{}}
	for _, object := range objects {
		set.names[chain.FoldName(object.table)] = false
	}
	return set
}

func (s tableSet) mayContain(name string) bool { return s.isUnknown || s.names[chain.FoldName(name)] }

// addLaterTables adds the tables of the commit txid to h.laterTables, unless it is one of the reverted commits.
func (h *historyScan) addLaterTables(txid chain.Txid, changes commitlog.Changes) {
	if txid <= h.after.getTxid() {
		return
	}
	h.laterTables.isUnknown = h.laterTables.isUnknown || !changes.HasRowCounts
	for _, table := range changes.Tables {
		name := chain.FoldName(table.Name)
		if _, existed := h.laterTables.names[name]; existed {
			h.laterTables.names[name] = true
		}
	}
}
