package undo

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// An attempt writes every row without a known conflict. If a row fails, the attempt is rolled back, the row is marked,
// and another attempt follows, since the row that stays may be in the way of others. The limit applies to all rows
// that the attempts write together, and so to the time under the write lock.
const (
	minAttemptCount   = 8
	maxAttemptCount   = 1000
	maxAttemptedRows  = 2_000_000
	attemptSavepoint  = "attempt"
	ignoresViolations = " OR IGNORE"
)

func computeAttemptLimit(rowCount int64) int64 {
	return min(max(maxAttemptedRows/max(rowCount, 1), minAttemptCount), maxAttemptCount)
}

// applyStages writes the rows, in a write transaction.
func (r *revert) applyStages() adminapi.RevertReport {
	live := r.readSchema("main")
	liveIndexes := live.listSearchIndexes()
	var tables []*stage
	for _, t := range r.stages {
		r.describeLiveTable(t, live, liveIndexes)
		if r.err != nil {
			return adminapi.RevertReport{}
		}
		if r.markChangedRows(t); t.index == nil {
			tables = append(tables, t)
		}
	}
	isSettled := r.runAttempts(tables)
	plan := r.planSearchIndexes(live, liveIndexes)
	report := r.buildReport(slices.Concat(tables, plan.stages))
	switch {
	case r.hasTooManyConflicts(report):
		return report
	case !isSettled:
		r.refuse("the database is unchanged, because each skipped row makes another one violate a constraint; "+
			"resolve the first conflict by hand, or use restore-table: %s", describeConflicts(report))
	default:
		r.updateSearchIndexes(plan, live, tables)
		for name, sequence := range r.sequences {
			if object := live.findObject(name, kindTable); object != nil && hasKeyword(object.sql, "autoincrement") {
				r.raiseSequence(object.name, sequence)
			}
		}
	}
	return report
}

func (r *revert) describeLiveTable(t *stage, live schema, liveIndexes []*searchIndex) {
	object, index := live.findObject(t.name, kindTable), findSearchIndex(liveIndexes, t.name)
	switch {
	case object == nil:
		r.refuseTable(t, "it has been dropped or renamed")
	case (index == nil) != (t.index == nil) || index != nil && index.sql != t.index.sql:
		r.refuseTable(t, "it has been redefined")
	default:
		if t.live = r.describeRows(t.name, index); r.err == nil {
			if reason := t.explainIncompatibility(t.live); reason != "" {
				r.refuseTable(t, reason)
			}
		}
	}
}

func (r *revert) refuseTable(t *stage, reason string) {
	r.refuse("the rows of table %.100q cannot be reverted, because %s; use restore-table with new_name, or set table to revert another one",
		t.name, reason)
}

// runAttempts leaves the rows of the last attempt written, inside attemptSavepoint. It returns false at the limit.
func (r *revert) runAttempts(tables []*stage) (isSettled bool) {
	var rowCount int64
	for _, t := range tables {
		rowCount += t.rowCount
	}
	checks := r.listForeignKeyChecks(tables)
	for range computeAttemptLimit(rowCount) {
		for _, t := range tables {
			if t.primaryKey != nil {
				r.assignRowIDs(t)
			}
			r.countPendingRows(t)
		}
		r.execute("SAVEPOINT " + attemptSavepoint)
		r.recordReferences(checks)
		var failures []rowFailure
		for _, t := range tables {
			failures = append(failures, r.writeStage(t, ignoresViolations)...)
		}
		if len(failures) == 0 {
			failures = r.findForeignKeyFailures(checks)
		}
		if len(failures) == 0 || r.err != nil {
			return true
		}
		r.execute("ROLLBACK TO " + attemptSavepoint)
		r.execute("RELEASE " + attemptSavepoint)
		for _, failed := range failures {
			r.markFailure(failed)
		}
	}
	return false
}

// selectPending returns the FROM clause of the rows of t without a conflict, as k and i, with the join of
// their live rows as t if withLive is set. condition restricts them further.
func (t *stage) selectPending(withLive bool, condition string) string {
	tables := " FROM " + t.keys + " k CROSS JOIN " + t.images + " i ON i.id = k.id"
	if withLive {
		tables += " CROSS JOIN " + t.getLiveName() + " t ON " + t.buildLiveMatch("t")
	}
	return tables + " WHERE k.reason ISNULL AND " + condition
}

func (t *stage) getLiveName() string { return "main." + quote(t.name) }

// buildLiveMatch returns the condition that the live row alias is the one that the revert has written for k, or will write.
func (t *stage) buildLiveMatch(alias string) string {
	if t.primaryKey != nil {
		return alias + "." + quote(t.key[0].name) + " = coalesce(k.new_rowid, k.k0)"
	}
	return buildKeyMatch(alias, t.key, "k.k")
}

