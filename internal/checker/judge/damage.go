package judge

import (
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/checker/history"
)

// tornPackWarning starts the warning about a failed upload beyond the published position.
const tornPackWarning = "ignored an unfinished"

func isDamageFailure(event *history.Event) bool {
	code := event.GetErrorCode()
	return code == history.CodeObjectMissing || code == history.CodeObjectCorrupt
}

// findDamage returns the first damage that started before the end of event and whose key matches.
func (a *analysis) findDamage(event *history.Event, matches func(key string) bool) *history.Event {
	for _, damage := range a.byKind[history.KindDamage] {
		if damage.Start <= event.End && matches(damage.Key) {
			return damage
		}
	}
	return nil
}

// findNamedDamage returns the damage whose key occurs in text.
func (a *analysis) findNamedDamage(event *history.Event, text string) *history.Event {
	return a.findDamage(event, func(key string) bool { return strings.Contains(text, key) })
}

// mayBeDamaged reports whether the checker damaged a pack, or an object of t or of an ancestor.
func (t *tenant) mayBeDamaged(event *history.Event) bool {
	return t.hasDamagedObject(event) || t.findDamage(event, func(key string) bool { return strings.Contains(key, "/packs/") }) != nil
}

// hasDamagedObject reports whether the checker damaged a snapshot or segment of t or of an ancestor.
func (t *tenant) hasDamagedObject(event *history.Event) bool {
	damage := t.findDamage(event, func(key string) bool {
		return strings.Contains(key, "/"+t.id+"/") && !strings.Contains(key, "/manifest")
	})
	return damage != nil || t.source != nil && t.source.hasDamagedObject(event)
}

// checkDamageReports requires that reported damage is real, and that real loss is reported.
func (t *tenant) checkDamageReports() {
	for _, event := range t.events {
		reports := slices.DeleteFunc(slices.Clone(event.Reply.Warnings), func(warning string) bool { return strings.HasPrefix(warning, tornPackWarning) })
		for _, object := range event.Reply.Damaged {
			if !t.mayBeTornCopy(event, object) {
				reports = append(reports, object.Key+": "+object.Error())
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
		if hasStatus(event) && len(event.Reply.Status.Lost) > 0 && !t.mayBeDamaged(event) {
			t.addViolation(CheckDamageReport, "%s lists %v as lost, but the checker damaged none of its objects", event, event.Reply.Status.Lost)
		}
	}
	t.checkFinalRanges()
}

// mayBeTornCopy reports whether object is a copy of one of t's mutable records that a fault may have truncated.
func (t *tenant) mayBeTornCopy(verification *history.Event, object history.Error) bool {
	isRecordCopy := t.isManifestKey(object.Key) || strings.Contains(object.Key, "names/"+t.name+"/index.") ||
		strings.Contains(object.Key, "streams/") && strings.Contains(object.Key, "/index.")
	return isRecordCopy && object.Code == history.CodeObjectCorrupt && t.followsTornUpload(verification)
}

func (t *tenant) isManifestKey(key string) bool { return strings.Contains(key, "/"+t.id+"/manifest.") }

// followsTornUpload reports whether the store may have truncated an upload since the previous successful verification.
func (t *tenant) followsTornUpload(verification *history.Event) bool {
	interval := &history.Event{End: verification.End}
	for _, event := range t.events {
		if isAcknowledgedKind(event, history.KindVerify) && event.End < verification.Start {
			interval.Start = event.Start
		}
	}
	return t.header.IsExternal || t.overlapsFault(interval, func(fault *history.Event) bool {
		return fault.Name == history.FaultPartialUpload || fault.Name == history.FaultFalseSuccess
	})
}

func (t *tenant) checkDamageFailure(event *history.Event) {
	if t.findNamedDamage(event, event.Error.Key) == nil {
		return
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
	if last == nil {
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
