package undo

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// searchPlan says how a revert keeps each virtual table in line with the rows that it indexes.
type searchPlan struct {
	// stages has the virtual tables whose own staged rows are reverted.
	stages []*stage
	// triggers has the statements that create temporary triggers, each with only the writes to one virtual table.
	triggers []string
	// rebuiltIndexes has the names of the virtual tables that are rebuilt from their content.
	rebuiltIndexes []string
	// refusal is set if a virtual table can be updated in none of these ways.
	refusal error
}

// planSearchIndexes follows the attempts, whose conflicts it depends on.
func (r *revert) planSearchIndexes(live schema, indexes []*searchIndex) (plan searchPlan) {
	for _, index := range indexes {
		var own *stage
		var sources []*stage // the tables whose triggers write to it
		hasUnmaintainedContent := false
		for _, t := range r.stages {
			switch {
			case isSameName(t.name, index.name):
				own = t
				r.countPendingRows(t)
			case index.isWrittenBy(t.name):
				sources = append(sources, t)
			case t.index == nil && t.pending.conflictCount < t.rowCount && index.hasContentFrom(live, t.name):
				hasUnmaintainedContent = true
			}
		}
		isChanged := findSearchIndex(r.changedIndexes, index.name) != nil
		hasOwnRows := index.kind == sqlscript.StoredText || index.kind == sqlscript.SpatialIndex
		switch {
		case len(sources) == 0 && !isChanged && !hasUnmaintainedContent:
		case hasOwnRows && (len(sources) == 0 || r.isFullyReverted(index, own, sources)):
			if own != nil {
				plan.stages = append(plan.stages, own)
			}
		case len(sources) > 0 && !hasUnmaintainedContent && canReplayTriggers(index, sources):
			plan.addTriggers(index, sources)
		case index.isRebuildable(live):
			plan.rebuiltIndexes = append(plan.rebuiltIndexes, index.name)
		default:
			plan.refusal = newSearchIndexError(index, sources)
			if own != nil {
				plan.stages = append(plan.stages, own) // for its conflicts
			}
		}
	}
	return plan
}

// isFullyReverted reports whether the staged rows of index are exactly what the reverted rows of sources have caused.
func (r *revert) isFullyReverted(index *searchIndex, own *stage, sources []*stage) bool {
	past := findSearchIndex(r.pastIndexes, index.name)
	return r.request.Table == "" && !r.request.MergeColumns && past != nil && past.sql == index.sql &&
		slices.EqualFunc(past.writers, index.writers, func(a, b *trigger) bool { return a.sql == b.sql }) &&
		(own == nil || own.pending.conflictCount == 0) &&
		!slices.ContainsFunc(sources, func(t *stage) bool { return t.pending.conflictCount+t.pending.renumberedCount > 0 })
}

// canReplayTriggers reports whether the triggers of sources can follow the revert's writes, in whatever order those come.
func canReplayTriggers(index *searchIndex, sources []*stage) bool {
	for _, t := range sources {
		hasEvent := map[string]bool{}
		for _, writer := range index.writers {
			if isSameName(writer.table, t.name) {
				if hasEvent[writer.event] = true; !writer.isRowLocal(index.name) {
					return false
				}
			}
		}
		if t.pending.Deleted+t.pending.movedCount > 0 && !hasEvent[eventDelete] || t.pending.Inserted+t.pending.movedCount > 0 && !hasEvent[eventInsert] {
			return false
		}
	}
	return index.kind != sqlscript.UnknownStorage
}

func (p *searchPlan) addTriggers(index *searchIndex, sources []*stage) {
	for _, writer := range index.writers {
		if slices.ContainsFunc(sources, func(t *stage) bool { return isSameName(writer.table, t.name) }) {
			p.triggers = append(p.triggers, writer.buildCopy(fmt.Sprint("bilberry trigger ", len(p.triggers)), index.name))
		}
	}
}

func newSearchIndexError(index *searchIndex, sources []*stage) error {
	if len(sources) == 0 {
		return failure.Errorf(failure.Conflict, "the search index %.100q cannot be reverted, because neither it nor a table has the text "+
			"that it should index; use restore-table, or set table to revert another one", index.name)
	}
	return failure.Errorf(failure.Conflict, "the search index %.100q cannot follow this revert of table %.100q, because its triggers "+
		"read other tables, or lack INSERT or DELETE; use restore-table", index.name, sources[0].name)
}

// updateSearchIndexes follows the last attempt, which has written tables.
func (r *revert) updateSearchIndexes(plan searchPlan, tables []*stage) {
	// No attempt has the triggers, because its conflict clause would override those of their statements.
	if len(plan.triggers) > 0 {
		r.execute("ROLLBACK TO " + attemptSavepoint)
		for _, creation := range plan.triggers {
			r.execute(creation)
		}
	} else {
		tables = nil
	}
	for _, t := range slices.Concat(tables, plan.stages) {
		if failures := r.writeStage(t, ""); len(failures) > 0 {
			r.refuse("the database is unchanged, because a row of table %.100q violates a constraint", t.name)
		}
	}
	for _, name := range plan.rebuiltIndexes {
		r.rebuildSearchIndex(name)
	}
}
