package undo

import (
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// restoredReference is a foreign key between the restored table and a live one, whose parent keys may have passed to other rows.
type restoredReference struct {
	engine.ForeignKey
	// history follows the parent key through the later commits. If that leaves doubt, outcome compares the
	// restored point with the latest state, in which a parent may have returned as it was.
	history, outcome *followedKey
	// children is nil if the restored table is the child. It has the keys to which live rows have come to refer.
	children *followedKey
	// isReassigned is the result of buildIsReassigned.
	isReassigned string
}

// followReferences compares the commits since the restored point, before the write lock. The caller closes the result.
func (r *tableRestore) followReferences() *historyScan {
	commits := &revert{session: r.session, options: r.options, before: r.past, after: r.past}
	scan := commits.newHistoryScan(r.history, "allow_orphans")
	if r.sourceIndex != nil || r.isRenamed() {
		return scan
	}
	for _, key := range r.listForeignKeys(r.target, true) {
		if key.ParentColumns == nil || key.Child == key.Parent {
			continue
		}
		commits.addFollowedKey(parentSide, key)
		reference := &restoredReference{ForeignKey: key, history: findFollowedKey(commits.keys, parentSide, key)}
		if isSameName(key.Parent, r.target) {
			commits.addFollowedKey(childSide, key)
			reference.children = findFollowedKey(commits.keys, childSide, key)
		}
		r.restoredReferences = append(r.restoredReferences, reference)
	}
	scan.followedKeys = commits.keys
	scan.setBase(r.past.pages)
	if scan.catchUp(); r.err != nil && (isHistoryLost(r.err) || errors.Is(r.err, errBusyHistory)) {
		r.err = nil
		scan.skipToLatest()
	}
	for _, reference := range r.restoredReferences {
		if r.err == nil && (!reference.isFollowed() || r.queryInteger("SELECT EXISTS ("+reference.history.selectReassigned()+")") != 0) {
			reference.outcome = scan.compareWithCurrent(reference.ForeignKey)
		}
	}
	if !r.request.AllowOrphans {
		scan.catchUp()
		return scan
	}
	// The count is then only reported, and need not include the last commits.
	for _, p := range commits.keys {
		p.events.flush()
	}
	commits.keys = nil
	return scan
}

// isFollowed reports whether c.history describes the live table with the parent's name.
func (c *restoredReference) isFollowed() bool {
	return !c.history.isLost && isSameName(c.history.table, c.Parent)
}

// skipToLatest gives up the followed keys, because the later commits cannot be read.
func (h *historyScan) skipToLatest() {
	for _, p := range h.followedKeys {
		p.isLost, p.isIncomplete = true, true
	}
	latest, err := h.history.OpenLatest(h.ctx)
	if h.setError(err); err == nil {
		h.replaceBase(latest)
		h.followedKeys, h.droppedKeys, h.leaves, h.window, h.windowPageCount = nil, nil, nil, nil, 0
	}
}

// compareWithCurrent follows the parent of key from the restored point to h.current in one step, and on from there.
func (h *historyScan) compareWithCurrent(key engine.ForeignKey) *followedKey {
	p := h.newFollowedKey(parentSide, key)
	if h.compareTable(p, h.before.pages, h.current) {
		h.followedKeys, h.leaves = append(slices.Clone(h.followedKeys), p), nil
	}
	return p
}

// buildIsReassigned returns the condition that another row may have taken the key of the parent row p, or "" if none has.
func (r *tableRestore) buildIsReassigned(c *restoredReference, live schema) string {
	var keys []*followedKey
	isDropped := live.findObject(c.Parent, kindTable) == nil && !c.history.isIncomplete
	if c.isFollowed() || isDropped {
		keys = append(keys, c.history)
	}
	if c.outcome != nil && !c.outcome.isLost {
		keys = append(keys, c.outcome)
	}
	var conditions []string
	for _, p := range keys {
		if r.queryInteger("SELECT EXISTS ("+p.selectReassigned()+")") == 0 {
			return ""
		}
		conditions = append(conditions, "("+joinNames("+p.", c.ParentColumns)+") IN ("+p.selectReassigned()+")")
	}
	return buildConjunction(conditions)
}

// checkReferences counts a row that may get another parent than it had as an orphan.
func (r *tableRestore) checkReferences(live schema) {
	qualify := func(table string) string {
		if table == chain.FoldName(r.target) {
			return "temp." + quote(table)
		}
		return "main." + quote(table)
	}
	for _, c := range r.restoredReferences {
		if c.isReassigned = r.buildIsReassigned(c, live); c.isReassigned == "" {
			continue
		}
		check := foreignKeyCheck{ForeignKey: c.ForeignKey}
		query := "SELECT count(*) FROM " + qualify(c.Child) + " c WHERE EXISTS (SELECT 1 FROM " + qualify(c.Parent) + " p WHERE " +
			check.buildParentMatch("+") + " AND " + c.isReassigned + ")"
		if c.children != nil && !c.children.isLost && isSameName(c.children.table, c.Child) {
			query += " AND (" + joinNames("+c.", c.ChildColumns) + ") IN (" + c.children.selectKeys() + ")"
		}
		count := r.queryInteger(query)
		if r.report.OrphanCount += count; count > 0 && !r.request.AllowOrphans {
			r.refuse("the database is unchanged, because %d rows of table %.100q may get another parent, since their keys in %.100q have or may have "+
				"passed to other rows after txid %d; set new_name and copy the other rows, or set allow_orphans", count, c.Child, c.Parent, r.past.getTxid())
		}
	}
}

// recordReplacedParents writes the restored rows that take their keys back from others a second time.
// The summary of the restore then shows a later undo that they are no updates of those.
func (r *tableRestore) recordReplacedParents(staged *tableCopy) {
	names := joinNames("", staged.listWrittenNames())
	for _, c := range r.restoredReferences {
		if c.isReassigned != "" && isSameName(c.Parent, r.target) {
			r.execute("DELETE FROM main." + quote(r.target) + " AS p WHERE " + c.isReassigned)
			r.execute(insertInto + "main." + quote(r.target) + "(" + names + ") SELECT " + names + " FROM temp." + quote(r.target) + " p WHERE " + c.isReassigned)
		}
	}
}
