package undo

import (
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// indexKind says where a virtual table keeps its rows.
type indexKind uint8

const (
	// storedText is an FTS5 table with its rows in a shadow table.
	storedText indexKind = iota
	// externalText is an FTS5 table that indexes the rows of a table or view.
	externalText
	// contentlessText is an FTS5 table that stores only terms.
	contentlessText
	spatialIndex
	unknownModule
)

// searchIndex is a virtual table.
type searchIndex struct {
	schemaObject
	kind indexKind
	// content is the table or view of externalText.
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
		if object.kind == kindTable && strings.HasPrefix(object.sql, "CREATE VIRTUAL TABLE") {
			indexes = append(indexes, s.describeSearchIndex(object))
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

func (s schema) describeSearchIndex(object schemaObject) *searchIndex {
	index, tokens := &searchIndex{schemaObject: object, kind: unknownModule}, slices.Collect(sqlscript.ScanTokens(object.sql))
	var suffixes []string
	const moduleTokenIndex = 5 // CREATE VIRTUAL TABLE name USING module
	switch tokens[min(moduleTokenIndex, len(tokens)-1)].Name() {
	case "fts5":
		index.readOptions(tokens)
		if suffixes = []string{"config", "data", "docsize", "idx"}; index.kind != externalText {
			suffixes = append(suffixes, "content")
		}
	case "rtree", "rtree_i32":
		index.kind, suffixes = spatialIndex, []string{"node", "parent", "rowid"}
	}
	for _, suffix := range suffixes {
		if shadow := s.findObject(object.name+"_"+suffix, kindTable); shadow != nil {
			index.shadows = append(index.shadows, shadow.name)
		}
	}
	return index
}

// readOptions reads the arguments of FTS5, which accepts any prefix of an option's name.
func (x *searchIndex) readOptions(tokens []sqlscript.Token) {
	x.kind = storedText
	for position := 1; position+1 < len(tokens); position++ {
		switch option, value := tokens[position-1].Name(), tokens[position+1].Name(); {
		case tokens[position] != "=":
		case abbreviates(option, "content") && (value == "" || value == "," || value == ")"):
			x.kind = contentlessText
		case abbreviates(option, "content"):
			x.kind, x.content = externalText, value
		case abbreviates(option, "locale"):
			x.hasLocale = value == "1"
		}
	}
}

func abbreviates(abbreviation, name string) bool { return strings.HasPrefix(name, abbreviation) }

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
	for position := 0; x.kind == externalText && position < len(names); position++ {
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
	return x.kind == externalText && (isView || !slices.ContainsFunc(x.writers, func(writer *trigger) bool {
		return writer.event == eventInsert && isSameName(writer.table, x.content) && writer.isConditional(x.name)
	}))
}

func (s *session) rebuildSearchIndex(name string) {
	s.execute("INSERT INTO main." + quote(name) + "(" + quote(name) + ") VALUES ('rebuild')")
}
