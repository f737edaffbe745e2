package hrana

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// The fields of a value.
const (
	nullField protowire.Number = iota + 1
	integerField
	floatField
	textField
	blobField
)

// The fields of a cursor entry.
const (
	stepBeginField protowire.Number = iota + 1
	stepEndField
	stepErrorField
	rowField
)

// The fields of a message to a WebSocket client.
const (
	helloOKField protowire.Number = iota + 1
	helloErrorField
	responseOKField
	responseErrorField
)

const (
	pipelineResultsField protowire.Number = 3
	// paddedLengthBytes is reserved for the length of a message that is not complete yet. It allows 256 MiB.
	paddedLengthBytes = 4
)

// protobufEncoder is the wireEncoder of Protobuf.
type protobufEncoder struct{ *encoder }

func appendVarintField(buffer []byte, number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.VarintType), value)
}

func appendFloatField(buffer []byte, number protowire.Number, value float64) []byte {
	return protowire.AppendFixed64(protowire.AppendTag(buffer, number, protowire.Fixed64Type), math.Float64bits(value))
}

// appendFieldStart appends what precedes the length bytes of a field.
func appendFieldStart(buffer []byte, number protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(length))
}

func appendBytesField(buffer []byte, number protowire.Number, content []byte) []byte {
	return append(appendFieldStart(buffer, number, len(content)), content...)
}

// appendTextField omits empty text.
func appendTextField(buffer []byte, number protowire.Number, text string) []byte {
	if text = strings.ToValidUTF8(text, string(utf8.RuneError)); text == "" {
		return buffer
	}
	return append(appendFieldStart(buffer, number, len(text)), text...)
}

func encodeProtobufError(err error) []byte {
	return appendTextField(appendTextField(nil, 1, getErrorMessage(err)), 2, getErrorCode(err))
}

// beginMessage starts a field whose length endMessages fills in.
func (e protobufEncoder) beginMessage(number protowire.Number) {
	e.rotateTail(0)
	e.tail = protowire.AppendTag(e.tail, number, protowire.BytesType)
	e.reserveLength()
}

func (e protobufEncoder) reserveLength() {
	e.lengthOffsets = append(e.lengthOffsets, e.getLength())
	e.tail = append(e.tail, make([]byte, paddedLengthBytes)...)
}

// beginEntry starts two messages: a cursor entry, and its field number.
func (e protobufEncoder) beginEntry(number protowire.Number) {
	e.reserveLength()
	e.beginMessage(number)
}

// endMessages ends the innermost count messages.
func (e protobufEncoder) endMessages(count int) {
	openCount := len(e.lengthOffsets) - count
	for _, offset := range e.lengthOffsets[openCount:] {
		length := e.getLength() - offset - paddedLengthBytes
		copy(e.getChunkFrom(offset), []byte{byte(length) | 0x80, byte(length>>7) | 0x80, byte(length>>14) | 0x80, byte(length >> 21)})
	}
	e.lengthOffsets = e.lengthOffsets[:openCount]
}

func (protobufEncoder) beginPipeline() {}

func (e protobufEncoder) writeBaton(baton string) {
	if field := appendTextField(nil, 1, baton); e.isCursor {
		e.replaceRange(0, 0, protowire.AppendBytes(nil, field))
	} else {
		e.tail = append(e.tail, field...)
	}
}

func (e protobufEncoder) beginResponse(kind string) {
	if e.isBatch = kind == "batch"; e.message == nil {
		e.beginMessage(pipelineResultsField)
		e.beginMessage(1)
		e.beginMessage(protowire.Number(slices.Index(pipelineKinds, kind)))
	} else {
		e.beginMessage(responseOKField)
		e.tail = appendVarintField(e.tail, 1, uint64(e.message.requestID))
		e.beginMessage(protowire.Number(slices.Index(socketKinds, kind)))
	}
	if e.isBatch {
		e.beginMessage(1)
	}
}

func (e protobufEncoder) endResponse() { e.endMessages(len(e.lengthOffsets)) }

func (e protobufEncoder) writeFailure(err error) {
	e.rotateTail(0)
	if result := appendBytesField(nil, 2, encodeProtobufError(err)); e.message == nil {
		e.tail = appendBytesField(e.tail, pipelineResultsField, result)
	} else {
		e.tail = appendBytesField(e.tail, responseErrorField, appendVarintField(result, 1, uint64(e.message.requestID)))
	}
}

func (e protobufEncoder) writeColumns(number protowire.Number, columns []engine.Column) {
	for _, column := range columns {
		if length := len(column.Name) + len(column.DeclaredType); length > maxUncheckedColumnBytes {
			if e.columnsError = e.checkSpace(length); e.columnsError != nil {
				return
			}
		}
		e.beginMessage(number)
		e.tail = appendTextField(appendTextField(e.tail, 1, column.Name), 2, column.DeclaredType)
		if column.Name == "" {
			e.tail = appendBytesField(e.tail, 1, nil)
		}
		e.endMessages(1)
	}
}

// WriteColumns implements engine.RowWriter.
func (e protobufEncoder) WriteColumns(columns []engine.Column) error {
	switch {
	case e.isCursor:
		e.beginEntry(stepBeginField)
		e.tail = appendVarintField(e.tail, 1, uint64(e.step))
		e.writeColumns(2, columns)
		e.endMessages(2)
		return e.columnsError
	case e.isBatch:
		e.beginMessage(1)
		e.tail = appendVarintField(e.tail, 1, uint64(e.step))
		e.beginMessage(2)
	default:
		e.beginMessage(1)
	}
	e.writeColumns(1, columns)
	return e.columnsError
}

