// Package btree decodes SQLite's b-tree pages and records (https://sqlite.org/fileformat2.html#b_tree_pages).
// Every function accepts any bytes. A page that decodes may still be a free page with stale content.
package btree

import (
	"encoding/binary"
	"errors"
)

const (
	interiorIndexType = 2
	interiorTableType = 5
	leafIndexType     = 10
	leafTableType     = 13

	leafHeaderSize     = 8
	interiorHeaderSize = 12
	cellCountOffset    = 3
	minCellSize        = 4
	maxPayloadSize     = 1<<31 - 1

	// PageNumberSize is the size of a reference to a page. An overflow page starts with one, to the next page.
	PageNumberSize = 4
	// MaxDepth is the number of levels beyond which SQLite considers a b-tree corrupt.
	MaxDepth = 20
	// SchemaRootPage is the root of sqlite_schema.
	SchemaRootPage = 1
)

// ErrMalformed reports bytes that are not a valid b-tree page, cell or record.
var ErrMalformed = errors.New("malformed b-tree")

// Page is a b-tree page. It refers to the bytes that it was parsed from.
type Page struct {
	data, header, pointers []byte
}

// Cell is a row of a table leaf, an entry of an index page, or only the RowID of an interior table page.
type Cell struct {
	RowID int64
	// Local is the part of the payload that is in the page. The rest is in the chain that starts at OverflowPage.
	Local        []byte
	PayloadSize  int
	OverflowPage uint32
}

// ParsePage decodes the header of a page. data excludes the page's reserved bytes.
func ParsePage(pageNumber uint32, data []byte) (Page, error) {
	page := Page{data: data, header: data}
	if pageNumber == SchemaRootPage {
		page.header = data[min(HeaderSize, len(data)):]
	}
	if len(page.header) < interiorHeaderSize {
		return Page{}, ErrMalformed
	}
	switch page.header[0] {
	case leafIndexType, leafTableType:
		page.pointers = page.header[leafHeaderSize:]
	case interiorIndexType, interiorTableType:
		page.pointers = page.header[interiorHeaderSize:]
	default:
		return Page{}, ErrMalformed
	}
	pointerBytes := 2 * int(binary.BigEndian.Uint16(page.header[cellCountOffset:]))
	if pointerBytes > len(page.pointers) {
		return Page{}, ErrMalformed
	}
	page.pointers = page.pointers[:pointerBytes]
	for offset := 0; offset < pointerBytes; offset += 2 {
		if int(binary.BigEndian.Uint16(page.pointers[offset:]))+minCellSize > len(data) {
			return Page{}, ErrMalformed
		}
	}
	return page, nil
}

// IsLeaf reports whether p has no children.
func (p Page) IsLeaf() bool { return p.header[0] == leafIndexType || p.header[0] == leafTableType }

// HasRowIDs reports whether p belongs to a table with rowids, and not to an index or a WITHOUT ROWID table.
func (p Page) HasRowIDs() bool {
	return p.header[0] == leafTableType || p.header[0] == interiorTableType
}

// CountCells returns the number of cells. An interior page has one more child.
func (p Page) CountCells() int { return len(p.pointers) / 2 }

func (p Page) getCellBytes(index int) []byte {
	return p.data[binary.BigEndian.Uint16(p.pointers[2*index:]):]
}

// GetChild returns the child of an interior page that precedes the cell at index, or the last child for CountCells.
func (p Page) GetChild(index int) uint32 {
	if index == p.CountCells() {
		return binary.BigEndian.Uint32(p.header[leafHeaderSize:])
	}
	return binary.BigEndian.Uint32(p.getCellBytes(index))
}

// GetCell decodes the cell at index, which must be below CountCells.
func (p Page) GetCell(index int) (cell Cell, _ error) {
	data := p.getCellBytes(index)
	if !p.IsLeaf() {
		data = data[PageNumberSize:]
	}
	var payloadSize, rowID uint64
	if p.header[0] != interiorTableType {
		payloadSize, data = cutVarint(data)
	}
	if p.HasRowIDs() {
		rowID, data = cutVarint(data)
	}
	if data == nil || payloadSize > maxPayloadSize {
		return Cell{}, ErrMalformed
	}
	cell = Cell{RowID: int64(rowID), PayloadSize: int(payloadSize)}
	localSize := p.computeLocalSize(cell.PayloadSize)
	if localSize > len(data) {
		return Cell{}, ErrMalformed
	}
	if cell.Local = data[:localSize:localSize]; localSize < cell.PayloadSize {
		if localSize+PageNumberSize > len(data) {
			return Cell{}, ErrMalformed
		}
		if cell.OverflowPage = binary.BigEndian.Uint32(data[localSize:]); cell.OverflowPage == 0 {
			return Cell{}, ErrMalformed
		}
	}
	return cell, nil
}

// computeLocalSize returns how many bytes of a payload are in its cell.
func (p Page) computeLocalSize(payloadSize int) int {
	usableSize := len(p.data)
	minSize, maxSize := (usableSize-12)*32/255-23, (usableSize-12)*64/255-23
	if p.HasRowIDs() {
		maxSize = usableSize - 35
	}
	if payloadSize <= maxSize {
		return payloadSize
	}
	if size := minSize + (payloadSize-minSize)%(usableSize-PageNumberSize); size <= maxSize {
		return size
	}
	return minSize
}

// CountOverflowPages returns the length of the overflow chain of c.
func (c Cell) CountOverflowPages(usableSize int) int {
	contentSize := usableSize - PageNumberSize
	return (c.PayloadSize - len(c.Local) + contentSize - 1) / contentSize
}

// SplitOverflowPage returns the next page of a chain, or 0, and the payload bytes. data excludes the reserved bytes.
func SplitOverflowPage(data []byte) (nextPage uint32, content []byte) {
	return binary.BigEndian.Uint32(data), data[PageNumberSize:]
}

// cutVarint returns a nil rest if data ends within the varint.
func cutVarint(data []byte) (number uint64, rest []byte) {
	for index, current := range data {
		if index == 8 {
			return number<<8 | uint64(current), data[index+1:]
		}
		if number = number<<7 | uint64(current&0x7f); current < 0x80 {
			return number, data[index+1:]
		}
	}
	return 0, nil
}
