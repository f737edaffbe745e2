package undo

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// followedKey follows the columns on one side of a foreign key through commits, since the row that has a key now may
// not be the parent that had it.
//
// Its temporary table has each key k0, k1, ... that a row has given up or taken:
//
//	former_hash  the values of the row that had it first, when it gave it up
//	latest_hash  the values of the last row that took it, when it did
//	txid         the last such commit
//
// If the two are equal, the parent has returned as it was.
type followedKey struct {
	side keySide
	// table and columns are the names after the commits so far.
	table   string
	columns []string
	// isLost is set once the key cannot be followed.
	isLost bool
	// isIncomplete is set if it was lost because commits could not be read.
	isIncomplete bool
	// lastTxid is the last state that had the table, once that has been dropped.
	lastTxid chain.Txid

	// moves, if not nil, takes the changes in place of the temporary table.
	moves *keyMoves

	keys   string
	events batch
	// before and after locate the columns on both sides of the current commit.
	before, after keyLayout
}

// keySide is one of the two tables of a foreign key.
type keySide int

const (
	parentSide keySide = iota
	childSide
)

func (s keySide) selectColumns(key engine.ForeignKey) (table string, columns []string) {
	if s == childSide {
		return key.Child, key.ChildColumns
	}
	return key.Parent, key.ParentColumns
}

// keyLayout has the positions of the key, and of all columns that the table has had throughout.
type keyLayout struct{ key, row []int }

// changesReference reports whether the revert of t can make a row refer to a parent through columns.
func (t *stage) changesReference(columns []string) bool {
	return t.index == nil && (t.hasDeletions || t.updatedMask&t.findMask(columns) != 0)
}

// mayReassignKey reports whether the reverted commits may have passed a key from one row of t to another.
// A row that took the rowid of a deleted one is staged as its update.
func (t *stage) mayReassignKey() bool { return t.hasDeletions && t.hasInsertions || t.updatedMask != 0 }

// followParents selects the keys to follow, and compares the reverted commits for those that need it.
// It takes the foreign keys of those commits, and any that have been added since.
func (h *historyScan) followParents() {
	keys := slices.Concat(h.after.listAllForeignKeys(), h.listAllForeignKeys())
	keys = slices.DeleteFunc(keys, func(key engine.ForeignKey) bool { return key.ParentColumns == nil })
	h.collectPastErrors()
	var rangeKeys []*followedKey
	for _, key := range keys {
		child, parent := findStage(h.stages, key.Child), findStage(h.stages, key.Parent)
		isReassigned, isReferenced := parent != nil && parent.mayReassignKey(), child != nil && child.changesReference(key.ChildColumns)
		// With table, no stage shows that the commits have replaced both a parent and its child.
		isReferenced = isReferenced || child != nil && child.updatedMask != 0 && parent == nil && h.request.Table != ""
		if !isReassigned && !isReferenced {
			continue
		}
		if added := h.addFollowedKey(parentSide, key); added != nil && (isReassigned || parent == nil && h.request.Table != "") {
			rangeKeys = append(rangeKeys, added)
		}
	}
	h.compareRange(rangeKeys)

	// A parent that takes its key back must not take the rows that have come to refer to the other holder.
	rangeKeys = nil
	for _, key := range keys {
		p := findFollowedKey(h.keys, parentSide, key)
		parent := findStage(h.stages, key.Parent)
		mayBeReassigned := parent != nil && parent.mayReassignKey() || parent == nil && p != nil && findStage(h.stages, key.Child) != nil
		if !mayBeReassigned || p != nil && h.queryInteger("SELECT EXISTS ("+p.selectReassigned()+")") == 0 {
			continue
		}
		if added := h.addFollowedKey(childSide, key); added != nil {
			rangeKeys = append(rangeKeys, added)
		}
		if parent == nil {
			continue
		}
		h.reassignedParents = append(h.reassignedParents, parent)
		if p != nil && parent.findMask(key.ParentColumns) != allColumns {
			// The summary of the revert then shows a later revert that the row is another one.
			formerKey := joinEach(key.ParentColumns, ", ", func(_ int, name string) string { return fmt.Sprint("i.b", parent.findColumn(name)) })
			h.execute("UPDATE " + parent.keys + " SET is_moved = 1 WHERE id IN (SELECT k.id" +
				parent.selectPending(false, "k.operation = 'update' AND ("+formerKey+") IN ("+p.selectReassigned()+")") + ")")
		}
	}
	h.compareRange(rangeKeys)
}

