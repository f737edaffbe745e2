package hrana

import (
	"encoding/base64"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const maxPooledBufferBytes = 1 << 20

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// encoder builds a response in memory, because nothing may be sent before the session is confirmed.
// As an engine.RowWriter it writes a statement result or, for a cursor, its entries.
type encoder struct {
	buffer   []byte
	maxBytes int
	isCursor bool

	// The current statement's batch step, and whether its want_rows is false.
	step        int
	discardRows bool
}

func newEncoder(maxBytes int, isCursor bool) *encoder {
	e := encoderPool.Get().(*encoder)
	*e = encoder{buffer: e.buffer[:0], maxBytes: maxBytes, isCursor: isCursor}
	return e
}

func (e *encoder) release() {
	if cap(e.buffer) <= maxPooledBufferBytes {
		encoderPool.Put(e)
	}
}

func (e *encoder) writeRaw(text string) { e.buffer = append(e.buffer, text...) }

func (e *encoder) writeInteger(value int64) { e.buffer = strconv.AppendInt(e.buffer, value, 10) }

func (e *encoder) writeString(text string) { e.buffer = appendQuoted(e.buffer, text) }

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
	if last := e.buffer[len(e.buffer)-1]; last != '[' && last != ':' {
		e.writeRaw(",")
	}
}

// checkSpace fails if byteCount more bytes would exceed the response limit.
func (e *encoder) checkSpace(byteCount int) error {
	if len(e.buffer)+byteCount > e.maxBytes {
		return newProtocolError(codeResponseTooLarge, "the response exceeds the limit of %d bytes; select fewer rows per request", e.maxBytes)
	}
	return nil
}

func (e *encoder) writeColumnsField(columns []engine.Column) {
	e.writeRaw(`"cols":[`)
	for _, column := range columns {
		e.writeSeparator()
		e.writeRaw(`{"name":`)
		e.writeString(column.Name)
		e.writeRaw(`,"decltype":`)
		e.writeStringOrNull(column.DeclaredType)
		e.writeRaw("}")
	}
	e.writeRaw("]")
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
	if e.discardRows {
		return nil
	}
	if e.isCursor {
		e.writeRaw(`{"type":"row","row":`)
	} else {
		e.writeSeparator()
	}
	e.writeRaw("[")
	for index := range row {
		if err := e.checkSpace(len(row[index].Bytes)); err != nil {
			return err
		}
		e.writeSeparator()
		e.writeValue(&row[index])
	}
	e.writeRaw("]")
	if e.isCursor {
		e.writeRaw("}\n")
	}
	return e.checkSpace(0)
}

func (e *encoder) writeValue(value *engine.Value) {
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
		e.buffer = appendQuoted(e.buffer, value.Bytes)
		e.writeRaw("}")
	case engine.Blob:
		// Unpadded, because libsql-client-go reads a padded blob as nil.
		e.writeRaw(`{"type":"blob","base64":"`)
		e.buffer = base64.RawStdEncoding.AppendEncode(e.buffer, value.Bytes)
		e.writeRaw(`"}`)
	}
}

// writeFloat writes an infinity as SQLite's JSON functions do. SQLite has no NaN.
func (e *encoder) writeFloat(value float64) {
	switch {
	case math.IsInf(value, 1):
		e.writeRaw("9e999")
	case math.IsInf(value, -1):
		e.writeRaw("-9e999")
	default:
		e.buffer = strconv.AppendFloat(e.buffer, value, 'g', -1, 64)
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
	if !result.IsInsert {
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
	e.buffer = strconv.AppendUint(e.buffer, uint64(txid), 10)
	e.writeRaw(`"`)
}

// replaceWithError replaces the pipeline result at buffer[start:end] with err.
func (e *encoder) replaceWithError(start, end int, err error) {
	following := string(e.buffer[end:])
	e.buffer = e.buffer[:start]
	e.writeRaw(`{"type":"error","error":`)
	e.writeError(err)
	e.writeRaw("}" + following)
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

func (e *encoder) writeError(err error) {
	e.writeRaw(`{"message":`)
	e.writeString(getErrorMessage(err))
	e.writeRaw(`,"code":`)
	e.writeString(getErrorCode(err))
	e.writeRaw("}")
}
