package hrana

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/mailru/easyjson/jlexer"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// jsonDecoder reads and validates a request without reflection. It stops at the first invalid element.
type jsonDecoder struct {
	jlexer.Lexer
	decodingBudget
}

func (d *jsonDecoder) readBody(isCursor bool) (body requestBody) {
	required, found := "requests", false
	if isCursor {
		required = "batch"
	}
	for name := range d.iterateFields {
		found = found || name == required
		switch {
		case name == "baton":
			body.baton = d.UnsafeString()
		case name != required:
			d.SkipRecursive()
		case isCursor:
			body.steps = d.readBatch()
		default:
			body.requests = make([]streamRequest, 0, 2)
			for range d.iterateElements {
				body.requests = appendElement(d.task, body.requests, d.readRequest(nil))
			}
		}
	}
	d.requireField(found, "body", required)
	return body
}

func (d *jsonDecoder) readMessage(message *Message) {
	var kind string
	for name := range d.iterateFields {
		switch name {
		case "type":
			kind = d.UnsafeString()
		case "jwt":
			message.token = d.String()
		case "request_id":
			message.requestID = d.Int32()
		case "request":
			message.request = d.readRequest(message)
		default:
			d.SkipRecursive()
		}
	}
	if message.isHello = kind == "hello"; !message.isHello && kind != "request" {
		d.addErrorf("unknown message type %.40q", kind)
	}
	d.requireField(message.isHello || message.request.kind != "", "message", "request")
}

// checkEnd returns the error of the whole input.
func (d *jsonDecoder) checkEnd() error {
	if d.limitError != nil {
		return d.limitError
	}
	if len(bytes.TrimSpace(d.Data)) == 0 {
		return newProtocolError(codeProtocolError, "the request body is empty")
	}
	if d.Consumed(); d.Error() != nil {
		return newProtocolError(codeProtocolError, "invalid request body: %v", d.Error())
	}
	// The lexer replaces an unpaired surrogate with U+FFFD, which would change the stored text.
	mayHaveSurrogate := bytes.Contains(d.Data, []byte(`\ud`)) || bytes.Contains(d.Data, []byte(`\uD`))
	if mayHaveSurrogate && !jsontext.Value(d.Data).IsValid(jsontext.AllowDuplicateNames(true)) {
		return newProtocolError(codeProtocolError,
			"invalid request body: it is not valid JSON, or a string has an unpaired surrogate escape")
	}
	return nil
}

// isWithinLimits stops the lexer once a limit is exceeded.
func (d *jsonDecoder) isWithinLimits() bool {
	if d.limitError != nil {
		d.AddError(d.limitError)
	}
	return d.limitError == nil
}

// iterateFields yields the names of an object's fields. A null field counts as absent.
func (d *jsonDecoder) iterateFields(yield func(string) bool) {
	for d.Delim('{'); d.isWithinLimits() && !d.IsDelim('}'); d.WantComma() {
		d.task.Poll()
		name := d.UnsafeFieldName(false)
		if d.WantColon(); d.IsNull() {
			d.Skip()
		} else if !yield(name) {
			return
		}
	}
	d.Delim('}')
}

// iterateElements yields once before each element of an array.
func (d *jsonDecoder) iterateElements(yield func() bool) {
	d.Delim('[')
	for count := 1; !d.IsDelim(']'); count++ {
		if d.chargeElement(count, elementBytes); !d.isWithinLimits() || !yield() {
			break
		}
		d.WantComma()
	}
	d.Delim(']')
}

func (d *jsonDecoder) addErrorf(format string, arguments ...any) {
	d.AddError(fmt.Errorf("%s, before offset %d", fmt.Sprintf(format, arguments...), d.GetPos()))
}

func (d *jsonDecoder) requireField(isPresent bool, object, field string) {
	if !isPresent {
		d.addErrorf("%s lacks the field %q", object, field)
	}
}

// readRequest reads the request of message, or of a pipeline if that is nil.
func (d *jsonDecoder) readRequest(message *Message) (request streamRequest) {
	d.chargeResult()
	var hasStatement, hasBatch bool
	for name := range d.iterateFields {
		switch name {
		case "type":
			request.kind = d.UnsafeString()
		case "stmt":
			request.statement, hasStatement = d.readStatement(), true
		case "batch":
			request.steps, hasBatch = d.readBatch(), true
		default:
			if message == nil || !d.readSocketField(name, message) {
				d.readSQLField(name, &request.statement.sql)
			}
		}
	}
	switch request.kind {
	case "execute":
		d.requireField(hasStatement, request.kind, "stmt")
	case "batch", "open_cursor":
		d.requireField(hasBatch, request.kind, "batch")
	case "store_sql", "close_sql":
		d.requireField(request.statement.sql.hasID, request.kind, "sql_id")
		d.requireField(request.statement.sql.hasText || request.kind == "close_sql", request.kind, "sql")
	}
	kinds := pipelineKinds
	if message != nil {
		kinds = socketKinds
	}
	if request.kind == "" || !slices.Contains(kinds, request.kind) {
		d.addErrorf("unknown request type %.40q", request.kind)
	}
	return request
}

