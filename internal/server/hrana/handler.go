package hrana

import (
	"cmp"
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// maxShortResultCount is the number of requests and steps above which a body is scheduled as one computation.
const maxShortResultCount = 64

// requestHandler runs the requests of one HTTP body on a stream.
type requestHandler struct {
	stream *stream
	output *encoder
	wire   wireEncoder
	isLong bool
	// refusal is the first error that came from the node rather than from SQL, such as backlog_full.
	refusal error
	// rejection is set once memory or the baton was refused. No later statement of the body runs, except
	// ROLLBACK, because a commit would follow an error that invites the client to repeat the body.
	rejection error
	// hasRolledBackAtLimit allows only one ROLLBACK beyond a limit, because its error takes space too.
	hasRolledBackAtLimit bool
	// hasAppliedRejection is set once rejection has aborted or ended the transaction.
	hasAppliedRejection bool
	// hasSeenAutocommit is set once a statement of the body has started outside a transaction.
	hasSeenAutocommit bool
	// hasUnstartedTransaction is set if the body had a refusal, or ended with a failed BEGIN.
	hasUnstartedTransaction bool
	// hasLostBegin is set if the body is only a BEGIN, and its closed session would continue as a portable one.
	hasLostBegin bool
}

// runBody runs body, encodes its results and confirms them.
func (h *requestHandler) runBody(ctx context.Context, body *requestBody) error {
	h.runRequests(ctx, body)
	// A refusal can precede the session, which then does not know that it was a BEGIN that failed.
	h.hasUnstartedTransaction = h.refusal != nil || h.stream.session.HasUnstartedTransaction()
	// A refused request without any effect fails as a whole, so that it can be
	// repeated. Its results are discarded, which leaves nothing to confirm.
	if h.refusal != nil && (body.baton == "" && !h.stream.session.HasCommitted() || h.hasLostBegin) {
		return h.refusal
	}
	if ownership := h.stream.ownership; body.message == nil && !h.stream.isClosed && ownership.GetConfirmedTxid() < ownership.GetStartTxid() {
		h.stream.session.RecordRead(ownership.GetStartTxid()) // Otherwise the baton could keep the txid of an earlier period.
	}
	return h.stream.session.Confirm(ctx)
}

func (h *requestHandler) runRequests(ctx context.Context, body *requestBody) {
	if h.isLong = body.resultCount > maxShortResultCount; h.isLong {
		defer h.stream.session.EndBatch()
	}
	if h.output.isCursor {
		h.runCursor(ctx, body.steps)
		h.applyRejection(ctx, body)
	} else {
		h.runPipeline(ctx, body)
	}
}

// applyRejection follows each request of body, so that a later get_autocommit holds for the stream's next statement.
func (h *requestHandler) applyRejection(ctx context.Context, body *requestBody) {
	if h.rejection == nil || h.hasAppliedRejection {
		return
	}
	if h.hasAppliedRejection = true; body.isOnlyEnd() {
		h.stream.session.RollBackTransaction(ctx)
	} else {
		h.stream.session.AbortTransaction(ctx, h.rejection)
	}
}

// waitForCPU precedes each request and step.
func (h *requestHandler) waitForCPU(ctx context.Context) {
	if h.isLong {
		h.stream.session.ContinueBatch(ctx)
	}
}

// recordRefusal keeps err if it is the first refusal.
func (h *requestHandler) recordRefusal(err error) {
	if h.refusal == nil && failure.CodeOf(err) != failure.Internal {
		h.refusal = err
	}
}

// recordMemoryError returns the error to report for err, with which a statement or description failed.
func (h *requestHandler) recordMemoryError(err error) error {
	if !errors.Is(err, resource.ErrExhausted) || failure.CodeOf(err) != resource.Memory.Code {
		return err
	}
	if h.rejection == nil {
		if h.rejection = err; h.stream.session.HasUnconfirmedCommit() {
			h.rejection = engine.NewPartialCommitError(err)
		}
		h.recordRefusal(h.rejection)
	}
	return h.rejection
}

func (h *requestHandler) runPipeline(ctx context.Context, body *requestBody) {
	requests := body.requests
	for index := range requests {
		h.waitForCPU(ctx)
		start := h.output.getLength()
		h.wire.beginResponse(requests[index].kind)
		if err := h.runRequest(ctx, &requests[index]); err != nil && !h.deferRefusal(body, &requests[index], err) {
			err = h.recordMemoryError(err)
			h.recordRefusal(err)
			h.output.truncate(start)
			h.wire.writeFailure(err)
		} else {
			h.wire.endResponse()
		}
		h.applyRejection(ctx, body)
	}
}

// runRequest runs request and writes the fields of its response that follow the type.
func (h *requestHandler) runRequest(ctx context.Context, request *streamRequest) error {
	if h.stream.isClosed {
		return newProtocolError(codeProtocolError, "the stream was closed by an earlier request")
	}
	switch request.kind {
	case "execute":
		if h.isPrefetchUseful() {
			h.prefetchWrites(ctx, []batchStep{{statement: request.statement}})
		}
		_, err := h.runStatement(ctx, &request.statement)
		return err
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
		h.wire.writeAutocommit(h.stream.session.IsAutocommit())
		return h.stream.session.Err()
	case "close", "close_stream":
		h.stream.close()
	}
	return nil
}

func (h *requestHandler) runSequence(ctx context.Context, reference sqlReference) error {
	sql, err := h.resolveStatement(ctx, reference)
	if err != nil {
		return err
	}
	if h.rejection != nil {
		return h.rejection // The script may continue after its ROLLBACK.
	}
	return h.stream.session.ExecuteScript(ctx, sql)
}

func (h *requestHandler) runDescribe(ctx context.Context, reference sqlReference) error {
	sql, err := h.resolveQuery(reference)
	if err != nil {
		return err
	}
	description, err := h.stream.session.Describe(ctx, sql)
	if err != nil && engine.IsRetryable(err) {
		// A driver describes a prepared statement, such as ROLLBACK, and reports this error as that of the statement.
		h.stream.session.AbortTransaction(ctx, err)
	}
	h.output.columnsError = nil
	h.wire.writeDescription(description)
	return cmp.Or(err, h.output.columnsError)
}

// resolveStatement is resolveQuery for a statement that would run, and so may be the BEGIN of the following ones.
func (h *requestHandler) resolveStatement(ctx context.Context, reference sqlReference) (string, error) {
	h.hasSeenAutocommit = h.hasSeenAutocommit || h.stream.session.IsAutocommit()
	sql, err := h.resolveQuery(reference)
	if err != nil {
		h.stream.session.RecordRefusal(ctx, err)
	}
	return sql, err
}

// resolveQuery returns the text of a statement whose result must fit in the response.
func (h *requestHandler) resolveQuery(reference sqlReference) (string, error) {
	sql, err := h.stream.resolveSQL(reference)
	limitError := h.rejection
	if limitError == nil {
		limitError = h.recordMemoryError(h.output.checkSpace(0))
	}
	if limitError == nil {
		return sql, err
	}
	if !h.hasRolledBackAtLimit && engine.ClassifyStatement(sql) == engine.EffectRollback {
		h.hasRolledBackAtLimit = true
		return sql, nil
	}
	return "", limitError
}

// runStatement writes the statement's whole result, or nothing if it fails.
func (h *requestHandler) runStatement(ctx context.Context, statement *statement) (_ engine.Result, err error) {
	if statement.SQL, err = h.resolveStatement(ctx, statement.sql); err != nil {
		return engine.Result{}, err
	}
	start, startTime := h.output.getLength(), time.Now()
	h.output.discardRows, h.output.columnsError = statement.discardRows, nil
	result, err := h.stream.session.Execute(ctx, &statement.Statement, h.wire)
	if err != nil {
		err = h.recordMemoryError(err)
		h.recordRefusal(err)
		h.output.truncate(start)
		return result, err
	}
	h.wire.writeResult(result, time.Since(startTime))
	return result, nil
}

// runStep lets a step that depends on earlier ones end only an aborted transaction that this body has begun. The Go driver
// appends such a ROLLBACK to every script, and a repetition of the script would run without the rest of its transaction.
func (h *requestHandler) runStep(ctx context.Context, step *batchStep, index int) (engine.Result, error) {
	if step.condition != nil && index > 0 && !h.hasSeenAutocommit {
		if err := h.stream.session.GetAbortError(); err != nil {
			return engine.Result{}, err
		}
	}
	return h.runStatement(ctx, &step.statement)
}

// stepFailure is the error of a step, and the range of the response that was written for it.
type stepFailure struct {
	index, start, end int
	err               error
}

// runSteps runs each step whose condition holds. For a step that writes no
// result it calls onNoResult, with the step's error or nil if it was skipped.
// It returns the highest txid of the steps. If a step committed after the first
// retryable error, it also returns the failure that must replace that error.
func (h *requestHandler) runSteps(
	ctx context.Context, steps []batchStep, onNoResult func(index int, err error),
) (txid chain.Txid, replacement *stepFailure) {
	if h.isPrefetchUseful() {
		h.prefetchWrites(ctx, steps)
	}
	outcomes, hasCommitted := make([]stepOutcome, len(steps)), false
	var firstRetryable *stepFailure
	for index := range steps {
		h.waitForCPU(ctx)
		step := &steps[index]
		h.output.step = index
		if step.condition != nil && !step.condition.evaluate(outcomes, h.stream.session) {
			onNoResult(index, nil)
			continue
		}
		result, err := h.runStep(ctx, step, index)
		txid, hasCommitted = max(txid, result.Txid), hasCommitted || result.HasCommitted
		if err == nil {
			outcomes[index] = stepSucceeded
			continue
		}
		// Drivers report a step's error as that of the whole batch.
		if hasCommitted && engine.IsRetryable(err) {
			err = engine.NewPartialCommitError(err)
		}
		outcomes[index] = stepFailed
		start := h.output.getLength()
		onNoResult(index, err)
		if firstRetryable == nil && engine.IsRetryable(err) {
			firstRetryable = &stepFailure{index: index, start: start, end: h.output.getLength(), err: err}
		}
	}
	if firstRetryable == nil || !hasCommitted {
		return txid, nil
	}
	firstRetryable.err = failure.Errorf(failure.OutcomeUnknown,
		"later statements committed after this one failed: %s", firstRetryable.err.Error())
	return txid, firstRetryable
}

func (h *requestHandler) runBatch(ctx context.Context, steps []batchStep) {
	stepErrors := make([][]byte, len(steps))
	txid, replacement := h.runSteps(ctx, steps, func(index int, err error) {
		if err != nil {
			stepErrors[index] = h.wire.encodeStepError(index, err)
			h.output.deferredBytes += cap(stepErrors[index])
		}
		h.wire.writeMissingResult()
	})
	if replacement != nil {
		stepErrors[replacement.index] = h.wire.encodeStepError(replacement.index, replacement.err)
	}
	h.output.deferredBytes = 0
	h.wire.endBatch(stepErrors, txid)
}

func (h *requestHandler) runCursor(ctx context.Context, steps []batchStep) {
	_, replacement := h.runSteps(ctx, steps, func(index int, err error) {
		if err != nil {
			h.output.rotateTail(0)
			h.output.tail = append(h.output.tail, h.wire.encodeStepError(index, err)...)
		}
	})
	if replacement != nil {
		h.output.replaceRange(replacement.start, replacement.end, h.wire.encodeStepError(replacement.index, replacement.err))
	}
}
