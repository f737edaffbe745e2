package hrana

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxEnvelopeTextBytes exceeds the length of a field's name, and of a marked baton of an open transaction.
const maxEnvelopeTextBytes = 128

// envelope is what scanEnvelope learns of a body over HTTP.
type envelope struct {
	baton string
	// hasBaton is set once the whole baton, or its null, has been read. hasStatements is set once they have begun.
	hasBaton, hasStatements bool
	// requestCount is that of a pipeline.
	requestCount int
}

type envelopeScanner struct {
	envelope
	reader *bufio.Reader
}

// envelopeReaders keeps refusals cheap, which decides how much work an overloaded node completes.
var envelopeReaders = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// scanEnvelope reads a body of any size in constant memory, without validating its statements.
// It fails as soon as it finds that the body does not continue an open transaction.
func scanEnvelope(reader io.Reader, format Format) (_ envelope, isValid bool) {
	s := envelopeScanner{reader: envelopeReaders.Get().(*bufio.Reader)}
	s.reader.Reset(reader)
	defer envelopeReaders.Put(s.reader)
	defer s.reader.Reset(nil)
	if format.Encoding == Protobuf {
		isValid = s.scanProtobuf()
	} else {
		isValid = s.scanJSON()
	}
	return s.envelope, isValid && s.isInTransaction()
}

func (e envelope) isInTransaction() bool {
	baton, _ := cutRefusalMark(e.baton)
	kind, _ := inspectBaton(baton)
	return kind == streamInTransaction
}

func (s *envelopeScanner) scanProtobuf() (isValid bool) {
	for {
		tag, err := binary.ReadUvarint(s.reader)
		if err != nil {
			return errors.Is(err, io.EOF)
		}
		number, wireType := protowire.DecodeTag(tag)
		var length uint64
		switch wireType {
		case protowire.BytesType:
			length, err = binary.ReadUvarint(s.reader)
		case protowire.VarintType:
			_, err = binary.ReadUvarint(s.reader)
		case protowire.Fixed32Type:
			length = 4
		case protowire.Fixed64Type:
			length = 8
		default:
			return false
		}
		if err != nil || int64(length) < 0 {
			return false
		}
		if number == 1 {
			text, err := s.reader.Peek(int(min(length, maxEnvelopeTextBytes)))
			if s.baton, s.hasBaton = string(text), err == nil; err != nil || length > maxEnvelopeTextBytes || !s.isInTransaction() {
				return false
			}
			_, _ = s.reader.Discard(len(text)) // The text is buffered.
			continue
		}
		if number == 2 {
			s.hasStatements = true
			s.requestCount++
		}
		if _, err := io.CopyN(io.Discard, s.reader, int64(length)); err != nil {
			return false
		}
	}
}

func (s *envelopeScanner) scanJSON() (isValid bool) {
	// name is that of the current field of the outermost object, and expectsName is set between its fields.
	name, expectsName := "", false
	for depth := 0; ; {
		character, err := s.reader.ReadByte()
		if err != nil {
			return depth == 0 && errors.Is(err, io.EOF)
		}
		isBaton := depth == 1 && !expectsName && name == "baton"
		switch character {
		case '{', '[':
			if depth++; depth == 3 && name == "requests" {
				s.requestCount++
			}
			expectsName, s.hasStatements = depth == 1, s.hasStatements || depth > 1
		case '}', ']':
			depth--
		case ',':
			expectsName = depth == 1
		case 'n':
			if isBaton {
				s.hasBaton = true
				return false // The baton is null.
			}
		case '"':
			switch {
			case isBaton:
				s.baton, s.hasBaton = s.readJSONString()
				isValid = s.hasBaton && s.isInTransaction()
			case expectsName:
				name, isValid = s.readJSONString()
			default:
				isValid = s.skipJSONString(nil)
			}
			if expectsName = false; !isValid {
				return false
			}
		}
	}
}

// readJSONString is skipJSONString that returns the start of the text, with its escapes.
func (s *envelopeScanner) readJSONString() (text string, isValid bool) {
	var start []byte
	isValid = s.skipJSONString(&start)
	return string(start), isValid
}

// skipJSONString follows the opening quote of a string. Unless start is nil, it gets up to maxEnvelopeTextBytes of the text.
func (s *envelopeScanner) skipJSONString(start *[]byte) (isValid bool) {
	for backslashCount := 0; ; {
		piece, err := s.reader.ReadSlice('"')
		if err == nil {
			piece = piece[:len(piece)-1]
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return false
		}
		if start != nil {
			*start = append(*start, piece[:min(len(piece), maxEnvelopeTextBytes-len(*start))]...)
		}
		index := len(piece)
		for index > 0 && piece[index-1] == '\\' {
			index--
		}
		if index > 0 {
			backslashCount = 0
		}
		if backslashCount += len(piece) - index; err != nil {
			continue
		}
		if backslashCount%2 == 0 {
			return true
		}
		backslashCount = 0
	}
}
