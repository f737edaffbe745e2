package importer

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/format/btree"
)

// maxRecordBytes bounds the part of a record that is read.
const maxRecordBytes = 1 << 20

// errNotProved ends the proof of an index. It does not mean damage.
var errNotProved = errors.New("the index needs SQLite's own check")

// treeReader visits the entries of one b-tree in key order.
type treeReader struct {
	file                 io.ReaderAt
	pageSize, usableSize int
	// remainingPageCount ends a cycle.
	remainingPageCount int64
	hasRowIDs          bool
	// columnCount is the number of leading values that visit receives. They are valid only during the call.
	columnCount int
	visit       func(rowID int64, values []btree.Value, hasMoreValues bool) error

	pages             [btree.MaxDepth][]byte
	overflow, payload []byte
	values            []btree.Value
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
	if depth == btree.MaxDepth {
		return errNotProved
	}
	data, err := r.readPage(number, &r.pages[depth])
	if err != nil {
		return err
	}
	page, err := btree.ParsePage(number, data)
	if err != nil || page.HasRowIDs() != r.hasRowIDs || !page.IsLeaf() && ctx.Err() != nil {
		return errNotProved
	}
	for index := range page.CountCells() {
		if !page.IsLeaf() {
			err = r.visitTree(ctx, page.GetChild(index), depth+1)
		}
		if err == nil && (page.IsLeaf() || !r.hasRowIDs) {
			err = r.visitCell(page, index)
		}
		if err != nil {
			return err
		}
	}
	if page.IsLeaf() {
		return nil
	}
	return r.visitTree(ctx, page.GetChild(page.CountCells()), depth+1)
}

// visitCell reads overflow pages only as far as the values need them.
func (r *treeReader) visitCell(page btree.Page, index int) error {
	cell, err := page.GetCell(index)
	if err != nil {
		return err
	}
	record, nextPage := cell.Local, cell.OverflowPage
	for {
		var neededSize int
		var hasMoreValues bool
		r.values, neededSize, hasMoreValues = btree.DecodeRecord(r.values[:0], record, r.columnCount)
		switch {
		case neededSize <= len(record) && (hasMoreValues || neededSize == cell.PayloadSize):
			// A row from before ALTER TABLE ADD COLUMN lacks that column.
			if len(r.values) < r.columnCount || slices.ContainsFunc(r.values, isNaN) {
				return errNotProved
			}
			return r.visit(cell.RowID, r.values, hasMoreValues)
		case neededSize <= len(record), neededSize > min(cell.PayloadSize, maxRecordBytes):
			return errNotProved
		}
		for r.payload = append(r.payload[:0], record...); len(r.payload) < neededSize; {
			data, err := r.readPage(nextPage, &r.overflow)
			if err != nil {
				return err
			}
			nextPage, data = btree.SplitOverflowPage(data)
			r.payload = append(r.payload, data...)
		}
		record = r.payload[:min(len(r.payload), cell.PayloadSize)]
	}
}

func isNaN(v btree.Value) bool { return v.Kind == btree.Real && math.IsNaN(v.GetReal()) }
