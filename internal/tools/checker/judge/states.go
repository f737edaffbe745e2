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
		if event.Kind == history.KindRestoreInPlace || event.Kind == history.KindReset {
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

// inferState explains a txid without a ledger row by a VACUUM, or by a restore or reset with an unknown outcome.
func (t *tenant) inferState(txid int64, candidates []*history.Event) *model.State {
	observed, isUndetermined := t.getTransaction(txid).ledgerEvent, false
	for _, candidate := range candidates {
		sourceTxid := txid - 1
		if candidate.Point.Txid != nil {
			sourceTxid = *candidate.Point.Txid
		}
		if sourceTxid >= txid || observed == nil || candidate.Start > observed.End || candidate.IsAcknowledged() && candidate.Reply.Txid != txid {
			continue
		}
		state := t.getCopiedTransaction(candidate, sourceTxid).state
		if state != nil && slices.Equal(state.GetLedger(), observed.Reply.Ledger) {
			return state
		}
		isUndetermined = isUndetermined || state == nil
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
