package judge

import (
	"cmp"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// collectFacts merges what each reply states about a txid, and reports contradictions.
func (t *tenant) collectFacts() {
	t.writes, t.committedTxids = map[int64]*history.Event{}, map[*history.Event]int64{}
	for _, event := range t.events {
		if event.OperationID != 0 {
			t.writes[event.OperationID] = event
		}
	}
	for _, event := range t.selectEvents((*history.Event).IsAcknowledged) {
		if txid, isCommit := getCommittedTxid(event); isCommit {
			t.assignTxid(txid, event, event)
		}
		for _, row := range event.Reply.Ledger {
			t.findRecipient(row.OperationID).collectLedgerRow(row, event)
		}
		if hasStatus(event) {
			t.id = cmp.Or(t.id, event.Reply.Status.ID)
		}
		if txid, ok := getLiveTxid(event); ok {
			t.getTransaction(txid)
		}
		if hasLedger(event) || hasReceipt(event) {
			t.collectView(event)
		}
	}
}

// getCommittedTxid returns the txid that an acknowledged request took.
func getCommittedTxid(event *history.Event) (int64, bool) {
	if isAcknowledgedKind(event, history.KindRestoreInPlace, history.KindReset) {
		return event.Reply.UndoTxid + 1, true
	}
	if isUndo(event) {
		return event.Reply.Txid, event.IsAcknowledged() && event.Reply.Txid != 0
	}
	return event.Reply.Txid, isAcknowledgedKind(event, history.KindWrite)
}

// findRecipient returns the ancestor to which a write was sent, or else t. A fork and a reset inherit its rows.
func (t *tenant) findRecipient(operationID int64) *tenant {
	for ancestor := t.source; ancestor != nil; ancestor = ancestor.source {
		if ancestor.writes[operationID] != nil {
			return ancestor
		}
	}
	return t
}

func (t *tenant) collectLedgerRow(row history.LedgerRow, evidence *history.Event) {
	if write := t.writes[row.OperationID]; write != nil {
		t.assignTxid(row.Txid, write, evidence)
	} else {
		t.addViolation(CheckTxidMeaning, "%s shows operation %d as txid %d, but it was never sent to this tenant", evidence, row.OperationID, row.Txid)
	}
}

func (t *tenant) assignTxid(txid int64, request, evidence *history.Event) {
	transaction := t.getTransaction(txid)
	if transaction.request == request {
		return
	}
	if otherTxid, isCommitted := t.committedTxids[request]; isCommitted {
		t.addViolation(CheckTxidMeaning, "%s took txid %d, but %s shows it as txid %d", request, otherTxid, evidence, txid)
	}
	if transaction.request != nil {
		t.addViolation(CheckTxidMeaning, "txid %d is %s, but %s shows it as %s", txid, transaction.request, evidence, request)
		return
	}
	if request.Outcome == history.Refused {
		t.addViolation(CheckRefusedRequest, "%s took txid %d although it was refused with %v", request, txid, request.Error)
	}
	transaction.request, t.committedTxids[request] = request, txid
}

// collectView compares event with the first views of the same txid.
func (t *tenant) collectView(event *history.Event) {
	reply := event.Reply
	transaction := t.getTransaction(reply.Txid)
	transaction.isExported = transaction.isExported || event.Kind == history.KindExport
	if hasLedger(event) {
		transaction.ledgerEvent = cmp.Or(transaction.ledgerEvent, event)
	}
	if hasFile(event) {
		transaction.fileEvent = cmp.Or(transaction.fileEvent, event)
		t.compareBytes(transaction.fileEvent, event)
	}
	if hasReceipt(event) {
		transaction.receiptEvent = cmp.Or(transaction.receiptEvent, event)
		if first := transaction.receiptEvent; !isSameReceipt(first.Reply.Receipt, reply.Receipt) {
			t.addViolation(CheckTxidMeaning, "%s has receipt %v, but %s has %v", first, first.Reply.Receipt, event, reply.Receipt)
		}
	}
}

func isSameReceipt(x, y history.Receipt) bool {
	return x.Timestamp.Equal(y.Timestamp) && x.Checksum == y.Checksum
}

func (t *tenant) compareBytes(x, y *history.Event) {
	if x != nil && y != nil && x.Reply.File.ByteHash != y.Reply.File.ByteHash {
		t.addViolation(CheckBytes, "txid %d from %s and txid %d from %s are not byte-identical", x.Reply.Txid, x, y.Reply.Txid, y)
	}
}
