package undo

import (
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// A diff shows a REPLACE, or an update of a key, as a deletion and an insertion. To skip only one of them would lose
// or duplicate the row. The table of links puts the staged rows that may be one row into a group, which has one outcome.

// maxSpreadRoundCount bounds the rounds in which a conflict passes from group to group. After it, all groups have it.
const maxSpreadRoundCount = 8

func (t *stage) hasBothHalves() bool { return t.hasDeletions && t.hasInsertions }

// linkStagedRows fills the table of links of each stage that needs one.
func (r *revert) linkStagedRows(history History) {
	var keyedStages []*stage
	for _, t := range r.stages {
		mayMoveRows := t.hasBothHalves() || t.rowCount > 1 && t.updatedMask != 0
		if r.err != nil || t.index != nil || !mayMoveRows {
			continue
		}
		t.links = "temp." + t.getTemporaryName("links")
		r.execute("CREATE TABLE " + t.links + "(rule, link, id, PRIMARY KEY (rule, link, id)) WITHOUT ROWID")
		if t.hasBothHalves() {
			r.linkByUniqueValues(t)
		}
		keyedStages = append(keyedStages, t)
	}
	if r.err == nil && len(keyedStages) > 0 {
		r.linkMovedRows(history, keyedStages)
	}
}

// linkByUniqueValues links each deleted row with the inserted one that has replaced it in a unique index.
func (r *revert) linkByUniqueValues(t *stage) {
	var names []string
	indexes := map[string][]keyColumn{}
	r.after.visitRows(`SELECT i.name, c.name, upper(c.coll) FROM builtin.pragma_index_list(?, 'main') i, builtin.pragma_index_xinfo(i.name, 'main') c
		WHERE i."unique" AND i.origin != 'pk' AND c.key`, func(row []engine.Value) {
		name := string(row[0].Bytes)
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
		// An expression or a generated column is not staged, so it may be equal in any two rows.
		if row[1].Type != engine.Null && t.findColumn(string(row[1].Bytes)) >= 0 {
			indexes[name] = append(indexes[name], keyColumn{string(row[1].Bytes), string(row[2].Bytes)})
		}
	}, newText(t.name))
	r.collectPastErrors()
	for _, name := range names {
		r.linkByValues(t, "index "+name, indexes[name])
	}
}

// linkByValues makes a group of the deletions and insertions that are equal in columns, if it has both.
func (r *revert) linkByValues(t *stage, rule string, columns []keyColumn) {
	values, conditions := []string{"NULL"}, []string{"k.operation != 'update'"}
	for _, column := range columns {
		value := fmt.Sprintf("iif(k.operation = 'delete', i.b%d, i.a%[1]d)", t.findColumn(column.name))
		values, conditions = append(values, value+" COLLATE "+quote(column.collation)), append(conditions, value+" NOTNULL")
	}
	r.execute("INSERT INTO "+t.links+" SELECT ?, link, id FROM (SELECT k.id, min(k.id) OVER equal AS link, min(k.operation) OVER equal != "+
		"max(k.operation) OVER equal AS hasBoth"+t.selectPending(false, buildConjunction(conditions))+
		" WINDOW equal AS (PARTITION BY "+strings.Join(values, ", ")+")) WHERE hasBoth", newText(rule))
}

// spreadConflicts gives the conflict of each row of t to those that may be the same row.
func (r *revert) spreadConflicts(t *stage) {
	for round := 0; ; round++ {
		if t.primaryKey != nil {
			r.markReplacedRows(t)
		}
		if t.links == "" {
			return
		}
		isLinked := "l.rule = g.rule AND l.link = g.link"
		groups := "SELECT rule, link, reason, later_txid, min(id) FROM " + t.links + " CROSS JOIN " + t.keys + " USING (id) WHERE reason NOTNULL GROUP BY rule, link"
		if round >= maxSpreadRoundCount {
			isLinked, groups = "1", groups+" LIMIT 1"
		}
		if r.execute("UPDATE "+t.keys+" AS marked SET reason = found.reason, later_txid = found.later_txid FROM (SELECT l.id, g.reason, g.later_txid FROM ("+
			groups+") g CROSS JOIN "+t.links+" l ON "+isLinked+" LIMIT -1) found WHERE marked.id = found.id AND marked.reason ISNULL") == 0 {
			return
		}
	}
}
