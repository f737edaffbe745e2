package patch

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed reports bytes that are not a valid patch for the page size.
var ErrMalformed = errors.New("malformed page patch")

// The first byte of a patch. Other values are reserved for later versions.
const (
	headerRelative = 1 // bytes after the last operation keep their previous value
	headerAbsolute = 2 // never reads the previous image; bytes after the last operation are zero
)

type operationKind uint8

const (
	kindKeep operationKind = iota // stored form of a kindCopy whose source equals its offset
	kindLiteral
	kindCopy
	kindZero

	kindBits = 2
)

// operation produces the bytes [offset, offset+length) of a page.
type operation struct {
	kind   operationKind
	offset int
	length int
	source int // offset in the previous image for kindCopy, in the patch for kindLiteral
}

// IgnoresPrevious reports whether patch yields the same page from any previous image.
func IgnoresPrevious(patch []byte) bool { return len(patch) > 0 && patch[0] == headerAbsolute }

// parser yields operations that cover a page exactly. It never yields kindKeep.
type parser struct {
	operation
	patch    []byte
	cursor   int
	pageSize int
	err      error
}

func newParser(patch []byte, pageSize int) parser {
	if len(patch) == 0 || patch[0] != headerRelative && patch[0] != headerAbsolute {
		return parser{err: fmt.Errorf("%w: missing or unknown header byte", ErrMalformed)}
	}
	return parser{patch: patch, cursor: 1, pageSize: pageSize}
}

// readOperation advances p.operation. It returns false at the end of the page or on an error.
func (p *parser) readOperation() bool {
	if p.err != nil {
		return false
	}
	p.offset += p.length
	p.source = p.offset
	if p.cursor == len(p.patch) {
		p.kind, p.length = kindCopy, p.pageSize-p.offset
		if IgnoresPrevious(p.patch) {
			p.kind = kindZero
		}
		return p.length > 0
	}
	tag := p.readUvarint((p.pageSize-p.offset+1)<<kindBits - 1)
	p.kind, p.length = operationKind(tag&(1<<kindBits-1)), tag>>kindBits
	switch p.kind {
	case kindKeep:
		p.kind = kindCopy
	case kindCopy:
		p.source = p.readUvarint(p.pageSize - p.length)
	case kindLiteral:
		p.source = p.cursor
		p.cursor += p.length
	case kindZero:
	}
	if p.length == 0 || p.cursor > len(p.patch) || p.kind == kindCopy && IgnoresPrevious(p.patch) {
		p.setError()
	}
	return p.err == nil
}

func (p *parser) readUvarint(maximum int) int {
	value, size := binary.Uvarint(p.patch[p.cursor:])
	if size <= 0 || value > uint64(maximum) {
		p.setError()
		return 0
	}
	p.cursor += size
	return int(value)
}

func (p *parser) setError() {
	p.err = fmt.Errorf("%w: invalid operation at offset %d of a %d-byte page", ErrMalformed, p.offset, p.pageSize)
}

// writer serializes operations in page order and merges adjacent ones.
type writer struct {
	output   []byte
	absolute bool
	pending  operation
	literal  []byte // content of a pending kindLiteral
}

func (w *writer) startPatch(dst []byte, absolute bool) {
	header := byte(headerRelative)
	if absolute {
		header = headerAbsolute
	}
	*w = writer{output: append(dst, header), absolute: absolute, literal: w.literal[:0]}
}

func (w *writer) addLiteral(data []byte) {
	w.addOperation(kindLiteral, 0, len(data))
	w.literal = append(w.literal, data...)
}

func (w *writer) addOperation(kind operationKind, source, length int) {
	if length == 0 {
		return
	}
	if kind != w.pending.kind || kind == kindCopy && source != w.pending.source+w.pending.length {
		w.flushPending()
		w.pending.kind, w.pending.source = kind, source
	}
	w.pending.length += length
}

func (w *writer) getStoredKind() operationKind {
	if w.pending.kind == kindCopy && w.pending.source == w.pending.offset {
		return kindKeep
	}
	return w.pending.kind
}

func (w *writer) flushPending() {
	if w.pending.length == 0 {
		return
	}
	kind := w.getStoredKind()
	w.output = binary.AppendUvarint(w.output, uint64(w.pending.length)<<kindBits|uint64(kind))
	if kind == kindCopy {
		w.output = binary.AppendUvarint(w.output, uint64(w.pending.source))
	}
	w.output = append(w.output, w.literal...)
	w.literal = w.literal[:0]
	w.pending = operation{offset: w.pending.offset + w.pending.length}
}

// finishPatch omits a last operation that the header implies and returns the output.
func (w *writer) finishPatch() []byte {
	implied := kindKeep
	if w.absolute {
		implied = kindZero
	}
	if w.getStoredKind() != implied {
		w.flushPending()
	}
	output := w.output
	w.output = nil
	return output
}
