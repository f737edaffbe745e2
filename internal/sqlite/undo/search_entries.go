package undo

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/searchindex"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// The entries that a row should have in a search index are those that its INSERT triggers write, or else those
// that a rebuild reads from it. They are derived in a scratch table, and trusted only where the index has them.

// documents has a checksum of what an index holds under each key, and 0 for an absent one.
// The key is a rowid, or the hash of a row's values if SQLite chooses the rowids.
type documents map[int64]uint64

// documentBytes is the memory of one key in all the documents of a revert.
const documentBytes = 256

// listKeys returns the keys of all sets, each once. The result is not nil.
func listKeys(sets ...documents) []int64 {
	keys := []int64{}
	for _, set := range sets {
		keys = slices.AppendSeq(keys, maps.Keys(set))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// indexReader reads a search index, or a scratch table for it.
type indexReader struct {
	*searchindex.Table
	// hasStableRowIDs is searchIndex.hasStableRowIDs.
	hasStableRowIDs bool
}

func (s *session) openIndex(index *searchIndex) indexReader {
	return indexReader{searchindex.Open(s.visitRows, index.name, index.module), index.hasStableRowIDs()}
}

// visitDocuments passes the parts of each document to visit. If rowIDs is not nil, it may omit the other rows.
func (x indexReader) visitDocuments(rowIDs []int64, visit func(key, rowID int64, checksum uint64)) {
	if x.hasStableRowIDs {
		x.VisitEntries(rowIDs, func(rowID int64, hash uint64) { visit(rowID, rowID, searchindex.HashEntry(rowID, hash)) })
	} else {
		x.VisitEntries(nil, func(rowID int64, hash uint64) { visit(int64(hash), rowID, hash) })
	}
}

// readDocuments returns the documents with the ascending keys, and the checksum of the others that visitDocuments visits.
func (x indexReader) readDocuments(keys, rowIDs []int64) (found documents, otherChecksum uint64) {
	found = documents{}
	x.visitDocuments(rowIDs, func(key, _ int64, checksum uint64) {
		if _, isSelected := slices.BinarySearch(keys, key); isSelected {
			found[key] += checksum
		} else {
			otherChecksum += checksum
		}
	})
	return found, otherChecksum
}

// rowSource selects rows of an ordinary table.
type rowSource struct {
	definition schemaObject
	// query selects the columns names.
	names []string
	query string
	// isImage is set if the table in main does not have these rows.
	isImage bool
}

// markerRowID is in a scratch table while it is filled, so that each rowid that SQLite chooses is greater.
const markerRowID = math.MaxInt64 - 1<<40

// deriveEntries returns a scratch table with the entries that the rows of sources should have in index.
// isDerived is false, and there is no table, if neither triggers nor the content define them.
func (s *session) deriveEntries(index *searchIndex, sources []rowSource) (scratch indexReader, isDerived bool) {
	if index.kind == sqlscript.UnknownStorage || index.hasLocale {
		return scratch, false
	}
	s.scratchCount++
	scratch, name := s.openIndex(index), fmt.Sprint("bilberry entries ", s.scratchCount)
	isDerived = s.tryStatements(func() bool {
		scratch.Table = scratch.CreateScratch(name)
		rowID := index.getRowIDName(scratch)
		s.execute("INSERT INTO "+scratch.GetName()+"("+rowID+") VALUES (?)", newInteger(markerRowID))
		for _, source := range sources {
			if !s.addSourceEntries(index, scratch, name, source) {
				return false
			}
		}
		s.execute("DELETE FROM "+scratch.GetName()+" WHERE "+rowID+" = ?", newInteger(markerRowID))
		return !scratch.hasStableRowIDs || s.queryInteger("SELECT count(*) FROM "+scratch.GetName()+" WHERE "+rowID+" > ?", newInteger(markerRowID)) == 0
	})
	return scratch, isDerived
}

func (s *session) addSourceEntries(index *searchIndex, scratch indexReader, scratchName string, source rowSource) bool {
	const rows = "bilberry rows"
	var bodies []string
	if index.isDefinedByContent(source.definition.name) {
		bodies = []string{"BEGIN INSERT INTO " + quote(scratchName) + "(rowid, " + strings.Join(scratch.Columns, ", ") + ") VALUES (" +
			scratch.BuildContentValues("new") + "); END"}
	} else {
		var rowTable string
		if source.isImage {
			rowTable = "temp." + quote(rows)
		}
		for _, writer := range index.listInserters(source.definition.name) {
			bodies = append(bodies, writer.buildInsertions(index.name, scratchName, rowTable))
		}
	}
	s.execute(source.definition.buildCreation("temp", rows))
	for number, body := range bodies {
		s.execute("CREATE TEMP TRIGGER " + quote(fmt.Sprint("bilberry trigger ", number)) + " AFTER INSERT ON " + quote(rows) + " " + body)
	}
	s.execute("INSERT INTO temp." + quote(rows) + "(" + joinNames("", source.names) + ") " + source.query)
	s.execute("DROP TABLE temp." + quote(rows))
	return len(bodies) > 0
}

// listRowIDs returns the rowids of the documents of present that have one of the ascending keys.
func (x indexReader) listRowIDs(keys []int64, present documents) (rowIDs []int64) {
	if x.hasStableRowIDs {
		return slices.DeleteFunc(slices.Clone(keys), func(key int64) bool { return present[key] == 0 })
	}
	x.visitDocuments(nil, func(key, rowID int64, _ uint64) {
		if _, isSelected := slices.BinarySearch(keys, key); isSelected {
			rowIDs = append(rowIDs, rowID)
		}
	})
	return rowIDs
}

// readAllDocuments reads a scratch table.
func (x indexReader) readAllDocuments() documents {
	found := documents{}
	x.visitDocuments(nil, func(key, _ int64, checksum uint64) { found[key] += checksum })
	return found
}

// holdsOnlyEntriesOf reports whether index has exactly the entries that the rows of table should have.
func (s *session) holdsOnlyEntriesOf(index *searchIndex, table schemaObject) bool {
	names := s.describeTable(table.name).listWrittenNames()
	scratch, isDerived := s.deriveEntries(index, []rowSource{{definition: table, names: names, query: "SELECT " + joinNames("", names) + " FROM main." + quote(table.name)}})
	if !isDerived {
		return false
	}
	defer scratch.DropScratch()
	var difference uint64
	scratch.visitDocuments(nil, func(_, _ int64, checksum uint64) { difference += checksum })
	s.openIndex(index).visitDocuments(nil, func(_, _ int64, checksum uint64) { difference -= checksum })
	return difference == 0
}

// matchesContent reports whether index has external content, and a rebuild would leave it as it is.
func (s *session) matchesContent(index *searchIndex) bool {
	return index.kind == sqlscript.ExternalText && s.tryStatements(func() bool { return s.openIndex(index).MatchesContent() })
}

// replaceDocuments removes the documents with the ascending keys from index, where they have the values of removed, and inserts those of added.
func (s *session) replaceDocuments(index *searchIndex, keys []int64, removed, added derivedEntries) {
	target := s.openIndex(index)
	rowID, columns := index.getRowIDName(target), strings.Join(target.Columns, ", ")
	deletion := "DELETE FROM " + target.GetName()
	if !target.HasRows() && !index.module.HasFlag("contentless_delete") {
		deletion = "INSERT INTO " + target.GetName() + "(" + quote(index.name) + ", rowid, " + columns + ") SELECT 'delete', rowid, " + columns + " FROM " + removed.GetName()
	}
	if index.kind != sqlscript.SpatialIndex && target.hasStableRowIDs {
		columns = "rowid, " + columns
	}
	insertion := "INSERT INTO " + target.GetName() + "(" + columns + ") SELECT " + columns + " FROM " + added.GetName()
	writeRows := func(statement string, rowIDs []int64) {
		rows := batch{session: s, prefix: statement + " WHERE " + rowID + " IN (VALUES ", suffix: ")"}
		for _, id := range rowIDs {
			rows.addRow([]engine.Value{newInteger(id)})
		}
		rows.flush()
	}
	writeRows(deletion, target.listRowIDs(keys, removed.documents))
	writeRows(insertion, added.listRowIDs(keys, added.documents))
}

// derivedEntries is a result of deriveEntries with its documents, which are nil if there is none.
type derivedEntries struct {
	indexReader
	documents documents
}

func (s *session) deriveDocuments(index *searchIndex, sources []rowSource) derivedEntries {
	if scratch, isDerived := s.deriveEntries(index, sources); isDerived {
		return derivedEntries{scratch, scratch.readAllDocuments()}
	}
	return derivedEntries{}
}
