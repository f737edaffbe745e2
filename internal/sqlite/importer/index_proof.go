package importer

import (
	"context"
	"encoding/binary"
	"hash/maphash"
	"math"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/format/btree"
)

// PRAGMA integrity_check is quick_check and a lookup of each row in each index, which takes most of its time. One pass
// over each b-tree proves the same: an index is in order, a unique one has no duplicate, and the hashes of its entries
// have the same sum as those of its table's rows. The proof only accepts. SQLite checks whatever it does not prove.

const (
	proofWorkerCount = 3
	// rowIDPosition stands for the rowid among the positions of values in a table's record.
	rowIDPosition = -1
)

type indexColumn struct {
	position     int
	isDescending bool
	compareTexts btree.Collation
}

type indexProof struct {
	rootPage uint32
	// isTable marks the primary key of a table without rowids, whose entries continue with the other columns.
	isTable bool
	columns []indexColumn
	// uniqueCount is the number of leading columns that must differ unless one is NULL, or else that of all columns.
	uniqueCount      int
	rowSum, entrySum uint64
}

// tableProof covers the indexes of one table.
type tableProof struct {
	name      string
	rootPage  uint32
	hasRowIDs bool
	indexes   []*indexProof
	hasFailed atomic.Bool
}

func (t *tableProof) isProved() bool {
	return !t.hasFailed.Load() && !slices.ContainsFunc(t.indexes, func(x *indexProof) bool { return x.rowSum != x.entrySum })
}

// parseNumber reads an integer that SQLite has printed.
func parseNumber(text string) int {
	number, _ := strconv.Atoi(text)
	return number
}

// planIndexProofs returns a proof for each table that has an index.
func planIndexProofs(c *connection) (proofs []*tableProof, err error) {
	objects, err := c.queryRows("SELECT name, type, rootpage FROM main.sqlite_schema WHERE rootpage > 0")
	if err != nil {
		return nil, err
	}
	rootPages := map[string]uint32{}
	for _, object := range objects {
		rootPages[object[0]] = uint32(parseNumber(object[2]))
	}
	tables, err := c.queryRows(
		"SELECT name, wr FROM builtin.pragma_table_list WHERE schema = 'main' AND type IN ('table', 'shadow')")
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		proof := &tableProof{name: table[0], rootPage: rootPages[table[0]], hasRowIDs: table[1] == "0"}
		if err := proof.planIndexes(c, rootPages); err != nil {
			return nil, err
		}
		if len(proof.indexes) > 0 {
			proofs = append(proofs, proof)
		}
	}
	return proofs, nil
}

func (t *tableProof) planIndexes(c *connection, rootPages map[string]uint32) error {
	indexes, err := c.queryRows(
		`SELECT name, origin, "unique", partial FROM builtin.pragma_index_list(` + sqlite3.Quote(t.name) + ")")
	if err != nil || len(indexes) == 0 {
		return err
	}
	primaryKey := slices.IndexFunc(indexes, func(index []string) bool { return index[1] == "pk" })
	// The query gives the stored columns in the order of the table's record, and whether each is the rowid.
	layoutQuery := "SELECT cid, pk > 0 AND " + strconv.FormatBool(primaryKey < 0) +
		" FROM builtin.pragma_table_xinfo(" + sqlite3.Quote(t.name) + ") WHERE hidden != " + virtualColumnKind
	if !t.hasRowIDs {
		layoutQuery = "SELECT cid, 0 FROM builtin.pragma_index_xinfo(" + sqlite3.Quote(indexes[primaryKey][0]) + ")"
	}
	layout, err := c.queryRows(layoutQuery)
	if err != nil {
		return err
	}
	positions := map[string]int{"-1": rowIDPosition}
	for position, column := range layout {
		if _, isRepeated := positions[column[0]]; column[1] == "1" {
			positions[column[0]] = rowIDPosition
		} else if !isRepeated {
			positions[column[0]] = position
		}
	}
	for _, index := range indexes {
		columns, err := c.queryRows(
			`SELECT cid, "desc", coll, "key" FROM builtin.pragma_index_xinfo(` + sqlite3.Quote(index[0]) + ")")
		if err != nil {
			return err
		}
		proof := &indexProof{rootPage: rootPages[index[0]]}
		if proof.isTable = !t.hasRowIDs && index[1] == "pk"; proof.isTable {
			proof.rootPage = t.rootPage
			columns = slices.DeleteFunc(columns, func(column []string) bool { return column[3] == "0" })
		}
		for _, column := range columns {
			position, isStored := positions[column[0]]
			compareTexts := btree.FindCollation(column[2], btree.UTF8)
			if isPartial := index[3] == "1"; isPartial || !isStored || compareTexts == nil {
				t.hasFailed.Store(true)
			}
			proof.columns = append(proof.columns, indexColumn{position, column[1] == "1", compareTexts})
			if isUnique := index[2] == "1"; !isUnique || column[3] == "1" {
				proof.uniqueCount++
			}
		}
		t.indexes = append(t.indexes, proof)
	}
	return nil
}

