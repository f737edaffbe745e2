package judge

import (
	"cmp"
	"slices"

	"bilberry.dev/bilberry/internal/checker/history"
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
	for index, generation := range listing.Reply.Generations {
		if generation.Reason != reasonRepair {
			continue
		}
		match := slices.IndexFunc(supersededIndexes, func(supersededIndex int) bool {
			return t.mayLoseView(t.findCreationInterval(listing, supersededIndex, index))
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
	for _, event := range verifications {
		// While the entry node repeats an interrupted verification, a concurrent one may report its findings.
		mayBeRepeated := func(other *history.Event) bool {
			return other.Start < interval.End && other.Overlaps(event) && other.IsAcknowledged() && len(other.Reply.Damaged) == 0
		}
		reportsCopy := slices.ContainsFunc(event.Reply.Damaged, func(object history.Error) bool { return t.isRegisterKey(object.Key) })
		switch isStarted := event.Start < interval.End; {
		case reportsCopy && (isStarted || slices.ContainsFunc(verifications, mayBeRepeated)),
			isStarted && !event.IsAcknowledged() && (t.followsTornUpload(event) || t.overlapsDamage(t.findUnverifiedInterval(event), t.isRegisterKey)):
			count++
		}
	}
	return count
}
