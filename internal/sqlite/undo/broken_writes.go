package undo

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// SQLite resolves the names in a trigger, and the parent key of a foreign key, only when it compiles a write.
// The staged table hides the live one of its name from temporary triggers, so they show what a restore would break.

// listDependentTriggers returns the live triggers of other tables that name the target, directly or through views.
func (r *tableRestore) listDependentTriggers(live schema) schema {
	return slices.DeleteFunc(slices.Clone(live), func(object schemaObject) bool {
		return object.kind != kindTrigger || isSameName(object.table, r.target) || !live.dependsOn(object, r.target)
	})
}

// dependsOn reports whether object may name table, directly or through views.
func (s schema) dependsOn(object schemaObject, table string) bool {
	return slices.Contains(s.expandViews(listTokenNames(object.sql)), chain.FoldName(table))
}

// listBrokenTriggers returns the names of those triggers that fail their writes. It ignores their writes to the indexes of plan.
func (r *tableRestore) listBrokenTriggers(plan restorePlan, triggers schema) (names []string) {
	views := slices.DeleteFunc(slices.Clone(plan.live), func(object schemaObject) bool {
		return object.kind != kindView || !plan.live.dependsOn(object, r.target)
	})
	for _, object := range triggers {
		parsed, isCompiled := parseTrigger(object), false
		for _, index := range plan.copiedIndexes {
			parsed.statements = slices.DeleteFunc(parsed.statements, func(statement sqlFragment) bool { return statement.writesTo(index.name) })
		}
		r.tryStatements(func() bool {
			for _, view := range views {
				r.execute(view.qualify("temp"))
			}
			r.execute(parsed.buildTemporary())
			r.execute("EXPLAIN " + r.buildFiringStatement(parsed))
			isCompiled = r.err == nil
			return false
		})
		if !isCompiled {
			names = append(names, object.name)
		}
	}
	return names
}

func (s *session) buildFiringStatement(t *trigger) string {
	switch t.event {
	case eventInsert:
		return "INSERT INTO " + quote(t.table) + " DEFAULT VALUES"
	case eventDelete:
		return "DELETE FROM " + quote(t.table)
	}
	return "UPDATE " + quote(t.table) + " SET " + joinEach(s.queryRows("SELECT name FROM builtin.pragma_table_info(?)", newText(t.table)), ", ",
		func(_ int, row []engine.Value) string { return quote(string(row[0].Bytes)) + " = NULL" })
}

// recordBrokenWrites precedes the staging. What is broken already does not count against the restore.
func (r *tableRestore) recordBrokenWrites(live schema) {
	if r.sourceIndex == nil && !r.isRenamed() {
		r.brokenTriggers = r.listBrokenTriggers(restorePlan{live: live}, r.listDependentTriggers(live))
	}
}

// checkBrokenWrites refuses a restore after which writes would fail.
func (r *tableRestore) checkBrokenWrites(plan restorePlan, attached schema) {
	if r.sourceIndex != nil || r.isRenamed() {
		return
	}
	others := slices.DeleteFunc(r.listDependentTriggers(plan.live), func(object schemaObject) bool { return slices.Contains(r.brokenTriggers, object.name) })
	r.report.BrokenTriggers = r.listBrokenTriggers(plan, slices.Concat(attached.listAttached(kindTrigger, r.target), others))
	if broken := r.report.BrokenTriggers; len(broken) > 0 && !r.request.AllowOrphans {
		r.refuse("the database is unchanged, because %d triggers, first %.100q, would refer to a missing table or column and fail their writes; "+
			"restore that table or drop them first, set new_name, or set allow_orphans", len(broken), broken[0])
	}
	for _, key := range r.listForeignKeys(r.target, true) {
		r.checkParentKey(plan, key)
	}
}

// checkParentKey refuses a foreign key that would lose its parent key, without which SQLite fails the writes to both tables.
func (r *tableRestore) checkParentKey(plan restorePlan, key engine.ForeignKey) {
	// The child's own state shows whether the foreign key has worked.
	database, state, isMissing := "main", r.past.session, plan.live.findObject(key.Parent, kindTable) == nil
	if isSameName(key.Parent, r.target) {
		if database, isMissing = "temp", false; key.Child != key.Parent {
			state = r.session
		}
	}
	if r.hasParentKey(database, key) || isMissing && r.request.AllowOrphans {
		return
	}
	hasWorked := slices.ContainsFunc(state.listAllForeignKeys(), func(former engine.ForeignKey) bool {
		return former.Child == key.Child && former.Parent == key.Parent && slices.Equal(former.ChildColumns, key.ChildColumns) && state.hasParentKey("main", former)
	})
	switch r.setError(state.err); {
	case hasWorked && isMissing:
		r.refuse("the database is unchanged, because table %.100q refers to the missing table %.100q, so writes to it would fail; "+
			"restore its parents first, or set allow_orphans", key.Child, key.Parent)
	case hasWorked:
		r.refuse("the database is unchanged, because table %.100q would lack the unique key to which table %.100q refers, so writes to both would fail; "+
			"remove that foreign key or create its index first, or set new_name", key.Parent, key.Child)
	}
}

// hasParentKey reports whether the parent columns of key are the primary key, or those of a unique index, in database.
func (s *session) hasParentKey(database string, key engine.ForeignKey) bool {
	indexes := map[string][]string{}
	s.visitRows(`SELECT '', name FROM builtin.pragma_table_info(?1, ?2) WHERE pk UNION ALL SELECT 'index ' || i.name, c.name
		FROM builtin.pragma_index_list(?1, ?2) i, builtin.pragma_index_info(i.name, ?2) c WHERE i."unique" AND NOT i.partial`, func(row []engine.Value) {
		indexes[string(row[0].Bytes)] = append(indexes[string(row[0].Bytes)], string(row[1].Bytes))
	}, newText(key.Parent), newText(database))
	for _, columns := range indexes {
		if len(columns) == len(key.ParentColumns) && !slices.ContainsFunc(columns, func(name string) bool {
			return !slices.ContainsFunc(key.ParentColumns, func(other string) bool { return isSameName(name, other) })
		}) {
			return true
		}
	}
	return false
}

func listTokenNames(sql string) (names []string) {
	for token := range sqlscript.ScanTokens(sql) {
		names = append(names, token.Unquote())
	}
	return names
}
