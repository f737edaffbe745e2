package judge

import (
	"slices"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

// tenant holds one tenant's events in order of Start, and what they reveal about each txid.
type tenant struct {
	*analysis
	name, id string
	events   []*history.Event
	// creation is the create or fork request. A fork shares the txids through baseTxid with source.
	creation     *history.Event
	source       *tenant
	baseTxid     int64
	lastTxid     int64
	transactions map[int64]*transaction
	// writes is keyed by operation id.
	writes         map[int64]*history.Event
	committedTxids map[*history.Event]int64
}

// transaction is the meaning of one txid.
type transaction struct {
	// request committed the txid. It is nil if unknown or ambiguous.
	request *history.Event
	// ledgerEvent, fileEvent and receiptEvent are the first events with such a view of the txid.
	ledgerEvent, fileEvent, receiptEvent *history.Event
	isExported                           bool
	// mayBeUndo is set if a revert or a table restore has, or may have, committed the txid.
	mayBeUndo bool
	// state is nil if the history does not determine it.
	state *model.State
}

func (a *analysis) buildTenants(events []*history.Event) {
	byTenant := map[string][]*history.Event{}
	for _, event := range events {
		byTenant[event.Tenant] = append(byTenant[event.Tenant], event)
	}
	for _, event := range events {
		t := &tenant{analysis: a, name: event.Tenant, creation: event, transactions: map[int64]*transaction{}}
		switch {
		case event.Kind == history.KindFork && a.byName[event.Tenant] != nil:
			t.name, t.source, t.events = event.Name, a.byName[event.Tenant], byTenant[event.Name]
			if !t.findForkBase() {
				continue
			}
		case event.Kind != history.KindCreate || !event.IsAcknowledged():
			continue
		}
		t.events, t.lastTxid = byTenant[t.name], t.baseTxid
		a.byName[t.name], a.tenants = t, append(a.tenants, t)
	}
}

// findForkBase sets baseTxid and reports whether the fork exists.
func (t *tenant) findForkBase() bool {
	if t.creation.IsAcknowledged() {
		t.baseTxid = t.creation.Reply.Txid
		return true
	}
	index := slices.IndexFunc(t.events, func(event *history.Event) bool { return len(event.Reply.Generations) > 0 })
	if index < 0 {
		return false
	}
	t.baseTxid = t.events[index].Reply.Generations[0].BaseTxid
	if t.creation.Outcome == history.Refused {
		t.addViolation(CheckRefusedRequest, "the tenant exists although its %s was refused with %v", t.creation, t.creation.Error)
	}
	if txid := t.creation.Point.Txid; txid != nil && *txid != t.baseTxid {
		t.addViolation(CheckContent, "the fork starts at txid %d, expected %d", t.baseTxid, *txid)
	}
	return true
}

func (t *tenant) addViolation(check Check, format string, arguments ...any) {
	t.report.addViolation(check, t.name, format, arguments...)
}

// findCommitter returns the tenant, t or an ancestor, that committed txid.
func (t *tenant) findCommitter(txid int64) *tenant {
	if t.source != nil && txid <= t.baseTxid {
		return t.source.findCommitter(txid)
	}
	return t
}

// getTransaction returns the transaction txid, which it thereby declares to exist.
func (t *tenant) getTransaction(txid int64) *transaction {
	committer := t.findCommitter(txid)
	if committer.transactions[txid] == nil {
		committer.transactions[txid], committer.lastTxid = new(transaction), max(committer.lastTxid, txid)
	}
	return committer.transactions[txid]
}

func (t *tenant) selectEvents(matches func(*history.Event) bool) (selected []*history.Event) {
	for _, event := range t.events {
		if matches(event) {
			selected = append(selected, event)
		}
	}
	return selected
}

func isAcknowledgedKind(event *history.Event, kinds ...history.Kind) bool {
	return event.IsAcknowledged() && slices.Contains(kinds, event.Kind)
}

func hasLedger(event *history.Event) bool {
	return hasFile(event) || isAcknowledgedKind(event, history.KindWrite, history.KindRead, history.KindPastRead)
}

func hasFile(event *history.Event) bool { return event.IsAcknowledged() && event.Reply.File != nil }

func hasReceipt(event *history.Event) bool {
	return event.IsAcknowledged() && event.Kind != history.KindPastRead &&
		(isPointRequest(event) || event.Kind == history.KindExport)
}

// hasStatus excludes a fork request, whose status is another tenant's.
func hasStatus(event *history.Event) bool {
	return event.IsAcknowledged() && event.Reply.Status != nil && event.Kind != history.KindFork
}

// isPointRequest reports whether event selects a point of the backup.
func isPointRequest(event *history.Event) bool {
	return slices.Contains([]history.Kind{
		history.KindRestore, history.KindDownload, history.KindResolve, history.KindFork, history.KindRestoreInPlace,
		history.KindPastRead, history.KindMark,
	}, event.Kind)
}
