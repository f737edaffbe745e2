package hrana

import (
	"context"
	"strconv"

	"bilberry.dev/bilberry/internal/base/failure"
)

// requestHandler runs the requests of one HTTP body on a stream.
type requestHandler struct {
	stream *stream
	output *encoder
	// refusal is the first error that came from the node rather than from SQL, such as backlog_full.
	refusal error
}

// runBody runs body, encodes its results and confirms them.
func (h *requestHandler) runBody(ctx context.Context, body *requestBody) error {
	if h.output.isCursor {
		h.runCursor(ctx, body.steps)
	} else {
		h.runPipeline(ctx, body.requests)
	}
	// A refused request without any effect fails as a whole, so that it can be
	// repeated. Its results are discarded, which leaves nothing to confirm.
	if h.refusal != nil && body.baton == "" && !h.stream.session.HasCommitted() {
		return h.refusal
	}
	return h.stream.session.Confirm(ctx)
}

func (h *requestHandler) recordRefusal(err error) {
	if h.refusal == nil && failure.CodeOf(err) != failure.Internal {
		h.refusal = err
	}
}

func (h *requestHandler) runPipeline(ctx context.Context, requests []streamRequest) {
	output := h.output
	output.writeRaw(`{"results":[`)
	for index := range requests {
		output.writeSeparator()
		start := len(output.buffer)
		output.writeRaw(`{"type":"ok","response":{"type":`)
		output.writeString(requests[index].kind)
		if err := h.runRequest(ctx, &requests[index]); err != nil {
			h.recordRefusal(err)
			output.buffer = output.buffer[:start]
			output.writeRaw(`{"type":"error","error":`)
			output.writeError(err)
			output.writeRaw("}")
		} else {
			output.writeRaw("}}")
		}
	}
	output.writeRaw("]")
}

// runRequest runs request and writes the fields of its response that follow the type.
func (h *requestHandler) runRequest(ctx context.Context, request *streamRequest) error {
	if h.stream.isClosed {
		return newProtocolError(codeProtocolError, "the stream was closed by an earlier request")
	}
	switch request.kind {
	case "execute":
		h.output.writeRaw(`,"result":`)
		return h.runStatement(ctx, &request.statement)
	case "batch":
		h.runBatch(ctx, request.steps)
	case "sequence":
		return h.runSequence(ctx, request.statement.sql)
	case "describe":
		return h.runDescribe(ctx, request.statement.sql)
	case "store_sql":
		return h.stream.storeSQL(request.statement.sql)
	case "close_sql":
		h.stream.removeSQL(request.statement.sql.id)
	case "get_autocommit":
		h.output.writeRaw(`,"is_autocommit":` + strconv.FormatBool(h.stream.session.IsAutocommit()))
		return h.stream.session.Err()
	case "close":
		h.stream.close()
	}
	return nil
}

func (h *requestHandler) runSequence(ctx context.Context, reference sqlReference) error {
	sql, err := h.stream.resolveSQL(reference)
	if err != nil {
		return err
	}
	return h.stream.session.ExecuteScript(ctx, sql)
}

func (h *requestHandler) runDescribe(ctx context.Context, reference sqlReference) error {
	sql, err := h.resolveQuery(reference)
	if err != nil {
		return err
	}
	description, err := h.stream.session.Describe(ctx, sql)
	h.output.writeRaw(`,"result":`)
	h.output.writeDescription(description)
	return err
}

// resolveQuery returns the text of a statement whose result must fit in the response.
func (h *requestHandler) resolveQuery(reference sqlReference) (string, error) {
	if err := h.output.checkSpace(0); err != nil {
		return "", err
	}
	return h.stream.resolveSQL(reference)
}

// runStatement writes the statement's whole result, or nothing if it fails.
func (h *requestHandler) runStatement(ctx context.Context, statement *statement) (err error) {
	if statement.SQL, err = h.resolveQuery(statement.sql); err != nil {
		return err
	}
	start := len(h.output.buffer)
	h.output.discardRows = statement.discardRows
	result, err := h.stream.session.Execute(ctx, &statement.Statement, h.output)
	if err != nil {
		h.recordRefusal(err)
		h.output.buffer = h.output.buffer[:start]
		return err
	}
	h.output.writeResult(result)
	return nil
}

// runSteps runs each step whose condition holds. For a step that writes no
// result it calls onNoResult, with the step's error or nil if it was skipped.
func (h *requestHandler) runSteps(ctx context.Context, steps []batchStep, onNoResult func(index int, err error)) {
	outcomes := make([]stepOutcome, len(steps))
	for index := range steps {
		step := &steps[index]
		h.output.step = index
		if step.condition != nil && !step.condition.evaluate(outcomes, h.stream.session) {
			onNoResult(index, nil)
		} else if err := h.runStatement(ctx, &step.statement); err != nil {
			outcomes[index] = stepFailed
			onNoResult(index, err)
		} else {
			outcomes[index] = stepSucceeded
		}
	}
}

func (h *requestHandler) runBatch(ctx context.Context, steps []batchStep) {
	output := h.output
	stepErrors := make([]error, len(steps))
	output.writeRaw(`,"result":{"step_results":[`)
	h.runSteps(ctx, steps, func(index int, err error) {
		if err != nil {
			stepErrors[index] = newProtocolError(getErrorCode(err), "%s", getErrorMessage(err))
		}
		output.writeSeparator()
		output.writeRaw("null")
	})
	output.writeRaw(`],"step_errors":[`)
	for _, err := range stepErrors {
		if output.writeSeparator(); err == nil {
			output.writeRaw("null")
		} else {
			output.writeError(err)
		}
	}
	output.writeRaw("]}")
}

func (h *requestHandler) runCursor(ctx context.Context, steps []batchStep) {
	h.runSteps(ctx, steps, func(index int, err error) {
		if err != nil {
			h.output.writeRaw(`{"type":"step_error","step":` + strconv.Itoa(index) + `,"error":`)
			h.output.writeError(err)
			h.output.writeRaw("}\n")
		}
	})
}
