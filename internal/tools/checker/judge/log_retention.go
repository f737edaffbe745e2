package judge

import (
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// checkLogRetention requires that a damaged pack loses no write that its owner's log must still have held.
func (t *tenant) checkLogRetention() {
	reports := t.selectEvents(func(event *history.Event) bool { return hasStatus(event) && len(event.Reply.Status.Lost) > 0 })
	final := t.findFinalStatus()
	for txid, transaction := range t.transactions {
		if final == nil || transaction.request == nil || !final.Reply.Status.Lost.Contains(txid) || final.Reply.Status.Lost.Contains(txid-1) {
			continue
		}
		first := reports[slices.IndexFunc(reports, func(event *history.Event) bool { return event.Reply.Status.Lost.Contains(txid) })]
		if t.mustHoldLog(&history.Event{Start: transaction.request.Start, End: first.End}) {
			t.addViolation(CheckLogRetention, "%s lists txid %d as lost, although only its pack was damaged and its owner did not change or fail", first, txid)
		}
	}
}

// mustHoldLog reports whether, during interval, the tenant had one owner, which no fault can have
// fenced or deprived of its files, and no damage but to that owner's packs.
func (t *tenant) mustHoldLog(interval *history.Event) bool {
	owners, _ := t.listOwners(interval)
	hasMove := slices.ContainsFunc(t.events, func(event *history.Event) bool { return event.Kind == history.KindMove && event.Overlaps(interval) })
	if hasMove || len(owners) != 1 || t.hasDamagedObject(interval) || len(t.listViewLossCauses(interval)) > 0 {
		return false
	}
	return !slices.ContainsFunc(t.byKind[history.KindDamage], func(damage *history.Event) bool {
		return interval.Overlaps(damage) && !isRecordCopy(damage.Key) && !strings.Contains(damage.Key, "/"+owners[0]+"/")
	})
}
