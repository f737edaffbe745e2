package judge

import (
	"slices"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

const reasonRecovery, reasonRewind = "recovery", "rewind"

func (t *tenant) listGenerationEvents() []*history.Event {
	return t.selectEvents(func(event *history.Event) bool { return isAcknowledgedKind(event, history.KindGenerations) })
}

// checkGenerations requires one unbroken chain of parent links that never change.
func (t *tenant) checkGenerations() {
	parents := map[string]history.Parent{}
	for _, event := range t.listGenerationEvents() {
		t.checkRepairCount(event)
		for index, generation := range event.Reply.Generations {
			expected := t.deriveParent(event, index)
			if _, isKnown := parents[generation.ID]; !isKnown {
				parents[generation.ID] = expected
			}
			if generation.Parent != expected || generation.Parent != parents[generation.ID] {
				t.addViolation(CheckParentLink, "%s: generation %s has parent %+v, expected %+v (first listing: %+v)",
					event, generation.ID, generation.Parent, expected, parents[generation.ID])
			}
			t.checkGenerationBase(event, generation)
		}
	}
	t.checkNeverDecreases(CheckParentLink, "a generation count of", func(event *history.Event) (int64, bool) {
		return int64(len(event.Reply.Generations)), isAcknowledgedKind(event, history.KindGenerations)
	})
}

// deriveParent returns the expected parent of the generation at index in event.
func (t *tenant) deriveParent(event *history.Event, index int) history.Parent {
	generations := event.Reply.Generations
	switch {
	case index > 0 && generations[index].Reason == reasonRewind:
		// It names its target, in the generation that held that txid then.
		claimed := generations[index].Parent
		for _, earlier := range slices.Backward(generations[:index]) {
			isInserted := earlier.Reason == reasonRecovery && earlier.ID != claimed.Generation
			if !isInserted && earlier.BaseTxid <= claimed.Txid && claimed.Txid < generations[index].BaseTxid {
				return history.Parent{Tenant: t.name, Generation: earlier.ID, Txid: claimed.Txid}
			}
		}
		return history.Parent{Tenant: t.name}
	case index > 0:
		// A recovery may have been inserted after the link was made.
		previous := index - 1
		for previous > 0 && generations[previous].Reason == reasonRecovery &&
			generations[previous].ID != generations[index].Parent.Generation {
			previous--
		}
		return history.Parent{Tenant: t.name, Generation: generations[previous].ID, Txid: generations[index].BaseTxid}
	case t.source == nil:
		return history.Parent{}
	}
	parent := history.Parent{Tenant: t.source.name, Txid: t.baseTxid}
	if claimed := generations[0].Parent.Generation; t.source.mayHaveGeneration(claimed, t.baseTxid, t.creation) {
		parent.Generation = claimed
	}
	return parent
}

// mayHaveGeneration reports whether every listing after the acknowledged fork has the generation id, starting by txid.
func (t *tenant) mayHaveGeneration(id string, txid int64, fork *history.Event) bool {
	for _, event := range t.listGenerationEvents() {
		isListed := false
		for _, generation := range event.Reply.Generations {
			isListed = isListed || generation.ID == id && generation.BaseTxid <= txid
		}
		if !isListed && fork.IsAcknowledged() && event.Start > fork.End {
			return false
		}
	}
	return true
}

func (t *tenant) checkGenerationBase(event *history.Event, generation history.Generation) {
	base := history.Receipt{Txid: generation.BaseTxid, Timestamp: generation.BaseTime, Checksum: generation.BaseChecksum}
	if known := t.getTransaction(base.Txid).receiptEvent; known != nil && !isSameReceipt(known.Reply.Receipt, base) {
		t.addViolation(CheckParentLink, "%s: generation %s has base %v, but %s returned %v", event, generation.ID, base, known, known.Reply.Receipt)
	}
}
