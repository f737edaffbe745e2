package undo

import (
	"slices"

	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// A table that is restored under a new name has no foreign key or trigger that reaches another table.

// renameStagedTable gives the staged table the target's name, and returns it with its indexes and remaining triggers.
func (r *tableRestore) renameStagedTable() schema {
	var otherNames []string
	for _, object := range r.past.schema {
		if (object.kind == kindTable || object.kind == kindView) && object.name != r.source.name {
			otherNames = append(otherNames, object.name)
		}
	}
	for _, object := range r.past.schema.listAttached(kindTrigger, r.source.name) {
		_, _, text := sqlscript.CutName(object.sql)
		if !sqlscript.HasName(text, otherNames...) && r.listBrokenTriggers(restorePlan{}, schema{object}) == nil {
			r.execute(parseTrigger(object).buildTemporary())
		}
	}
	r.execute("ALTER TABLE temp." + quote(r.source.name) + " RENAME TO " + quote(r.target))
	r.copies[r.source.name].stagedName = r.target
	renamed := r.readSchema("temp")
	for _, object := range renamed.listAttached(kindTrigger, r.target) {
		r.execute("DROP TRIGGER temp." + quote(object.name))
	}
	return renamed
}

// removeForeignKeys returns the definition of a table without its foreign keys to other tables.
func (o schemaObject) removeForeignKeys() string {
	sql := o.sql
	if sqlscript.ParseVirtualTable(sql) != nil {
		return sql
	}
	for tokens, position := locateTokens(sql), 0; position+1 < len(tokens); position++ {
		if tokens[position].Is("references") && !tokens[position+1].IsName(o.name) {
			start, end := findForeignKeyStart(tokens, position), findForeignKeyEnd(tokens, position)
			// A table constraint takes its comma along, unless another one follows without a comma.
			if tokens[start-1].Token == "," && (tokens[end].Token == "," || tokens[end].Token == ")") {
				start--
			}
			sql = sql[:tokens[start].offset] + sql[tokens[end].offset:]
			tokens, position = locateTokens(sql), start-1
		}
	}
	return sql
}

// findForeignKeyStart returns the first token of the constraint whose keyword REFERENCES is at position.
func findForeignKeyStart(tokens []locatedToken, position int) int {
	if tokens[position-1].Token == ")" {
		opening := position - 1
		for tokens[opening].Token != "(" {
			opening--
		}
		if tokens[opening-2].Is("foreign") {
			position = opening - 2
		}
	}
	if tokens[position-2].Is("constraint") {
		position -= 2
	}
	return position
}

// findForeignKeyEnd returns the token that follows that constraint.
func findForeignKeyEnd(tokens []locatedToken, position int) int {
	if position += 2; tokens[position].Token == "(" {
		position += 1 + slices.IndexFunc(tokens[position:], func(token locatedToken) bool { return token.Token == ")" })
	}
	for {
		switch token := tokens[position]; {
		case token.Is("on") && tokens[position+2].Is("set", "no"):
			position += 4
		case token.Is("on"):
			position += 3
		case token.Is("match", "initially"), token.Is("not") && tokens[position+1].Is("deferrable"):
			position += 2
		case token.Is("deferrable"):
			position++
		default:
			return position
		}
	}
}
