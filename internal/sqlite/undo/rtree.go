package undo

import (
	"encoding/binary"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// The layout of a node of an R-tree: a header with the number of cells, and cells of an id and its coordinates.
const (
	nodeHeaderBytes     = 4
	nodeIDBytes         = 8
	nodeCoordinateBytes = 4
	// spatialBatchSize is the number of ids that are read from the past states at once.
	spatialBatchSize = 500
)

// describeRows is describeTable for a table that is index, unless that is nil. The key of an R-tree is its first column.
func (s *session) describeRows(name string, index *searchIndex) *table {
	described := s.describeTable(name)
	if index != nil && index.kind == sqlscript.SpatialIndex && s.err == nil {
		described.key, described.hasHiddenRowID = []keyColumn{{described.columns[0].name, "BINARY"}}, false
	}
	return described
}

// The shadow tables of an R-tree only show which ids may have changed, because rows move between
// nodes, and a node does not say whether it is a leaf. SQLite then reads those ids from both states.

func (t *stage) isSpatial() bool { return t.index != nil && t.index.kind == sqlscript.SpatialIndex }

func (t *stage) getCandidateTable() string { return "temp." + t.getTemporaryName("candidates") }

func (r *revert) stageSpatialRows(diff *rowdiff.Diff, index *searchIndex) {
	staged := r.addStage(index.name, index)
	if staged == nil {
		return
	}
	r.execute("CREATE TABLE " + staged.getCandidateTable() + "(id INTEGER PRIMARY KEY)")
	r.addSpatialCandidates(diff, staged, "")
	r.visitSpatialCandidates(staged, r.before, r.after, staged.addChange)
	r.finishStage(staged)
}

// markLaterSpatialChanges is markLaterChanges for an R-tree.
func (h *historyScan) markLaterSpatialChanges(t *stage, diff *rowdiff.Diff, next chain.PageSource) {
	h.addSpatialCandidates(diff, t, " WHERE column1 IN (SELECT k0 FROM "+t.keys+")")
	if h.queryInteger("SELECT EXISTS (SELECT 1 FROM "+t.getCandidateTable()+")") == 0 {
		return
	}
	before, after := openPastState(h.ctx, h.current, h.options), openPastState(h.ctx, next, h.options)
	defer before.close()
	defer after.close()
	h.visitSpatialCandidates(t, before, after, func(key, beforeRow, afterRow []engine.Value) {
		if !slices.EqualFunc(beforeRow, afterRow, rowdiff.AreValuesEqual) {
			t.laterKeys.addRow([]engine.Value{newInteger(int64(next.Position().Txid)), newInteger(allColumns), key[0]})
		}
	})
}

// visitSpatialCandidates empties the table of candidates, and passes the rows that have their ids to visit.
func (r *revert) visitSpatialCandidates(t *stage, before, after *pastState, visit func(key, before, after []engine.Value)) {
	query := "SELECT * FROM main." + quote(t.name) + " WHERE " + quote(t.key[0].name) + " = ?"
	readRow := func(state *pastState, id engine.Value) []engine.Value {
		defer func() { r.setError(state.err) }()
		return append(state.queryRows(query, id), nil)[0]
	}
	for {
		ids := r.queryRows(fmt.Sprint("SELECT id FROM ", t.getCandidateTable(), " ORDER BY id LIMIT ", spatialBatchSize))
		if len(ids) == 0 || r.err != nil {
			return
		}
		for _, key := range ids {
			if beforeRow, afterRow := readRow(before, key[0]), readRow(after, key[0]); beforeRow != nil || afterRow != nil {
				visit(key, beforeRow, afterRow)
			}
		}
		r.execute("DELETE FROM "+t.getCandidateTable()+" WHERE id <= ?", ids[len(ids)-1][0])
	}
}

// addSpatialCandidates adds the ids that may differ in diff and pass filter, a WHERE clause on column1.
func (r *revert) addSpatialCandidates(diff *rowdiff.Diff, staged *stage, filter string) {
	ids := batch{session: r.session, prefix: "INSERT OR IGNORE INTO " + staged.getCandidateTable() + " SELECT * FROM (VALUES ", suffix: ")" + filter}
	var nodes, rowIDs *rowdiff.TablePair
	for _, pair := range diff.ListTables() {
		if isSameName(pair.Name, staged.name+"_node") {
			nodes = pair
		} else if isSameName(pair.Name, staged.name+"_rowid") {
			rowIDs = pair
		}
	}
	if nodes == nil || rowIDs == nil {
		r.refuse("the R-tree %.100q lacks a shadow table", staged.name)
		return
	}
	r.visitChanges(diff, rowIDs, func(change rowdiff.Change) { ids.addRow(change.Key) })
	// The table of rowids has the id, the node and the auxiliary columns.
	coordinateCount := len(staged.columns) + 1 - len(rowIDs.GetLatest().Columns)
	r.visitChanges(diff, nodes, func(change rowdiff.Change) {
		counts := map[string]int{}
		for weight, row := range map[int][]engine.Value{-1: change.Before, 1: change.After} {
			for _, cell := range splitNode(row, nodeIDBytes+coordinateCount*nodeCoordinateBytes) {
				counts[cell] += weight
			}
		}
		for cell, count := range counts {
			if count != 0 {
				ids.addRow([]engine.Value{newInteger(int64(binary.BigEndian.Uint64([]byte(cell))))})
			}
		}
	})
	ids.flush()
}

// splitNode returns the cells of a row of the table of nodes, which may be nil.
func splitNode(row []engine.Value, cellBytes int) (cells []string) {
	if len(row) < 2 || len(row[1].Bytes) < nodeHeaderBytes {
		return nil
	}
	count, content := int(binary.BigEndian.Uint16(row[1].Bytes[2:])), string(row[1].Bytes[nodeHeaderBytes:])
	for ; len(cells) < count && len(content) >= cellBytes; content = content[cellBytes:] {
		cells = append(cells, content[:cellBytes])
	}
	return cells
}
