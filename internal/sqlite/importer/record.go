package importer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
)

// valueKind is a storage class, in SQLite's sort order, except that integers and real numbers sort together.
type valueKind uint8

const (
	kindNull valueKind = iota
	kindInteger
	kindReal // not an int64
	kindText
	kindBlob
)

// value is a field of a record (https://sqlite.org/fileformat2.html#record_format). Equal numbers have equal values.
type value struct {
	kind valueKind
	// isStoredAsReal marks an integer that was stored as a real number.
	isStoredAsReal bool
	// number is an integer, or the bits of a real number.
	number  int64
	content []byte
}

// unusableRecordSize is the size that decodeRecord needs for a record that it does not accept.
const unusableRecordSize = math.MaxInt32

// fixedValueSizes has the sizes of the serial types below that of a blob. Types 10 and 11 are reserved.
var fixedValueSizes = [12]uint64{0, 1, 2, 3, 4, 6, 8, 8, 0, 0, unusableRecordSize, unusableRecordSize}

func cutVarint(data []byte) (number uint64, rest []byte) {
	for index := range 8 {
		if number = number<<7 | uint64(data[index]&0x7f); data[index] < 0x80 {
			return number, data[index+1:]
		}
	}
	return number<<8 | uint64(data[8]), data[9:]
}

// decodeRecord appends the first count values of record. They are valid only if record has at least neededSize bytes.
func decodeRecord(values []value, record []byte, count int) (_ []value, neededSize int, hasMoreValues bool) {
	end, header := cutVarint(record)
	if end > uint64(len(record)) {
		return values, int(min(end, unusableRecordSize)), false
	}
	header = record[len(record)-len(header) : end]
	for range count {
		// A row from before ALTER TABLE ADD COLUMN lacks that column.
		if len(header) == 0 {
			return values, unusableRecordSize, false
		}
		var serialType uint64
		serialType, header = cutVarint(header)
		size := (serialType - 12) / 2
		if serialType < 12 {
			size = fixedValueSizes[serialType]
		}
		if end += min(size, unusableRecordSize); end <= uint64(len(record)) {
			decoded, ok := decodeValue(serialType, record[end-size:end])
			if !ok {
				return values, unusableRecordSize, false
			}
			values = append(values, decoded)
		}
	}
	return values, int(min(end, unusableRecordSize)), len(header) > 0
}

func decodeValue(serialType uint64, content []byte) (_ value, ok bool) {
	switch {
	case serialType == 0:
		return value{}, true
	case serialType <= 6:
		number := int64(int8(content[0]))
		for _, next := range content[1:] {
			number = number<<8 | int64(next)
		}
		return value{kind: kindInteger, number: number}, true
	case serialType == 7:
		bits := binary.BigEndian.Uint64(content)
		number := math.Float64frombits(bits)
		if number == math.Trunc(number) && number >= -(1<<63) && number < 1<<63 {
			return value{kind: kindInteger, isStoredAsReal: true, number: int64(number)}, true
		}
		return value{kind: kindReal, number: int64(bits)}, !math.IsNaN(number)
	case serialType <= 9:
		return value{kind: kindInteger, number: int64(serialType - 8)}, true
	case serialType%2 == 1:
		return value{kind: kindText, content: content}, true
	}
	return value{kind: kindBlob, content: content}, true
}

// appendTo encodes v so that only equal series of values have equal encodings.
func (v value) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(v.kind)), uint64(v.number)+uint64(len(v.content)))
	return append(buffer, v.content...)
}

// collations has SQLite's own, for UTF-8.
var collations = map[string]func(a, b []byte) int{
	"binary": bytes.Compare,
	"nocase": compareWithoutCase,
	"rtrim":  func(a, b []byte) int { return bytes.Compare(bytes.TrimRight(a, " "), bytes.TrimRight(b, " ")) },
}

// compareWithoutCase folds only ASCII letters and, like SQLite, compares only the lengths after a common NUL.
func compareWithoutCase(a, b []byte) int {
	foldCase := func(character byte) byte {
		if character >= 'A' && character <= 'Z' {
			return character + 'a' - 'A'
		}
		return character
	}
	for index := range min(len(a), len(b)) {
		if order := cmp.Compare(foldCase(a[index]), foldCase(b[index])); order != 0 {
			return order
		} else if a[index] == 0 {
			break
		}
	}
	return cmp.Compare(len(a), len(b))
}

func compareValues(a, b value, compareTexts func(a, b []byte) int) int {
	switch {
	case a.kind == kindInteger && b.kind == kindReal:
		return compareIntegerWithReal(a.number, math.Float64frombits(uint64(b.number)))
	case a.kind == kindReal && b.kind == kindInteger:
		return -compareValues(b, a, nil)
	case a.kind != b.kind:
		return cmp.Compare(a.kind, b.kind)
	case a.kind == kindReal:
		return cmp.Compare(math.Float64frombits(uint64(a.number)), math.Float64frombits(uint64(b.number)))
	case a.kind == kindText:
		return compareTexts(a.content, b.content)
	}
	return cmp.Or(cmp.Compare(a.number, b.number), bytes.Compare(a.content, b.content))
}

// compareIntegerWithReal needs a number that is no int64. Only the rounding of integer to 2^63 can make the two equal.
func compareIntegerWithReal(integer int64, number float64) int {
	return cmp.Or(cmp.Compare(float64(integer), number), -1)
}
