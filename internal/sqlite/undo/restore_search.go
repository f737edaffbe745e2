package undo

import (
	"slices"
	"sort"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// A table restore replaces a search index only if that loses nothing but entries of the table,
// and rebuilds only one that equalled its content. See journal/search-index-proofs.md.

// planSearchIndexes adds the virtual tables that depend on the restored table to plan. owner is the one that it replaces, or nil.
func (r *tableRestore) planSearchIndexes(plan *restorePlan, liveIndexes []*searchIndex, owner *searchIndex) {
	for _, index := range r.pastIndexes {
		current := findSearchIndex(liveIndexes, index.name)
		isIndexed := current != nil && current.sql == index.sql && index.kind == sqlscript.ExternalText && isSameName(index.content, r.source.name)
		if !r.isRenamed() && (index.isWrittenBy(r.source.name) || isIndexed && !current.isWrittenBy(r.target)) {
			r.planPastIndex(plan, index, current)
		}
	}
	for _, index := range liveIndexes {
		isCopied := findSearchIndex(plan.copiedIndexes, index.name) != nil
		switch isPlanned := isCopied || slices.Contains(plan.rebuiltIndexes, index.name); {
		case isPlanned || index == owner:
		case index.isWrittenBy(r.target):
			r.refuse("the triggers of table %.100q maintain the search index %.100q, and those at txid %d do not; drop them first, or set new_name",
				r.target, index.name, r.past.getTxid())
		case index.hasContentFrom(plan.live, r.target):
			plan.rebuiltIndexes = append(plan.rebuiltIndexes, index.name)
		}
	}
}

// planPastIndex plans for an index that the restored table had. current is nil if it no longer exists.
func (r *tableRestore) planPastIndex(plan *restorePlan, past, current *searchIndex) {
	isUnchanged := current != nil && current.sql == past.sql
	isOnlySource := past.isWrittenOnlyBy(r.source.name) && (current == nil || current.isWrittenOnlyBy(r.source.name)) &&
		(past.kind != sqlscript.ExternalText || isSameName(past.content, r.source.name)) && past.kind != sqlscript.UnknownStorage
	switch isNameFree := plan.live.findObject(past.name, kindTable, kindView, kindIndex) == nil; {
	case isOnlySource && (isUnchanged || isNameFree):
		plan.copiedIndexes = append(plan.copiedIndexes, past)
	// The triggers of a table that has been renamed since would write the same rowids.
	case isUnchanged && past.kind == sqlscript.ExternalText && !slices.ContainsFunc(current.writers, func(writer *trigger) bool { return !past.isWrittenBy(writer.table) }):
		plan.rebuiltIndexes = append(plan.rebuiltIndexes, current.name)
	default:
		r.refuse("the search index %.100q cannot go back with table %.100q, because it has been redefined or also holds rows of "+
			"other tables; set new_name", past.name, r.source.name)
	}
}

// indexProof describes a search index in one state.
type indexProof struct {
	// isExplained is set if it equals its external content, or else has exactly the entries of the restored table.
	isExplained bool
	// checksum is 0 with external content, which holds nothing that its content lacks.
	checksum uint64
}

// indexProofs describes an index at the restored point, and in the last state in which the table maintained it.
type indexProofs struct {
	past indexProof
	// last is nil while the live table does.
	last *indexProof
}

// isMaintained reports whether objects has what explains the entries of index.
func (r *tableRestore) isMaintained(objects schema, index *searchIndex) bool {
	if index.kind == sqlscript.ExternalText {
		return objects.findObject(r.target, kindTable) != nil
	}
	found := findSearchIndex(objects.listSearchIndexes(), index.name)
	return found != nil && found.isWrittenBy(r.target)
}

// proveIndex examines the index that objects, the schema of s, has with the definition of index.
func (r *tableRestore) proveIndex(s *session, objects schema, index *searchIndex) indexProof {
	found, table := findSearchIndex(objects.listSearchIndexes(), index.name), objects.findObject(r.target, kindTable)
	switch {
	case found == nil || found.sql != index.sql:
		return indexProof{}
	case found.kind == sqlscript.ExternalText:
		return indexProof{isExplained: s.matchesContent(found)}
	}
	return indexProof{isExplained: table != nil && s.holdsOnlyEntriesOf(found, *table), checksum: s.openIndex(found).ComputeChecksum()}
}

// listUnprovedIndexes returns the live indexes of which plan could discard or invent entries.
func (plan restorePlan) listUnprovedIndexes() []*searchIndex {
	return slices.DeleteFunc(plan.live.listSearchIndexes(), func(index *searchIndex) bool {
		isReplaced := index.kind != sqlscript.ExternalText && findSearchIndex(plan.copiedIndexes, index.name) != nil
		return !isReplaced && !slices.Contains(plan.rebuiltIndexes, index.name)
	})
}

// readIndexProofs reads the past states that checkSearchIndexes needs, before the write lock.
func (r *tableRestore) readIndexProofs(plan restorePlan) {
	if index := r.sourceIndex; index != nil && index.kind == sqlscript.ExternalText && r.err == nil &&
		(index.mayOmitRows() || !r.past.getScratchSession().matchesContent(index)) {
		r.setError(r.past.err)
		r.refuse("the search index %.100q holds only some rows of table %.100q, which may have changed; restore that table", index.name, index.content)
	}
	for _, index := range plan.listUnprovedIndexes() {
		if r.err != nil {
			return
		}
		proofs := indexProofs{past: indexProof{isExplained: true}}
		if past := findSearchIndex(r.pastIndexes, index.name); past != nil && past.sql == index.sql {
			proofs.past = r.proveIndex(r.past.getScratchSession(), r.past.schema, index)
		}
		if r.setError(r.past.err); !r.isMaintained(plan.live, index) {
			proofs.last = new(r.proveLastState(index))
		}
		r.indexProofs[index.sql] = proofs
	}
}

// proveLastState examines index in a state that precedes the drop of the table, or of its triggers.
func (r *tableRestore) proveLastState(index *searchIndex) (proof indexProof) {
	visitState := func(txid chain.Txid, visit func(*pastState)) {
		if r.err != nil {
			return
		}
		pages, err := r.history.OpenPages(r.ctx, txid)
		if err != nil {
			if !isHistoryLost(err) {
				r.setError(err)
			}
			return
		}
		defer pages.Close()
		state := openPastState(r.ctx, pages, r.options)
		defer state.close()
		visit(state)
		r.setError(state.err)
	}
	first, latest := r.past.getTxid(), r.getTxid()
	last := first + chain.Txid(sort.Search(int(max(latest, first)-first), func(offset int) (isDropped bool) {
		visitState(first+1+chain.Txid(offset), func(state *pastState) { isDropped = !r.isMaintained(state.schema, index) })
		return isDropped
	}))
	visitState(last, func(state *pastState) { proof = r.proveIndex(state.getScratchSession(), state.schema, index) })
	return proof
}

// checkSearchIndexes refuses plan unless each index that it replaces or rebuilds keeps what the table does not explain.
func (r *tableRestore) checkSearchIndexes(plan restorePlan) {
	for _, index := range plan.listUnprovedIndexes() {
		proofs, isRead := r.indexProofs[index.sql]
		if !isRead {
			r.reportSchemaRace()
		}
		current := r.proveIndex(r.session, plan.live, index)
		if proofs.last != nil {
			current.isExplained = proofs.last.isExplained && proofs.last.checksum == current.checksum
		}
		switch isExternal := index.kind == sqlscript.ExternalText; {
		case proofs.past.isExplained && current.isExplained, !isExternal && proofs.past.checksum == current.checksum:
		case isExternal:
			r.refuse("the search index %.100q cannot follow table %.100q, because it does not index exactly the rows of its content, "+
				"which a rebuild would; drop it and its triggers first, or set new_name", index.name, r.target)
		default:
			r.refuse("the search index %.100q has changed since txid %d, and has rows that the triggers of table %.100q do not explain; "+
				"drop it first to restore it with the table, or set new_name", index.name, r.past.getTxid(), r.target)
		}
	}
}
