package undo

import (
	"cmp"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// No page shows a write that leaves a row as it was. The summary of a commit lists such rows, and engine.PendingRewrites
// those since the last commit. If that list is absent or incomplete, any row that exists may have been written.

// hashValues is commitlog.HashKey for the values of row at positions.
func hashValues(row []engine.Value, positions []int) int64 {
	values := make([]btree.Value, len(positions))
	for index, position := range positions {
		switch value := row[position]; value.Type {
		case engine.Integer:
			values[index] = btree.Value{Kind: btree.Integer, Number: value.Integer}
		case engine.Float:
			values[index] = btree.Value{Kind: btree.Real, Number: int64(math.Float64bits(value.Float))}
		case engine.Text:
			values[index] = btree.Value{Kind: btree.Text, Content: value.Bytes}
		case engine.Blob:
			values[index] = btree.Value{Kind: btree.Blob, Content: value.Bytes}
		case engine.Null:
		}
	}
	return commitlog.HashKey(values)
}

// getListedKey returns the number by which a commitlog.KeyRange refers to a row of table, which has key.
func getListedKey(table *rowdiff.Table, row, key []engine.Value) int64 {
	if table.HasRowID {
		return key[0].Integer
	}
	positions := make([]int, len(table.Key))
	for index, column := range table.Key {
		positions[index] = column.Column
	}
	return hashValues(row, positions)
}

func findRewrites(tables []commitlog.Rewrites, name string) (found commitlog.Rewrites) {
	for _, table := range tables {
		if isSameName(table.Table, name) {
			found.Ranges = append(found.Ranges, table.Ranges...)
			found.IsIncomplete, found.HasUncountedRows = found.IsIncomplete || table.IsIncomplete, found.HasUncountedRows || table.HasUncountedRows
		}
	}
	return found
}

func findCounts(changes commitlog.Changes, name string) (found commitlog.Table) {
	for _, table := range changes.Tables {
		if isSameName(table.Name, name) {
			found.Add(table.RowCounts)
			found.IsSchemaChanged = found.IsSchemaChanged || table.IsSchemaChanged
		}
	}
	return found
}

// markRewrites marks the rows of t that tables lists. txid is 0 for rewrites that no commit has followed.
func (h *historyScan) markRewrites(t *stage, tables []commitlog.Rewrites, isComplete bool, txid chain.Txid) {
	rewrites := findRewrites(tables, t.name)
	if !isComplete || rewrites.HasUncountedRows {
		h.markUnverified(t, txid)
	}
	for index := 0; index < len(rewrites.Ranges) && !h.request.MergeColumns; index++ {
		keys := rewrites.Ranges[index]
		t.rewrittenKeys.addRow([]engine.Value{newInteger(int64(txid)), newInteger(keys.First), newInteger(keys.Last)})
	}
}

func (h *historyScan) markUnverified(t *stage, txid chain.Txid) {
	if t.unverifiedTxid == nil && !h.request.MergeColumns {
		t.unverifiedTxid = &txid
	}
}

// markPendingRewrites marks the rows that transactions have written since the latest commit, without taking a txid.
func (h *historyScan) markPendingRewrites(tables []commitlog.Rewrites, isComplete bool) {
	for _, t := range h.followedStages {
		h.markRewrites(t, tables, isComplete, 0)
		t.rewrittenKeys.flush()
	}
}

// countChange follows each change of t in a later commit.
func (t *stage) countChange(operation rowdiff.Operation) {
	switch operation {
	case rowdiff.Insert:
		t.laterCounts.Inserted++
	case rowdiff.Update:
		t.laterCounts.Updated++
	case rowdiff.Delete:
		t.laterCounts.Deleted++
	}
}

// checkIncompleteRewrites follows the comparison of a commit. If each of its operations has changed a row, it has hidden none,
// unless the changed column may be one that the commit has added.
func (h *historyScan) checkIncompleteRewrites(t *stage, commit loggedCommit) {
	counts := findCounts(commit.changes, t.name)
	if findRewrites(commit.changes.Rewrites, t.name).IsIncomplete && (counts.RowCounts != t.laterCounts || counts.IsSchemaChanged) {
		h.markUnverified(t, commit.position.Txid)
	}
	t.laterCounts = commitlog.RowCounts{}
}

// mayBeCopied reports whether a commit may have filled the table of pair through another one, which it has then renamed or dropped.
// Nothing records which values it has copied, and which it has written on purpose.
func mayBeCopied(changes commitlog.Changes, pair *rowdiff.TablePair, pairs []*rowdiff.TablePair) bool {
	counts := findCounts(changes, cmp.Or(pair.After.VirtualTable, pair.Name))
	if !counts.IsSchemaChanged {
		return false
	}
	var removed commitlog.Table // the sum of the tables whose names no longer exist
	for _, other := range changes.Tables {
		if other.IsSchemaChanged && !slices.ContainsFunc(pairs, func(pair *rowdiff.TablePair) bool {
			return pair.After != nil && (isSameName(pair.After.Name, other.Name) || isSameName(pair.After.VirtualTable, other.Name))
		}) {
			removed.Add(other.RowCounts)
			removed.IsSchemaChanged = true
		}
	}
	// With auto_vacuum a copy takes the root page of its original, whose rows then count as deleted.
	isInPlace := pair.HasSameRoot() && removed.Updated+counts.Deleted+removed.Deleted == 0
	return removed.IsSchemaChanged && !isInPlace && counts.Inserted+counts.Deleted+removed.Inserted+removed.Updated > 0
}
