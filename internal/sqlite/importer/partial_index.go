package importer

import (
	"encoding/binary"
	"fmt"
	"io"
	"strconv"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// The layout of an index b-tree page (https://sqlite.org/fileformat2.html#b_tree_pages).
const (
	interiorIndexPageType = 2
	cellCountOffset       = 3
	rightChildOffset      = 8
	cellPointersOffset    = 12
)

// listPartialIndexProblems finds the partial indexes with surplus entries, which would outlive their rows
// and return them after a DELETE. PRAGMA integrity_check finds only missing entries, and must have passed.
func listPartialIndexProblems(c *connection) (problems []string, err error) {
	header, err := readPrefix(c.file)
	if err != nil {
		return nil, err
	}
	indexes, err := c.queryRows("SELECT name, tbl_name, rootpage, sql FROM sqlite_schema WHERE type = 'index'")
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		name, table, rootPage, definition := index[0], index[1], index[2], index[3]
		condition, isPartial := sqlscript.CutAfterKeyword(definition, "where")
		if !isPartial {
			continue
		}
		// A WHERE clause would let the planner answer from the index that is being checked.
		rowCount, err := c.queryColumn(
			fmt.Sprintf("SELECT count(CASE WHEN (%s) THEN 1 END) FROM %s", condition, sqlite3.QuoteIdentifier(table)))
		if err != nil {
			return nil, err
		}
		pageNumber, err := strconv.ParseUint(rootPage, 10, 32)
		if err != nil {
			return nil, err
		}
		entryCount, err := countIndexEntries(c.file, chain.DecodePageSize(header), uint32(pageNumber))
		if err != nil {
			return nil, err
		}
		if strconv.FormatInt(entryCount, 10) != rowCount[0] {
			problems = append(problems, "wrong # of entries in index "+name)
		}
	}
	return problems, nil
}

// countIndexEntries walks an intact b-tree, because SQL cannot read a partial index without its condition.
func countIndexEntries(file io.ReaderAt, pageSize int, pageNumber uint32) (int64, error) {
	page := make([]byte, pageSize)
	if _, err := file.ReadAt(page, int64(pageNumber-1)*int64(pageSize)); err != nil {
		return 0, err
	}
	cellCount := int(binary.BigEndian.Uint16(page[cellCountOffset:]))
	entryCount := int64(cellCount)
	if page[0] != interiorIndexPageType {
		return entryCount, nil
	}
	childOffsets := []uint16{rightChildOffset}
	for index := range cellCount {
		childOffsets = append(childOffsets, binary.BigEndian.Uint16(page[cellPointersOffset+2*index:]))
	}
	for _, offset := range childOffsets {
		childCount, err := countIndexEntries(file, pageSize, binary.BigEndian.Uint32(page[offset:]))
		if err != nil {
			return 0, err
		}
		entryCount += childCount
	}
	return entryCount, nil
}
