package undo

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// searchIndex is a virtual table.
type searchIndex struct {
	schemaObject
	module *sqlscript.VirtualTable
	kind   sqlscript.Storage
	// content is the table or view of sqlscript.ExternalText.
	content string
	// hasLocale is set if the text of an FTS5 table has a locale, which SQL does not read back.
	hasLocale bool
	// shadows has the tables that store it.
	shadows []string
	// writers has the triggers that write to it.
	writers []*trigger
}

// listSearchIndexes returns the virtual tables.
func (s schema) listSearchIndexes() (indexes []*searchIndex) {
	for _, object := range s {
		if module := sqlscript.ParseVirtualTable(object.sql); module != nil {
			indexes = append(indexes, s.describeSearchIndex(object, module))
		}
	}
	for _, object := range s {
		if object.kind != kindTrigger || len(indexes) == 0 {
			continue
		}
		parsed := parseTrigger(object)
		for _, index := range indexes {
			if len(parsed.listStatements(index.name)) > 0 {
				index.writers = append(index.writers, parsed)
			}
		}
	}
	return indexes
}

func (s schema) describeSearchIndex(object schemaObject, module *sqlscript.VirtualTable) *searchIndex {
	index := &searchIndex{schemaObject: object, module: module, kind: module.GetStorage(), hasLocale: module.HasFlag("locale")}
	if index.content, _ = module.FindOption("content"); index.kind == sqlscript.NoStorage {
		index.kind = sqlscript.UnknownStorage
	}
	for _, suffix := range module.ListShadowSuffixes() {
		if shadow := s.findObject(object.name+"_"+suffix, kindTable); shadow != nil {
			index.shadows = append(index.shadows, shadow.name)
		}
	}
	return index
}

// findSearchIndex returns the index that has name, or a shadow table of that name, or nil.
func findSearchIndex(indexes []*searchIndex, name string) *searchIndex {
	hasName := func(candidate string) bool { return isSameName(candidate, name) }
	for _, index := range indexes {
		if hasName(index.name) || slices.ContainsFunc(index.shadows, hasName) {
			return index
		}
	}
	return nil
}

// isWrittenBy reports whether a trigger of table writes to x.
func (x *searchIndex) isWrittenBy(table string) bool {
	return slices.ContainsFunc(x.writers, func(writer *trigger) bool { return isSameName(writer.table, table) })
}

// isWrittenOnlyBy reports whether no trigger of another table than table writes to x.
func (x *searchIndex) isWrittenOnlyBy(table string) bool {
	return !slices.ContainsFunc(x.writers, func(writer *trigger) bool { return !isSameName(writer.table, table) })
}

func (x *searchIndex) hasOwnRows() bool {
	return x.kind == sqlscript.StoredText || x.kind == sqlscript.SpatialIndex
}

func (x *searchIndex) hasSameWriters(other *searchIndex) bool {
	return slices.EqualFunc(x.writers, other.writers, func(a, b *trigger) bool { return a.sql == b.sql })
}

// hasContentFrom reports whether table is the external content of x, directly or through views.
func (x *searchIndex) hasContentFrom(objects schema, table string) bool {
	return x.kind == sqlscript.ExternalText && slices.Contains(objects.expandViews([]string{x.content}), chain.FoldName(table))
}

// listInserters returns the INSERT triggers of table that add rows to x.
func (x *searchIndex) listInserters(table string) []*trigger {
	return slices.DeleteFunc(slices.Clone(x.writers), func(writer *trigger) bool {
		return writer.event != eventInsert || !isSameName(writer.table, table) || len(writer.listInsertions(x.name)) == 0
	})
}

// isDefinedByContent reports whether table is the content of x, and no trigger derives the entries from its row alone.
func (x *searchIndex) isDefinedByContent(table string) bool {
	inserters := x.listInserters(table)
	return x.kind == sqlscript.ExternalText && isSameName(x.content, table) && (len(inserters) == 0 || slices.ContainsFunc(inserters, (*trigger).readsTable))
}

// hasStableRowIDs is false if x stores its rows, and no trigger sets or uses their rowids.
func (x *searchIndex) hasStableRowIDs() bool {
	return x.kind != sqlscript.StoredText || slices.ContainsFunc(x.writers, func(writer *trigger) bool { return writer.usesRowID(x.name) })
}

// mayShareDocuments reports whether a trigger of one table may change the entries of another table's rows.
func (x *searchIndex) mayShareDocuments() bool {
	return slices.ContainsFunc(x.writers, func(writer *trigger) bool {
		return !x.isWrittenOnlyBy(writer.table) && (writer.readsTable() ||
			slices.ContainsFunc(writer.listStatements(x.name), func(statement sqlFragment) bool { return statement.tokens[0].Is("update") }))
	})
}

// mayOmitRows reports whether the triggers of its content table index only the rows with a condition.
func (x *searchIndex) mayOmitRows() bool {
	return slices.ContainsFunc(x.listInserters(x.content), func(writer *trigger) bool { return writer.isConditional(x.name) })
}

func (x *searchIndex) getRowIDName(reader indexReader) string {
	if x.kind == sqlscript.SpatialIndex && len(reader.Columns) > 0 {
		return reader.Columns[0]
	}
	return "rowid"
}

func (s *session) rebuildSearchIndex(name string) {
	s.execute("INSERT INTO main." + quote(name) + "(" + quote(name) + ") VALUES ('rebuild')")
}
