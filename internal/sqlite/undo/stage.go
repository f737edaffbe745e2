package undo

import (
	"fmt"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

const (
	// allColumns is the column mask of an insertion or deletion.
	allColumns int64 = -1
	// otherColumnBit is in allColumns, and in the mask of no staged update.
	otherColumnBit int64 = math.MinInt64
)

// getColumnBit returns the bit of a column in a mask. The last bit stands for all columns from its index.
func getColumnBit(index int) int64 { return 1 << min(index, 62) }

// maxRevertedColumns leaves room for both images of a row within SQLite's limit of 2,000 columns.
const maxRevertedColumns = 999

// stage holds the changes of one table in two temporary tables, which have the same ids.
//
// The table keys has what the steps of a revert read and write for each row:
//
//	operation    what the reverted commits did: insert, update or delete
//	mask         the columns that they changed
//	k0, k1, ...  the key; a deletion may share a hidden rowid with another row
//	p0, p1, ...  the declared primary key of a row whose key is a hidden rowid
//	key_hash     the commitlog.HashKey of a row of a WITHOUT ROWID table
//	partner      leads from the id of a deletion to that of the insertion with its hidden rowid, and back
//	later_txid   the first later commit that changed the row
//	rewrite_txid the first later commit that lists the row as rewritten, or 0 if none does yet
//	reason       the adminapi.ConflictReason, or NULL for a row that is reverted
//	is_moved     set for an update that is applied as a deletion and an insertion
//	new_rowid    replaces k0 if another row has taken that hidden rowid
//
// The table images has the values before (b0, b1, ...) and after (a0, a1, ...) the reverted commits.
type stage struct {
	// table is the definition at the reverted commits, and live that under the write lock.
	*table
	live *table
	// index is nil unless table is virtual.
	index *searchIndex

	number       int
	keys, images string
	// links is the table of linkStagedRows, or empty.
	links    string
	rowCount int64
	// updatedMask is the union of the masks of the updates.
	updatedMask                 int64
	hasDeletions, hasInsertions bool
	pending                     pendingCounts
	// unverifiedTxid, if not nil, is the first later commit that may have rewritten any row, or 0 if none has followed yet.
	unverifiedTxid *chain.Txid
	// laterCounts has the rows that the later commit at hand has changed.
	laterCounts commitlog.RowCounts

	keyRows, imageRows batch
	// laterKeys and laterPrimaryKeys take a txid, a mask and a key that a later commit has written.
	laterKeys, laterPrimaryKeys batch
	// rewrittenKeys takes a txid and the bounds of a commitlog.KeyRange.
	rewrittenKeys batch
	layout        laterLayout
	row           []engine.Value
}

func listNumberedNames(prefix string, count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprint(prefix, index)
	}
	return names
}

// getTemporaryName returns the unqualified name of one of the temporary objects of t.
func (t *stage) getTemporaryName(role string) string {
	return quote(fmt.Sprintf("bilberry %s %d", role, t.number))
}

