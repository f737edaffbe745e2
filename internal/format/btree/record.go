package btree

import (
	"encoding/binary"
	"math"
)

// Kind is a storage class. The order is SQLite's, except that integers and real numbers sort together.
type Kind uint8

// The storage classes.
const (
	Null Kind = iota
	Integer
	Real
	Text
	Blob
)

// Value is a field of a record as it is stored (https://sqlite.org/fileformat2.html#record_format).
// A column with REAL affinity may store an Integer, and SQLite reads a stored NaN as NULL.
type Value struct {
	Kind Kind
	// Number is an Integer, or the bits of a Real.
	Number int64
	// Content is a Blob, or a Text in the encoding of the database.
	Content []byte
}

// GetReal returns the number of a Real.
func (v Value) GetReal() float64 { return math.Float64frombits(uint64(v.Number)) }

// MalformedRecordSize is the size that DecodeRecord needs for a malformed record. It exceeds that of any payload.
const MalformedRecordSize = maxPayloadSize + 1

// fixedValueSizes has the sizes of the serial types below that of a blob. Types 10 and 11 are reserved.
var fixedValueSizes = [12]uint64{0, 1, 2, 3, 4, 6, 8, 8, 0, 0, MalformedRecordSize, MalformedRecordSize}

// DecodeRecord appends the first count values of a record, or all if it has fewer, as a row from before ALTER TABLE
// ADD COLUMN does. record may be a prefix of the payload: the results are valid only if it has neededSize bytes.
func DecodeRecord(values []Value, record []byte, count int) (_ []Value, neededSize int, hasMoreValues bool) {
	end, header := cutVarint(record)
	switch {
	case header == nil || end < uint64(len(record)-len(header)):
		return values, MalformedRecordSize, false
	case end > uint64(len(record)):
		return values, int(min(end, MalformedRecordSize)), false
	}
	for header = record[len(record)-len(header) : end]; count > 0 && len(header) > 0; count-- {
		var serialType uint64
		if serialType, header = cutVarint(header); header == nil {
			return values, MalformedRecordSize, false
		}
		size := (serialType - 12) / 2
		if serialType < 12 {
			size = fixedValueSizes[serialType]
		}
		if end += min(size, MalformedRecordSize); end <= uint64(len(record)) {
			values = append(values, decodeValue(serialType, record[end-size:end:end]))
		}
	}
	return values, int(min(end, MalformedRecordSize)), len(header) > 0
}

func decodeValue(serialType uint64, content []byte) Value {
	switch {
	case serialType == 0:
		return Value{}
	case serialType <= 6:
		number := int64(int8(content[0]))
		for _, next := range content[1:] {
			number = number<<8 | int64(next)
		}
		return Value{Kind: Integer, Number: number}
	case serialType == 7:
		return Value{Kind: Real, Number: int64(binary.BigEndian.Uint64(content))}
	case serialType <= 9:
		return Value{Kind: Integer, Number: int64(serialType - 8)}
	case serialType%2 == 1:
		return Value{Kind: Text, Content: content}
	}
	return Value{Kind: Blob, Content: content}
}