func (d *jsonDecoder) readSocketField(name string, message *Message) (isKnown bool) {
	switch name {
	case "stream_id":
		message.streamID = d.Int32()
	case "cursor_id":
		message.cursorID = d.Int32()
	case "max_count":
		message.maxCount = d.Uint32()
	default:
		return false
	}
	return true
}

// readSQLField reads the field name into sql if it belongs there, and skips it otherwise.
func (d *jsonDecoder) readSQLField(name string, sql *sqlReference) {
	switch name {
	case "sql":
		sql.text, sql.hasText = d.UnsafeString(), true
	case "sql_id":
		sql.id, sql.hasID = d.Int32(), true
	default:
		d.SkipRecursive()
	}
}

func (d *jsonDecoder) readStatement() (result statement) {
	for name := range d.iterateFields {
		switch name {
		case "args":
			for range d.iterateElements {
				result.Arguments = appendElement(d.task, result.Arguments, d.readValue())
			}
		case "named_args":
			for range d.iterateElements {
				result.NamedArguments = appendElement(d.task, result.NamedArguments, d.readNamedValue())
			}
		case "want_rows":
			result.discardRows = !d.Bool()
		default:
			d.readSQLField(name, &result.sql)
		}
	}
	return result
}

func (d *jsonDecoder) readBatch() (steps []batchStep) {
	found := false
	for name := range d.iterateFields {
		if name != "steps" {
			d.SkipRecursive()
			continue
		}
		found, steps = true, make([]batchStep, 0, 5)
		d.chargeElement(1, int64(cap(steps))*elementBytes/2)
		for range d.iterateElements {
			steps = appendElement(d.task, steps, d.readStep(len(steps)))
		}
	}
	d.requireField(found, "batch", "steps")
	return steps
}

func (d *jsonDecoder) readStep(stepIndex int) (step batchStep) {
	d.chargeResult()
	hasStatement := false
	for name := range d.iterateFields {
		switch name {
		case "condition":
			step.condition = new(d.readCondition(stepIndex, 1))
		case "stmt":
			step.statement, hasStatement = d.readStatement(), true
		default:
			d.SkipRecursive()
		}
	}
	d.requireField(hasStatement, "batch step", "stmt")
	return step
}

func (d *jsonDecoder) readCondition(stepIndex, depth int) (result condition) {
	if depth > maxConditionDepth {
		d.addErrorf("conditions are nested more than %d deep", maxConditionDepth)
		return result
	}
	d.chargeElement(depth, conditionBytes)
	var hasStep, hasOperandList bool
	for name := range d.iterateFields {
		switch name {
		case "type":
			result.kind = d.UnsafeString()
		case "step":
			result.step, hasStep = d.Uint32(), true
		case "cond":
			result.operands = []condition{d.readCondition(stepIndex, depth+1)}
		case "conds":
			hasOperandList = true
			for range d.iterateElements {
				result.operands = appendElement(d.task, result.operands, d.readCondition(stepIndex, depth+1))
			}
		default:
			d.SkipRecursive()
		}
	}
	switch result.kind {
	case "ok", "error":
		d.requireField(hasStep, "condition", "step")
	case "not":
		d.requireField(len(result.operands) == 1, "condition", "cond")
	case "and", "or":
		d.requireField(hasOperandList, "condition", "conds")
	}
	if err := result.validate(stepIndex); err != nil {
		d.addErrorf("%v", err)
	}
	return result
}

func (d *jsonDecoder) readNamedValue() (named engine.NamedValue) {
	hasValue := false
	for name := range d.iterateFields {
		switch name {
		case "name":
			named.Name = d.UnsafeString()
		case "value":
			named.Value, hasValue = d.readValue(), true
		default:
			d.SkipRecursive()
		}
	}
	d.requireField(named.Name != "", "named argument", "name")
	d.requireField(hasValue, "named argument", "value")
	return named
}

func (d *jsonDecoder) readValue() (value engine.Value) {
	var kind, encoded string
	var hasString, hasNumber, hasBase64 bool
	for name := range d.iterateFields {
		switch {
		case name == "type":
			kind = d.UnsafeString()
		case name == "base64":
			encoded, hasBase64 = d.UnsafeString(), true
		case name != "value":
			d.SkipRecursive()
		case d.CurrentToken() == jlexer.TokenString:
			value.Bytes, hasString = d.UnsafeBytes(), true
		default:
			value.Float, hasNumber = d.Float64(), true
		}
	}
	var err error
	switch {
	case kind == "null":
	case kind == "text" && hasString:
		value.Type = engine.Text
	case kind == "float" && hasNumber:
		value.Type = engine.Float
	case kind == "integer" && hasString:
		value.Type = engine.Integer
		value.Integer, err = strconv.ParseInt(string(value.Bytes), 10, 64)
	case kind == "blob" && hasBase64:
		value.Type = engine.Blob
		value.Bytes, err = base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "="))
	default:
		d.addErrorf("a value of type %.40q is unknown, or its content is missing or has the wrong JSON type", kind)
	}
	if err != nil {
		d.addErrorf("invalid %s value: %.100s", kind, err)
	}
	return value
}