func findFollowedKey(keys []*followedKey, side keySide, key engine.ForeignKey) *followedKey {
	table, columns := side.selectColumns(key)
	for _, p := range keys {
		if !p.isLost && p.side == side && isSameName(p.table, table) && slices.EqualFunc(p.columns, columns, isSameName) {
			return p
		}
	}
	return nil
}

// addFollowedKey returns nil if the key is followed already.
func (r *revert) addFollowedKey(side keySide, key engine.ForeignKey) *followedKey {
	if findFollowedKey(r.keys, side, key) != nil {
		return nil
	}
	return r.newFollowedKey(side, key)
}

func (r *revert) newFollowedKey(side keySide, key engine.ForeignKey) *followedKey {
	table, columns := side.selectColumns(key)
	p := &followedKey{
		side: side, table: table, columns: slices.Clone(columns), keys: "temp." + quote(fmt.Sprint("bilberry followed ", len(r.keys))),
	}
	r.keys = append(r.keys, p)
	names := joinNames("", listNumberedNames("k", len(p.columns)))
	r.execute("CREATE TABLE " + p.keys + "(" + names + ", former_hash, latest_hash, txid, PRIMARY KEY (" + names + ")) WITHOUT ROWID")
	const hasReturned = "txid < excluded.txid AND former_hash = latest_hash"
	p.events = batch{session: r.session, prefix: "INSERT INTO " + p.keys + " VALUES ", suffix: " ON CONFLICT DO UPDATE SET txid = excluded.txid," +
		" former_hash = iif(" + hasReturned + ", excluded.former_hash, coalesce(former_hash, excluded.former_hash))," +
		" latest_hash = iif(" + hasReturned + ", excluded.latest_hash, coalesce(excluded.latest_hash, latest_hash))"}
	return p
}

// followSchema returns the table of p in a commit, or nil if p is lost. It follows renamed tables and columns.
func (p *followedKey) followSchema(pairs []*rowdiff.TablePair) *rowdiff.TablePair {
	index := slices.IndexFunc(pairs, func(pair *rowdiff.TablePair) bool {
		return pair.Before != nil && pair.After != nil && isSameName(pair.Before.Name, p.table)
	})
	if p.isLost = p.isLost || index < 0; p.isLost {
		return nil
	}
	pair := pairs[index]
	if p.before.key == nil {
		for _, name := range p.columns {
			p.before.key = append(p.before.key, slices.IndexFunc(pair.Before.Columns, func(column rowdiff.Column) bool { return isSameName(column.Name, name) }))
		}
		for position := range pair.Before.Columns {
			p.before.row = append(p.before.row, position)
		}
	}
	isDropped := func(position int) bool { return position < 0 || !slices.Contains(pair.BeforeColumns, position) }
	if p.isLost = slices.ContainsFunc(p.before.key, isDropped); p.isLost {
		return nil
	}
	p.table, p.before.row, p.after = pair.After.Name, slices.DeleteFunc(p.before.row, isDropped), keyLayout{}
	for index, position := range p.before.key {
		p.after.key = append(p.after.key, slices.Index(pair.BeforeColumns, position))
		p.columns[index] = pair.After.Columns[p.after.key[index]].Name
	}
	for _, position := range p.before.row {
		p.after.row = append(p.after.row, slices.Index(pair.BeforeColumns, position))
	}
	return pair
}

