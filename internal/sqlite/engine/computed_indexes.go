package engine

import (
	"fmt"
	"io"
	"strconv"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// ComputedIndexesQuery lists the indexes whose content depends on how a library evaluates an expression:
// the partial ones, and those on an expression or a virtual generated column. It ends in a condition on their table t.
const ComputedIndexesQuery = `
	SELECT DISTINCT i.name FROM main.sqlite_schema t, builtin.pragma_index_list(t.name, 'main') i,
		builtin.pragma_index_xinfo(i.name, 'main') k
	WHERE t.type = 'table' AND t.rootpage > 0 AND (i.partial OR k.cid = -2 OR
		k.cid IN (SELECT cid FROM builtin.pragma_table_xinfo(t.name, 'main') WHERE hidden = 2))`

// ListOverfullIndexes finds the partial indexes with surplus entries, which would outlive their rows and return them
// after a DELETE. PRAGMA integrity_check finds only missing entries, and must have passed for each selected table.
func ListOverfullIndexes(
	queryRows func(sql string) ([][]string, error), file io.ReaderAt, pageSize int, isSelected func(table string) bool,
) (names []string, err error) {
	indexes, err := queryRows("SELECT name, tbl_name, rootpage, sql FROM main.sqlite_schema WHERE type = 'index'")
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		name, table, rootPage, definition := index[0], index[1], index[2], index[3]
		condition, isPartial := sqlscript.CutAfterKeyword(definition, "where")
		if !isPartial || !isSelected(table) {
			continue
		}
		// A WHERE clause would let the planner answer from the index that is being checked.
		rowCount, err := queryRows(
			fmt.Sprintf("SELECT count(CASE WHEN (%s) THEN 1 END) FROM main.%s NOT INDEXED", condition, sqlite3.QuoteIdentifier(table)))
		if err != nil {
			return nil, err
		}
		pageNumber, err := strconv.ParseUint(rootPage, 10, 32)
		if err != nil {
			return nil, err
		}
		entryCount, err := countIndexEntries(file, pageSize, uint32(pageNumber))
		if err != nil {
			return nil, err
		}
		if strconv.FormatInt(entryCount, 10) != rowCount[0][0] {
			names = append(names, name)
		}
	}
	return names, nil
}

// countIndexEntries walks an intact b-tree, because SQL cannot read a partial index without its condition.
func countIndexEntries(file io.ReaderAt, pageSize int, pageNumber uint32) (int64, error) {
	data := make([]byte, pageSize)
	if _, err := file.ReadAt(data, int64(pageNumber-1)*int64(pageSize)); err != nil {
		return 0, err
	}
	page, err := btree.ParsePage(pageNumber, data)
	if err != nil {
		return 0, err
	}
	entryCount := int64(page.CountCells())
	for _, child := range btree.ListChildren(pageNumber, data) {
		childCount, err := countIndexEntries(file, pageSize, child)
		if err != nil {
			return 0, err
		}
		entryCount += childCount
	}
	return entryCount, nil
}
