package judge

import (
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// tornPackWarning starts the warning about a failed upload beyond the published position.
const tornPackWarning = "ignored an unfinished"

func isDamageFailure(event *history.Event) bool {
	code := event.GetErrorCode()
	return code == history.CodeObjectMissing || code == history.CodeObjectCorrupt
}

// findDamage returns the last damage that started before the end of event and whose key matches.
func (a *analysis) findDamage(event *history.Event, matches func(key string) bool) *history.Event {
	for _, damage := range slices.Backward(a.byKind[history.KindDamage]) {
		if damage.Start <= event.End && matches(damage.Key) {
			return damage
		}
	}
	return nil
}

// overlapsDamage reports whether the checker damaged an object whose key matches during interval.
func (a *analysis) overlapsDamage(interval *history.Event, matches func(key string) bool) bool {
	damage := a.findDamage(interval, matches)
	return damage != nil && damage.Overlaps(interval)
}

// findNamedDamage returns the damage whose key occurs in text.
func (a *analysis) findNamedDamage(event *history.Event, text string) *history.Event {
	return a.findDamage(event, func(key string) bool { return strings.Contains(text, key) })
}

// hasDamagedObject reports whether the checker damaged a snapshot or segment of t or of an ancestor.
func (t *tenant) hasDamagedObject(event *history.Event) bool {
	return t.findDamage(event, t.isChainKey) != nil
}

// baseline is a tenant's status after a verification that followed all damage to its data.
// The zero value stands for a tenant whose data was never damaged.
type baseline struct {
	verificationStart time.Duration
	status            history.Status
}

// findBaseline returns the baseline for event, or nil if t may have damaged data that no verification has covered.
func (t *tenant) findBaseline(event *history.Event) *baseline {
	damage := t.findDamage(event, func(key string) bool { return isPackKey(key) || t.isChainKey(key) })
	if damage == nil {
		return &baseline{}
	}
	var verification *history.Event
	for _, other := range t.events {
		switch {
		case other.End >= event.Start:
		case verification == nil:
			if isAcknowledgedKind(other, history.KindVerify) && other.Start > damage.End {
				verification = other
			}
		case hasStatus(other) && other.Kind != history.KindPosition && other.Start > verification.End:
			return &baseline{verification.Start, *other.Reply.Status}
		}
	}
	return nil
}

// checkDamageReports requires that reported damage is real, and that real loss is reported.
func (t *tenant) checkDamageReports() {
	for _, event := range t.events {
		reports := slices.DeleteFunc(slices.Clone(event.Reply.Warnings), func(warning string) bool { return strings.HasPrefix(warning, tornPackWarning) })
		for _, object := range event.Reply.Damaged {
			if !t.mayBeTornCopy(event, object) {
				reports = append(reports, object.Key+": "+object.Error())
				t.checkReportIsNew(event, object.Key)
			}
		}
		if isDamageFailure(event) {
			reports = append(reports, event.Error.Key+": "+event.Error.Error())
			t.checkDamageFailure(event)
		}
		for _, report := range reports {
			if t.findNamedDamage(event, report) == nil {
				t.addViolation(CheckDamageReport, "%s reports damage that the checker did not cause: %s", event, report)
			}
		}
		if hasStatus(event) && len(event.Reply.Status.Lost) > 0 {
			t.checkLostRanges(event)
		}
	}
	t.checkFinalRanges()
}

// checkLostRanges requires that only damage to data adds lost txids, and only until the next verification.
func (t *tenant) checkLostRanges(event *history.Event) {
	known, lost := t.findBaseline(event), event.Reply.Status.Lost
	if known != nil && !known.status.Lost.Covers(lost) {
		t.addViolation(CheckDamageReport, "%s lists %v as lost, expected at most %v, because the checker damaged none of its data after %.3fs",
			event, lost, known.status.Lost, known.verificationStart.Seconds())
	}
}

// checkReportIsNew requires that the previous verification neither missed nor reported the damage to key.
func (t *tenant) checkReportIsNew(verification *history.Event, key string) {
	damage, previous := t.findNamedDamage(verification, key), t.findPreviousVerification(verification)
	if damage == nil || damage.End >= previous.Start {
		return
	}
	// A tenant may have moved to the stream since then.
	if !isStreamIndexKey(key) || slices.ContainsFunc(previous.Reply.Damaged, func(object history.Error) bool { return object.Key == key }) {
		t.addViolation(CheckDamageReport, "%s reports %s, but %s followed that damage and should have repaired it", verification, key, previous)
	}
}

// mayBeTornCopy reports whether object is a copy of one of t's mutable records that a fault may have truncated.
func (t *tenant) mayBeTornCopy(verification *history.Event, object history.Error) bool {
	return t.isRegisterKey(object.Key) && object.Code == history.CodeObjectCorrupt && t.followsTornUpload(verification)
}

// findPreviousVerification returns the last acknowledged verification that ended before verification, or an empty event.
func (t *tenant) findPreviousVerification(verification *history.Event) *history.Event {
	for _, event := range slices.Backward(t.events) {
		if isAcknowledgedKind(event, history.KindVerify) && event.End < verification.Start {
			return event
		}
	}
	return &history.Event{}
}

// findUnverifiedInterval returns the time in which the damage that verification finds must have occurred.
func (t *tenant) findUnverifiedInterval(verification *history.Event) *history.Event {
	return &history.Event{Start: t.findPreviousVerification(verification).Start, End: verification.End}
}

// followsTornUpload reports whether the store may have truncated an upload since the previous successful verification.
func (t *tenant) followsTornUpload(verification *history.Event) bool {
	return t.header.IsExternal || t.overlapsFault(t.findUnverifiedInterval(verification), func(fault *history.Event) bool {
		return fault.Name == history.FaultPartialUpload || fault.Name == history.FaultFalseSuccess
	})
}

func (t *tenant) checkDamageFailure(event *history.Event) {
	if t.findNamedDamage(event, event.Error.Key) == nil {
		return
	}
	if isRecordCopy(event.Error.Key) {
		t.addViolation(CheckRestorable, "%s failed although the checker damaged only one copy of the record: %v", event, event.Error)
	}
	t.report.DamageFailureCount++
	for _, expected := range []string{t.name, "generation", "txid", event.Error.Key} {
		if event.Kind == history.KindRestore && !strings.Contains(event.Error.Message, expected) {
			t.addViolation(CheckDamageReport, "the error of %s does not name %q: %v", event, expected, event.Error)
		}
	}
}

// findFinalStatus returns the audit's last status, which follows a verification, or nil.
func (t *tenant) findFinalStatus() *history.Event {
	audits, statuses := t.byKind[history.KindAudit], t.selectEvents(hasStatus)
	if len(audits) == 0 || len(statuses) == 0 || statuses[len(statuses)-1].Start < audits[0].Start {
		return nil
	}
	return statuses[len(statuses)-1]
}

// checkFinalRanges compares the final status with the later restores.
func (t *tenant) checkFinalRanges() {
	last := t.findFinalStatus()
	if last == nil || t.isExpiring() {
		return
	}
	status := last.Reply.Status
	for txid := range t.transactions {
		if txid <= status.BackupTxid && status.Lost.Contains(txid) == status.Restorable.Contains(txid) {
			t.addViolation(CheckDamageReport, "%s: txid %d is not in exactly one of restorable %v and lost %v", last, txid, status.Restorable, status.Lost)
			break
		}
	}
	for _, event := range t.selectEvents(isDamageFailure) {
		if txid := event.Point.Txid; event.Start > last.End && txid != nil && !status.Lost.Contains(*txid) {
			t.addViolation(CheckDamageReport, "%s failed for txid %d, which is not in lost %v: %v", event, *txid, status.Lost, event.Error)
		}
	}
}
