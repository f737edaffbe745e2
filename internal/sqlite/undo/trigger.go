package undo

import (
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// The values of trigger.event.
const (
	eventInsert = "insert"
	eventUpdate = "update"
	eventDelete = "delete"
)

// trigger is a parsed trigger.
type trigger struct {
	schemaObject
	event string
	// header is the text between the trigger's name and its body.
	header     sqlFragment
	statements []sqlFragment
}

// sqlFragment is a part of a trigger's text.
type sqlFragment struct {
	text   string
	tokens []sqlscript.Token
}

func parseTrigger(object schemaObject) *trigger {
	_, _, text := sqlscript.CutName(object.sql)
	var offsets []int
	var tokens []sqlscript.Token
	for offset, token := range sqlscript.LocateTokens(text) {
		offsets, tokens = append(offsets, offset), append(tokens, token)
	}
	parsed, start, isInBody := &trigger{schemaObject: object}, 0, false
	for position := start; position+1 < len(tokens); position++ {
		token := tokens[position]
		fragment := sqlFragment{text[offsets[start]:offsets[position]], tokens[start:position]}
		switch {
		case parsed.event == "" && token.Is(eventInsert, eventUpdate, eventDelete):
			parsed.event = token.Name()
		// BEGIN is also a valid name, but none of these words can follow a name in the header.
		case !isInBody && token.Is("begin") && tokens[position+1].Is("insert", "replace", "update", "delete", "select", "values", "with"):
			parsed.header, start, isInBody = fragment, position+1, true
		case token == ";":
			parsed.statements, start = append(parsed.statements, fragment), position+1
		}
	}
	return parsed
}

// findTarget returns the index of the token that names the table to which the statement writes, or -1.
func (f sqlFragment) findTarget() int {
	if len(f.tokens) < 3 || !f.tokens[0].Is("insert", "replace", "update", "delete") {
		return -1
	}
	position := 1
	if f.tokens[position].Is("or") {
		position += 2
	}
	if f.tokens[position].Is("into", "from") {
		position++
	}
	return position
}

func (f sqlFragment) hasWord(words ...string) bool {
	return slices.ContainsFunc(f.tokens, func(token sqlscript.Token) bool { return token.Is(words...) })
}

// readsTable reports whether a subquery may read another row than the trigger's own.
func (f sqlFragment) readsTable() bool {
	for position := max(f.findTarget(), 0) + 1; position+1 < len(f.tokens); position++ {
		token, next := f.tokens[position], f.tokens[position+1]
		isFunction := next.Is("json_each", "json_tree")
		if (token.Is("from") && !f.tokens[position-1].Is("distinct") || token.Is("join")) && !isFunction || token.Is("in") && next != "(" {
			return true
		}
	}
	return false
}

// listStatements returns the statements that write to table.
func (t *trigger) listStatements(table string) (statements []sqlFragment) {
	for _, statement := range t.statements {
		if target := statement.findTarget(); target >= 0 && strings.EqualFold(statement.tokens[target].Name(), table) {
			statements = append(statements, statement)
		}
	}
	return statements
}

// isConditional reports whether t may skip its writes to table for some rows.
func (t *trigger) isConditional(table string) bool {
	return t.header.hasWord("when") ||
		slices.ContainsFunc(t.listStatements(table), func(statement sqlFragment) bool { return statement.hasWord("where") })
}

// isRowLocal reports whether the writes of t to table depend only on the row for which it fires.
func (t *trigger) isRowLocal(table string) bool {
	mayStop := slices.ContainsFunc(t.statements, func(statement sqlFragment) bool { return statement.hasWord("raise") && statement.hasWord("ignore") })
	return !mayStop && !t.header.readsTable() && !slices.ContainsFunc(t.listStatements(table), sqlFragment.readsTable)
}

// buildCopy returns the statement that creates a temporary trigger with only the writes of t to table.
func (t *trigger) buildCopy(name, table string) string {
	return buildTemporaryTrigger(name, t.header.text, t.listStatements(table))
}

// buildTemporary returns the statement that creates t on the temporary table with the name of its own.
func (t *trigger) buildTemporary() string {
	header, previous := t.header.text, sqlscript.Token("")
	for offset, token := range sqlscript.LocateTokens(header) {
		if after, isQualified := strings.CutPrefix(strings.TrimSpace(header[offset+len(token):]), "."); isQualified && previous.Is("on") {
			header = header[:offset] + after
			break
		}
		previous = token
	}
	return buildTemporaryTrigger(t.name, header, t.statements)
}

func buildTemporaryTrigger(name, header string, statements []sqlFragment) string {
	body := joinEach(statements, "", func(_ int, statement sqlFragment) string { return statement.text + "; " })
	return "CREATE TEMP TRIGGER " + quote(name) + " " + header + " BEGIN " + body + "END"
}

func hasKeyword(sql, keyword string) bool {
	return sqlFragment{tokens: slices.Collect(sqlscript.ScanTokens(sql))}.hasWord(keyword)
}
