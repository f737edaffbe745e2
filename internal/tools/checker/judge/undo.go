package judge

import (
	"slices"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

func isUndo(event *history.Event) bool {
	return event.Kind == history.KindRevert || event.Kind == history.KindRestoreTable
}

// mergeAttempts replaces the repetitions of each revert or table restore with one event, which
// lasts from the first request to the first reply. It requires that all replies are equal.
func (a *analysis) mergeAttempts(events []*history.Event) (merged []*history.Event) {
	calls := map[int64]*history.Event{}
	for _, event := range events {
		switch call := calls[event.Undo.Attempt]; {
		case !isUndo(event):
			merged = append(merged, event)
		case call == nil:
			calls[event.Undo.Attempt] = new(*event)
			merged = append(merged, calls[event.Undo.Attempt])
		case !call.IsAcknowledged() && event.Outcome != history.Refused:
			call.Outcome, call.Error, call.Reply, call.End = event.Outcome, event.Error, event.Reply, event.End
		case event.IsAcknowledged():
			first, repeated := call.Reply, event.Reply
			if a.report.RepeatedUndoCount++; first.Txid != repeated.Txid || first.UndoTxid != repeated.UndoTxid || first.UndoCounts != repeated.UndoCounts {
				a.report.addViolation(CheckUndo, event.Tenant, "%s has txid %d and %+v, but its repetition %s has txid %d and %+v",
					call, first.Txid, first.UndoCounts, event, repeated.Txid, repeated.UndoCounts)
			}
		}
	}
	return merged
}

// predictUndo returns what request does if it follows undoTxid. isDetermined is false if a state that it reads is not.
func (t *tenant) predictUndo(request *history.Event, undoTxid int64) (notes model.Notes, counts history.UndoCounts, isDetermined bool) {
	undo := request.Undo
	if request.Kind == history.KindRestoreTable {
		source := t.getTransaction(undo.ToTxid).state
		if source == nil {
			return notes, counts, false
		}
		return source.Notes, history.UndoCounts{RowCount: source.Notes.CountRows()}, true
	}
	before := t.getTransaction(undo.FromTxid - 1).state
	var later []model.Notes
	for txid := undo.ToTxid; txid <= undoTxid; txid++ {
		state := t.getTransaction(txid).state
		if state == nil || before == nil {
			return notes, counts, false
		}
		later = append(later, state.Notes)
	}
	notes, counts = model.RevertNotes(before.Notes, later)
	return notes, counts, true
}

// mayCommit reports whether request, if predictUndo has returned counts, takes a txid.
func mayCommit(request *history.Event, counts history.UndoCounts) bool {
	return request.Kind == history.KindRestoreTable ||
		counts.Inserted+counts.Updated+counts.Deleted > 0 && (counts.ConflictCount == 0 || request.Undo.OnConflict == history.OnConflictSkip)
}

// explainByUndo returns the notes that request gives txid, unless it cannot have committed that.
func (t *tenant) explainByUndo(request *history.Event, txid int64) (notes model.Notes, isPossible, isDetermined bool) {
	if request.Undo.ToTxid >= txid {
		return notes, false, true
	}
	notes, counts, isDetermined := t.predictUndo(request, txid-1)
	return notes, isDetermined && mayCommit(request, counts), isDetermined
}

// checkUndos compares each reply with the model. checkContents compares the rows.
func (t *tenant) checkUndos() {
	for _, event := range t.selectEvents(isUndo) {
		reply := event.Reply
		if !event.IsAcknowledged() {
			continue
		}
		if reply.Txid != 0 && reply.Txid != reply.UndoTxid+1 || reply.UndoTxid < event.Undo.ToTxid || reply.UndoTxid > t.lastTxid {
			t.addViolation(CheckUndo, "%s of txid %d has txid %d and undo_txid %d, expected one transaction", event, event.Undo.ToTxid, reply.Txid, reply.UndoTxid)
			continue
		}
		_, expected, isDetermined := t.predictUndo(event, reply.UndoTxid)
		switch {
		case !isDetermined:
		case reply.UndoCounts != expected || (reply.Txid != 0) != mayCommit(event, expected) ||
			expected.ConflictCount > 0 && event.Undo.OnConflict == history.OnConflictFail:
			t.addViolation(CheckUndo, "%s with %+v has txid %d and %+v after txid %d, expected %+v", event, event.Undo, reply.Txid, reply.UndoCounts, reply.UndoTxid, expected)
		case reply.Txid == 0 || t.getTransaction(reply.Txid).fileEvent == nil:
		case event.Kind == history.KindRevert:
			t.report.RevertCount++
		default:
			t.report.TableRestoreCount++
		}
	}
}

// checkListedUndo requires that the commit log names no other table for a revert or a table restore.
func (t *tenant) checkListedUndo(listing *history.Event, commit history.Commit) {
	if slices.ContainsFunc(commit.Tables, func(table history.RowCounts) bool { return table.Name != model.NoteTable }) {
		t.addViolation(CheckCommitLog, "%s has %+v for txid %d, expected only the table %s", listing, commit.Summary, commit.Txid, model.NoteTable)
	}
}
