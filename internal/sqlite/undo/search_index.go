package undo

import (
	"slices"
	"strings"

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

// hasContentFrom reports whether table is the external content of x, directly or through views.
func (x *searchIndex) hasContentFrom(objects schema, table string) bool {
	names := []string{x.content}
	for position := 0; x.kind == sqlscript.ExternalText && position < len(names); position++ {
		if strings.EqualFold(names[position], table) {
			return true
		}
		for _, view := range objects {
			if view.kind != kindView || !strings.EqualFold(view.name, names[position]) {
				continue
			}
			for token := range sqlscript.ScanTokens(view.sql) {
				if !slices.Contains(names, token.Name()) {
					names = append(names, token.Name())
				}
			}
		}
	}
	return false
}

// isRebuildable reports whether x indexes every row of its external content, as a rebuild does.
func (x *searchIndex) isRebuildable(objects schema) bool {
	isView := objects.findObject(x.content, kindView) != nil
	return x.kind == sqlscript.ExternalText && (isView || !slices.ContainsFunc(x.writers, func(writer *trigger) bool {
		return writer.event == eventInsert && isSameName(writer.table, x.content) && writer.isConditional(x.name)
	}))
}

func (s *session) rebuildSearchIndex(name string) {
	s.execute("INSERT INTO main." + quote(name) + "(" + quote(name) + ") VALUES ('rebuild')")
}
