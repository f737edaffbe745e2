package undo

import (
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// foreignKeyCheck finds the staged rows that violate one foreign key. It reads only the rows
// whose keys the revert changes, so orphans from before do not count, and neither does the size of a table.
type foreignKeyCheck struct {
	engine.ForeignKey
	// child and parent are the stages of the two tables. One may be nil.
	child, parent *stage
	// childTable describes the child table if there is a parent stage.
	childTable *table
	// references is the temporary table of the child rows that refer to pending rows of parent, if it has any.
	references    string
	hasReferences bool
}

func (s *session) listAllForeignKeys() []engine.ForeignKey {
	if s.err != nil {
		return nil
	}
	keys, err := s.engine.ListForeignKeys(s.timedCtx)
	s.setError(err)
	return keys
}

func (r *revert) listForeignKeyChecks(tables []*stage) (checks []*foreignKeyCheck) {
	for number, key := range r.listAllForeignKeys() {
		check := &foreignKeyCheck{ForeignKey: key, child: findStage(tables, key.Child), references: "temp." + quote(fmt.Sprint("bilberry references ", number))}
		if key.ParentColumns != nil {
			check.parent = findStage(tables, key.Parent)
		}
		if check.parent != nil {
			check.childTable = r.describeTable(key.Child)
		}
		if check.child != nil || check.parent != nil {
			checks = append(checks, check)
		}
	}
	return checks
}

// findMask returns the mask of the staged changes that may affect the live columns with names.
func (t *stage) findMask(names []string) (mask int64) {
	for _, name := range names {
		if index := t.findColumn(name); index >= 0 {
			mask |= getColumnBit(index)
		} else {
			mask = allColumns // It may be generated from any of them.
		}
	}
	return mask
}

// buildParentMatch returns the condition that the child row c refers to the parent row p.
// The prefix + gives it the parent's affinity and collation, as a foreign key has them.
func (c *foreignKeyCheck) buildParentMatch(childPrefix string) string {
	return joinEach(c.ChildColumns, " AND ", func(index int, name string) string {
		return "p." + quote(c.ParentColumns[index]) + " = " + childPrefix + "c." + quote(name)
	})
}

func (c *foreignKeyCheck) buildIsOrphan() string {
	condition := joinEach(c.ChildColumns, " AND ", func(_ int, name string) string { return "c." + quote(name) + " NOTNULL" })
	if c.ParentColumns == nil {
		return condition
	}
	return condition + " AND NOT EXISTS (SELECT 1 FROM main." + quote(c.Parent) + " p WHERE " + c.buildParentMatch("+") + ")"
}

// recordReferences precedes the writes of an attempt. It lists the children of the parents that those delete or give another key.
func (r *revert) recordReferences(checks []*foreignKeyCheck) {
	for _, c := range checks {
		if c.hasReferences = false; c.parent == nil || r.err != nil {
			continue
		}
		mask := c.parent.findMask(c.ParentColumns)
		if c.parent.pending.Deleted == 0 && (c.parent.pending.Updated == 0 || c.parent.updatedMask&mask == 0) {
			continue
		}
		c.hasReferences = true
		keys, parent, child := c.parent.keys+" k", c.parent.getLiveName()+" p", "main."+quote(c.Child)+" c"
		selection := "SELECT k.id, " + joinEach(c.childTable.key, ", ", func(_ int, column keyColumn) string { return "c." + quote(column.name) })
		condition := fmt.Sprint(" WHERE k.reason ISNULL AND k.operation != 'delete' AND k.mask & ", mask)
		query := selection + " FROM " + keys + " CROSS JOIN " + parent + " ON " + buildKeyMatch("p", c.parent.key, "k.k") +
			" CROSS JOIN " + child + " ON " + c.buildParentMatch("") + condition
		if c.convertsToText() || !r.searchesChildIndex(query) {
			query = selection + " FROM " + child + " CROSS JOIN " + parent + " ON " + c.buildParentMatch("+") +
				" CROSS JOIN " + keys + " ON " + c.parent.buildStagedMatch("p") + condition
		}
		r.execute("CREATE TABLE " + c.references + "(id, " + joinNames("", listNumberedNames("k", len(c.childTable.key))) + ")")
		r.execute("INSERT INTO " + c.references + " " + query)
	}
}

// convertsToText reports whether a number in the child may refer to a text, which an index of the child does not find.
func (c *foreignKeyCheck) convertsToText() bool {
	isText := func(t *table, name string, otherwise bool) bool {
		index := t.findColumn(name)
		if index < 0 {
			return otherwise
		}
		declared := t.columns[index].declaredType
		return !strings.Contains(declared, "INT") && slices.ContainsFunc([]string{"CHAR", "CLOB", "TEXT"}, func(word string) bool {
			return strings.Contains(declared, word)
		})
	}
	for index, name := range c.ChildColumns {
		if isText(c.parent.live, c.ParentColumns[index], true) && !isText(c.childTable, name, false) {
			return true
		}
	}
	return false
}

// searchesChildIndex reports whether query finds the rows of c by an existing index. If not, one scan of c is cheaper.
func (r *revert) searchesChildIndex(query string) (isIndexed bool) {
	r.visitRows("EXPLAIN QUERY PLAN "+query, func(row []engine.Value) {
		step := string(row[len(row)-1].Bytes)
		isIndexed = isIndexed || strings.HasPrefix(step, "SEARCH c ") && !strings.Contains(step, " AUTOMATIC ")
	})
	return isIndexed
}

// findForeignKeyFailures follows the writes of an attempt.
func (r *revert) findForeignKeyFailures(checks []*foreignKeyCheck) (failures []rowFailure) {
	assignment := setReason(adminapi.ConflictForeignKey)
	for _, c := range checks {
		child := " CROSS JOIN main." + quote(c.Child) + " c ON "
		if c.hasReferences {
			failures = append(failures, r.findFailure(c.parent, assignment,
				"SELECT r.id FROM "+c.references+" r"+child+buildKeyMatch("c", c.childTable.key, "r.k")+" WHERE "+c.buildIsOrphan())...)
		}
		if failures = append(failures, r.findAdoptingParents(c)...); c.child == nil {
			continue
		}
		restored := "SELECT k.id FROM " + c.child.keys + " k" + child + c.child.buildLiveMatch("c") + " WHERE k.reason ISNULL AND k.operation != 'insert' AND "
		if mask := c.child.findMask(c.ChildColumns); c.child.pending.Inserted > 0 || c.child.updatedMask&mask != 0 {
			failures = append(failures, r.findFailure(c.child, assignment, fmt.Sprint(restored, "k.mask & ", mask, " AND (",
				c.buildIsOrphan(), " OR ", c.buildHasOtherParent(), " OR ", r.buildHasReplacedParent(c), ")"))...)
		}
		// A child that took the key of a deleted one is staged as its update, and its equal reference may mean another parent.
		if references := findFollowedKey(r.keys, childSide, c.ForeignKey); references != nil && c.child.pending.Updated > 0 && len(failures) == 0 {
			failures = r.findFailure(c.child, assignment, restored+"("+joinNames("+c.", c.ChildColumns)+") IN ("+references.selectKeys()+
				" WHERE former_hash NOTNULL AND latest_hash NOTNULL) AND "+r.buildHasReplacedParent(c))
		}
	}
	return failures
}

// buildHasOtherParent returns the condition that the child row c refers to the former key of a skipped parent, which
// another row has taken. A deleted parent counts as the same row if the commits replaced it, or if it has returned as it was.
func (c *foreignKeyCheck) buildHasOtherParent() string {
	t := c.parent
	if t == nil || t.pending.conflictCount == 0 || slices.ContainsFunc(c.ParentColumns, func(name string) bool { return t.findColumn(name) < 0 }) {
		return "0"
	}
	hasFormerKey := joinEach(c.ParentColumns, " AND ", func(_ int, name string) string {
		return fmt.Sprintf("p.%s = +i.b%d", quote(name), t.findColumn(name))
	})
	var hasFormerValues []string
	for index, column := range t.columns {
		hasFormerValues = append(hasFormerValues, buildSameValue("p."+quote(column.name), fmt.Sprint("i.b", index)))
	}
	key := joinEach(t.key, ", ", func(_ int, column keyColumn) string {
		return "+p." + quote(column.name) + " COLLATE " + column.collation
	})
	otherParents := fmt.Sprint("SELECT ", key, " FROM ", t.keys, " k CROSS JOIN ", t.images, " i ON i.id = k.id CROSS JOIN ", t.getLiveName(),
		" p ON ", hasFormerKey, " WHERE k.reason NOTNULL AND k.mask & ", t.findMask(c.ParentColumns), " AND NOT CASE k.operation",
		" WHEN 'delete' THEN ", t.buildIsReplaced("k"), " OR ", buildConjunction(hasFormerValues), " ELSE ", buildKeyMatch("p", t.key, "k.k"), " END")
	return "EXISTS (SELECT 1 FROM " + t.getLiveName() + " p WHERE " + c.buildParentMatch("+") + " AND (" + key + ") IN (" + otherParents + "))"
}
