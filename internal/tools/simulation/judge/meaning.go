package judge

import (
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// fact merges all that is known about one txid of a tenant.
type fact struct {
	history.State
	// sources are the calls that contributed a field.
	sources []*history.Call
}

// collectFacts checks that a txid has one meaning, also in a fork and after an in-place restore.
func (j *Judge) collectFacts() {
	for _, call := range j.history.Calls {
		if t, selected := j.findSelection(call); t != nil {
			j.addFact(t, selected.State, call, "txid_meaning")
			if txid := selected.Point.Txid; txid != nil && *txid != selected.State.Txid {
				j.report("wrong_point", "%s selected another txid", call)
			}
		}
	}
	for _, call := range j.history.Calls {
		isCopy := call.Kind == history.Fork || call.Kind == history.Restore || call.Kind == history.Reset
		if call.Outcome != history.Acknowledged || !isCopy {
			continue
		}
		source, selected := j.findSelection(call)
		copied := history.State{Txid: selected.State.Txid, Checksum: selected.State.Checksum}
		if source != nil {
			copied.Ledger = source.facts[copied.Txid].Ledger
		}
		if call.Kind == history.Fork {
			j.addFact(j.tenants[call.Status.ID], copied, call, "fork_content")
			continue
		}
		t := j.tenants[call.Tenant]
		// A restore of the current content takes no txid.
		if replaced := t.facts[call.UndoTxid]; replaced != nil && replaced.Checksum != (chain.Checksum{}) &&
			replaced.Checksum != copied.Checksum {
			copied.Txid = call.UndoTxid + 1
			j.addFact(t, copied, call, "restore_content")
		}
	}
}

// findSelection returns the state that call revealed, and its tenant. That is nil if either is unknown.
func (j *Judge) findSelection(call *history.Call) (*tenant, history.Selection) {
	switch {
	case call.Kind == history.Reset && call.Outcome == history.Acknowledged:
		return j.tenants[call.Status.ForkedFrom.TenantID], *call.Source
	case call.State != nil:
		return j.tenants[call.Tenant], history.Selection{Point: call.Point, State: *call.State}
	}
	return nil, history.Selection{}
}

func (j *Judge) addFact(t *tenant, state history.State, call *history.Call, violationKind string) {
	known := t.facts[state.Txid]
	if known == nil {
		t.facts[state.Txid] = &fact{state, []*history.Call{call}}
		return
	}
	merged, hasConflict := known.State, false
	if !state.CommitTime.IsZero() {
		hasConflict = !merged.CommitTime.IsZero() && !merged.CommitTime.Equal(state.CommitTime)
		merged.CommitTime = state.CommitTime
	}
	if state.Checksum != (chain.Checksum{}) {
		hasConflict = hasConflict || merged.Checksum != (chain.Checksum{}) && merged.Checksum != state.Checksum
		merged.Checksum = state.Checksum
	}
	if state.Ledger != nil && merged.Ledger != nil {
		hasConflict = hasConflict || *merged.Ledger != *state.Ledger
	} else if state.Ledger != nil {
		merged.Ledger = state.Ledger
	}
	if hasConflict {
		j.report(violationKind, "txid %d of %s has two meanings: %s, and earlier %s", state.Txid, t.name, call,
			known.sources)
	} else if merged != known.State {
		known.State, known.sources = merged, append(known.sources, call)
	}
}

func (t *tenant) listFacts() []*fact {
	var facts []*fact
	for _, txid := range slices.Sorted(maps.Keys(t.facts)) {
		facts = append(facts, t.facts[txid])
	}
	return facts
}

// checkLedgers checks that every entry was sent, was not refused, and was applied once.
func (j *Judge) checkLedgers(t *tenant) {
	for _, known := range t.listFacts() {
		if known.Ledger == nil {
			continue
		}
		isApplied := map[int]bool{}
		for _, entry := range known.Ledger.ListEntries() {
			switch write := j.callsByID[entry.ID]; {
			case write == nil || isApplied[entry.ID]:
				j.report("unexplained_txid", "entry %s was never sent, or was applied twice: %s", entry, known.sources)
				return
			case write.Outcome == history.Refused:
				j.report("refused_effect", "%s is in txid %d: %s", write, known.Txid, known.sources)
				return
			}
			isApplied[entry.ID] = true
		}
	}
}

// checkTransitions checks that a write or an in-place restore leads from each known state to the next.
func (j *Judge) checkTransitions(t *tenant) {
	restores := j.listEffectiveCalls(t, history.Restore)
	facts := slices.DeleteFunc(t.listFacts(), func(known *fact) bool { return known.Ledger == nil })
	for index := 1; index < len(facts); index++ {
		previous, next := facts[index-1], facts[index]
		if j.isExplainedByWrites(t, previous, next) || j.mayFollowAcceptedLoss(t, previous, next) {
			continue
		}
		// An acknowledged restore is preferred, so that the unknown ones remain for other transitions.
		restoreIndex := slices.IndexFunc(restores, func(call *history.Call) bool {
			return call.Outcome == history.Acknowledged && previous.Txid <= call.UndoTxid && call.UndoTxid < next.Txid
		})
		if restoreIndex < 0 {
			restoreIndex = slices.IndexFunc(restores, func(call *history.Call) bool {
				return call.Outcome == history.Unknown && t.mayBeRestoredBy(call, previous, next)
			})
		}
		if restoreIndex >= 0 {
			restores = slices.Delete(restores, restoreIndex, restoreIndex+1)
			continue
		}
		kind := "unexplained_txid"
		if slices.ContainsFunc(j.history.Calls, func(call *history.Call) bool {
			return call.Kind == history.Restore && call.Outcome == history.Refused && call.Name == t.name &&
				t.mayBeRestoredBy(call, previous, next)
		}) {
			kind = "refused_effect"
		}
		j.report(kind, "no accepted request leads from txid %d to txid %d of %s: %s, then %s", previous.Txid, next.Txid,
			t.name, previous.sources, next.sources)
	}
}

func (j *Judge) isExplainedByWrites(t *tenant, previous, next *fact) bool {
	added, hasPrefix := next.Ledger.CutPrefix(*previous.Ledger)
	for _, entry := range added {
		if write := j.callsByID[entry.ID]; write == nil || write.Tenant != t.id {
			return false
		}
	}
	return hasPrefix && chain.Txid(len(added)) == next.Txid-previous.Txid
}

func (t *tenant) mayBeRestoredBy(restore *history.Call, previous, next *fact) bool {
	if restore.Start.After(next.sources[0].End) {
		return false
	}
	if restore.Point.Txid == nil || next.Txid > previous.Txid+1 {
		return true
	}
	source := t.facts[*restore.Point.Txid]
	return source == nil || source.Ledger == nil || *source.Ledger == *next.Ledger
}

// mayFollowAcceptedLoss reports whether the txids may have jumped over a gap between previous and next.
// Whether the gap is listed is the concern of checkFailedRestores.
func (j *Judge) mayFollowAcceptedLoss(t *tenant, previous, next *fact) bool {
	if !j.hasAcceptedLoss(next.sources[0].End) {
		return false
	}
	return next.Txid > previous.Txid+1 || t.isEverListedAsLost(previous.Txid)
}

func (t *tenant) isEverListedAsLost(txid chain.Txid) bool {
	return slices.ContainsFunc(t.statuses, func(call *history.Call) bool { return containsTxid(call.Status.Lost, txid) })
}
