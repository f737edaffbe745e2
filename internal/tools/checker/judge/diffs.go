package judge

import (
	"slices"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

// transientDiffCodes are the errors that a fault may cause. The driver compares only txids that it has seen published.
var transientDiffCodes = []string{
	history.CodeTransport, history.CodeUnavailable, history.CodeOutcomeUnknown, history.CodeTenantNotFound, "rate_limited", "backlog_full",
}

func isDiff(event *history.Event) bool { return event.Kind == history.KindDiff }

// getDiffStates returns nil for a state that the history does not determine.
func (t *tenant) getDiffStates(event *history.Event) (from, to *model.State) {
	return t.getTransaction(event.FromTxid).state, t.getTransaction(*event.Point.Txid).state
}

func (t *tenant) requireRowHashes() {
	for _, event := range t.selectEvents(isDiff) {
		if from, to := t.getDiffStates(event); from != nil && to != nil {
			from.AreRowHashesRequired, to.AreRowHashesRequired = true, true
		}
	}
}

// checkDiffs compares every diff with the rows of the replayed SQL at its two txids.
func (t *tenant) checkDiffs() {
	for _, event := range t.selectEvents(isDiff) {
		switch from, to := t.getDiffStates(event); {
		case !event.IsAcknowledged():
			if !isDamageFailure(event) && !slices.Contains(transientDiffCodes, event.GetErrorCode()) {
				t.addViolation(CheckRestorable, "%s from txid %d to %d failed with %v", event, event.FromTxid, *event.Point.Txid, event.Error)
			}
		case from != nil && to != nil:
			t.report.DiffCount++
			if expected := model.SummarizeChanges(model.CompareStates(from, to)); event.Reply.Diff != expected {
				t.addViolation(CheckContent, "%s from txid %d to %d has %+v, expected %+v", event, event.FromTxid, *event.Point.Txid, event.Reply.Diff, expected)
			}
		}
	}
}
