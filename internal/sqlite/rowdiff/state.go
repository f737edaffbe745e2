package rowdiff

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pastsql"
)

const (
	// readConcurrency lets the scattered pages of a few hundred commits share a round trip to the store.
	readConcurrency = 256
	// Pages at most maxGapPageCount apart are read together, up to maxRunBytes.
	maxGapPageCount = 4
	maxRunBytes     = 256 << 10
)

// state is one of the two databases. Without a source it is empty.
type state struct {
	source    chain.PageSource
	pageCount uint32
	database  *pastsql.Database
	readSlots *semaphore.Weighted

	// loadSchema sets the rest.
	header  btree.Header
	objects []Object
	tables  []*Table
}

// borrowedSource hides the Close method of a source from the page store.
type borrowedSource struct{ chain.PageSource }

func newState(source chain.PageSource, options Options) *state {
	if source == nil {
		return &state{}
	}
	database := pastsql.Open(borrowedSource{source}, options.Engine, func(context.Context) error { return nil })
	return &state{source: source, pageCount: source.Position().PageCount, database: database, readSlots: options.ReadSlots}
}

func (s *state) close() error {
	if s.database == nil {
		return nil
	}
	return s.database.Close()
}

func (s *state) getPosition() chain.Position {
	if s.source == nil {
		return chain.Position{}
	}
	return s.source.Position()
}

func (s *state) hasPage(number uint32) bool { return number > 0 && number <= s.pageCount }

