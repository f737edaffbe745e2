package hrana

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// jsonEncoder is the wireEncoder of JSON.
type jsonEncoder struct{ *encoder }

func (e jsonEncoder) writeRaw(text string) { e.tail = append(e.tail, text...) }

func (e jsonEncoder) writeInteger(value int64) { e.tail = strconv.AppendInt(e.tail, value, 10) }

func (e jsonEncoder) writeString(text string) { e.tail = appendQuoted(e.tail, text) }

func appendQuoted[Text string | []byte](buffer []byte, text Text) []byte {
	buffer, _ = jsontext.AppendQuote(buffer, text) // the error reports that invalid UTF-8 became U+FFFD
	return buffer
}

func (e jsonEncoder) writeStringOrNull(text string) {
	if text == "" {
		e.writeRaw("null")
	} else {
		e.writeString(text)
	}
}

// writeSeparator writes a comma if the next value follows another one.
func (e jsonEncoder) writeSeparator() {
	e.rotateTail(0)
	if last := e.getLastByte(); last != '[' && last != ':' {
		e.writeRaw(",")
	}
}

// writeText writes text as a JSON string, and checks the limits as it goes.
func writeText[Text string | []byte](e jsonEncoder, text Text) error {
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
func (e jsonEncoder) writeBlob(blob []byte) error {
	for piece := range slices.Chunk(blob, pieceBytes) {
		if err := e.checkSpace(base64.RawStdEncoding.EncodedLen(len(piece))); err != nil {
			return err
		}
		e.tail = base64.RawStdEncoding.AppendEncode(e.tail, piece)
	}
	return nil
}

// writeColumnsField sets columnsError if a long name or type does not fit.
func (e jsonEncoder) writeColumnsField(columns []engine.Column) {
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

func (e jsonEncoder) writeColumnText(text string) {
	if len(text) <= maxUncheckedColumnBytes {
		e.writeString(text)
	} else if e.columnsError == nil {
		e.columnsError = writeText(e, text)
	}
}

// WriteColumns implements engine.RowWriter.
func (e jsonEncoder) WriteColumns(columns []engine.Column) error {
	if e.isCursor {
		e.writeRaw(`{"type":"step_begin","step":`)
		e.writeInteger(int64(e.step))
		e.writeRaw(",")
		e.writeColumnsField(columns)
		e.writeRaw("}\n")
		return e.columnsError
	}
	e.writeSeparator()
	e.writeRaw("{")
	e.writeColumnsField(columns)
	e.writeRaw(`,"rows":[`)
	return e.columnsError
}

// WriteRow implements engine.RowWriter.
func (e jsonEncoder) WriteRow(row []engine.Value) error {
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

func (e jsonEncoder) writeValue(value *engine.Value) (err error) {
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
func (e jsonEncoder) writeFloat(value float64) {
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
func (e jsonEncoder) writeResult(result engine.Result, duration time.Duration) {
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

func (e jsonEncoder) writeReplicationIndex(txid chain.Txid) {
	if txid == noTxid {
		return
	}
	e.writeRaw(`,"replication_index":"`)
	e.tail = strconv.AppendUint(e.tail, uint64(txid), 10)
	e.writeRaw(`"`)
}

func (e jsonEncoder) beginPipeline() { e.writeRaw(`{"results":[`) }

func (e jsonEncoder) writeBaton(baton string) {
	quoted := "null"
	if baton != "" {
		quoted = `"` + baton + `"`
	}
	if e.isCursor {
		e.replaceRange(0, 0, []byte(`{"baton":`+quoted+`,"base_url":null}`+"\n"))
	} else {
		e.writeRaw(`],"baton":` + quoted + `,"base_url":null}`)
	}
}

// writeOutcome starts the object that holds a response or an error. outcome is "ok" or "error".
func (e jsonEncoder) writeOutcome(outcome string) {
	if e.message == nil {
		e.writeSeparator()
		e.writeRaw(`{"type":"` + outcome + `"`)
		return
	}
	e.writeRaw(`{"type":"response_` + outcome)
	e.writeRaw(`","request_id":`)
	e.writeInteger(int64(e.message.requestID))
}

func (e jsonEncoder) beginResponse(kind string) {
	e.writeOutcome("ok")
	e.writeRaw(`,"response":{"type":`)
	switch e.writeString(kind); kind {
	case "execute", "describe":
		e.writeRaw(`,"result":`)
	case "batch":
		e.writeRaw(`,"result":{"step_results":[`)
	}
}

func (e jsonEncoder) endResponse() { e.writeRaw("}}") }

func (e jsonEncoder) writeFailure(err error) {
	e.writeOutcome("error")
	e.tail = append(appendError(append(e.tail, `,"error":`...), err), '}')
}

func (e jsonEncoder) writeMissingResult() {
	e.writeSeparator()
	e.writeRaw("null")
}

func (e jsonEncoder) encodeStepError(index int, err error) []byte {
	if !e.isCursor {
		return appendError(nil, err)
	}
	return append(appendError(fmt.Appendf(nil, `{"type":"step_error","step":%d,"error":`, index), err), "}\n"...)
}

func (e jsonEncoder) endBatch(stepErrors [][]byte, txid chain.Txid) {
	e.writeRaw(`],"step_errors":[`)
	for index, encoded := range stepErrors {
		if e.writeSeparator(); encoded == nil {
			e.writeRaw("null")
		} else {
			e.tail, stepErrors[index] = append(e.tail, encoded...), nil
		}
	}
	e.writeRaw("]")
	e.writeReplicationIndex(txid)
	e.writeRaw("}")
}

func (e jsonEncoder) writeAutocommit(isAutocommit bool) {
	e.writeRaw(`,"is_autocommit":` + strconv.FormatBool(isAutocommit))
}

func (e jsonEncoder) writeHello(err error) {
	if err == nil {
		e.writeRaw(`{"type":"hello_ok"}`)
	} else {
		e.tail = append(appendError(append(e.tail, `{"type":"hello_error","error":`...), err), '}')
	}
}

func (e jsonEncoder) writeEntries(entries []byte, maxCount uint32) (rest []byte) {
	e.writeRaw(`,"entries":[`)
	for ; len(entries) > 0 && maxCount > 0 && e.getLength() < maxFetchBytes; maxCount-- {
		var entry []byte
		entry, entries, _ = bytes.Cut(entries, []byte("\n"))
		e.writeSeparator()
		e.tail = append(e.tail, entry...)
	}
	e.writeRaw(`],"done":` + strconv.FormatBool(len(entries) == 0))
	return entries
}

func (e jsonEncoder) writeDescription(description engine.Description) {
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
