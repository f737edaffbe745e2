package sqlscript

import (
	"bytes"
	"slices"
	"strings"
)

// A definition is the column sql of sqlite_schema. SQLite normalizes its first words when it creates the object,
// but reads any CREATE statement, and ignores the text after it.

// CloseDefinition returns the first statement of definition, without its semicolon or an open comment at its end.
func CloseDefinition(definition string) string {
	data := []byte(definition)
	start, _ := skipSeparators(data)
	end, _ := findStatementEnd(data, start)
	closing := ""
	for rest := data[:end]; len(rest) > 0; {
		kind, length := readToken(rest)
		if kind == tokenOpenComment {
			closing = " */"
		} else if bytes.HasPrefix(rest, []byte("--")) && rest[length-1] != '\n' {
			closing = "\n"
		}
		rest = rest[length:]
	}
	return definition[:end] + closing
}

// CutName returns the text before the name that definition creates, that name with its quotes, and the text after it.
// The first omits IF NOT EXISTS. name is empty if definition is no CREATE statement.
func CutName(definition string) (before string, name Token, after string) {
	var offsets []int
	var tokens []Token
	const maxPrefixTokens = 7 // CREATE VIRTUAL TABLE IF NOT EXISTS name
	for offset, token := range LocateTokens(definition) {
		if offsets, tokens = append(offsets, offset), append(tokens, token); len(tokens) == maxPrefixTokens {
			break
		}
	}
	start := 1 + slices.IndexFunc(tokens, func(token Token) bool { return token.Is("table", "index", "view", "trigger") })
	if start == 0 || start == len(tokens) {
		return definition, "", ""
	}
	position := start
	if start+3 < len(tokens) && tokens[start].Is("if") && tokens[start+1].Is("not") {
		position += 3
	}
	return definition[:offsets[start]], tokens[position], definition[offsets[position]+len(tokens[position]):]
}

// HasName reports whether a token of sql is one of names, with or without quotes.
func HasName(sql string, names ...string) bool {
	for token := range ScanTokens(sql) {
		if slices.ContainsFunc(names, token.IsName) {
			return true
		}
	}
	return false
}

// VirtualTable is a parsed CREATE VIRTUAL TABLE statement.
type VirtualTable struct {
	// Module is in lower case.
	Module    string
	Arguments []Argument
}

// Argument is one argument of a module.
type Argument struct {
	Text string
	// Option is the full name of the FTS5 option that the argument sets to Value, or "" for a column.
	Option, Value string
}

// searchOptions is in the order in which FTS5 compares them. It accepts any prefix of a name.
var searchOptions = []string{
	"prefix", "tokenize", "content", "contentless_delete", "contentless_unindexed", "content_rowid", "columnsize", "locale", "detail", "tokendata",
}

// ParseVirtualTable returns nil unless definition creates a virtual table.
func ParseVirtualTable(definition string) *VirtualTable {
	before, _, after := CutName(definition)
	if !HasName(before, "virtual") {
		return nil
	}
	table := &VirtualTable{}
	var tokens []Token
	depth, start, end := 0, 0, 0
	for offset, token := range LocateTokens(after) {
		if token == ")" {
			depth--
		}
		switch {
		case depth == 0 && token == ")", depth == 1 && token == ",":
			if len(tokens) > 0 {
				table.Arguments, tokens = append(table.Arguments, parseArgument(after[start:end], tokens)), nil
			}
		case depth > 0:
			if len(tokens) == 0 {
				start = offset
			}
			tokens, end = append(tokens, token), offset+len(token)
		case table.Module == "" && !token.Is("using"):
			table.Module = token.Name()
		}
		if token == "(" {
			depth++
		} else if depth == 0 && (token == ")" || token == ";") {
			break
		}
	}
	return table
}

func parseArgument(text string, tokens []Token) Argument {
	argument := Argument{Text: text}
	if len(tokens) < 2 || tokens[1] != "=" {
		return argument
	}
	argument.Option = tokens[0].Name()
	if index := slices.IndexFunc(searchOptions, func(name string) bool { return strings.HasPrefix(name, argument.Option) }); index >= 0 {
		argument.Option = searchOptions[index]
	}
	if len(tokens) > 2 {
		argument.Value = tokens[2].Unquote()
	}
	return argument
}

// FindOption returns the value of the FTS5 option with the full name.
func (t *VirtualTable) FindOption(name string) (value string, found bool) {
	for _, argument := range t.Arguments {
		if argument.Option == name {
			value, found = argument.Value, true
		}
	}
	return value, found
}

// HasFlag reports whether the FTS5 option name is 1.
func (t *VirtualTable) HasFlag(name string) bool {
	value, _ := t.FindOption(name)
	return value == "1"
}

// Storage says where a virtual table keeps its rows.
type Storage uint8

// The values of Storage.
const (
	UnknownStorage Storage = iota
	// NoStorage is that of fts5vocab, which has no shadow tables.
	NoStorage
	// StoredText is an FTS5 table with its rows in a shadow table.
	StoredText
	// ExternalText is an FTS5 table that indexes the rows of the table or view in its option content.
	ExternalText
	// ContentlessText is an FTS5 table that stores no indexed text.
	ContentlessText
	// SpatialIndex is an R-tree.
	SpatialIndex
)

// GetStorage classifies t.
func (t *VirtualTable) GetStorage() Storage {
	switch content, hasContent := t.FindOption("content"); {
	case t.Module == "rtree", t.Module == "rtree_i32":
		return SpatialIndex
	case t.Module == "fts5vocab":
		return NoStorage
	case t.Module != "fts5":
		return UnknownStorage
	case !hasContent:
		return StoredText
	case content == "":
		return ContentlessText
	}
	return ExternalText
}

// ListShadowSuffixes returns what follows "name_" in the names of the tables that store t. SQLite also
// reports an ordinary table as a shadow table if the module uses its suffix with other options.
func (t *VirtualTable) ListShadowSuffixes() []string {
	storage := t.GetStorage()
	switch storage {
	case UnknownStorage, NoStorage:
		return nil
	case SpatialIndex:
		return []string{"node", "parent", "rowid"}
	}
	suffixes := []string{"config", "data", "idx"}
	if value, _ := t.FindOption("columnsize"); value != "0" {
		suffixes = append(suffixes, "docsize")
	}
	hasUnindexedColumn := slices.ContainsFunc(t.Arguments, Argument.IsUnindexed)
	if storage == StoredText || t.HasFlag("contentless_unindexed") && hasUnindexedColumn {
		suffixes = append(suffixes, "content")
	}
	return suffixes
}

// IsUnindexed reports whether a is an UNINDEXED column of an FTS5 table.
func (a Argument) IsUnindexed() bool {
	tokens := slices.Collect(ScanTokens(a.Text))
	return a.Option == "" && len(tokens) == 2 && tokens[1].IsName("unindexed")
}
