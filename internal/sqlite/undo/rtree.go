package undo

import (
	"encoding/binary"
	"fmt"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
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
	if index != nil && index.kind == spatialIndex && s.err == nil {
		described.key, described.hasHiddenRowID = []keyColumn{{described.columns[0].name, "BINARY"}}, false
	}
	return described
}

// stageSpatialRows stages the changed rows of an R-tree. Its shadow tables only show which ids may have changed,
// because rows move between nodes, so it reads those ids from both states.
func (r *revert) stageSpatialRows(diff *rowdiff.Diff, index *searchIndex) {
	staged := r.addStage(index.name, index)
	if staged == nil {
		return
	}
	candidates := "temp." + staged.getTemporaryName("candidates")
	r.execute("CREATE TABLE " + candidates + "(id INTEGER PRIMARY KEY)")
	r.listSpatialCandidates(diff, staged, &batch{session: r.session, prefix: "INSERT OR IGNORE INTO " + candidates + " VALUES "})

	query := "SELECT * FROM main." + quote(index.name) + " WHERE " + quote(staged.key[0].name) + " = ?"
	readRow := func(state *pastState, id engine.Value) []engine.Value {
		return append(state.queryRows(query, id), nil)[0]
	}
	for r.err == nil {
		ids := r.queryRows(fmt.Sprint("SELECT id FROM ", candidates, " ORDER BY id LIMIT ", spatialBatchSize))
		if len(ids) == 0 {
			break
		}
		for _, key := range ids {
			if before, after := readRow(r.before, key[0]), readRow(r.after, key[0]); before != nil || after != nil {
				staged.addChange(key, before, after)
			}
		}
		r.collectPastErrors()
		r.execute("DELETE FROM "+candidates+" WHERE id <= ?", ids[len(ids)-1][0])
	}
	r.finishStage(staged)
}

func (r *revert) listSpatialCandidates(diff *rowdiff.Diff, staged *stage, ids *batch) {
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
