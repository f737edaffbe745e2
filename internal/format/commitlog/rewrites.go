package commitlog

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/btree"
)

// Rewrites lists the rows of one table whose write the pages may not show: those that an UPDATE has given the values
// that they had, and those that one transaction has written twice. It may also list other written rows.
type Rewrites struct {
	Table string
	// Ranges is in ascending order of First.
	Ranges []KeyRange
	// IsIncomplete is set if Ranges lacks rows of the commit itself. Its row counts include those.
	IsIncomplete bool
	// HasUncountedRows is set if Ranges lacks rows of earlier transactions that changed no page, and so took no txid.
	HasUncountedRows bool
}

// KeyRange is an inclusive range of rowids, or for a WITHOUT ROWID table of the results of HashKey.
type KeyRange struct {
	First, Last int64
	// IsReplaced is set if the rows that have the keys now may not be those that had them.
	IsReplaced bool
}

// MergeRanges sorts ranges in place, and joins neighbours of one kind that overlap or adjoin.
func MergeRanges(ranges []KeyRange) []KeyRange {
	slices.SortFunc(ranges, func(a, b KeyRange) int { return cmp.Compare(a.First, b.First) })
	merged := ranges[:0]
	for _, next := range ranges {
		if end := len(merged) - 1; end >= 0 && merged[end].IsReplaced == next.IsReplaced &&
			(next.First <= merged[end].Last || next.First-1 == merged[end].Last) {
			merged[end].Last = max(merged[end].Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// HashKey returns 48 bits for the primary key of a WITHOUT ROWID table, whose texts are in UTF-8.
// A whole number has one hash as an integer and as a real number, since a REAL column stores it as either.
func HashKey(key []btree.Value) int64 {
	const hashBits = 48
	var hash uint64
	for _, value := range key {
		if number := value.GetReal(); value.Kind == btree.Real && number == math.Trunc(number) && math.Abs(number) < 1<<63 {
			value = btree.Value{Kind: btree.Integer, Number: int64(number)}
		}
		var number [8]byte
		if value.Kind == btree.Integer || value.Kind == btree.Real {
			binary.LittleEndian.PutUint64(number[:], uint64(value.Number))
			hash = xxh3.HashSeed(number[:], hash+uint64(value.Kind))
		} else {
			hash = xxh3.HashSeed(value.Content, hash+uint64(value.Kind))
		}
	}
	return int64(hash >> (64 - hashBits))
}

// The flags of encoded Rewrites.
const (
	incompleteFlag = 1 << iota
	uncountedRowsFlag
)

func appendRewrites(encoded []byte, tables []Rewrites) []byte {
	encoded = chain.AppendUvarints(encoded, uint64(len(tables)))
	for _, table := range tables {
		flags := encodeFlag(table.IsIncomplete, incompleteFlag) | encodeFlag(table.HasUncountedRows, uncountedRowsFlag)
		encoded = chain.AppendUvarints(chain.AppendString(encoded, table.Table), uint64(flags), uint64(len(table.Ranges)))
		var previous int64
		for _, keys := range table.Ranges {
			encoded = chain.AppendUvarints(encoded, uint64(keys.First-previous), uint64(keys.Last-keys.First)<<1|uint64(encodeFlag(keys.IsReplaced, 1)))
			previous = keys.First
		}
	}
	return encoded
}

func readRewrites(decoder *chain.Decoder) []Rewrites {
	const minTableBytes, minRangeBytes = 3, 2
	tables := make([]Rewrites, decoder.ReadCount(minTableBytes))
	for index := range tables {
		name, flags := decoder.ReadString(), decoder.ReadUvarint()
		table := Rewrites{Table: name, IsIncomplete: flags&incompleteFlag != 0, HasUncountedRows: flags&uncountedRowsFlag != 0}
		var first int64
		for range decoder.ReadCount(minRangeBytes) {
			first += int64(decoder.ReadUvarint())
			lengthAndFlag := decoder.ReadUvarint()
			table.Ranges = append(table.Ranges, KeyRange{First: first, Last: first + int64(lengthAndFlag>>1), IsReplaced: lengthAndFlag&1 != 0})
		}
		tables[index] = table
	}
	return tables
}
