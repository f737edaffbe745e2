package hrana

import (
	"encoding/base64"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	maxPooledBufferBytes = 2 * chunkBytes
	// pieceBytes is how much of a value is encoded between two checks of the limits. Escapes make text
	// up to six times as long. It is a multiple of 3, so that pieces of base64 can be concatenated.
	pieceBytes = 3 << 10
	// maxUncheckedColumnBytes bounds a column's name and type that are written without a check of the limits.
	maxUncheckedColumnBytes = 256
)

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// encoder builds a response in memory, because nothing may be sent before the session is confirmed.
// As an engine.RowWriter it writes a statement result or, for a cursor, its entries.
type encoder struct {
	responseBuffer
	maxBytes int
	isCursor bool
	// deferredBytes is the size of the step errors that follow the results of the current batch.
	deferredBytes int

	// memory has a charge of chargedBytes for the buffer.
	memory       *resource.Allowance
	chargedBytes int

	// The current statement's batch step, whether its want_rows is false, and why its columns are incomplete.
	step         int
	discardRows  bool
	columnsError error
}

// newEncoder returns an encoder for whose first prepaidBytes memory already has a charge.
func newEncoder(maxBytes int, isCursor bool, memory *resource.Allowance, prepaidBytes int) *encoder {
	e := encoderPool.Get().(*encoder)
	*e = encoder{
		responseBuffer: responseBuffer{tail: e.tail[:0]}, maxBytes: maxBytes, isCursor: isCursor,
		memory: memory, chargedBytes: prepaidBytes,
	}
	return e
}

func (e *encoder) release() {
	if e.truncate(0); cap(e.tail) <= maxPooledBufferBytes {
		e.memory = nil
		encoderPool.Put(e)
	}
}

func (e *encoder) writeRaw(text string) { e.tail = append(e.tail, text...) }

func (e *encoder) writeInteger(value int64) { e.tail = strconv.AppendInt(e.tail, value, 10) }

func (e *encoder) writeString(text string) { e.tail = appendQuoted(e.tail, text) }

func appendQuoted[Text string | []byte](buffer []byte, text Text) []byte {
	buffer, _ = jsontext.AppendQuote(buffer, text) // the error reports that invalid UTF-8 became U+FFFD
	return buffer
}

func (e *encoder) writeStringOrNull(text string) {
	if text == "" {
		e.writeRaw("null")
	} else {
		e.writeString(text)
	}
}

// writeSeparator writes a comma if the next value follows another one.
func (e *encoder) writeSeparator() {
	e.rotateTail(0)
	if last := e.getLastByte(); last != '[' && last != ':' {
		e.writeRaw(",")
	}
}

// checkSpace fails if byteCount more bytes would exceed the response limit, or if their memory is refused.
func (e *encoder) checkSpace(byteCount int) error {
	if e.getLength()+e.deferredBytes+byteCount > e.maxBytes {
		return newProtocolError(codeResponseTooLarge, "the response exceeds the limit of %d bytes; select fewer rows per request", e.maxBytes)
	}
	if growth := e.chunkCapacity + len(e.tail) + e.deferredBytes + byteCount - e.chargedBytes; growth > 0 {
		if err := e.memory.Charge(int64(growth)); err != nil {
			return err
		}
		e.chargedBytes += growth
	}
	e.rotateTail(byteCount)
	return nil
}

// writeText writes text as a JSON string, and checks the limits as it goes.
func writeText[Text string | []byte](e *encoder, text Text) error {
	for isFirst := true; isFirst || len(text) > 0; isFirst = false {
		length := findPieceEnd(text)
		if err := e.checkSpace(length); err != nil {
			return err
		}
		start := len(e.tail)
		if e.tail, text = appendQuoted(e.tail, text[:length]), text[length:]; !isFirst {
			e.tail = slices.Delete(e.tail, start, start+1)
		}
		if len(text) > 0 {
			e.tail = e.tail[:len(e.tail)-1]
		}
	}
	return nil
}

// findPieceEnd returns the length of the first piece of text, which never ends inside a valid UTF-8 sequence.
func findPieceEnd[Text string | []byte](text Text) int {
	if len(text) <= pieceBytes {
		return len(text)
	}
	for end := pieceBytes; end > pieceBytes-utf8.UTFMax; end-- {
		if utf8.RuneStart(text[end]) {
			return end
		}
	}
	return pieceBytes
}

// writeBlob writes unpadded base64, because libsql-client-go reads a padded blob as nil.
func (e *encoder) writeBlob(blob []byte) error {
	for piece := range slices.Chunk(blob, pieceBytes) {
		if err := e.checkSpace(base64.RawStdEncoding.EncodedLen(len(piece))); err != nil {
			return err
		}
		e.tail = base64.RawStdEncoding.AppendEncode(e.tail, piece)
	}
	return nil
}

// writeColumnsField sets columnsError if a long name or type does not fit.
func (e *encoder) writeColumnsField(columns []engine.Column) {
	e.writeRaw(`"cols":[`)
	for _, column := range columns {
		e.writeSeparator()
		e.writeRaw(`{"name":`)
		e.writeColumnText(column.Name)
		if e.writeRaw(`,"decltype":`); column.DeclaredType == "" {
			e.writeRaw("null")
		} else {
			e.writeColumnText(column.DeclaredType)
		}
		e.writeRaw("}")
	}
	e.writeRaw("]")
}

