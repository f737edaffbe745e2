package undo

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// A migration that copies a table into a new definition gives its rows new hidden rowids. It has not written them.

// mayBeRebuilt reports whether a commit with counts may have copied the rows of t, and has replaced none of them.
// A copy is inserted under another name, or the original is dropped under one.
func (t *stage) mayBeRebuilt(counts commitlog.Table) bool {
	return t.primaryKey != nil && counts.IsSchemaChanged && (counts.Inserted == 0) != (counts.Deleted == 0)
}

// followRebuild is markLaterChanges by primary key. The values that the commit has changed are found in the live rows.
func (h *historyScan) followRebuild(t *stage, diff *rowdiff.Diff, pair *rowdiff.TablePair, txid chain.Txid) {
	t.flushMarks()
	vacated, occupied := "temp."+t.getTemporaryName("vacated"), "temp."+t.getTemporaryName("occupied")
	h.execute("CREATE TABLE " + vacated + "(id INTEGER PRIMARY KEY)")
	h.execute("CREATE TABLE " + occupied + "(id INTEGER PRIMARY KEY, new_rowid)")
	formerRowIDs := batch{session: h.session, prefix: "INSERT OR IGNORE INTO " + vacated + " SELECT k.id FROM (VALUES ",
		suffix: ") v CROSS JOIN " + t.keys + " k ON k.k0 = v.column1 WHERE NOT " + t.buildHasPrimaryKey()}
	matches := joinEach(t.primaryKey, " AND ", func(index int, _ keyColumn) string { return fmt.Sprintf("k.p%d = v.column%d", index, index+2) })
	newRowIDs := batch{session: h.session, prefix: "INSERT OR IGNORE INTO " + occupied + " SELECT k.id, v.column1 FROM (VALUES ",
		suffix: ") v CROSS JOIN " + t.keys + " k ON " + matches}
	h.visitChanges(diff, pair, func(change rowdiff.Change) {
		if t.countChange(change.Operation); change.Before != nil {
			formerRowIDs.addRow(change.Key)
		}
		if change.After != nil {
			t.row = append(t.row[:0], change.Key[0])
			for _, position := range t.getLayout(pair).primaryKey {
				t.row = append(t.row, change.After[position])
			}
			newRowIDs.addRow(t.row)
		}
	})
	formerRowIDs.flush()
	newRowIDs.flush()
	isOccupied := "k.id IN (SELECT id FROM " + occupied + ")"
	// The commit has deleted a row that is no longer found, and has inserted one that the reverted commits had deleted.
	h.execute("UPDATE "+t.keys+" AS k SET later_txid = ? WHERE later_txid ISNULL AND (k.id IN (SELECT id FROM "+vacated+") AND NOT "+isOccupied+
		" OR "+isOccupied+" AND k.operation = 'delete' AND NOT "+t.buildIsReplaced("k")+")", newInteger(int64(txid)))
	h.execute("UPDATE " + t.keys + " AS k SET k0 = o.new_rowid FROM " + occupied + " o WHERE o.id = k.id AND k.operation != 'delete'")
	h.execute("DROP TABLE " + vacated)
	h.execute("DROP TABLE " + occupied)
}

// checkConversion refuses to return deleted rows across a migration that has changed a value of a staged column.
// It may have converted the column or reused its name, and the deleted rows have missed that.
func (h *historyScan) checkConversion(t *stage, diff *rowdiff.Diff, pair *rowdiff.TablePair, commit loggedCommit, isCopied bool) {
	counts, isInPlace := findCounts(commit.changes, t.name), pair.HasSameRoot() && !isCopied
	if !t.hasDeletions || t.index != nil || t.mayBeRenumbered() && !isInPlace || !counts.IsSchemaChanged || !diff.MayDiffer(pair) ||
		counts.Inserted > 0 && counts.Deleted > 0 && pair.Before.SQL == pair.After.SQL { // It has only been loaded again.
		return
	}
	var layouts [2]keyLayout
	for index, column := range t.columns {
		position := t.locateColumn(pair.After, index)
		for side, position := range [2]int{pair.BeforeColumns[position], position} {
			if layouts[side].row = append(layouts[side].row, position); slices.ContainsFunc(t.primaryKey, func(key keyColumn) bool { return key.name == column.name }) {
				layouts[side].key = append(layouts[side].key, position)
			}
		}
	}
	if isInPlace && pair.Before.SQL == pair.After.SQL { // ALTER TABLE keeps the definition only if it replaces the last columns.
		for side := range layouts {
			layouts[side].row = layouts[side].row[len(t.columns)-1:]
		}
	}
	hashes := "temp." + t.getTemporaryName("row hashes")
	h.execute("CREATE TABLE " + hashes + "(key_hash INTEGER PRIMARY KEY, former_hash, latest_hash)")
	rows := batch{session: h.session, prefix: "INSERT INTO " + hashes + " VALUES ", suffix: " ON CONFLICT DO UPDATE SET" +
		" former_hash = coalesce(former_hash, excluded.former_hash), latest_hash = coalesce(latest_hash, excluded.latest_hash)"}
	var changeCount int64
	h.visitChanges(diff, pair, func(change rowdiff.Change) {
		changeCount++
		for side, row := range [2][]engine.Value{change.Before, change.After} {
			if row == nil {
				continue
			}
			values := []engine.Value{newInteger(changeCount), {}, {}}
			if values[1+side] = newInteger(hashValues(row, layouts[side].row)); t.primaryKey != nil {
				values[0] = newInteger(hashValues(row, layouts[side].key))
			}
			rows.addRow(values)
		}
	})
	if rows.flush(); h.queryInteger("SELECT EXISTS (SELECT 1 FROM "+hashes+" WHERE former_hash != latest_hash)") != 0 {
		h.refuseTable(t, fmt.Sprintf("the migration of txid %d converted the values of a column, or gave its name to another", commit.position.Txid))
	}
	h.execute("DROP TABLE " + hashes)
}