func (s *session) newStage(described *table, number int) *stage {
	if len(described.columns) > maxRevertedColumns {
		s.refuse("table %.100q has %d columns, and a revert supports %d", described.name, len(described.columns), maxRevertedColumns)
	}
	t := &stage{table: described, number: number}
	t.keys, t.images = "temp."+t.getTemporaryName("keys"), "temp."+t.getTemporaryName("images")
	define := func(prefix string, key []keyColumn) string {
		return joinEach(key, "", func(index int, column keyColumn) string {
			return fmt.Sprintf(", %s%d COLLATE %s", prefix, index, column.collation)
		})
	}
	s.execute("CREATE TABLE " + t.keys + "(id INTEGER PRIMARY KEY, operation, mask" + define("k", t.key) + define("p", t.primaryKey) +
		", key_hash, partner, later_txid, rewrite_txid, reason, is_moved, new_rowid)")
	images := slices.Concat(listNumberedNames("b", len(t.columns)), listNumberedNames("a", len(t.columns)))
	s.execute("CREATE TABLE " + t.images + "(id INTEGER PRIMARY KEY, " + joinNames("", images) + ")")
	keyNames := slices.Concat([]string{"operation", "mask", "key_hash", "partner"}, listNumberedNames("k", len(t.key)), listNumberedNames("p", len(t.primaryKey)))
	t.keyRows = batch{session: s, prefix: "INSERT INTO " + t.keys + "(" + joinNames("", keyNames) + ") VALUES "}
	t.imageRows = batch{session: s, prefix: "INSERT INTO " + t.images + "(" + joinNames("", images) + ") VALUES "}

	newMarker := func(prefix string, key []keyColumn, condition string) batch {
		matches := joinEach(key, " AND ", func(index int, _ keyColumn) string { return fmt.Sprintf("k.%s%d = v.column%d", prefix, index, index+3) })
		return batch{session: s, prefix: "UPDATE " + t.keys + " AS marked SET later_txid = later.txid FROM " +
			"(SELECT k.id, min(v.column1) AS txid FROM (VALUES ", suffix: ") v CROSS JOIN " + t.keys + " k ON " + matches +
			" WHERE k.later_txid ISNULL AND k.mask & v.column2 AND " + condition + " GROUP BY k.id) later WHERE marked.id = later.id"}
	}
	t.laterKeys = newMarker("k", t.key, "NOT "+t.buildHasPrimaryKey())
	t.laterPrimaryKeys = newMarker("p", t.primaryKey, "k.operation = 'delete'")
	t.rewrittenKeys = batch{session: s, prefix: "UPDATE " + t.keys + " AS marked SET rewrite_txid = later.txid FROM " +
		"(SELECT k.id, min(v.column1) AS txid FROM (VALUES ", suffix: ") v CROSS JOIN " + t.keys + " k ON k." + t.getListedKey() +
		" BETWEEN v.column2 AND v.column3 WHERE coalesce(k.rewrite_txid, 0) = 0 GROUP BY k.id) later WHERE marked.id = later.id"}
	return t
}

// getListedKey returns the column of t.keys to which a commitlog.KeyRange applies.
func (t *stage) getListedKey() string {
	if t.isWithoutRowID {
		return "key_hash"
	}
	return "k0"
}

func findStage(stages []*stage, name string) *stage {
	if index := slices.IndexFunc(stages, func(t *stage) bool { return isSameName(t.name, name) }); index >= 0 {
		return stages[index]
	}
	return nil
}

func (t *stage) flushMarks() {
	t.laterKeys.flush()
	t.laterPrimaryKeys.flush()
	t.rewrittenKeys.flush()
}

// buildHasPrimaryKey returns the condition for a deleted row k that its primary key identifies, whatever its hidden rowid.
func (t *stage) buildHasPrimaryKey() string {
	if t.primaryKey == nil {
		return "0"
	}
	return "(k.operation = 'delete'" + joinEach(t.primaryKey, "", func(index int, _ keyColumn) string {
		return fmt.Sprintf(" AND k.p%d NOTNULL", index)
	}) + ")"
}

// buildSamePrimaryKey returns the condition that the staged rows with two aliases have one declared primary key.
func (t *stage) buildSamePrimaryKey(a, b string) string {
	return joinEach(t.primaryKey, " AND ", func(index int, _ keyColumn) string { return fmt.Sprintf("%s.p%d = %s.p%[2]d", a, index, b) })
}

// buildIsReplaced returns the condition that the commits have both deleted and inserted the declared primary key of the staged row alias.
func (t *stage) buildIsReplaced(alias string) string {
	if t.primaryKey == nil {
		return "0"
	}
	return "EXISTS (SELECT 1 FROM " + t.keys + " pair WHERE pair.id != " + alias + ".id AND " + t.buildSamePrimaryKey("pair", alias) + ")"
}

// addChange stages a row, whose images have a value for each of t.columns. One is nil if the row is absent.
func (t *stage) addChange(key, before, after []engine.Value) {
	if before != nil && after != nil && t.isPrimaryKeyChanged(before, after) {
		t.addRow(key, before, nil, newInteger(1))
		t.addRow(key, nil, after, newInteger(-1))
	} else {
		t.addRow(key, before, after, engine.Value{})
	}
}

