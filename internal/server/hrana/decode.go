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

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	maxConditionDepth = 64
	// maxElementCount bounds each array of a body, and its requests and steps together.
	// The results of more statements than this would exceed the response limit.
	maxElementCount    = 250_000
	copiedElementCount = 1024
	// elementBytes is the charge for a decoded element, with the spare capacity of its slice.
	elementBytes   = 256
	conditionBytes = 64
	// resultBytes is charged in advance for each request and step. It covers a result without rows, or
	// the error of a step that is not run, so a batch of writes is refused before it starts or not at all.
	resultBytes = 384
)

// decoder reads and validates a request without reflection. It stops at the
// first invalid element, so its memory use is proportional to the input.
type decoder struct {
	jlexer.Lexer
	memory      *resource.Allowance
	task        *timeslice.Task
	resultCount int
	limitError  error
}

// decodeBody decodes data, which must not change while the result is in use.
func decodeBody(data []byte, isCursor bool, memory *resource.Allowance, task *timeslice.Task) (requestBody, error) {
	task.Poll()
	defer task.Release()
	if len(bytes.TrimSpace(data)) == 0 {
		return requestBody{}, newProtocolError(codeProtocolError, "the request body is empty")
	}
	// Strings with escapes, blobs and stored SQL are copied.
	if err := memory.Charge(int64(len(data))); err != nil {
		return requestBody{}, err
	}
	var body requestBody
	d := decoder{Lexer: jlexer.Lexer{Data: data}, memory: memory, task: task}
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
				body.requests = appendElement(&d, body.requests, d.readRequest())
			}
		}
	}
	if d.limitError != nil {
		return requestBody{}, d.limitError
	}
	body.resultCount = d.resultCount
	d.Consumed()
	d.requireField(found, "body", required)
	if err := d.Error(); err != nil {
		return requestBody{}, newProtocolError(codeProtocolError, "invalid request body: %v", err)
	}
	// The lexer replaces an unpaired surrogate with U+FFFD, which would change the stored text.
	mayHaveSurrogate := bytes.Contains(data, []byte(`\ud`)) || bytes.Contains(data, []byte(`\uD`))
	if mayHaveSurrogate && !jsontext.Value(data).IsValid(jsontext.AllowDuplicateNames(true)) {
		return requestBody{}, newProtocolError(codeProtocolError, "invalid request body: it is not valid JSON, or a string has an unpaired surrogate escape")
	}
	return body, nil
}

// iterateFields yields the names of an object's fields. A null field counts as absent.
func (d *decoder) iterateFields(yield func(string) bool) {
	for d.Delim('{'); !d.IsDelim('}'); d.WantComma() {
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
func (d *decoder) iterateElements(yield func() bool) {
	d.Delim('[')
	for count := 1; !d.IsDelim(']'); count++ {
		if d.chargeElement(count, elementBytes); d.limitError != nil || !yield() {
			break
		}
		d.WantComma()
	}
	d.Delim(']')
}

// appendElement is append that copies a large slice in pieces. One copy cannot be
// preempted, so it would hold up a garbage collection and with it every goroutine.
func appendElement[Element any](d *decoder, elements []Element, added Element) []Element {
	if len(elements) < copiedElementCount || len(elements) < cap(elements) {
		return append(elements, added)
	}
	grown := make([]Element, 0, min(2*len(elements), maxElementCount+1))
	for piece := range slices.Chunk(elements, copiedElementCount) {
		d.task.Poll()
		grown = append(grown, piece...)
	}
	return append(grown, added)
}

// chargeElement stops the decoder if count exceeds maxElementCount or if byteCount is refused.
func (d *decoder) chargeElement(count int, byteCount int64) {
	if d.limitError != nil {
		return
	}
	if count > maxElementCount {
		d.limitError = failure.Errorf(failure.TooLarge,
			"the request exceeds the limit of %d requests and steps, or of as many elements in one array", maxElementCount)
	} else {
		d.limitError = d.memory.Charge(byteCount)
	}
	if d.limitError != nil {
		d.AddError(d.limitError)
	}
}

func (d *decoder) chargeResult() {
	d.resultCount++
	d.chargeElement(d.resultCount, resultBytes)
}

func (d *decoder) addErrorf(format string, arguments ...any) {
	d.AddError(fmt.Errorf("%s, before offset %d", fmt.Sprintf(format, arguments...), d.GetPos()))
}

func (d *decoder) requireField(isPresent bool, object, field string) {
	if !isPresent {
		d.addErrorf("%s lacks the field %q", object, field)
	}
}

func (d *decoder) readRequest() (request streamRequest) {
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
			d.readSQLField(name, &request.statement.sql)
		}
	}
	switch request.kind {
	case "execute":
		d.requireField(hasStatement, request.kind, "stmt")
	case "batch":
		d.requireField(hasBatch, request.kind, "batch")
	case "store_sql", "close_sql":
		d.requireField(request.statement.sql.hasID, request.kind, "sql_id")
		d.requireField(request.statement.sql.hasText || request.kind == "close_sql", request.kind, "sql")
	case "close", "sequence", "describe", "get_autocommit":
	default:
		d.addErrorf("unknown request type %.40q", request.kind)
	}
	return request
}

// readSQLField reads the field name into sql if it belongs there, and skips it otherwise.
func (d *decoder) readSQLField(name string, sql *sqlReference) {
	switch name {
	case "sql":
		sql.text, sql.hasText = d.UnsafeString(), true
	case "sql_id":
		sql.id, sql.hasID = d.Int32(), true
	default:
		d.SkipRecursive()
	}
}

func (d *decoder) readStatement() (result statement) {
	for name := range d.iterateFields {
		switch name {
		case "args":
			for range d.iterateElements {
				result.Arguments = appendElement(d, result.Arguments, d.readValue())
			}
		case "named_args":
			for range d.iterateElements {
				result.NamedArguments = appendElement(d, result.NamedArguments, d.readNamedValue())
			}
		case "want_rows":
			result.discardRows = !d.Bool()
		default:
			d.readSQLField(name, &result.sql)
		}
	}
	return result
}

func (d *decoder) readBatch() (steps []batchStep) {
	found := false
	for name := range d.iterateFields {
		if name != "steps" {
			d.SkipRecursive()
			continue
		}
		found, steps = true, make([]batchStep, 0, 5)
		d.chargeElement(1, int64(cap(steps))*elementBytes/2)
		for range d.iterateElements {
			steps = appendElement(d, steps, d.readStep(len(steps)))
		}
	}
	d.requireField(found, "batch", "steps")
	return steps
}

func (d *decoder) readStep(stepIndex int) (step batchStep) {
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

func (d *decoder) readCondition(stepIndex, depth int) (result condition) {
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
				result.operands = appendElement(d, result.operands, d.readCondition(stepIndex, depth+1))
			}
		default:
			d.SkipRecursive()
		}
	}
	switch result.kind {
	case "ok", "error":
		d.requireField(hasStep, "condition", "step")
		if int64(result.step) >= int64(stepIndex) {
			d.addErrorf("the condition of step %d refers to step %d, which does not precede it", stepIndex, result.step)
		}
	case "not":
		d.requireField(len(result.operands) == 1, "condition", "cond")
	case "and", "or":
		d.requireField(hasOperandList, "condition", "conds")
	case "is_autocommit":
	default:
		d.addErrorf("unknown condition type %.40q", result.kind)
	}
	return result
}

func (d *decoder) readNamedValue() (named engine.NamedValue) {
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

func (d *decoder) readValue() (value engine.Value) {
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
