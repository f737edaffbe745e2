package judge

import (
	"slices"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

// buildStates derives the expected content of every txid from the requests that were sent.
func (t *tenant) buildStates() {
	if t.source == nil {
		state := &t.root
		if t.creation.OperationID != 0 {
			state = state.AddWrite(history.LedgerRow{OperationID: t.creation.OperationID})
		}
		t.getTransaction(0).state = state
	}
	if maxTxid := t.baseTxid + int64(len(t.events)); t.lastTxid > maxTxid {
		t.addViolation(CheckTxidMeaning, "txid %d was observed, but the requests can reach at most txid %d", t.lastTxid, maxTxid)
		return
	}
	candidates := t.selectEvents(func(event *history.Event) bool {
		if event.Kind == history.KindRestoreInPlace || event.Kind == history.KindReset || isUndo(event) {
			return event.Outcome == history.Unknown
		}
		return event.Kind == history.KindVacuum && event.Outcome != history.Refused
	})
	for txid := t.baseTxid + 1; txid <= t.lastTxid; txid++ {
		t.getTransaction(txid).state = t.deriveState(txid, candidates)
	}
}

func (t *tenant) deriveState(txid int64, candidates []*history.Event) *model.State {
	transaction, previous := t.getTransaction(txid), t.getTransaction(txid-1).state
	switch request := transaction.request; {
	case request == nil:
		return t.inferState(txid, candidates)
	case request.Kind == history.KindRestoreInPlace, request.Kind == history.KindReset:
		target := t.getCopiedTransaction(request, request.Reply.Txid)
		t.compareBytes(target.fileEvent, transaction.fileEvent)
		return target.state
	case previous == nil:
		transaction.mayBeUndo = isUndo(request)
		return nil
	case isUndo(request):
		transaction.mayBeUndo = true
		if request.Undo.ToTxid >= txid {
			return nil // checkUndos reports it.
		} else if notes, _, isDetermined := t.predictUndo(request, txid-1); isDetermined {
			return previous.AddUndo(notes)
		}
		return nil
	default:
		return previous.AddWrite(history.LedgerRow{Txid: txid, OperationID: request.OperationID})
	}
}

// getCopiedTransaction returns the transaction whose content request commits: ownTxid, unless request is a reset.
func (t *tenant) getCopiedTransaction(request *history.Event, ownTxid int64) *transaction {
	if request.Kind == history.KindReset {
		return t.source.getTransaction(request.SourceTxid)
	}
	return t.getTransaction(ownTxid)
}

// explanation is a request that may have committed a txid, and the content that it would have given it.
type explanation struct {
	request *history.Event
	// base has that content, except for notes.
	base  *model.State
	notes model.Notes
}

// listExplanations returns those of candidates that agree with the views of txid. isUndetermined is set if another may.
func (t *tenant) listExplanations(txid int64, candidates []*history.Event) (explanations []explanation, isUndetermined bool) {
	observed, file := t.getTransaction(txid).ledgerEvent, t.getTransaction(txid).fileEvent
	for _, candidate := range candidates {
		sourceTxid := txid - 1
		if candidate.Point.Txid != nil {
			sourceTxid = *candidate.Point.Txid
		}
		if sourceTxid >= txid || observed == nil || candidate.Start > observed.End || candidate.IsAcknowledged() && candidate.Reply.Txid != txid {
			continue
		}
		base := t.getCopiedTransaction(candidate, sourceTxid).state
		if base == nil || !slices.Equal(base.GetLedger(), observed.Reply.Ledger) {
			isUndetermined = isUndetermined || base == nil
			continue
		}
		notes, isPossible, isDetermined := base.Notes, true, true
		if isUndo(candidate) {
			notes, isPossible, isDetermined = t.explainByUndo(candidate, txid)
		}
		if candidate.IsAcknowledged() {
			return []explanation{{candidate, base, notes}}, false
		}
		if isUndetermined = isUndetermined || !isDetermined; isPossible && (file == nil || file.Reply.File.NoteHash == notes.ComputeHash()) {
			explanations = append(explanations, explanation{candidate, base, notes})
		}
	}
	return explanations, isUndetermined
}

// selectState returns nil unless explanations have the same content. It requires that no revert or table restore is the only one of two txids.
func (t *tenant) selectState(txid int64, explanations []explanation, isUndetermined bool) *model.State {
	first, transaction := explanations[0], t.getTransaction(txid)
	transaction.mayBeUndo = isUndetermined || slices.ContainsFunc(explanations, func(other explanation) bool { return isUndo(other.request) })
	if len(explanations) == 1 && isUndo(first.request) && !isUndetermined {
		if earlierTxid, isCommitted := t.committedTxids[first.request]; isCommitted {
			t.addViolation(CheckUndo, "%s with attempt %d took both txid %d and txid %d", first.request, first.request.Undo.Attempt, earlierTxid, txid)
		}
		t.committedTxids[first.request] = txid
	}
	switch {
	case transaction.fileEvent == nil && (isUndetermined || slices.ContainsFunc(explanations, func(other explanation) bool { return other.notes != first.notes })):
		return nil
	case first.notes == first.base.Notes:
		return first.base
	}
	return first.base.AddUndo(first.notes)
}

// inferState explains a txid without a ledger row by a VACUUM, or by a restore, reset or revert with an unknown outcome.
func (t *tenant) inferState(txid int64, candidates []*history.Event) *model.State {
	observed := t.getTransaction(txid).ledgerEvent
	explanations, isUndetermined := t.listExplanations(txid, candidates)
	if len(explanations) > 0 {
		return t.selectState(txid, explanations, isUndetermined)
	}
	// The audit restores each such txid. A history without an audit fails CheckCoverage.
	isUnobservable := observed == nil && (len(t.byKind[history.KindAudit]) == 0 || t.hasFailedOnDamage(txid))
	// VACUUM increments the schema cookie, so an acknowledged one committed the txid in its reply.
	isVacuumOfTxid := func(event *history.Event) bool {
		return isAcknowledgedKind(event, history.KindVacuum) && event.Reply.Txid == txid
	}
	if isUnobservable && slices.ContainsFunc(candidates, isVacuumOfTxid) {
		return t.getTransaction(txid - 1).state
	}
	if !isUndetermined && !isUnobservable {
		t.addViolation(CheckTxidMeaning, "no acknowledged or unanswered request explains txid %d", txid)
	}
	return nil
}

func (t *tenant) hasFailedOnDamage(txid int64) bool {
	return slices.ContainsFunc(t.events, func(event *history.Event) bool {
		return isDamageFailure(event) && event.Point.Txid != nil && *event.Point.Txid == txid
	})
}

func (t *tenant) requireHashes() {
	for _, event := range t.selectEvents(hasFile) {
		if state := t.getTransaction(event.Reply.Txid).state; state != nil {
			state.IsHashRequired = true
		}
	}
}

// checkContents compares every query result and file with the replayed SQL.
func (t *tenant) checkContents() {
	restoreCount := 0
	for _, event := range t.selectEvents(hasLedger) {
		reply := event.Reply
		transaction := t.getTransaction(reply.Txid)
		switch state := transaction.state; {
		case reply.File != nil && reply.File.Problem != "":
			t.addViolation(CheckContent, "%s returned an invalid file for txid %d: %s", event, reply.Txid, reply.File.Problem)
		case state == nil:
			if isPointRequest(event) {
				t.report.UndeterminedRestoreCount++
			}
		case !slices.Equal(reply.Ledger, state.GetLedger()):
			t.addViolation(CheckContent, "%s has ledger %v at txid %d, expected %v", event, reply.Ledger, reply.Txid, state.GetLedger())
		case reply.File != nil && reply.File.ContentHash != state.ContentHash:
			t.addViolation(CheckContent, "%s has content hash %s at txid %d, expected %s", event, reply.File.ContentHash, reply.Txid, state.ContentHash)
		case isPointRequest(event):
			restoreCount++
			if transaction.isExported {
				t.report.ExportComparisonCount++
			}
		}
	}
	t.report.RestoreCount += restoreCount
	t.report.TenantCount += min(1, restoreCount)
}
