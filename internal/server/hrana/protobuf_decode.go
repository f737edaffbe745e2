package hrana

import (
	"iter"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// The kinds of requests and conditions, by their Protobuf field numbers. A response has the number of its request.
var (
	pipelineKinds = []string{
		1: "close", "execute", "batch", "sequence", "describe", "store_sql", "close_sql", "get_autocommit",
	}
	socketKinds = []string{
		2: "open_stream", "close_stream", "execute", "batch", "open_cursor", "close_cursor", "fetch_cursor",
		"sequence", "describe", "store_sql", "close_sql", "get_autocommit",
	}
	conditionKinds = []string{1: "ok", "error", "not", "and", "or", "is_autocommit"}
)

// protobufField is one field of a message. Its value is in bytes or in integer, according to wireType.
type protobufField struct {
	number   protowire.Number
	wireType protowire.Type
	bytes    []byte
	integer  uint64
}

// findKind returns "" for an unknown field.
func (f protobufField) findKind(kinds []string) string {
	if int(f.number) >= len(kinds) {
		return ""
	}
	return kinds[f.number]
}

// protobufDecoder reads a request without generated types, so that it can stop at the limits.
type protobufDecoder struct {
	decodingBudget
	err error
}

func (d *protobufDecoder) addErrorf(format string, arguments ...any) {
	if d.err == nil {
		d.err = newProtocolError(codeProtocolError, "invalid request body: "+format, arguments...)
	}
}

func (d *protobufDecoder) iterateFields(data []byte) iter.Seq[protobufField] {
	return func(yield func(protobufField) bool) {
		for len(data) > 0 && d.err == nil && d.limitError == nil {
			var field protobufField
			if field, data = d.cutField(data); d.err != nil || !yield(field) {
				return
			}
		}
	}
}

func (d *protobufDecoder) cutField(data []byte) (field protobufField, rest []byte) {
	d.task.Poll()
	var length int
	if field.number, field.wireType, length = protowire.ConsumeTag(data); length > 0 {
		switch data = data[length:]; field.wireType {
		case protowire.BytesType:
			field.bytes, length = protowire.ConsumeBytes(data)
		case protowire.VarintType:
			field.integer, length = protowire.ConsumeVarint(data)
		case protowire.Fixed64Type:
			field.integer, length = protowire.ConsumeFixed64(data)
		default:
			length = protowire.ConsumeFieldValue(field.number, field.wireType, data)
		}
	}
	if length < 0 {
		d.addErrorf("%v", protowire.ParseError(length))
		return field, nil
	}
	return field, data[length:]
}

func (d *protobufDecoder) requireType(field protobufField, expected protowire.Type) protobufField {
	if field.wireType != expected {
		d.addErrorf("field %d has wire type %d, expected %d", field.number, field.wireType, expected)
	}
	return field
}

func (d *protobufDecoder) getBytes(field protobufField) []byte {
	return d.requireType(field, protowire.BytesType).bytes
}

func (d *protobufDecoder) getVarint(field protobufField) uint64 {
	return d.requireType(field, protowire.VarintType).integer
}

// getElement is getBytes for a repeated field that has precedingCount elements so far.
func (d *protobufDecoder) getElement(field protobufField, precedingCount int) []byte {
	d.chargeElement(precedingCount+1, elementBytes)
	return d.getBytes(field)
}

func (d *protobufDecoder) readBody(data []byte, isCursor bool) (body requestBody) {
	for field := range d.iterateFields(data) {
		switch {
		case field.number == 1:
			body.baton = string(d.getBytes(field))
		case field.number == 2 && isCursor:
			body.steps = d.readBatch(d.getBytes(field))
		case field.number == 2:
			body.requests = appendElement(d.task, body.requests, d.readRequest(d.getElement(field, len(body.requests))))
		}
	}
	return body
}

func (d *protobufDecoder) readRequest(data []byte) (request streamRequest) {
	d.chargeResult()
	for choice := range d.iterateFields(data) {
		if kind := choice.findKind(pipelineKinds); kind != "" {
			request = streamRequest{kind: kind}
			for field := range d.iterateFields(d.getBytes(choice)) {
				d.readRequestField(&request, field)
			}
		}
	}
	if request.kind == "" {
		d.addErrorf("a request has no known type")
	}
	return request
}

func (d *protobufDecoder) readRequestField(request *streamRequest, field protobufField) {
	switch sql, kind := &request.statement.sql, request.kind; {
	case kind == "execute" && field.number == 1:
		request.statement = d.readStatement(d.getBytes(field))
	case kind == "batch" && field.number == 1, kind == "open_cursor" && field.number == 2:
		request.steps = d.readBatch(d.getBytes(field))
	case kind == "sequence", kind == "describe":
		d.readSQLField(field, sql)
	case kind == "store_sql" && field.number == 2:
		sql.text = string(d.getBytes(field))
	case kind == "store_sql" && field.number == 1, kind == "close_sql" && field.number == 1:
		sql.id = int32(d.getVarint(field))
	}
}

func (d *protobufDecoder) readSQLField(field protobufField, sql *sqlReference) {
	switch field.number {
	case 1:
		sql.text, sql.hasText = string(d.getBytes(field)), true
	case 2:
		sql.id, sql.hasID = int32(d.getVarint(field)), true
	default:
	}
}

func (d *protobufDecoder) readMessage(data []byte, message *Message) {
	for choice := range d.iterateFields(data) {
		if choice.number > 2 {
			continue
		}
		message.isHello = choice.number == 1
		for field := range d.iterateFields(d.getBytes(choice)) {
			switch kind := field.findKind(socketKinds); {
			case message.isHello && field.number == 1:
				message.token = string(d.getBytes(field))
			case field.number == 1:
				message.requestID = int32(d.getVarint(field))
			case !message.isHello && kind != "":
				d.chargeResult()
				message.request = streamRequest{kind: kind}
				d.readSocketRequest(d.getBytes(field), message)
			}
		}
	}
	if !message.isHello && message.request.kind == "" {
		d.addErrorf("the message has no known type")
	}
}

func (d *protobufDecoder) readSocketRequest(data []byte, message *Message) {
	kind := message.request.kind
	isForCursor := kind == "close_cursor" || kind == "fetch_cursor"
	for field := range d.iterateFields(data) {
		switch {
		case kind == "store_sql", kind == "close_sql":
			d.readRequestField(&message.request, field)
		case isForCursor && field.number == 1, kind == "open_cursor" && field.number == 2:
			message.cursorID = int32(d.getVarint(field))
		case isForCursor && field.number == 2:
			message.maxCount = uint32(d.getVarint(field))
		case field.number == 1:
			message.streamID = int32(d.getVarint(field))
		default:
			field.number-- // The fields of a pipeline's request follow the stream id.
			d.readRequestField(&message.request, field)
		}
	}
}

func (d *protobufDecoder) readStatement(data []byte) (result statement) {
	for field := range d.iterateFields(data) {
		switch field.number {
		case 3:
			value := d.readValue(d.getElement(field, len(result.Arguments)))
			result.Arguments = appendElement(d.task, result.Arguments, value)
		case 4:
			named := d.readNamedValue(d.getElement(field, len(result.NamedArguments)))
			result.NamedArguments = appendElement(d.task, result.NamedArguments, named)
		case 5:
			result.discardRows = d.getVarint(field) == 0
		default:
			d.readSQLField(field, &result.sql)
		}
	}
	return result
}

func (d *protobufDecoder) readBatch(data []byte) (steps []batchStep) {
	for element := range d.iterateFields(data) {
		if element.number != 1 {
			continue
		}
		d.chargeResult()
		var step batchStep
		for field := range d.iterateFields(d.getElement(element, len(steps))) {
			switch field.number {
			case 1:
				step.condition = new(d.readCondition(d.getBytes(field), len(steps), 1))
			case 2:
				step.statement = d.readStatement(d.getBytes(field))
			default:
			}
		}
		steps = appendElement(d.task, steps, step)
	}
	return steps
}

func (d *protobufDecoder) readCondition(data []byte, stepIndex, depth int) (result condition) {
	if d.chargeElement(depth, conditionBytes); depth > maxConditionDepth {
		d.addErrorf("conditions are nested more than %d deep", maxConditionDepth)
	}
	for field := range d.iterateFields(data) {
		switch kind := field.findKind(conditionKinds); kind {
		case "ok", "error":
			result = condition{kind: kind, step: uint32(d.getVarint(field))}
		case "not":
			result = condition{kind: kind, operands: []condition{d.readCondition(d.getBytes(field), stepIndex, depth+1)}}
		case "and", "or", "is_autocommit":
			result = condition{kind: kind}
			for element := range d.iterateFields(d.getBytes(field)) {
				operand := d.readCondition(d.getElement(element, len(result.operands)), stepIndex, depth+1)
				result.operands = appendElement(d.task, result.operands, operand)
			}
		}
	}
	if err := result.validate(stepIndex); err != nil {
		d.addErrorf("%v", err)
	}
	return result
}

func (d *protobufDecoder) readNamedValue(data []byte) (named engine.NamedValue) {
	var value []byte
	for field := range d.iterateFields(data) {
		switch field.number {
		case 1:
			named.Name = string(d.getBytes(field))
		case 2:
			value = d.getBytes(field)
		default:
		}
	}
	if named.Value = d.readValue(value); named.Name == "" {
		d.addErrorf("a named argument has no name")
	}
	return named
}

func (d *protobufDecoder) readValue(data []byte) (value engine.Value) {
	isKnown := false
	for field := range d.iterateFields(data) {
		switch field.number {
		case nullField:
			value = engine.Value{}
		case integerField:
			value = engine.Value{Type: engine.Integer, Integer: protowire.DecodeZigZag(d.getVarint(field))}
		case floatField:
			bits := d.requireType(field, protowire.Fixed64Type).integer
			value = engine.Value{Type: engine.Float, Float: math.Float64frombits(bits)}
		case textField:
			value = engine.Value{Type: engine.Text, Bytes: d.getBytes(field)}
		case blobField:
			value = engine.Value{Type: engine.Blob, Bytes: d.getBytes(field)}
		default:
			continue
		}
		isKnown = true
	}
	if !isKnown {
		d.addErrorf("a value has no known type")
	}
	return value
}
