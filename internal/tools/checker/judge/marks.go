package judge

import (
	"slices"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// isExpiring reports whether only marks keep the old points of t.
func (t *tenant) isExpiring() bool {
	return slices.ContainsFunc(t.byKind[history.KindShortenRetention], func(event *history.Event) bool { return event.Tenant == t.name })
}

// checkMarks requires that an acknowledged mark stays, and names one txid. A request by mark has that
// txid in its point, so the other checks compare its receipt and content, and require that it restores.
func (t *tenant) checkMarks() {
	creations, mayExist := map[string]*history.Event{}, map[string]bool{}
	for _, event := range t.events {
		if event.Kind != history.KindMark || event.Outcome == history.Refused {
			continue
		}
		if mayExist[event.Name] = true; !event.IsAcknowledged() {
			continue
		}
		if first := creations[event.Name]; first == nil {
			creations[event.Name] = event
		} else if first.Reply.Txid != event.Reply.Txid {
			t.addViolation(CheckMark, "%s has put %s at txid %d, and %s at txid %d", first, event.Name, first.Reply.Txid, event, event.Reply.Txid)
		}
	}
	for _, event := range t.events {
		switch {
		case isAcknowledgedKind(event, history.KindMarks):
			t.checkMarkList(event, creations, mayExist)
		case event.Point.Mark == "":
		case event.GetErrorCode() == history.CodeNotFound:
			t.addViolation(CheckMark, "%s failed with %v after %s", event, event.Error, creations[event.Point.Mark])
		case hasLedger(event):
			if t.report.MarkReadCount++; t.isKnownToBeExpired(event) {
				t.report.ExpiredMarkReadCount++
			}
		}
	}
}

func (t *tenant) checkMarkList(listing *history.Event, creations map[string]*history.Event, mayExist map[string]bool) {
	receipts := map[string]history.Receipt{}
	for _, mark := range listing.Reply.Marks {
		if receipts[mark.Name] = mark.Receipt; !mayExist[mark.Name] {
			t.addViolation(CheckRefusedRequest, "%s has the mark %s, which was refused or never requested", listing, mark.Name)
		}
	}
	for name, creation := range creations {
		switch listed, isListed := receipts[name]; {
		case !isListed && creation.End < listing.Start:
			t.addViolation(CheckMark, "%s lacks the mark %s of %s", listing, name, creation)
		case isListed && (listed.Txid != creation.Reply.Txid || !isSameReceipt(listed, creation.Reply.Receipt)):
			t.addViolation(CheckMark, "%s has %s at %v, but %s has it at %v", listing, name, listed, creation, creation.Reply.Receipt)
		}
	}
}

func (t *tenant) isKnownToBeExpired(read *history.Event) bool {
	return t.isExpiring() && slices.ContainsFunc(t.events, func(event *history.Event) bool {
		return hasStatus(event) && event.End < read.Start && event.Reply.Status.HasExpired(read.Reply.Txid)
	})
}
