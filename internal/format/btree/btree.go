// Package btree reads page numbers from SQLite's b-tree pages (https://sqlite.org/fileformat2.html#b_tree_pages).
// Its results are hints for prefetching: it accepts any bytes, and may return pages that do not exist.
package btree

import "encoding/binary"

const (
	interiorIndexType = 2
	interiorTableType = 5
	leafTableType     = 13

	databaseHeaderSize = 100
	leafHeaderSize     = 8
	interiorHeaderSize = 12
	cellCountOffset    = 3
	minCellSize        = 4
	rootPageColumn     = 3
)

// ListChildren returns the children of an interior page in key order, and nil for any other page.
func ListChildren(pageNumber uint32, page []byte) (children []uint32) {
	header := skipDatabaseHeader(pageNumber, page)
	if header[0] != interiorIndexType && header[0] != interiorTableType {
		return nil
	}
	for _, cell := range listCells(page, header, interiorHeaderSize) {
		children = append(children, binary.BigEndian.Uint32(cell))
	}
	return append(children, binary.BigEndian.Uint32(header[leafHeaderSize:]))
}

// ListRoots returns the root pages in the rows of a leaf page of sqlite_schema.
func ListRoots(pageNumber uint32, page []byte) (roots []uint32) {
	header := skipDatabaseHeader(pageNumber, page)
	if header[0] != leafTableType {
		return nil
	}
	for _, cell := range listCells(page, header, leafHeaderSize) {
		_, cell = cutVarint(cell) // payload size
		_, cell = cutVarint(cell) // rowid
		if root := decodeRootPage(cell); root != 0 {
			roots = append(roots, root)
		}
	}
	return roots
}

func skipDatabaseHeader(pageNumber uint32, page []byte) []byte {
	if pageNumber == 1 {
		return page[databaseHeaderSize:]
	}
	return page
}

// listCells returns the bytes from each cell to the end of the page.
func listCells(page, header []byte, headerSize int) (cells [][]byte) {
	pointers := header[headerSize:]
	for index := range min(int(binary.BigEndian.Uint16(header[cellCountOffset:])), len(pointers)/2) {
		if offset := int(binary.BigEndian.Uint16(pointers[2*index:])); offset+minCellSize <= len(page) {
			cells = append(cells, page[offset:])
		}
	}
	return cells
}

func decodeRootPage(record []byte) (root uint32) {
	end, serialTypes := cutVarint(record)
	var size uint64
	for range rootPageColumn + 1 {
		// Serial types 1 to 4 are integers of that size, and those from 12 are texts and blobs.
		if size, serialTypes = cutVarint(serialTypes); size > 4 {
			size = (max(size, 12) - 12) / 2
		}
		end += size
	}
	if end > uint64(len(record)) {
		return 0
	}
	for _, value := range record[end-size : end] {
		root = root<<8 | uint32(value)
	}
	return root
}

// cutVarint returns at most the first 56 bits of a varint, so sums of a few never overflow.
func cutVarint(data []byte) (value uint64, rest []byte) {
	for index, current := range data {
		if index < 8 {
			value = value<<7 | uint64(current&0x7f)
		}
		if current < 0x80 || index == 8 {
			return value, data[index+1:]
		}
	}
	return 0, nil
}
