package driver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

const (
	// maxRevertDistance leaves some rows of a reverted commit without a later write.
	maxRevertDistance  = 12
	maxUndoRepetitions = 3
)

// preferenceKey holds, in a context, the Prefer header of a request.
type preferenceKey struct{}

// operation is the state of an asynchronous call.
type operation struct {
	ID     string          `json:"id"`
	State  string          `json:"state"`
	Error  *history.Error  `json:"error"`
	Result json.RawMessage `json:"result"`
}

// revertCommits reverts up to three recent commits. It only reads a tenant that has no commit of its own.
func (d *Driver) revertCommits(ctx context.Context, t *tenant) *history.Event {
	random := d.newRandom()
	t.mutex.Lock()
	commitTxid := t.commitTxid
	t.mutex.Unlock()
	if commitTxid == t.baseTxid {
		return d.sendRead(ctx, t)
	}
	toTxid := max(t.baseTxid+1, commitTxid-random.Int64N(maxRevertDistance))
	return d.sendUndo(ctx, t, history.Event{Kind: history.KindRevert, Undo: history.Undo{
		Attempt: d.newOperationID(), FromTxid: max(t.baseTxid+1, toTxid-random.Int64N(3)), ToTxid: toTxid,
		OnConflict: drawElement(random, []string{history.OnConflictSkip, history.OnConflictSkip, history.OnConflictFail}),
	}})
}

func (d *Driver) restoreTable(ctx context.Context, t *tenant) *history.Event {
	undo := history.Undo{Attempt: d.newOperationID(), ToTxid: *t.drawPublishedPoint(d.newRandom()).Txid}
	return d.sendUndo(ctx, t, history.Event{Kind: history.KindRestoreTable, Undo: undo})
}

// sendUndo repeats request while its outcome is unknown, and keeps it for repeatUndo unless it was refused.
func (d *Driver) sendUndo(ctx context.Context, t *tenant, request history.Event) *history.Event {
	event := d.sendAttempt(ctx, t, request)
	if event.Outcome != history.Refused {
		t.mutex.Lock()
		t.undoRequests = append(t.undoRequests, request)
		t.mutex.Unlock()
	}
	for count := 0; count < maxUndoRepetitions && event.Outcome == history.Unknown && contextutil.Sleep(ctx, retryInterval); count++ {
		event = d.sendAttempt(ctx, t, request)
	}
	return event
}

// repeatUndo sends an earlier attempt again, by which time the tenant may have another owner.
func (d *Driver) repeatUndo(ctx context.Context, t *tenant) *history.Event {
	t.mutex.Lock()
	requests := slices.Clone(t.undoRequests)
	t.mutex.Unlock()
	if len(requests) == 0 {
		return d.sendRead(ctx, t)
	}
	return d.sendAttempt(ctx, t, drawElement(d.newRandom(), requests))
}

func (d *Driver) sendAttempt(ctx context.Context, t *tenant, request history.Event) *history.Event {
	undo := request.Undo
	suffix, body := "/restore-table", jsonObject{"table": model.NoteTable, "txid": undo.ToTxid, "replace": true}
	if request.Kind == history.KindRevert {
		suffix, body = "/revert", jsonObject{"table": model.NoteTable, "from_txid": undo.FromTxid, "to_txid": undo.ToTxid, "on_conflict": undo.OnConflict}
	}
	return d.recordCall(t, request, func(event *history.Event) error {
		var started operation
		attemptCtx := context.WithValue(ctx, preferenceKey{}, fmt.Sprint("respond-async, attempt=", undo.Attempt))
		if err := d.callJSON(attemptCtx, event, http.MethodPost, t.getPath()+suffix, body, &started); err != nil {
			return err
		}
		result, err := d.waitForOperation(ctx, started)
		if err != nil {
			return err
		}
		txids := struct {
			Txid     *int64 `json:"txid"`
			UndoTxid *int64 `json:"undo_txid"`
		}{&event.Reply.Txid, &event.Reply.UndoTxid}
		return errors.Join(json.Unmarshal(result, &txids), json.Unmarshal(result, &event.Reply.UndoCounts))
	})
}

// waitForOperation polls once. Only the operation's own error says anything about its effect.
func (d *Driver) waitForOperation(ctx context.Context, current operation) (json.RawMessage, error) {
	err := d.callJSON(ctx, new(history.Event), http.MethodGet, "/v1/operations/"+current.ID+"?wait=5s", nil, &current)
	switch {
	case err != nil || current.State == "running":
		return nil, &history.Error{Code: history.CodeOutcomeUnknown, Message: fmt.Sprintf("operation %s is not known to have ended: %v", current.ID, err)}
	case current.Error != nil:
		return nil, current.Error
	}
	return current.Result, nil
}