func (e *encoder) writeColumnText(text string) {
	if len(text) <= maxUncheckedColumnBytes {
		e.writeString(text)
	} else if e.columnsError == nil {
		e.columnsError = writeText(e, text)
	}
}

// WriteColumns implements engine.RowWriter.
func (e *encoder) WriteColumns(columns []engine.Column) {
	if e.isCursor {
		e.writeRaw(`{"type":"step_begin","step":`)
		e.writeInteger(int64(e.step))
		e.writeRaw(",")
		e.writeColumnsField(columns)
		e.writeRaw("}\n")
		return
	}
	e.writeSeparator()
	e.writeRaw("{")
	e.writeColumnsField(columns)
	e.writeRaw(`,"rows":[`)
}

// WriteRow implements engine.RowWriter.
func (e *encoder) WriteRow(row []engine.Value) error {
	if e.discardRows || e.columnsError != nil {
		return e.columnsError
	}
	if e.isCursor {
		e.writeRaw(`{"type":"row","row":`)
	} else {
		e.writeSeparator()
	}
	e.writeRaw("[")
	for index := range row {
		e.writeSeparator()
		if err := e.writeValue(&row[index]); err != nil {
			return err
		}
	}
	e.writeRaw("]")
	if e.isCursor {
		e.writeRaw("}\n")
	}
	return e.checkSpace(0)
}

func (e *encoder) writeValue(value *engine.Value) (err error) {
	switch value.Type {
	case engine.Null:
		e.writeRaw(`{"type":"null"}`)
	case engine.Integer:
		e.writeRaw(`{"type":"integer","value":"`)
		e.writeInteger(value.Integer)
		e.writeRaw(`"}`)
	case engine.Float:
		e.writeRaw(`{"type":"float","value":`)
		e.writeFloat(value.Float)
		e.writeRaw("}")
	case engine.Text:
		e.writeRaw(`{"type":"text","value":`)
		err = writeText(e, value.Bytes)
		e.writeRaw("}")
	case engine.Blob:
		e.writeRaw(`{"type":"blob","base64":"`)
		err = e.writeBlob(value.Bytes)
		e.writeRaw(`"}`)
	}
	return err
}

// writeFloat writes an infinity as SQLite's JSON functions do. SQLite has no NaN.
func (e *encoder) writeFloat(value float64) {
	switch {
	case math.IsInf(value, 1):
		e.writeRaw("9e999")
	case math.IsInf(value, -1):
		e.writeRaw("-9e999")
	default:
		e.tail = strconv.AppendFloat(e.tail, value, 'g', -1, 64)
	}
}

// writeResult completes the statement whose columns and rows were written.
func (e *encoder) writeResult(result engine.Result, duration time.Duration) {
	if e.isCursor {
		e.writeRaw(`{"type":"step_end"`)
	} else {
		e.writeRaw("]")
	}
	e.writeRaw(`,"affected_row_count":`)
	e.writeInteger(result.AffectedRowCount)
	if !result.HasInsertedRowID {
		e.writeRaw(`,"last_insert_rowid":null`)
	} else {
		e.writeRaw(`,"last_insert_rowid":"`)
		e.writeInteger(result.LastInsertRowID)
		e.writeRaw(`"`)
	}
	e.writeReplicationIndex(result.Txid)
	if e.isCursor {
		e.writeRaw("}\n")
		return
	}
	e.writeRaw(`,"rows_read":`)
	e.writeInteger(result.RowsRead)
	e.writeRaw(`,"rows_written":`)
	e.writeInteger(result.RowsWritten)
	e.writeRaw(`,"query_duration_ms":`)
	e.writeFloat(float64(duration.Microseconds()) / 1000)
	e.writeRaw("}")
}

func (e *encoder) writeReplicationIndex(txid chain.Txid) {
	e.writeRaw(`,"replication_index":"`)
	e.tail = strconv.AppendUint(e.tail, uint64(txid), 10)
	e.writeRaw(`"`)
}

// replaceWithError replaces the pipeline result from start to end with err.
func (e *encoder) replaceWithError(start, end int, err error) {
	e.replaceRange(start, end, append(appendError([]byte(`{"type":"error","error":`), err), '}'))
}

func (e *encoder) writeDescription(description engine.Description) {
	e.writeRaw(`{"params":[`)
	for _, name := range description.ParameterNames {
		e.writeSeparator()
		e.writeRaw(`{"name":`)
		e.writeStringOrNull(name)
		e.writeRaw("}")
	}
	e.writeRaw("],")
	e.writeColumnsField(description.Columns)
	e.writeRaw(`,"is_explain":` + strconv.FormatBool(description.IsExplain))
	e.writeRaw(`,"is_readonly":` + strconv.FormatBool(description.IsReadOnly) + "}")
}

func appendError(buffer []byte, err error) []byte {
	buffer = appendQuoted(append(buffer, `{"message":`...), getErrorMessage(err))
	buffer = appendQuoted(append(buffer, `,"code":`...), getErrorCode(err))
	return append(buffer, '}')
}
