package undo

import (
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// keyMoves finds the reverted commits that may have updated keys of one table, by comparing their changes with their
// row counts. Nothing records which row went where, so the rows that they have moved are one group of links.
type keyMoves struct {
	stage *stage
	// members takes the bounds of a commitlog.KeyRange of the group.
	members batch
	// isRange is set if several commits are reverted, so that another one may have filled a vacated key.
	isRange bool

	// The rest describes the current commit. keys has the rows that it has deleted or inserted.
	counts commitlog.RowCounts
	keys   []int64
	// inPlaceCount is the number of its changed rows that have provably kept their keys.
	inPlaceCount uint64
	// valueHashes has the other columns of the deleted rows, and then those of the inserted ones.
	valueHashes [2][]int64
}

// linkMovedRows compares the reverted commits for the stages whose keys an UPDATE may have changed.
func (r *revert) linkMovedRows(history History, stages []*stage) {
	var keys []*followedKey
	for _, t := range stages {
		p := &followedKey{table: t.name, moves: &keyMoves{stage: t, isRange: r.after.getTxid() > r.before.getTxid()+1, members: batch{
			session: r.session, prefix: "INSERT OR IGNORE INTO " + t.links + " SELECT 'key', 0, k.id FROM (VALUES ",
			suffix: ") v CROSS JOIN " + t.keys + " k ON k." + t.getListedKey() + " BETWEEN v.column1 AND v.column2",
		}}}
		for _, column := range t.key {
			if !t.hasHiddenRowID {
				p.columns = append(p.columns, column.name)
			}
		}
		keys = append(keys, p)
	}
	scan := r.newHistoryScan(history, "values_only")
	defer scan.close()
	scan.compareRange(keys)
	isIncomplete := r.err != nil && isHistoryLost(r.err)
	if isIncomplete {
		r.err = nil
	}
	for _, p := range keys {
		if t := p.moves.stage; (isIncomplete || p.isLost) && t.hasBothHalves() {
			r.execute("INSERT OR IGNORE INTO " + t.links + " SELECT 'key', 0, id FROM " + t.keys + " WHERE operation != 'update'")
		}
		p.moves.members.flush()
	}
}

// mayOccurIn reports whether a commit with row counts may have moved a staged row.
func (m *keyMoves) mayOccurIn(changes commitlog.Changes) bool {
	return findCounts(changes, m.stage.name).Updated > 0 &&
		(m.isRange || m.stage.hasBothHalves() || hasReplacedKeys(findRewrites(changes.Rewrites, m.stage.name)))
}

func hasReplacedKeys(rewrites commitlog.Rewrites) bool {
	return slices.ContainsFunc(rewrites.Ranges, func(keys commitlog.KeyRange) bool { return keys.IsReplaced })
}

func (m *keyMoves) addChange(change rowdiff.Change, rewrites *commitlog.Rewrites) {
	side, row, table := 0, change.Before, change.Table.Before
	switch change.Operation {
	case rowdiff.Update:
		if m.counts.Updated++; !mayBeReplaced(change, rewrites) {
			m.inPlaceCount++
		}
		return
	case rowdiff.Insert:
		side, row, table = 1, change.After, change.Table.After
		m.counts.Inserted++
	case rowdiff.Delete:
		m.counts.Deleted++
	}
	var others []int
	for position := range table.Columns {
		if !slices.ContainsFunc(table.Key, func(key rowdiff.KeyColumn) bool { return key.Column == position }) {
			others = append(others, position)
		}
	}
	if m.keys = append(m.keys, getListedKey(table, row, change.Key)); others != nil {
		m.valueHashes[side] = append(m.valueHashes[side], hashValues(row, others))
	}
}

// isMoved reports whether a commit may have updated keys. An in-place restore has not.
func (m *keyMoves) isMoved(commit loggedCommit) bool {
	logged, rewrites := findCounts(commit.changes, m.stage.name), findRewrites(commit.changes.Rewrites, m.stage.name)
	hasBothHalves := m.counts.Inserted > 0 && m.counts.Deleted > 0
	switch {
	case commit.isRestore:
		return false
	case hasBothHalves && (!commit.changes.HasRowCounts || m.counts.Inserted > logged.Inserted):
		return true
	case logged.Updated <= m.inPlaceCount: // Each update belongs to a row that has kept its key.
		return false
	case hasReplacedKeys(rewrites): // The counts of a replaced key can cancel those of a moved row.
		return true
	case !hasBothHalves:
		return false
	}
	// The counts also agree if as many rows were inserted and deleted again as were moved.
	slices.Sort(m.valueHashes[0])
	return rewrites.IsIncomplete || !commit.changes.ListsRewrites || logged.Inserted != m.counts.Inserted || logged.Deleted != m.counts.Deleted ||
		slices.ContainsFunc(m.valueHashes[1], func(hash int64) bool {
			_, found := slices.BinarySearch(m.valueHashes[0], hash)
			return found
		})
}

func (m *keyMoves) finishCommit(commit loggedCommit) {
	addMembers := func(first, last int64) { m.members.addRow([]engine.Value{newInteger(first), newInteger(last)}) }
	if m.isMoved(commit) {
		for _, key := range m.keys {
			addMembers(key, key)
		}
		// A row that has moved to a vacated key is staged as an update.
		rewrites := commit.findRewrites(m.stage.name)
		if rewrites == nil || rewrites.IsIncomplete {
			rewrites = &commitlog.Rewrites{Ranges: []commitlog.KeyRange{{First: math.MinInt64, Last: math.MaxInt64, IsReplaced: m.counts.Updated > 0}}}
		}
		for _, keys := range rewrites.Ranges {
			if keys.IsReplaced {
				addMembers(keys.First, keys.Last)
			}
		}
	}
	*m = keyMoves{stage: m.stage, members: m.members, isRange: m.isRange}
}