// runIndexProofs uses only the file of c, so it may run beside a statement that reads.
func runIndexProofs(ctx context.Context, c *connection, proofs []*tableProof) error {
	prefix, err := readPrefix(c.file)
	if err != nil {
		return err
	}
	fileSize, err := c.file.Size()
	if err != nil {
		return err
	}
	header, seed := btree.ParseHeader(prefix), maphash.MakeSeed()
	var workers errgroup.Group
	workers.SetLimit(proofWorkerCount)
	readTree := func(table *tableProof, rootPage uint32, reader *treeReader) {
		reader.file, reader.remainingPageCount = &readaheadFile{File: c.file}, fileSize/int64(header.PageSize)
		reader.pageSize, reader.usableSize = header.PageSize, header.UsableSize
		workers.Go(func() error {
			if !table.hasFailed.Load() && reader.visitTree(ctx, rootPage, 0) != nil {
				table.hasFailed.Store(true)
			}
			return nil
		})
	}
	for _, table := range proofs {
		if header.Encoding != btree.UTF8 {
			table.hasFailed.Store(true)
		}
		readTree(table, table.rootPage, table.newRowReader(seed))
		for _, index := range table.indexes {
			readTree(table, index.rootPage, index.newEntryReader(seed))
		}
	}
	return workers.Wait()
}

// newRowReader returns a reader that sets the rowSum of each index.
func (t *tableProof) newRowReader(seed maphash.Seed) *treeReader {
	reader := &treeReader{hasRowIDs: t.hasRowIDs}
	for _, index := range t.indexes {
		for _, column := range index.columns {
			reader.columnCount = max(reader.columnCount, column.position+1)
		}
	}
	var encoded []byte
	reader.visit = func(rowID int64, values []btree.Value, _ bool) error {
		for _, index := range t.indexes {
			encoded = encoded[:0]
			for _, column := range index.columns {
				if column.position == rowIDPosition {
					encoded = appendValue(encoded, btree.Value{Kind: btree.Integer, Number: rowID})
				} else {
					encoded = appendValue(encoded, values[column.position])
				}
			}
			index.rowSum += maphash.Bytes(seed, encoded)
		}
		return nil
	}
	return reader
}

// newEntryReader returns a reader that checks the order of x, and sets its entrySum.
func (x *indexProof) newEntryReader(seed maphash.Seed) *treeReader {
	var previous []btree.Value
	var encoded []byte // holds the content of previous
	visit := func(_ int64, values []btree.Value, hasMoreValues bool) error {
		if hasMoreValues && !x.isTable || previous != nil && !x.isInOrder(previous, values) {
			return errNotProved
		}
		previous, encoded = append(previous[:0], values...), encoded[:0]
		for index, current := range values {
			if current.Kind == btree.Real && x.columns[index].position == rowIDPosition {
				return errNotProved
			}
			encoded = appendValue(encoded, current)
			previous[index].Content = encoded[len(encoded)-len(current.Content):]
		}
		x.entrySum += maphash.Bytes(seed, encoded)
		return nil
	}
	return &treeReader{columnCount: len(x.columns), visit: visit}
}

func (x *indexProof) isInOrder(previous, current []btree.Value) bool {
	hasNull := false
	for index, column := range x.columns {
		if index == x.uniqueCount && !hasNull {
			return false
		}
		if order := btree.CompareValues(previous[index], current[index], column.compareTexts); order != 0 {
			return order < 0 != column.isDescending
		}
		hasNull = hasNull || current[index].Kind == btree.Null
	}
	return false
}

// appendValue encodes v so that only equal series of values have equal encodings. Equal numbers are equal values.
func appendValue(buffer []byte, v btree.Value) []byte {
	if number := v.GetReal(); v.Kind == btree.Real && number == math.Trunc(number) && number >= -(1<<63) && number < 1<<63 {
		v = btree.Value{Kind: btree.Integer, Number: int64(number)}
	}
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(v.Kind)), uint64(v.Number)+uint64(len(v.Content)))
	return append(buffer, v.Content...)
}