// buildRevertedValue returns the expression for a column of the live row t after the revert of an update.
func (t *stage) buildRevertedValue(name string) string {
	index := t.findColumn(name)
	if index < 0 || t.updatedMask&getColumnBit(index) == 0 {
		return "t." + quote(name)
	}
	return fmt.Sprintf("CASE WHEN k.mask & %d THEN i.b%d ELSE t.%s END", getColumnBit(index), index, quote(name))
}

// writeStage deletes, updates and inserts the pending rows of t, in the order in which they cannot collide.
// With ignoresViolations as conflictClause, it returns the rows that violate a constraint.
func (r *revert) writeStage(t *stage, conflictClause string) (failures []rowFailure) {
	liveNames, moved := t.live.listWrittenNames(), "temp."+t.getTemporaryName("moved")
	if t.pending.movedCount > 0 {
		r.execute("CREATE TABLE " + moved + "(" + joinNames("", listNumberedNames("c", len(liveNames))) + ")")
		r.execute("INSERT INTO " + moved + " SELECT " + joinEach(liveNames, ", ", func(_ int, name string) string {
			return t.buildRevertedValue(name)
		}) + t.selectPending(true, "k.is_moved"))
	}
	if t.pending.Deleted+t.pending.movedCount > 0 {
		r.execute("DELETE FROM " + t.getLiveName() + " AS t WHERE " + t.buildMembership("(k.operation = 'insert' OR k.is_moved)"))
	}
	if failures = r.updateInPlace(t, conflictClause); len(failures) > 0 {
		return failures // An insertion could collide with such a row, which the next attempt deletes first.
	}
	var insertedCount int64
	insert := "INSERT" + conflictClause + " INTO " + t.getLiveName()
	if t.pending.movedCount > 0 {
		insertedCount += r.execute(insert + "(" + joinNames("", liveNames) + ") SELECT * FROM " + moved)
	}
	if t.pending.Inserted > 0 {
		values := joinNames("i.", listNumberedNames("b", len(t.columns)))
		if t.hasHiddenRowID {
			values = "coalesce(k.new_rowid, k.k0), " + values
		}
		insertedCount += r.execute(insert + "(" + joinNames("", t.listWrittenNames()) + ") SELECT " + values + t.selectPending(false, "k.operation = 'delete'"))
	}
	if insertedCount == t.pending.movedCount+t.pending.Inserted {
		return nil
	}
	return r.requireFailure(t, setReason(adminapi.ConflictConstraint), "SELECT k.id"+t.selectPending(false,
		"(k.operation = 'delete' OR k.is_moved) AND NOT EXISTS (SELECT 1 FROM "+t.getLiveName()+" t WHERE "+t.buildLiveMatch("t")+")"))
}

// updateInPlace returns the rows that collide with others, as in a swap of unique values, or that violate a constraint.
func (r *revert) updateInPlace(t *stage, conflictClause string) []rowFailure {
	const isInPlace = "k.operation = 'update' AND k.is_moved ISNULL"
	expectedCount := t.pending.Updated - t.pending.movedCount
	if expectedCount == 0 {
		return nil
	}
	var names, isReverted []string
	for index, column := range t.columns {
		if t.updatedMask&getColumnBit(index) != 0 {
			names = append(names, column.name)
			isReverted = append(isReverted, buildSameValue("t."+quote(column.name), t.buildRevertedValue(column.name)))
		}
	}
	values := joinEach(names, ", ", func(_ int, name string) string { return t.buildRevertedValue(name) })
	assignment := "(" + joinNames("", names) + ") = (SELECT " + values + t.selectPending(false, isInPlace+" AND "+t.buildStagedMatch("t")) + ")"
	if r.execute("UPDATE"+conflictClause+" "+t.getLiveName()+" AS t SET "+assignment+" WHERE "+t.buildMembership(isInPlace)) == expectedCount {
		return nil
	}
	return r.requireFailure(t, "is_moved = 1", "SELECT k.id"+t.selectPending(true, isInPlace+" AND NOT "+buildConjunction(isReverted)))
}

// buildStagedMatch is the condition of buildKeyMatch in the form that finds k by its index.
func (t *stage) buildStagedMatch(alias string) string {
	return joinEach(t.key, " AND ", func(index int, column keyColumn) string {
		return fmt.Sprintf("k.k%d = +%s.%s", index, alias, quote(column.name))
	})
}

// buildMembership returns the condition that the live row t is a pending row k with condition. Unlike
// a join, it makes SQLite read the staged rows first, however large the live table is.
func (t *stage) buildMembership(condition string) string {
	liveKey := joinEach(t.key, ", ", func(_ int, column keyColumn) string { return "t." + quote(column.name) })
	return "(" + liveKey + ") IN (SELECT " + joinEach(t.key, ", ", func(index int, column keyColumn) string {
		return fmt.Sprintf("+k.k%d COLLATE %s", index, column.collation)
	}) +
		" FROM " + t.keys + " k WHERE k.reason ISNULL AND " + condition + ")"
}
