package undo

import (
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// indexHistory is what the reverted commits did to one search index. It is read before the write lock.
type indexHistory struct {
	*searchIndex
	// keys has the documents of the staged rows, in ascending order. before and after have them as the index had them,
	// and expected as the former rows define them. That is nil if they define none.
	keys                    []int64
	before, after, expected documents
	// latest has those documents in the last state that was read, and segmentHash identifies that. It is nil if the index stores its rows.
	latest      documents
	segmentHash uint64
	// isConfined is set if the commits have changed no other document.
	isConfined bool
	// matchedContent reports whether the index equalled its external content before the commits.
	matchedContent func() bool
}

// isUnchanged reports whether the commits have left the entries of the index as they were.
func (h *indexHistory) isUnchanged() bool {
	return h.isConfined && !slices.ContainsFunc(h.keys, func(key int64) bool { return h.before[key] != h.after[key] })
}

// listSources returns the stages whose revert may change the entries that index should have.
func (r *revert) listSources(objects schema, index *searchIndex) (sources []*stage) {
	// A trigger that writes an equal entry again can change its rowid, which must share the outcome of the row.
	hasStagedRows := findStage(r.stages, index.name) != nil
	for _, t := range r.stages {
		if index.isWrittenBy(t.name) && (hasStagedRows || t.mayChangeEntries(index)) || !index.isWrittenBy(t.name) && index.hasContentFrom(objects, t.name) {
			sources = append(sources, t)
		}
	}
	return sources
}

// mayChangeEntries is false if t has only updates of columns that neither index nor its triggers name.
func (t *stage) mayChangeEntries(index *searchIndex) bool {
	var names []string
	for position, column := range t.columns {
		if t.updatedMask&getColumnBit(position) != 0 {
			names = append(names, column.name)
		}
	}
	return t.hasDeletions || t.hasInsertions || t.hasGeneratedColumns || t.live != nil && t.live.hasGeneratedColumns || sqlscript.HasName(index.sql, names...) ||
		slices.ContainsFunc(index.writers, func(writer *trigger) bool { return writer.readsTable() || sqlscript.HasName(writer.sql, names...) })
}

// readIndexHistories precedes the scan of the later commits, which may renumber the staged rows.
func (r *revert) readIndexHistories() {
	for _, index := range r.pastIndexes {
		sources, former := r.listSources(r.after.schema, index), r.before.schema.findObject(index.name, kindTable)
		isNeeded := len(sources) > 0 || slices.Contains(r.changedIndexes, index) && !index.hasOwnRows()
		if r.err == nil && isNeeded && index.kind != sqlscript.UnknownStorage && former != nil && former.sql == index.sql {
			r.indexHistories = append(r.indexHistories, r.readIndexHistory(index, sources))
		}
	}
	r.collectPastErrors()
}

func (r *revert) readIndexHistory(index *searchIndex, sources []*stage) *indexHistory {
	h := &indexHistory{searchIndex: index, matchedContent: sync.OnceValue(func() bool { return r.before.getScratchSession().matchesContent(index) })}
	former, mistaken := r.deriveImages(index, sources, "b", "insert"), r.deriveImages(index, sources, "a", "delete")
	if former != nil && mistaken != nil {
		h.keys, h.expected = listKeys(former, mistaken), former
	}
	// The stage of an index with its own rows has all that differ, so the others need not be read.
	var rowIDs []int64
	if index.hasOwnRows() && r.request.Table == "" {
		rowIDs = append([]int64{}, h.keys...)
		if own := findStage(r.stages, index.name); own != nil {
			r.visitRows("SELECT k0 FROM "+own.keys, func(row []engine.Value) { rowIDs = append(rowIDs, row[0].Integer) })
		}
	}
	var beforeChecksum, afterChecksum uint64
	h.before, beforeChecksum = r.before.getScratchSession().openIndex(index).readDocuments(h.keys, rowIDs)
	h.after, afterChecksum = r.after.getScratchSession().openIndex(index).readDocuments(h.keys, rowIDs)
	if !index.hasOwnRows() {
		h.latest, h.segmentHash = h.after, r.after.getScratchSession().openIndex(index).HashSegments()
	}
	if h.isConfined = beforeChecksum == afterChecksum; h.expected == nil || !h.isConfined {
		h.matchedContent() // A rebuild will need it.
	}
	return h
}

// maxProbedKeyCount is the number of documents up to which searches under the write lock are preferred to another scan before it.
const maxProbedKeyCount = 16

// readLatestDocuments reads the live indexes that later commits have written, before the write lock.
func (r *revert) readLatestDocuments() {
	for _, h := range r.indexHistories {
		if h.latest == nil || len(h.keys) <= maxProbedKeyCount || !h.isConfined {
			continue
		}
		r.tryStatements(func() bool { // Its savepoint is one read transaction.
			if r.queryInteger("SELECT count(*) FROM main.sqlite_schema WHERE sql = ?", newText(h.sql)) == 0 {
				return true
			}
			index := r.openIndex(h.searchIndex)
			if hash := index.HashSegments(); hash != h.segmentHash {
				latest, _ := index.readDocuments(h.keys, h.keys)
				if r.err == nil {
					h.latest, h.segmentHash = latest, hash
				}
			}
			return true
		})
	}
}

// reserveDocuments returns the same result for each call with one index. A revert that lacks the
// memory can still revert the index's own rows, or rebuild it.
func (r *revert) reserveDocuments(index *searchIndex, sources []*stage) error {
	err, isKnown := r.reservationErrors[index.name]
	if !isKnown {
		amount := r.memory.GetAmount()
		for _, t := range sources {
			amount += documentBytes * t.rowCount
		}
		err = r.memory.Resize(amount)
		r.reservationErrors[index.name] = err
	}
	return err
}

// deriveImages returns the documents of the images with prefix, which the rows with absentOperation lack, or nil.
func (r *revert) deriveImages(index *searchIndex, sources []*stage, prefix, absentOperation string) documents {
	if r.reserveDocuments(index, sources) != nil {
		return nil
	}
	var rows []rowSource
	for _, t := range sources {
		values := joinNames("i.", listNumberedNames(prefix, len(t.columns)))
		if t.hasHiddenRowID {
			values = "k.k0, " + values
		}
		query := "SELECT " + values + t.selectPending(false, "k.operation != '"+absentOperation+"'")
		rows = append(rows, rowSource{definition: *r.after.schema.findObject(t.name, kindTable), names: t.listWrittenNames(), query: query, isImage: true})
	}
	derived := r.deriveDocuments(index, rows)
	if derived.documents != nil {
		derived.DropScratch()
	}
	return derived.documents
}

// findIndexHistory returns nil if the commits have not changed the live index, and it or its triggers have been defined since.
func (r *revert) findIndexHistory(live *searchIndex) *indexHistory {
	for _, h := range r.indexHistories {
		if h.sql == live.sql && (h.hasSameWriters(live) || !h.isUnchanged()) {
			return h
		}
	}
	return nil
}
