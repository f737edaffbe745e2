package block

import (
	"encoding/binary"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

// AppendColumns appends a version 2 block, which only a node that reads format 2 understands. Its payload is the
// sizes of all columns but the last, and then the columns, each compressed alone. It must not exceed MaxRawSize.
func AppendColumns(dst []byte, header Header, columns ...[]byte) []byte {
	return appendColumns(dst, header, columnVersion, columns)
}

// AppendColumnsWithSummaries is AppendColumns for a version 3 block, which needs format 5.
func AppendColumnsWithSummaries(dst []byte, header Header, columns ...[]byte) []byte {
	return appendColumns(dst, header, summaryVersion, columns)
}

func appendColumns(dst []byte, header Header, version byte, columns [][]byte) []byte {
	var sizes []byte
	for _, column := range columns[:len(columns)-1] {
		sizes = binary.AppendUvarint(sizes, uint64(len(column)))
	}
	return appendBlock(dst, header, version, append([][]byte{sizes}, columns...)...)
}

// HasColumns reports whether AppendColumns or AppendColumnsWithSummaries wrote b.
func (b Block) HasColumns() bool { return b.version >= columnVersion }

// HasSummaries reports whether AppendColumnsWithSummaries wrote b.
func (b Block) HasSummaries() bool { return b.version == summaryVersion }

// DecodeColumns returns a decoder for each of the columnCount columns of b, over new memory.
// A version 1 block has one column.
func (b Block) DecodeColumns(columnCount int) ([]*chain.Decoder, error) {
	raw, err := b.AppendPayload(nil)
	if err != nil {
		return nil, err
	}
	payload, sizes := chain.NewDecoder(raw), make([]int, columnCount-1)
	for index := range sizes {
		sizes[index] = payload.ReadCount(1)
	}
	columns := make([]*chain.Decoder, 0, columnCount)
	for _, size := range sizes {
		columns = append(columns, chain.NewDecoder(payload.ReadBytes(size)))
	}
	if payload.Err() != nil {
		return nil, fmt.Errorf("%s block does not have %d columns: %w", b.Kind, columnCount, chain.ErrMalformed)
	}
	return append(columns, payload), nil
}