// WriteRow implements engine.RowWriter.
func (e protobufEncoder) WriteRow(row []engine.Value) error {
	if e.discardRows {
		return nil
	}
	openCount := len(e.lengthOffsets)
	if e.isCursor {
		e.beginEntry(rowField)
	} else {
		e.beginMessage(2)
	}
	for index := range row {
		if err := e.writeValue(&row[index]); err != nil {
			return err
		}
	}
	e.endMessages(len(e.lengthOffsets) - openCount)
	return e.checkSpace(0)
}

func (e protobufEncoder) writeValue(value *engine.Value) error {
	start, content := make([]byte, 0, 16), []byte(nil)
	switch value.Type {
	case engine.Null:
		start = appendBytesField(start, nullField, nil)
	case engine.Integer:
		start = appendVarintField(start, integerField, protowire.EncodeZigZag(value.Integer))
	case engine.Float:
		start = appendFloatField(start, floatField, value.Float)
	case engine.Text:
		if content = value.Bytes; !utf8.Valid(content) {
			// The copy is at most twice as long, because a run of invalid bytes becomes one character.
			if err := e.memory.Charge(int64(2 * len(content))); err != nil {
				return err
			}
			content = bytes.ToValidUTF8(content, []byte(string(utf8.RuneError)))
		}
		start = appendFieldStart(start, textField, len(content))
	case engine.Blob:
		start, content = appendFieldStart(start, blobField, len(value.Bytes)), value.Bytes
	}
	e.rotateTail(0)
	e.tail = append(appendFieldStart(e.tail, 1, len(start)+len(content)), start...)
	for piece := range slices.Chunk(content, pieceBytes) {
		if err := e.checkSpace(len(piece)); err != nil {
			return err
		}
		e.tail = append(e.tail, piece...)
	}
	return nil
}

func (e protobufEncoder) writeResult(result engine.Result, duration time.Duration) {
	if e.isCursor {
		e.beginEntry(stepEndField)
		if e.tail = appendVarintField(e.tail, 1, uint64(result.AffectedRowCount)); result.HasInsertedRowID {
			// The specification has sint64 here, but the JavaScript driver reads uint64 and would double the rowid.
			e.tail = appendVarintField(e.tail, 2, uint64(result.LastInsertRowID))
		}
		e.endMessages(2)
		return
	}
	if e.tail = appendVarintField(e.tail, 3, uint64(result.AffectedRowCount)); result.HasInsertedRowID {
		e.tail = appendVarintField(e.tail, 4, protowire.EncodeZigZag(result.LastInsertRowID))
	}
	if result.Txid != noTxid {
		e.tail = appendVarintField(e.tail, 5, uint64(result.Txid))
	}
	e.tail = appendVarintField(appendVarintField(e.tail, 6, uint64(result.RowsRead)), 7, uint64(result.RowsWritten))
	e.tail = appendFloatField(e.tail, 8, float64(duration.Microseconds())/1000)
	if e.endMessages(1); e.isBatch {
		e.endMessages(1)
	}
}

func (protobufEncoder) writeMissingResult() {}

func (e protobufEncoder) encodeStepError(index int, err error) []byte {
	pair := appendBytesField(appendVarintField(nil, 1, uint64(index)), 2, encodeProtobufError(err))
	if e.isCursor {
		return protowire.AppendBytes(nil, appendBytesField(nil, stepErrorField, pair))
	}
	return appendBytesField(nil, 2, pair)
}

func (e protobufEncoder) endBatch(stepErrors [][]byte, txid chain.Txid) {
	for index, encoded := range stepErrors {
		e.rotateTail(0)
		e.tail, stepErrors[index] = append(e.tail, encoded...), nil
	}
	e.tail = appendVarintField(e.tail, 3, uint64(txid))
}

func (e protobufEncoder) writeAutocommit(isAutocommit bool) {
	e.tail = appendVarintField(e.tail, 1, protowire.EncodeBool(isAutocommit))
}

func (e protobufEncoder) writeDescription(description engine.Description) {
	e.beginMessage(1)
	for _, name := range description.ParameterNames {
		e.beginMessage(1)
		e.tail = appendTextField(e.tail, 1, name)
		e.endMessages(1)
	}
	e.writeColumns(2, description.Columns)
	e.tail = appendVarintField(e.tail, 3, protowire.EncodeBool(description.IsExplain))
	e.tail = appendVarintField(e.tail, 4, protowire.EncodeBool(description.IsReadOnly))
	e.endMessages(1)
}

func (e protobufEncoder) writeHello(err error) {
	if err == nil {
		e.tail = appendBytesField(e.tail, helloOKField, nil)
	} else {
		e.tail = appendBytesField(e.tail, helloErrorField, appendBytesField(nil, 1, encodeProtobufError(err)))
	}
}

func (e protobufEncoder) writeEntries(entries []byte, maxCount uint32) (rest []byte) {
	for ; len(entries) > 0 && maxCount > 0 && e.getLength() < maxFetchBytes; maxCount-- {
		entry, length := protowire.ConsumeBytes(entries)
		e.tail, entries = appendBytesField(e.tail, 1, entry), entries[length:]
	}
	e.tail = appendVarintField(e.tail, 2, protowire.EncodeBool(len(entries) == 0))
	return entries
}
