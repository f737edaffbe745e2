package importer

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
)

// The layout of a b-tree page (https://sqlite.org/fileformat2.html#b_tree_pages).
const (
	interiorIndexType = 2
	interiorTableType = 5
	leafIndexType     = 10
	leafTableType     = 13

	cellCountOffset    = 3
	rightChildOffset   = 8
	leafHeaderSize     = 8
	interiorHeaderSize = 12
	pageNumberSize     = 4

	maxTreeDepth = 20
	// maxRecordBytes bounds the part of a record that is read.
	maxRecordBytes = 1 << 20
)

// errNotProved ends the proof of an index. It does not mean damage.
var errNotProved = errors.New("the index needs SQLite's own check")

// treeReader visits the entries of one b-tree in key order. It panics for an offset outside a page.
type treeReader struct {
	file                 io.ReaderAt
	pageSize, usableSize int
	// remainingPageCount ends a cycle.
	remainingPageCount int64
	hasRowIDs          bool
	// columnCount is the number of leading values that visit receives. They are valid only during the call.
	columnCount int
	visit       func(rowID int64, values []value, hasMoreValues bool) error

	pages             [maxTreeDepth][]byte
	overflow, payload []byte
	values            []value
}

func (r *treeReader) readPage(number uint32, buffer *[]byte) ([]byte, error) {
	// Page 1 is the root of sqlite_schema.
	if r.remainingPageCount--; r.remainingPageCount < 0 || number <= 1 {
		return nil, errNotProved
	}
	if *buffer == nil {
		*buffer = make([]byte, r.pageSize)
	}
	_, err := r.file.ReadAt(*buffer, int64(number-1)*int64(r.pageSize))
	return (*buffer)[:r.usableSize:r.usableSize], err
}

func (r *treeReader) visitTree(ctx context.Context, number uint32, depth int) error {
	page, err := r.readPage(number, &r.pages[depth])
	if err != nil {
		return err
	}
	leafType, interiorType := byte(leafIndexType), byte(interiorIndexType)
	if r.hasRowIDs {
		leafType, interiorType = leafTableType, interiorTableType
	}
	cellCount := int(binary.BigEndian.Uint16(page[cellCountOffset:]))
	if page[0] == leafType {
		for index := 0; index < cellCount && err == nil; index++ {
			err = r.visitCell(page[binary.BigEndian.Uint16(page[leafHeaderSize+2*index:]):])
		}
		return err
	}
	if page[0] != interiorType || ctx.Err() != nil {
		return errNotProved
	}
	for index := range cellCount {
		cell := page[binary.BigEndian.Uint16(page[interiorHeaderSize+2*index:]):]
		if err = r.visitTree(ctx, binary.BigEndian.Uint32(cell), depth+1); err == nil && !r.hasRowIDs {
			err = r.visitCell(cell[pageNumberSize:])
		}
		if err != nil {
			return err
		}
	}
	return r.visitTree(ctx, binary.BigEndian.Uint32(page[rightChildOffset:]), depth+1)
}

// computeLocalSize returns how many bytes of a payload are in its cell.
func (r *treeReader) computeLocalSize(payloadSize int) int {
	minSize, maxSize := (r.usableSize-12)*32/255-23, (r.usableSize-12)*64/255-23
	if r.hasRowIDs {
		maxSize = r.usableSize - 35
	}
	if payloadSize <= maxSize {
		return payloadSize
	}
	if size := minSize + (payloadSize-minSize)%(r.usableSize-pageNumberSize); size <= maxSize {
		return size
	}
	return minSize
}

// visitCell reads overflow pages only as far as the values need them.
func (r *treeReader) visitCell(cell []byte) error {
	size, cell := cutVarint(cell)
	var rowID uint64
	if r.hasRowIDs {
		rowID, cell = cutVarint(cell)
	}
	if size >= 1<<31 {
		return errNotProved
	}
	localSize := r.computeLocalSize(int(size))
	record, nextPage := cell[:localSize], cell[localSize:]
	for {
		var neededSize int
		var hasMoreValues bool
		r.values, neededSize, hasMoreValues = decodeRecord(r.values[:0], record, r.columnCount)
		switch {
		case neededSize <= len(record) && (hasMoreValues || neededSize == int(size)):
			return r.visit(int64(rowID), r.values, hasMoreValues)
		case neededSize <= len(record), neededSize > min(int(size), maxRecordBytes):
			return errNotProved
		}
		for r.payload = append(r.payload[:0], record...); len(r.payload) < neededSize; {
			page, err := r.readPage(binary.BigEndian.Uint32(nextPage), &r.overflow)
			if err != nil {
				return err
			}
			r.payload, nextPage = append(r.payload, page[pageNumberSize:]...), page
		}
		record = r.payload[:min(len(r.payload), int(size))]
	}
}
