package patch

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Match search parameters; journal/page-patches.md has their measurements.
const (
	wordSize        = 8  // bytes compared per probe, and the shortest zero run or shifted copy
	cellPointerSize = 2  // an insert or delete shifts a b-tree page's cell pointer array by this much
	indexThreshold  = 24 // length of a literal run after which the previous image is indexed
	indexStride     = 8  // distance between indexed offsets of the previous image
	minIndexedMatch = 16 // shortest copy accepted from the index
	// The step of the search grows by 2 for each literalBytesPerStep of a literal run, up to maxStep.
	literalBytesPerStep = 128
	maxStep             = 31
	compareBlock        = 256
)

// Encoder encodes patches. The zero value is ready to use. It reuses its
// buffers and is not safe for concurrent use.
type Encoder struct {
	writer     writer
	index      []uint16 // hash of a word -> its offset in the previous image; empty until built
	indexShift uint
}

// Encode appends to dst the patch that turns previous into current. Both have
// the page size as their length, at most 65536. If previous is nil, the patch
// ignores the previous image. The output depends only on the arguments.
func (e *Encoder) Encode(dst, previous, current []byte) []byte {
	e.writer.startPatch(dst, previous == nil)
	if previous == nil {
		e.encodeAbsolute(current)
	} else {
		e.encodeRelative(previous[:len(current)], current)
	}
	return e.writer.finishPatch()
}

func (e *Encoder) encodeAbsolute(current []byte) {
	literalStart := 0
	for offset := 0; offset+wordSize <= len(current); offset += wordSize {
		if loadWord(current, offset) == 0 {
			length := countZeros(current[offset:])
			e.writer.addLiteral(current[literalStart:offset])
			e.writer.addOperation(kindZero, 0, length)
			offset += length
			literalStart = offset
		}
	}
	e.writer.addLiteral(current[literalStart:])
}

func (e *Encoder) encodeRelative(previous, current []byte) {
	e.index = e.index[:0]
	for offset := 0; offset < len(current); {
		match := e.findMatch(previous, current, offset)
		e.writer.addLiteral(current[offset:match.offset])
		e.writer.addOperation(match.kind, match.source, match.length)
		offset = match.offset + match.length
	}
}

// findMatch returns a copy or zero run at or after start. Without one
// it returns the common suffix of the images, which may be empty.
func (e *Encoder) findMatch(previous, current []byte, start int) operation {
	lastOffset := len(current) - wordSize
	for offset := start; offset <= lastOffset; offset += computeStep(offset - start) {
		word := loadWord(current, offset)
		switch {
		case word == loadWord(previous, offset):
			return extendCopy(previous, current, start, offset, offset)
		case word == 0:
			for offset > start && current[offset-1] == 0 {
				offset--
			}
			return operation{kind: kindZero, offset: offset, length: countZeros(current[offset:])}
		case offset >= cellPointerSize && word == loadWord(previous, offset-cellPointerSize):
			return extendCopy(previous, current, start, offset, offset-cellPointerSize)
		case offset+cellPointerSize <= lastOffset && word == loadWord(previous, offset+cellPointerSize):
			return extendCopy(previous, current, start, offset, offset+cellPointerSize)
		}
		if len(e.index) == 0 {
			if offset-start < indexThreshold {
				continue
			}
			e.buildIndex(previous)
		}
		if source := int(e.index[e.hashWord(word)]); word == loadWord(previous, source) {
			if match := extendCopy(previous, current, start, offset, source); match.length >= minIndexedMatch {
				return match
			}
		}
	}
	return extendCopy(previous, current, start, len(current), len(current))
}

// computeStep is odd, so that it reaches every alignment of the index. A match is extended back over the skipped bytes.
func computeStep(literalLength int) int { return min(1+literalLength/literalBytesPerStep*2, maxStep) }

func (e *Encoder) buildIndex(previous []byte) {
	indexBits := bits.Len(uint(len(previous)/indexStride)) + 1
	e.index = slices.Grow(e.index, 1<<indexBits)[:1<<indexBits]
	e.indexShift = uint(64 - indexBits)
	clear(e.index)
	for offset := 0; offset+wordSize <= len(previous); offset += indexStride {
		e.index[e.hashWord(loadWord(previous, offset))] = uint16(offset)
	}
}

// hashWord is Fibonacci hashing to the size of the index.
func (e *Encoder) hashWord(word uint64) uint64 {
	return word * 0x9e3779b97f4a7c15 >> (e.indexShift & 63)
}

// extendCopy grows a copy from source to offset in both directions, not below start.
func extendCopy(previous, current []byte, start, offset, source int) operation {
	length := countEqual(previous[source:], current[offset:])
	for offset > start && source > 0 && previous[source-1] == current[offset-1] {
		offset, source, length = offset-1, source-1, length+1
	}
	return operation{kind: kindCopy, offset: offset, length: length, source: source}
}

func loadWord(data []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64(data[offset : offset+wordSize])
}

// countEqual returns the length of the common prefix of a and b.
func countEqual(a, b []byte) int {
	count, limit := 0, min(len(a), len(b))
	for count+compareBlock <= limit && bytes.Equal(a[count:count+compareBlock], b[count:count+compareBlock]) {
		count += compareBlock
	}
	for ; count+wordSize <= limit; count += wordSize {
		if difference := loadWord(a, count) ^ loadWord(b, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

var zeroPage [65536]byte

// countZeros returns the number of leading zero bytes of data.
func countZeros(data []byte) int { return countEqual(data, zeroPage[:]) }
