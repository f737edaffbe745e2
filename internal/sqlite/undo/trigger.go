package undo

import (
	"cmp"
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

func (f sqlFragment) writesTo(table string) bool {
	target := f.findTarget()
	return target >= 0 && f.tokens[target].IsName(table)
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
		if statement.writesTo(table) {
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

// readsTable reports whether t may depend on another row than the one for which it fires.
func (t *trigger) readsTable() bool {
	return t.header.readsTable() || slices.ContainsFunc(t.statements, sqlFragment.readsTable)
}

// listNames returns each token of the condition of t, and of its writes to table, without quotes.
func (t *trigger) listNames(table string) []string {
	text, _ := sqlscript.CutAfterKeyword(t.header.text, "when")
	for _, statement := range t.listStatements(table) {
		text += "\n" + statement.text
	}
	return listTokenNames(text)
}

// usesRowID reports whether t may set or read a rowid of the table index.
func (t *trigger) usesRowID(index string) bool {
	for _, statement := range t.statements {
		hasIndex := sqlscript.HasName(statement.text, index)
		for position, token := range statement.tokens {
			isOwn := position >= 2 && statement.tokens[position-1] == "." && statement.tokens[position-2].Is("new", "old")
			if token.IsName("last_insert_rowid") || hasIndex && !isOwn && slices.ContainsFunc([]string{"rowid", "_rowid_", "oid"}, token.IsName) {
				return true
			}
		}
	}
	return false
}

// listInsertions returns the statements that add rows to the virtual table index. A command of FTS5 names it as a column.
func (t *trigger) listInsertions(index string) []sqlFragment {
	return slices.DeleteFunc(t.listStatements(index), func(statement sqlFragment) bool {
		if !statement.tokens[0].Is("insert", "replace") {
			return true
		}
		rest := statement.tokens[statement.findTarget()+1:]
		return rest[0] == "(" && slices.ContainsFunc(rest[:slices.Index(rest, ")")], func(token sqlscript.Token) bool { return token.IsName(index) })
	})
}

// buildInsertions returns the condition and body of a trigger with only the insertions of t into index, redirected to target.
// They read the table of t in main. If rowTable is not empty, those that select the trigger's own row read it from there.
func (t *trigger) buildInsertions(index, target, rowTable string) string {
	redirectReads := func(text string) string {
		if rowTable != "" && selectsNewRow(text) {
			return replaceTableReferences(text, t.table, rowTable)
		}
		return replaceTableReferences(text, t.table, "main."+quote(t.table))
	}
	body := joinEach(t.listInsertions(index), "", func(_ int, statement sqlFragment) string {
		name := locateTokens(statement.text)[statement.findTarget()]
		return statement.text[:name.offset] + quote(target) + redirectReads(statement.text[name.offset+len(name.Token):]) + "; "
	})
	if condition, isConditional := sqlscript.CutAfterKeyword(t.header.text, "when"); isConditional {
		return "WHEN " + redirectReads(condition) + " BEGIN " + body + "END"
	}
	return "BEGIN " + body + "END"
}

// selectsNewRow reports whether text compares a column with the same column of new, as in id = new.id.
// A wrong result only causes a refusal, since the derived entries are compared with the index.
func selectsNewRow(text string) bool {
	tokens := slices.Collect(sqlscript.ScanTokens(text))
	isEquals := func(token sqlscript.Token) bool { return token == "=" || token == "==" || token.Is("is") }
	for position := 0; position+2 < len(tokens); position++ {
		if !tokens[position].IsName("new") || tokens[position+1] != "." {
			continue
		}
		column, rest := tokens[position+2].Name(), tokens[position+3:]
		if position >= 2 && isEquals(tokens[position-1]) && tokens[position-2].IsName(column) ||
			len(rest) >= 2 && isEquals(rest[0]) && (rest[1].IsName(column) || len(rest) >= 4 && rest[2] == "." && rest[3].IsName(column)) {
			return true
		}
	}
	return false
}

// replaceTableReferences returns text with replacement for table after each FROM and JOIN, under the same alias.
func replaceTableReferences(text, table, replacement string) string {
	tokens := locateTokens(text)
	for position := len(tokens) - 1; position > 0; position-- {
		first := position
		if position > 2 && tokens[position-1].Token == "." && tokens[position-2].IsName("main") {
			first -= 2
		}
		if !tokens[position].IsName(table) || !tokens[first-1].Is("from", "join") || first > 1 && tokens[first-2].Is("distinct") {
			continue
		}
		reference := replacement
		if rest := tokens[position+1:]; len(rest) == 0 || rest[0].Token == "," || rest[0].Token == ")" || rest[0].Is("where", "join", "left", "right", "full",
			"inner", "cross", "natural", "on", "using", "group", "having", "window", "order", "limit", "union", "intersect", "except", "indexed", "not") {
			reference += " AS " + quote(table)
		}
		text = text[:tokens[first].offset] + " " + reference + text[tokens[position].offset+len(tokens[position].Token):]
	}
	return text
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
	body := joinEach(t.statements, "", func(_ int, statement sqlFragment) string { return statement.text + "; " })
	return "CREATE TEMP TRIGGER " + quote(t.name) + " " + header + " BEGIN " + cmp.Or(body, "SELECT 1; ") + "END"
}

func hasKeyword(sql, keyword string) bool {
	return sqlFragment{tokens: slices.Collect(sqlscript.ScanTokens(sql))}.hasWord(keyword)
}
