package hrana

import (
	"fmt"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// Encoding is how requests and responses are serialized.
type Encoding byte

// The encodings.
const (
	JSON Encoding = iota
	Protobuf
)

// Format is the form of the bodies of an HTTP route.
type Format struct {
	Encoding Encoding
	// IsCursor is false for a pipeline.
	IsCursor bool
}

// requestBody is the body of a pipeline request (requests) or a cursor request (steps).
// Its strings share memory with the HTTP body.
type requestBody struct {
	baton    string
	requests []streamRequest
	steps    []batchStep
	// resultCount is the number of requests and steps.
	resultCount int
	// message is set if the body stands for a WebSocket message, which is never delivered twice.
	message *Message
	// runningBaton is set if batonTable.endRequest must follow the body.
	runningBaton *BatonID
}

// streamRequest is one element of a pipeline.
type streamRequest struct {
	kind      string
	statement statement   // execute; its sqlReference also serves sequence, describe, store_sql and close_sql
	steps     []batchStep // batch
}

// sqlReference holds SQL text, the id of stored text, or for store_sql both.
type sqlReference struct {
	text           string
	id             int32
	hasText, hasID bool
}

type statement struct {
	engine.Statement
	sql         sqlReference
	discardRows bool
}

type batchStep struct {
	condition *condition
	statement statement
}

type condition struct {
	kind     string
	step     uint32      // ok, error
	operands []condition // not, and, or
}

// validate checks the condition, without its operands, for the step at stepIndex.
func (c *condition) validate(stepIndex int) error {
	switch c.kind {
	case "ok", "error":
		if int64(c.step) >= int64(stepIndex) {
			return fmt.Errorf("the condition of step %d refers to step %d, which does not precede it", stepIndex, c.step)
		}
	case "not", "and", "or", "is_autocommit":
	default:
		return fmt.Errorf("unknown condition type %.40q", c.kind)
	}
	return nil
}

// stepOutcome is what a batch step did.
type stepOutcome uint8

const (
	stepSkipped stepOutcome = iota
	stepSucceeded
	stepFailed
)

// evaluate computes the condition from the outcomes of the earlier steps.
func (c *condition) evaluate(outcomes []stepOutcome, session *engine.Session) bool {
	switch c.kind {
	case "ok":
		return outcomes[c.step] == stepSucceeded
	case "error":
		return outcomes[c.step] == stepFailed
	case "not":
		return !c.operands[0].evaluate(outcomes, session)
	case "is_autocommit":
		return session.IsAutocommit()
	}
	decisive := c.kind == "or"
	for index := range c.operands {
		if c.operands[index].evaluate(outcomes, session) == decisive {
			return decisive
		}
	}
	return !decisive
}