// addCommit records the changes that commit has made to the table, which visitChanges may yield twice.
// If isCopied is set, the rows may have been written under another table's name, whose rewrites do not describe them.
func (p *followedKey) addCommit(commit loggedCommit, isCopied bool, visitChanges func(visit func(rowdiff.Change))) {
	rewrites := commit.findRewrites(p.table)
	if isCopied {
		rewrites = nil
	} else if rewrites != nil && rewrites.IsIncomplete && p.moves == nil {
		rewrites.IsIncomplete = p.mayHideReplacement(findCounts(commit.changes, p.table).RowCounts, visitChanges)
	}
	visitChanges(func(change rowdiff.Change) { p.addChange(change, commit.position.Txid, rewrites) })
	p.finishCommit(commit)
}

// mayHideReplacement reports whether the row counts of a commit allow that a changed row with an equal key is another row.
func (p *followedKey) mayHideReplacement(logged commitlog.RowCounts, visitChanges func(visit func(rowdiff.Change))) bool {
	if logged.Inserted > 0 && logged.Deleted > 0 {
		return true
	}
	var updatedCount, otherCount uint64
	var hasSecondKey bool
	visitChanges(func(change rowdiff.Change) {
		if change.Operation != rowdiff.Update {
			otherCount++
		} else if updatedCount++; updatedCount == 1 {
			hasSecondKey = slices.ContainsFunc(change.Table.After.Key, func(key rowdiff.KeyColumn) bool { return !slices.Contains(p.after.key, key.Column) })
		}
	})
	// Only an update of the rowid or WITHOUT ROWID key can have replaced a row. If that is not the followed key, the row has
	// kept two keys. Otherwise a cycle of keys needs more updates than it changes rows, and a chain leaves a deleted one.
	return !hasSecondKey && (logged != commitlog.RowCounts{Updated: updatedCount} || otherCount > 0)
}

// addChange records what one change of the commit txid did to the key. rewrites is nil if the commit lists none.
func (p *followedKey) addChange(change rowdiff.Change, txid chain.Txid, rewrites *commitlog.Rewrites) {
	if p.moves != nil {
		p.moves.addChange(change, rewrites)
		return
	}
	table := change.Table.After
	if slices.ContainsFunc(p.after.key, func(position int) bool { return table.Columns[position].IsVirtual }) {
		p.isLost = true // A diff does not compute it.
		return
	}
	if change.Operation == rowdiff.Update && hashValues(change.Before, p.before.key) == hashValues(change.After, p.after.key) &&
		!mayBeReplaced(change, rewrites) {
		return
	}
	for side, layout := range [2]keyLayout{p.before, p.after} {
		row := [2][]engine.Value{change.Before, change.After}[side]
		if row == nil || slices.ContainsFunc(layout.key, func(position int) bool { return row[position].Type == engine.Null }) {
			continue
		}
		var event []engine.Value
		for _, position := range layout.key {
			event = append(event, row[position])
		}
		var hashes [2]engine.Value
		hashes[side] = newInteger(hashValues(row, layout.row))
		p.events.addRow(append(event, hashes[0], hashes[1], newInteger(int64(txid))))
	}
}

// mayBeReplaced reports whether an update may be the deletion of one row, and the insertion of another under its rowid or key.
func mayBeReplaced(change rowdiff.Change, rewrites *commitlog.Rewrites) bool {
	key := getListedKey(change.Table.After, change.After, change.Key)
	return rewrites == nil || rewrites.IsIncomplete || slices.ContainsFunc(rewrites.Ranges, func(keys commitlog.KeyRange) bool {
		return keys.IsReplaced && keys.First <= key && key <= keys.Last
	})
}

// finishCommit follows the last addChange of a commit.
func (p *followedKey) finishCommit(commit loggedCommit) {
	if p.before = p.after; p.moves != nil {
		p.moves.finishCommit(commit)
	}
}

func (p *followedKey) selectKeys() string {
	return "SELECT " + joinNames("", listNumberedNames("k", len(p.columns))) + " FROM " + p.keys
}

// selectVacated selects the keys whose first row has given them up, and has not returned as it was.
func (p *followedKey) selectVacated() string {
	return p.selectKeys() + " WHERE former_hash NOTNULL AND former_hash IS NOT latest_hash"
}