func (t *stage) addRow(key, before, after []engine.Value, partner engine.Value) {
	operation, mask, image := rowdiff.Update, int64(0), before
	switch {
	case before == nil:
		operation, mask, image, t.hasInsertions = rowdiff.Insert, allColumns, after, true
	case after == nil:
		operation, mask, t.hasDeletions = rowdiff.Delete, allColumns, true
	default:
		for index := range before {
			if !rowdiff.AreValuesEqual(before[index], after[index]) {
				mask |= getColumnBit(index)
			}
		}
		if mask == 0 {
			return
		}
		t.updatedMask |= mask
	}
	var keyHash engine.Value
	if t.isWithoutRowID {
		row := after
		if row == nil {
			row = before
		}
		positions := make([]int, len(t.key))
		for index, column := range t.key {
			positions[index] = t.findColumn(column.name)
		}
		keyHash = newInteger(hashValues(row, positions))
	}
	t.row = append(append(t.row[:0], newText(string(operation)), newInteger(mask), keyHash, partner), key...)
	for _, column := range t.primaryKey {
		t.row = append(t.row, image[t.findColumn(column.name)])
	}
	t.keyRows.addRow(t.row)
	t.row = slices.Grow(t.row[:0], 2*len(t.columns))[:2*len(t.columns)]
	clear(t.row)
	copy(t.row, before)
	copy(t.row[len(t.columns):], after)
	t.imageRows.addRow(t.row)
	t.rowCount++
}

// isPrimaryKeyChanged reports whether two images with one hidden rowid are different rows, as after a DELETE and an
// INSERT that reuses the rowid. A row with NULL in its primary key has no identity but the rowid.
func (t *stage) isPrimaryKeyChanged(before, after []engine.Value) (isChanged bool) {
	for _, column := range t.primaryKey {
		index := t.findColumn(column.name)
		if before[index].Type == engine.Null {
			return false
		}
		isChanged = isChanged || !rowdiff.AreValuesEqual(before[index], after[index])
	}
	return isChanged
}

// finishStage follows the last addChange.
func (s *session) finishStage(t *stage) {
	t.keyRows.flush()
	t.imageRows.flush()
	for prefix, key := range map[string][]keyColumn{"k": t.key, "p": t.primaryKey} {
		if key != nil {
			s.execute("CREATE INDEX temp." + t.getTemporaryName(prefix) + " ON " + t.getTemporaryName("keys") +
				"(" + joinNames("", listNumberedNames(prefix, len(key))) + ")")
		}
	}
	if t.isWithoutRowID {
		s.execute("CREATE INDEX temp." + t.getTemporaryName("hashes") + " ON " + t.getTemporaryName("keys") + "(key_hash)")
	}
}

// buildKeyMatch returns the condition that the live row alias has the columns prefix0, prefix1, ... as its key.
func buildKeyMatch(alias string, key []keyColumn, prefix string) string {
	return joinEach(key, " AND ", func(index int, column keyColumn) string {
		return fmt.Sprintf("%s.%s = %s%d COLLATE %s", alias, quote(column.name), prefix, index, column.collation)
	})
}

// buildSameValue returns the condition that two expressions have the same type and bytes.
func buildSameValue(a, b string) string {
	return "(+" + a + " IS +" + b + " COLLATE BINARY AND typeof(" + a + ") = typeof(" + b + "))"
}

// buildConjunction nests its conditions in halves, since SQLite limits the depth of an expression.
func buildConjunction(conditions []string) string {
	if len(conditions) <= 1 {
		return append(conditions, "1")[0]
	}
	middle := len(conditions) / 2
	return "(" + buildConjunction(conditions[:middle:middle]) + " AND " + buildConjunction(conditions[middle:]) + ")"
}

// explainIncompatibility returns why the staged rows do not fit current, a later definition of t, or "".
func (t *table) explainIncompatibility(current *table) string {
	isSameKey := func(a, b keyColumn) bool { return isSameName(a.name, b.name) && a.collation == b.collation }
	if t.hasHiddenRowID != current.hasHiddenRowID || !slices.EqualFunc(t.key, current.key, isSameKey) ||
		!slices.EqualFunc(t.primaryKey, current.primaryKey, isSameKey) {
		return "its primary key has changed"
	}
	for _, column := range t.columns {
		switch index := current.findColumn(column.name); {
		case index < 0:
			return fmt.Sprintf("its column %.100q has been dropped or renamed", column.name)
		case current.columns[index].declaredType != column.declaredType:
			return fmt.Sprintf("the type of its column %.100q has changed", column.name)
		}
	}
	return ""
}
