package stream

import (
	"encoding/binary"
	"iter"
)

// maxExtentGap is the largest run of other tenants' bytes that an extent spans, since skipping it costs less than a read.
const maxExtentGap = 4 << 10

// extentList holds the log ranges of one tenant's entries, so that reading them does not cost the whole log.
// A backlog may have tens of millions, so each takes only a few bytes.
type extentList struct {
	// encoded has the gap before and the size of each extent but the last, as uvarints.
	encoded    []byte
	encodedEnd uint64
	// lastFrom and lastTo delimit the last extent. lastTo is zero if the list is empty.
	lastFrom, lastTo uint64
	// byteCount is the size of the added ranges.
	byteCount uint64
}

// addRange appends the range [from, to), which must follow the earlier ones.
func (l *extentList) addRange(from, to uint64) {
	l.byteCount += to - from
	if l.lastTo == 0 {
		l.lastFrom = from
	} else if from-l.lastTo > maxExtentGap {
		l.encoded = binary.AppendUvarint(binary.AppendUvarint(l.encoded, l.lastFrom-l.encodedEnd), l.lastTo-l.lastFrom)
		l.encodedEnd, l.lastFrom = l.lastTo, from
	}
	l.lastTo = to
}

// listRanges yields the start and end offset of each extent.
func (l extentList) listRanges() iter.Seq2[uint64, uint64] {
	return func(yield func(from, to uint64) bool) {
		var end uint64
		for rest := l.encoded; len(rest) > 0; {
			gap, gapLength := binary.Uvarint(rest)
			size, sizeLength := binary.Uvarint(rest[gapLength:])
			rest, end = rest[gapLength+sizeLength:], end+gap+size
			if !yield(end-size, end) {
				return
			}
		}
		if l.lastTo != 0 {
			yield(l.lastFrom, l.lastTo)
		}
	}
}