// selectReassigned selects those of them that another row has taken.
func (p *followedKey) selectReassigned() string {
	return p.selectKeys() + " WHERE former_hash != latest_hash"
}

// buildIsRestored returns the condition that the revert has inserted the live row alias, or has updated it in mask.
func (t *stage) buildIsRestored(alias string, mask int64) string {
	liveKey := joinEach(t.key, ", ", func(_ int, column keyColumn) string {
		return "+" + alias + "." + quote(column.name) + " COLLATE " + column.collation
	})
	stagedKey := joinNames("", listNumberedNames("k", len(t.key)))
	if t.primaryKey != nil {
		stagedKey = "coalesce(new_rowid, k0)"
	}
	return fmt.Sprint("(", liveKey, ") IN (SELECT ", stagedKey, " FROM ", t.keys, " WHERE reason ISNULL AND operation != 'insert' AND mask & ", mask, ")")
}

// buildHasFormerColumns returns the condition that the revert has given the live row alias the columns of its former image.
func (r *revert) buildHasFormerColumns(t *stage, alias string, columns []string) string {
	if r.request.MergeColumns { // The update of another column may then be that of a later holder.
		return t.buildIsRestored(alias, t.findMask(columns))
	}
	return t.buildIsRestored(alias, allColumns)
}

// buildHasReplacedParent returns the condition that the child row c refers to a row that has taken the key of its parent.
func (r *revert) buildHasReplacedParent(c *foreignKeyCheck) string {
	isAdded := func(name string) bool { return c.child.findColumn(name) < 0 && c.child.live.findColumn(name) >= 0 }
	if r.request.ValuesOnly || c.ParentColumns == nil || slices.ContainsFunc(c.ChildColumns, isAdded) {
		return "0"
	}
	condition := c.buildParentMatch("+")
	if p := findFollowedKey(r.keys, parentSide, c.ForeignKey); p != nil {
		condition += " AND (" + joinNames("+p.", c.ParentColumns) + ") IN (" + p.selectVacated() + ")"
	}
	if c.parent != nil {
		condition += " AND NOT " + r.buildHasFormerColumns(c.parent, "p", c.ParentColumns)
	}
	return "EXISTS (SELECT 1 FROM main." + quote(c.Parent) + " p WHERE " + condition + ")"
}

// findAdoptingParents follows the writes of an attempt. It returns the parents that have taken back a key from
// another row, to which a row has come to refer since.
func (r *revert) findAdoptingParents(c *foreignKeyCheck) []rowFailure {
	if !slices.Contains(r.reassignedParents, c.parent) {
		return nil
	}
	children, parentKey := "main."+quote(c.Child)+" c", joinNames("+p.", c.ParentColumns)
	if references := findFollowedKey(r.keys, childSide, c.ForeignKey); references != nil {
		children = references.keys + " r CROSS JOIN " + children + " ON " + joinEach(c.ChildColumns, " AND ", func(index int, name string) string {
			return fmt.Sprintf("c.%s = r.k%d", quote(name), index)
		})
	}
	adopted := "SELECT " + parentKey + " FROM " + children + " CROSS JOIN " + c.parent.getLiveName() + " p ON " + c.buildParentMatch("+")
	if c.child != nil {
		adopted += " WHERE NOT " + r.buildHasFormerColumns(c.child, "c", c.ChildColumns)
	}
	query := "SELECT k.id FROM " + c.parent.keys + " k CROSS JOIN " + c.parent.getLiveName() + " p ON " + c.parent.buildLiveMatch("p") +
		" WHERE k.reason ISNULL AND k.operation != 'insert' AND (" + parentKey + ") IN (" + adopted + ")"
	if p := findFollowedKey(r.keys, parentSide, c.ForeignKey); p != nil {
		query += " AND (" + parentKey + ") IN (" + p.selectVacated() + ")"
	}
	return r.findFailure(c.parent, setReason(adminapi.ConflictForeignKey), query)
}