// readRun returns count whole pages.
func (s *state) readRun(ctx context.Context, firstPage uint32, count int) ([]byte, error) {
	if !s.hasPage(firstPage) || !s.hasPage(firstPage+uint32(count-1)) {
		return nil, fmt.Errorf("%w: a database of %d pages refers to page %d", btree.ErrMalformed, s.pageCount, firstPage+uint32(count-1))
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if s.readSlots != nil {
		if err := s.readSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.readSlots.Release(1)
	}
	data := make([]byte, count*s.source.PageSize())
	return data, s.source.ReadPages(ctx, firstPage, data)
}

// readPages returns the whole pages with numbers, which may be in any order. It reads them concurrently.
func (s *state) readPages(ctx context.Context, numbers []uint32) (map[uint32][]byte, error) {
	if len(numbers) == 0 {
		return nil, nil
	}
	numbers = slices.Compact(slices.Sorted(slices.Values(numbers)))
	pageSize, images := s.source.PageSize(), make([][]byte, len(numbers))
	countBytes := func(firstIndex, lastIndex int) int { return int(numbers[lastIndex]-numbers[firstIndex]) * pageSize }
	var runs [][2]int // the start and end index in numbers
	for index := range numbers {
		if index == 0 || numbers[index]-numbers[index-1]-1 > maxGapPageCount || countBytes(runs[len(runs)-1][0], index) >= maxRunBytes {
			runs = append(runs, [2]int{index})
		}
		runs[len(runs)-1][1] = index + 1
	}
	err := parallel.ForEach(ctx, runs, readConcurrency, func(ctx context.Context, run [2]int) error {
		count := countBytes(run[0], run[1]-1)/pageSize + 1
		data, err := s.readRun(ctx, numbers[run[0]], count)
		for index := run[0]; index < run[1] && err == nil; index++ {
			if images[index] = data[countBytes(run[0], index):][:pageSize]; count > run[1]-run[0] {
				images[index] = bytes.Clone(images[index]) // releases the gaps
			}
		}
		return err
	})
	pages := make(map[uint32][]byte, len(numbers))
	for index, number := range numbers {
		pages[number] = images[index]
	}
	return pages, err
}

// parsePage decodes a whole page of a b-tree that has rowids or not.
func (s *state) parsePage(number uint32, data []byte, hasRowIDs bool) (btree.Page, error) {
	page, err := btree.ParsePage(number, data[:s.header.UsableSize])
	if err != nil || page.HasRowIDs() != hasRowIDs {
		return page, fmt.Errorf("%w: page %d has an invalid header", btree.ErrMalformed, number)
	}
	return page, nil
}

// visitChain passes the overflow pages of cell to visit, without their links, until it returns false.
// It reads ahead while the chain is contiguous, which it is unless it reuses free pages.
func (s *state) visitChain(ctx context.Context, cell btree.Cell, visit func(number uint32, content []byte) bool) error {
	pageSize, number, runLength := s.header.PageSize, cell.OverflowPage, 1
	for remainingCount := cell.CountOverflowPages(s.header.UsableSize); remainingCount > 0; {
		count := min(runLength, remainingCount, int(s.pageCount-min(number, s.pageCount))+1)
		data, err := s.readRun(ctx, number, count)
		if err != nil {
			return err
		}
		isContiguous := true
		for ; isContiguous && len(data) > 0; data = data[pageSize:] {
			nextPage, content := btree.SplitOverflowPage(data[:s.header.UsableSize])
			if !visit(number, content) {
				return nil
			}
			isContiguous, number, remainingCount = nextPage == number+1, nextPage, remainingCount-1
		}
		if runLength = min(8*runLength, 2*maxRunBytes/pageSize); !isContiguous {
			runLength = 1
		}
	}
	return nil
}

// forEachChain calls read for as many cells at once as the buffers of visitChain allow.
func forEachChain[Cell any](ctx context.Context, cells []Cell, getPayloadSize func(Cell) int, read func(context.Context, Cell) error) error {
	const capacityBytes = 2 * batchBytes
	window := parallel.Window[Cell]{Capacity: capacityBytes, Weigh: func(cell Cell) int {
		return min(max(getPayloadSize(cell), capacityBytes/readConcurrency), 2*maxRunBytes)
	}}
	for _, err := range parallel.Map(ctx, parallel.FromSlice(cells), window, func(ctx context.Context, cell Cell) (struct{}, error) {
		return struct{}{}, read(ctx, cell)
	}) {
		if err != nil {
			return err
		}
	}
	return nil
}

// readValues returns up to count leading values of cell. It reads only the overflow pages that hold them.
func (s *state) readValues(ctx context.Context, cell btree.Cell, count int) ([]btree.Value, error) {
	record := cell.Local
	values, neededSize, _ := btree.DecodeRecord(make([]btree.Value, 0, count), record, count)
	if neededSize > len(record) && neededSize <= cell.PayloadSize {
		err := s.visitChain(ctx, cell, func(_ uint32, content []byte) bool {
			if record = append(record, content...); len(record) >= neededSize {
				values, neededSize, _ = btree.DecodeRecord(values[:0], record, count)
			}
			return neededSize > len(record)
		})
		if err != nil {
			return nil, err
		}
	}
	if neededSize > min(len(record), cell.PayloadSize) {
		return nil, fmt.Errorf("%w: a record exceeds its payload of %d bytes", btree.ErrMalformed, cell.PayloadSize)
	}
	return values, nil
}

// rowCollector is an engine.RowWriter that keeps every row.
type rowCollector [][]engine.Value

func (*rowCollector) WriteColumns([]engine.Column) error { return nil }

func (c *rowCollector) WriteRow(row []engine.Value) error {
	row = slices.Clone(row)
	for index := range row {
		row[index].Bytes = bytes.Clone(row[index].Bytes)
	}
	*c = append(*c, row)
	return nil
}

// queryFunc returns the rows of one statement.
type queryFunc func(sql string, arguments ...engine.Value) ([][]engine.Value, error)

// withSession calls use with the statements of a read-only session.
func (s *state) withSession(ctx context.Context, use func(queryFunc) error) error {
	session, err := s.database.OpenSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	return use(func(sql string, arguments ...engine.Value) ([][]engine.Value, error) {
		var rows rowCollector
		_, err := session.Execute(ctx, &engine.Statement{SQL: sql, Arguments: arguments}, &rows)
		return rows, err
	})
}

func (s *state) queryRows(ctx context.Context, sql string) (rows [][]engine.Value, err error) {
	err = s.withSession(ctx, func(query queryFunc) (err error) {
		rows, err = query(sql)
		return err
	})
	return rows, err
}
