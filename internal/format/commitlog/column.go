package commitlog

import (
	"encoding/binary"

	"bilberry.dev/bilberry/internal/base/chain"
)

// ColumnBuilder encodes the summaries of consecutive commits for a block. Most commits repeat the
// Changes of an earlier one, so it stores each distinct value once. The zero value is empty.
type ColumnBuilder struct {
	// numbers has the 1-based position of each value in dictionary.
	numbers             map[string]uint64
	dictionary, entries []byte
}

// Add appends summary, which may be zero.
func (b *ColumnBuilder) Add(summary chain.Summary) {
	if summary.Changes == "" {
		b.entries = append(b.entries, 0)
		return
	}
	number, isStored := b.numbers[summary.Changes]
	if !isStored {
		if b.numbers == nil {
			b.numbers = map[string]uint64{}
		}
		number = uint64(len(b.numbers)) + 1
		b.numbers[summary.Changes], b.dictionary = number, chain.AppendString(b.dictionary, summary.Changes)
	}
	b.entries = chain.AppendUvarints(b.entries, number, uint64(summary.PageCount))
}

// IsEmpty reports whether every summary was zero. The block then has no such column.
func (b *ColumnBuilder) IsEmpty() bool { return len(b.numbers) == 0 }

// GetSize returns the approximate size of the column in bytes.
func (b *ColumnBuilder) GetSize() int {
	if b.IsEmpty() {
		return 0
	}
	return len(b.dictionary) + len(b.entries)
}

// Reset empties b and keeps its buffers.
func (b *ColumnBuilder) Reset() {
	clear(b.numbers)
	b.dictionary, b.entries = b.dictionary[:0], b.entries[:0]
}

// Encode returns the column.
func (b *ColumnBuilder) Encode() []byte {
	column := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+b.GetSize()), uint64(len(b.numbers)))
	return append(append(column, b.dictionary...), b.entries...)
}

// ColumnReader decodes what a ColumnBuilder wrote. Its decoder reports malformed input.
type ColumnReader struct {
	decoder    *chain.Decoder
	dictionary []string
}

// NewColumnReader reads the dictionary from decoder.
func NewColumnReader(decoder *chain.Decoder) ColumnReader {
	reader := ColumnReader{decoder: decoder, dictionary: make([]string, decoder.ReadCount(2))}
	for index := range reader.dictionary {
		reader.dictionary[index] = decoder.ReadString()
	}
	return reader
}

// ReadSummary returns the next commit's summary.
func (r ColumnReader) ReadSummary() chain.Summary {
	number := r.decoder.ReadUvarint()
	if number > uint64(len(r.dictionary)) {
		r.decoder.Fail()
	} else if number > 0 {
		return chain.Summary{Changes: r.dictionary[number-1], PageCount: r.decoder.ReadUvarint32()}
	}
	return chain.Summary{}
}
