package undo

import (
	"slices"

	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// searchPlan says how a revert keeps each virtual table in line with the rows that it indexes.
type searchPlan struct {
	// stages has the virtual tables whose own staged rows are reverted.
	stages  []*stage
	updates []*indexUpdate
}

// indexUpdate is a virtual table whose own rows cannot be reverted as they are. See journal/search-index-proofs.md.
type indexUpdate struct {
	index   *searchIndex
	sources []*stage
	// history is nil if the index has been defined since the reverted commits.
	history *indexHistory
	// removed has the entries that the rows define before the revert writes them.
	removed derivedEntries
	// needsRebuild is set once a document could not be proved. matchesContent then describes the index before the revert.
	needsRebuild, matchesContent bool
}

// planSearchIndexes follows the attempts, whose conflicts it depends on.
func (r *revert) planSearchIndexes(live schema, indexes []*searchIndex) (plan searchPlan) {
	for _, index := range indexes {
		own, sources := findStage(r.stages, index.name), r.listSources(live, index)
		if own != nil {
			r.countPendingRows(own)
		}
		isPending := slices.ContainsFunc(sources, (*stage).hasPendingRows)
		history := r.findIndexHistory(index)
		hasOtherChanges := history != nil && !history.isConfined && (!index.hasOwnRows() || own != nil && own.hasPendingRows())
		switch {
		case index.hasOwnRows() && (len(sources) == 0 || r.isFullyReverted(index, own, sources)):
			if own != nil {
				plan.stages = append(plan.stages, own)
			}
		case isPending || hasOtherChanges:
			plan.updates = append(plan.updates, &indexUpdate{index: index, sources: sources, history: history})
		}
	}
	return plan
}

// isFullyReverted reports whether the staged rows of index are exactly what the reverted rows of sources have caused.
func (r *revert) isFullyReverted(index *searchIndex, own *stage, sources []*stage) bool {
	past := findSearchIndex(r.pastIndexes, index.name)
	return r.request.Table == "" && !r.request.MergeColumns && past != nil && past.sql == index.sql && past.hasSameWriters(index) &&
		(own == nil || own.pending.conflictCount == 0) && !slices.ContainsFunc(sources, func(t *stage) bool {
		return t.pending.conflictCount+t.pending.renumberedCount > 0 || r.readsChangedTable(index, t)
	})
}

// readsChangedTable reports whether the triggers of t read a table that a later commit may have changed.
func (r *revert) readsChangedTable(index *searchIndex, t *stage) bool {
	var names []string
	for _, writer := range index.writers {
		if isSameName(writer.table, t.name) && writer.readsTable() {
			names = append(names, writer.listNames(index.name)...)
		}
	}
	return slices.ContainsFunc(r.after.schema.expandViews(names), func(name string) bool {
		return !isSameName(name, index.name) && r.after.schema.findObject(name, kindTable) != nil && r.laterTables.mayContain(name)
	})
}

// updateSearchIndexes follows the last attempt, which has written tables.
func (r *revert) updateSearchIndexes(plan searchPlan, live schema, tables []*stage) {
	if len(plan.updates) == 0 {
		r.writeStages(plan.stages)
		return
	}
	for isRepeated := true; isRepeated && r.err == nil; {
		r.execute("ROLLBACK TO " + attemptSavepoint)
		for _, u := range plan.updates {
			if u.needsRebuild {
				u.matchesContent = r.matchesContent(u.index)
			} else {
				u.removed = r.deriveLiveRows(u, live, "delete")
			}
		}
		r.writeStages(slices.Concat(tables, plan.stages))
		isRepeated = false
		for _, u := range plan.updates {
			if !u.needsRebuild && !r.followRows(u, r.deriveLiveRows(u, live, "insert")) {
				u.needsRebuild, isRepeated = true, true
			}
		}
	}
	for _, u := range plan.updates {
		if u.needsRebuild && !r.rebuildExactly(u) {
			r.collectPastErrors()
			r.refuseIndex(u)
		}
	}
	r.collectPastErrors()
}

func (r *revert) writeStages(stages []*stage) {
	for _, t := range stages {
		if failures := r.writeStage(t, ""); len(failures) > 0 {
			r.refuse("the database is unchanged, because a row of table %.100q violates a constraint", t.name)
		}
	}
}

// deriveLiveRows derives the entries of the pending rows in the live tables, which lack those with absentOperation.
func (r *revert) deriveLiveRows(u *indexUpdate, live schema, absentOperation string) derivedEntries {
	if r.reserveDocuments(u.index, u.sources) != nil {
		return derivedEntries{}
	}
	var rows []rowSource
	for _, t := range u.sources {
		names := t.live.listWrittenNames()
		query := "SELECT " + joinNames("t.", names) + t.selectPending(true, "k.operation != '"+absentOperation+"'")
		rows = append(rows, rowSource{definition: *live.findObject(t.name, kindTable), names: names, query: query})
	}
	return r.deriveDocuments(u.index, rows)
}

// followRows replaces the documents of the reverted rows with those of added. If one is in doubt, it writes none and returns false.
func (r *revert) followRows(u *indexUpdate, added derivedEntries) bool {
	h, removed := u.history, u.removed
	switch {
	case removed.documents == nil || added.documents == nil:
		return false
	case h != nil && (!h.isConfined || h.expected == nil || h.hasStableRowIDs() != u.index.hasStableRowIDs()):
		return false
	case h == nil && u.index.mayShareDocuments():
		return false
	}
	keys := listKeys(removed.documents, added.documents)
	current := r.readCurrentDocuments(u, keys)
	var changedKeys []int64
	for _, key := range keys {
		isChanged := removed.documents[key] != added.documents[key]
		switch {
		case current[key] == removed.documents[key] && u.wasDerived(key):
			if isChanged {
				changedKeys = append(changedKeys, key)
			}
		case !u.mayStay(key, current[key], isChanged):
			return false
		}
	}
	r.replaceDocuments(u.index, changedKeys, removed, added)
	return true
}

// readCurrentDocuments avoids a scan of all terms under the write lock, if no commit has written the index since it was read.
// It also does if the reverted commits have left the documents as u.removed has them, and searches show that they still are.
func (r *revert) readCurrentDocuments(u *indexUpdate, keys []int64) documents {
	index, h := r.openIndex(u.index), u.history
	areKnown := h != nil && h.latest != nil && !slices.ContainsFunc(keys, func(key int64) bool {
		_, isKnown := slices.BinarySearch(h.keys, key)
		return !isKnown
	})
	isAsDerived := areKnown && !slices.ContainsFunc(keys, func(key int64) bool { return h.after[key] != u.removed.documents[key] })
	probeText := func() bool { return isAsDerived && index.HasSameText(u.removed.Table, keys) }
	hasFewKeys := len(keys) <= maxProbedKeyCount
	if hasFewKeys && probeText() {
		return u.removed.documents
	}
	if areKnown && index.HashSegments() == h.segmentHash {
		return h.latest
	}
	if !hasFewKeys && probeText() {
		return u.removed.documents
	}
	current, _ := index.readDocuments(keys, keys)
	return current
}

// wasDerived reports whether the document with key was what its row defined before the reverted commits.
// Without a history, only triggers show which rows the application wants in the index.
func (u *indexUpdate) wasDerived(key int64) bool {
	if h := u.history; h != nil {
		return h.before[key] == h.expected[key]
	}
	return !slices.ContainsFunc(u.sources, func(t *stage) bool { return u.index.isDefinedByContent(t.name) })
}

// mayStay reports whether a document needs no write: it is as before the commits, or neither they nor the revert change it.
func (u *indexUpdate) mayStay(key int64, current uint64, isChanged bool) bool {
	h := u.history
	if h == nil {
		return !isChanged
	}
	_, isKnown := slices.BinarySearch(h.keys, key)
	isAsBefore := u.index.hasStableRowIDs() && h.hasSameWriters(u.index) && current == h.before[key]
	return isKnown && (isAsBefore || !isChanged && h.before[key] == h.after[key])
}

// rebuildExactly rebuilds an index that equalled its content, or leaves one that no commit has changed. Otherwise it returns false.
func (r *revert) rebuildExactly(u *indexUpdate) bool {
	h := u.history
	if u.matchesContent && (h == nil || h.matchedContent()) {
		if slices.ContainsFunc(u.sources, (*stage).hasPendingRows) {
			r.rebuildSearchIndex(u.index.name)
		}
		return true
	}
	if h == nil || !h.hasSameWriters(u.index) {
		return false
	}
	computeChecksum := func(s *session) uint64 { return s.openIndex(u.index).ComputeChecksum() }
	current := computeChecksum(r.session)
	if current != computeChecksum(r.after.getScratchSession()) {
		return false
	}
	// No later commit has changed it, so the result must be the index as it was.
	if h.matchedContent() && !h.isUnchanged() {
		r.rebuildSearchIndex(u.index.name)
		current = computeChecksum(r.session)
	}
	return current == computeChecksum(r.before.getScratchSession())
}

func (r *revert) refuseIndex(u *indexUpdate) {
	r.setError(r.reserveDocuments(u.index, u.sources))
	advice := "use restore-table with new_name, or drop the index and its triggers, repeat the revert, and create them again"
	if u.index.kind == sqlscript.ExternalText && (u.history == nil || u.history.matchedContent()) {
		advice = "if it should hold every row of its content, run its command 'rebuild' and repeat the revert; otherwise " + advice
	} else if r.request.Table != "" {
		advice = "omit table, or " + advice
	}
	if len(u.sources) == 0 {
		r.refuse("the search index %.100q cannot be reverted, because neither it nor a table has the text that it should index; %s", u.index.name, advice)
		return
	}
	r.refuse("the search index %.100q cannot follow this revert of table %.100q, because it has entries that the table's INSERT triggers or rows "+
		"do not explain: it was written directly, or its triggers read other tables; %s", u.index.name, u.sources[0].name, advice)
}
