package judge

import (
	"cmp"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

const reasonRepair = "repair"

// checkRepairCount allows, since the tenant's baseline, one repair for each damaged archive
// copy and for each requested verification that may have found a bad copy of a mutable record.
func (t *tenant) checkRepairCount(listing *history.Event) {
	known := t.findBaseline(listing)
	if known == nil {
		return
	}
	interval := &history.Event{Start: known.verificationStart, End: listing.End}
	if repairCount, causeCount := t.countRepairs(listing, known.status.Generation), t.countRepairCauses(interval); repairCount > causeCount {
		t.addViolation(CheckDamageReport, "%s lists %d repairs after %.3fs, expected at most %d, because the checker damaged no data since then",
			listing, repairCount, interval.Start.Seconds(), causeCount)
	}
}

func findGenerationIndex(listing *history.Event, id string) int {
	return slices.IndexFunc(listing.Reply.Generations, func(generation history.Generation) bool { return generation.ID == id })
}

// countRepairs counts the repair generations after baselineID in listing, less one replacement for each that lost its snapshot view.
func (t *tenant) countRepairs(listing *history.Event, baselineID string) (count int) {
	baselineIndex := findGenerationIndex(listing, baselineID)
	var supersededIndexes []int
	usedCauses := map[*history.Event]bool{}
	for index, generation := range listing.Reply.Generations {
		if generation.Reason != reasonRepair {
			continue
		}
		match := slices.IndexFunc(supersededIndexes, func(supersededIndex int) bool {
			return claimCause(usedCauses, t.listViewLossCauses(t.findCreationInterval(listing, supersededIndex, index)))
		})
		if match >= 0 {
			supersededIndexes = slices.Delete(supersededIndexes, match, match+1)
		} else if index > baselineIndex {
			count++
		}
		if generation.Superseded {
			supersededIndexes = append(supersededIndexes, index)
		}
	}
	return count
}

// claimCause adds the first unused element of causes to usedCauses, and reports whether there was one.
func claimCause(usedCauses map[*history.Event]bool, causes []*history.Event) bool {
	index := slices.IndexFunc(causes, func(cause *history.Event) bool { return !usedCauses[cause] })
	if index >= 0 {
		usedCauses[causes[index]] = true
	}
	return index >= 0
}

// findCreationInterval bounds the time in which the generations firstIndex to lastIndex of listing were started.
func (t *tenant) findCreationInterval(listing *history.Event, firstIndex, lastIndex int) *history.Event {
	interval := &history.Event{End: listing.End}
	for _, event := range t.selectEvents(hasStatus) {
		index := findGenerationIndex(listing, event.Reply.Status.Generation)
		if index >= lastIndex {
			interval.End = min(interval.End, event.End)
		} else if 0 <= index && index < firstIndex {
			interval.Start = event.Start
		}
	}
	return interval
}

// listOwners returns the owners that replies named during interval, without consecutive repetitions, and the first reply for each.
func (t *tenant) listOwners(interval *history.Event) (owners []string, replies []*history.Event) {
	for _, event := range t.selectEvents(func(event *history.Event) bool { return hasStatus(event) && event.Overlaps(interval) }) {
		if owner := cmp.Or(event.Reply.Status.Owner, event.Node); len(owners) == 0 || owner != owners[len(owners)-1] {
			owners, replies = append(owners, owner), append(replies, event)
		}
	}
	return owners, replies
}

// listViewLossCauses returns the changes of owner, moves and faults by which t may have lost its owner's local files during interval.
func (t *tenant) listViewLossCauses(interval *history.Event) []*history.Event {
	owners, replies := t.listOwners(interval)
	causes := replies[min(1, len(replies)):]
	moves := t.selectEvents(func(event *history.Event) bool {
		return event.Kind == history.KindMove && event.Outcome != history.Refused && event.Overlaps(interval)
	})
	// Moves whose destinations all replied are already counted as changes of owner.
	if slices.ContainsFunc(moves, func(move *history.Event) bool { return !slices.Contains(owners, move.Name) }) {
		causes = append(causes, moves...)
	}
	for _, fault := range t.byKind[history.KindFault] {
		affectsPeers := fault.FaultClass == history.ClassNetwork && fault.Name != history.FaultStorePartition
		affectsOwner := fault.FaultClass != history.ClassStore && (fault.Node == "" || len(owners) == 0 || slices.Contains(owners, fault.Node))
		// The time of an external fault is unknown.
		if fault.FaultClass == history.ClassExternal || fault.Overlaps(interval) && (affectsPeers || affectsOwner) {
			causes = append(causes, fault)
		}
	}
	// A cause that ends later may also overlap the interval of the next replacement.
	slices.SortStableFunc(causes, func(x, y *history.Event) int { return cmp.Compare(x.End, y.End) })
	return causes
}

// countRepairCauses counts the events that may have started a repair of intact data during interval.
func (t *tenant) countRepairCauses(interval *history.Event) (count int) {
	// An archive is immutable, so a scheduled check also starts a generation for it.
	for _, damage := range t.byKind[history.KindDamage] {
		if t.isArchiveKey(damage.Key) && damage.Overlaps(interval) {
			count++
		}
	}
	verifications := t.selectEvents(func(event *history.Event) bool {
		return event.Kind == history.KindVerify && event.End >= interval.Start
	})
	usedCauses := map[*history.Event]bool{}
	for _, event := range verifications {
		reportsCopy := slices.ContainsFunc(event.Reply.Damaged, func(object history.Error) bool { return t.isRegisterKey(object.Key) })
		switch isStarted := event.Start < interval.End; {
		case reportsCopy && (isStarted || claimCause(usedCauses, t.listRepeatedVerifications(event, interval.End))),
			isStarted && !event.IsAcknowledged() && t.mayFindBadCopy(event, t.isRegisterKey):
			count++
		}
	}
	return count
}

// mayFindBadCopy reports whether an upload was torn, or a key that matches was damaged, since the verification before verification.
func (t *tenant) mayFindBadCopy(verification *history.Event, matches func(key string) bool) bool {
	return t.followsTornUpload(verification) || t.overlapsDamage(t.findUnverifiedInterval(verification), matches)
}

// listRepeatedVerifications returns the verifications without findings that may have found the findings of report by endTime.
// While the entry node repeats an interrupted verification, a concurrent one may report its findings.
func (t *tenant) listRepeatedVerifications(report *history.Event, endTime time.Duration) []*history.Event {
	isReported := func(key string) bool {
		return slices.ContainsFunc(report.Reply.Damaged, func(object history.Error) bool { return object.Key == key })
	}
	return t.selectEvents(func(event *history.Event) bool {
		return isAcknowledgedKind(event, history.KindVerify) && len(event.Reply.Damaged) == 0 && event.Start < endTime && event.Overlaps(report) &&
			t.mayFindBadCopy(&history.Event{Start: event.Start, End: endTime}, isReported)
	})
}
