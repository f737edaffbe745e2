package judge

import (
	"cmp"
	"slices"

	"bilberry.dev/bilberry/internal/checker/history"
)

const reasonRepair = "repair"

// checkRepairCount allows a tenant without damaged data one repair for each
// requested verification that may have found a bad copy of a mutable record.
func (t *tenant) checkRepairCount(listing *history.Event) {
	if t.mayBeDamaged(listing) {
		return
	}
	if repairCount, causeCount := t.countRepairs(listing), t.countRepairCauses(listing); repairCount > causeCount {
		t.addViolation(CheckDamageReport, "%s lists %d repairs, expected at most %d, because the checker damaged no data", listing, repairCount, causeCount)
	}
}

// countRepairs counts the repair generations in listing, less one replacement for each that lost its snapshot view.
func (t *tenant) countRepairs(listing *history.Event) (count int) {
	var supersededIndexes []int
	for index, generation := range listing.Reply.Generations {
		if generation.Reason != reasonRepair {
			continue
		}
		match := slices.IndexFunc(supersededIndexes, func(supersededIndex int) bool {
			return t.mayLoseView(t.findCreationInterval(listing, supersededIndex, index))
		})
		if match < 0 {
			count++
		} else {
			supersededIndexes = slices.Delete(supersededIndexes, match, match+1)
		}
		if generation.Superseded {
			supersededIndexes = append(supersededIndexes, index)
		}
	}
	return count
}

// findCreationInterval bounds the time in which the generations firstIndex to lastIndex of listing were started.
func (t *tenant) findCreationInterval(listing *history.Event, firstIndex, lastIndex int) *history.Event {
	interval := &history.Event{End: listing.End}
	for _, event := range t.selectEvents(hasStatus) {
		index := slices.IndexFunc(listing.Reply.Generations, func(generation history.Generation) bool { return generation.ID == event.Reply.Status.Generation })
		if index >= lastIndex {
			interval.End = min(interval.End, event.End)
		} else if 0 <= index && index < firstIndex {
			interval.Start = event.Start
		}
	}
	return interval
}

// listOwners returns the owners that replies named during interval, without consecutive repetitions.
func (t *tenant) listOwners(interval *history.Event) (owners []string) {
	for _, event := range t.selectEvents(interval.Overlaps) {
		if hasStatus(event) {
			owners = append(owners, cmp.Or(event.Reply.Status.Owner, event.Node))
		}
	}
	return slices.Compact(owners)
}

// mayLoseView reports whether t may have lost its owner's local files during interval.
func (t *tenant) mayLoseView(interval *history.Event) bool {
	owners := t.listOwners(interval)
	isMove := func(event *history.Event) bool {
		return event.Kind == history.KindMove && event.Outcome != history.Refused && event.Overlaps(interval) && !slices.Contains(owners, event.Name)
	}
	// A network fault also affects the peers of its node.
	affectsOwner := func(fault *history.Event) bool {
		return fault.FaultClass == history.ClassNetwork ||
			fault.FaultClass != history.ClassStore && (fault.Node == "" || len(owners) == 0 || fault.Node == owners[0])
	}
	return t.header.IsExternal || len(owners) > 1 || slices.ContainsFunc(t.events, isMove) || t.overlapsFault(interval, affectsOwner)
}

// countRepairCauses counts the verifications that may have started a repair before the end of listing.
func (t *tenant) countRepairCauses(listing *history.Event) (count int) {
	verifications := t.selectEvents(func(event *history.Event) bool { return event.Kind == history.KindVerify })
	for _, event := range verifications {
		// While the entry node repeats an interrupted verification, a concurrent one may report its findings.
		mayBeRepeated := func(other *history.Event) bool {
			return other.Start < listing.End && other.Overlaps(event) && other.IsAcknowledged() && len(other.Reply.Damaged) == 0
		}
		switch isStarted := event.Start < listing.End; {
		case len(event.Reply.Damaged) > 0 && (isStarted || slices.ContainsFunc(verifications, mayBeRepeated)),
			isStarted && !event.IsAcknowledged() && (t.followsTornUpload(event) || t.findDamage(event, t.isManifestKey) != nil):
			count++
		}
	}
	return count
}
