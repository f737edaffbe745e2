package hrana

import (
	"cmp"
	"slices"

	"github.com/mailru/easyjson/jlexer"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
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

// decodingBudget stops a decoder at the limits, so that its memory use is proportional to the input.
type decodingBudget struct {
	memory      *resource.Allowance
	task        *timeslice.Task
	resultCount int
	limitError  error
}

func newDecodingBudget(data []byte, memory *resource.Allowance, task *timeslice.Task) decodingBudget {
	task.Poll()
	// Strings with escapes, blobs and stored SQL are copied.
	return decodingBudget{memory: memory, task: task, limitError: memory.Charge(int64(len(data)))}
}

// chargeElement sets limitError if count exceeds maxElementCount or if byteCount is refused.
func (b *decodingBudget) chargeElement(count int, byteCount int64) {
	if b.limitError != nil {
		return
	}
	if count > maxElementCount {
		b.limitError = failure.Errorf(failure.TooLarge,
			"the request exceeds the limit of %d requests and steps, or of as many elements in one array", maxElementCount)
	} else {
		b.limitError = b.memory.Charge(byteCount)
	}
}

func (b *decodingBudget) chargeResult() {
	b.resultCount++
	b.chargeElement(b.resultCount, resultBytes)
}

// decodeBody decodes data, which must not change while the result is in use.
func decodeBody(data []byte, format Format, memory *resource.Allowance, task *timeslice.Task) (requestBody, error) {
	defer task.Release()
	budget := newDecodingBudget(data, memory, task)
	if format.Encoding == Protobuf {
		d := protobufDecoder{decodingBudget: budget}
		body := d.readBody(data, format.IsCursor)
		body.resultCount = d.resultCount
		return body, cmp.Or(d.limitError, d.err)
	}
	d := jsonDecoder{Lexer: jlexer.Lexer{Data: data}, decodingBudget: budget}
	body := d.readBody(format.IsCursor)
	body.resultCount = d.resultCount
	return body, d.checkEnd()
}

// decodeMessage is decodeBody for the data of a WebSocket message.
func decodeMessage(message *Message, memory *resource.Allowance, task *timeslice.Task) error {
	defer task.Release()
	budget := newDecodingBudget(message.data, memory, task)
	if message.encoding == Protobuf {
		d := protobufDecoder{decodingBudget: budget}
		d.readMessage(message.data, message)
		message.resultCount = d.resultCount
		return cmp.Or(d.limitError, d.err)
	}
	d := jsonDecoder{Lexer: jlexer.Lexer{Data: message.data}, decodingBudget: budget}
	d.readMessage(message)
	message.resultCount = d.resultCount
	return d.checkEnd()
}

// appendElement is append that copies a large slice in pieces. One copy cannot be
// preempted, so it would hold up a garbage collection and with it every goroutine.
func appendElement[Element any](task *timeslice.Task, elements []Element, added Element) []Element {
	if len(elements) < copiedElementCount || len(elements) < cap(elements) {
		return append(elements, added)
	}
	grown := make([]Element, 0, min(2*len(elements), maxElementCount+1))
	for piece := range slices.Chunk(elements, copiedElementCount) {
		task.Poll()
		grown = append(grown, piece...)
	}
	return append(grown, added)
}
