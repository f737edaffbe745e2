package simulation

import (
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// runRounds alternates faults under load with recovery, and ends with an audit. That stops a cluster which has recovered.
func (a actor) runRounds() (isStopped bool) {
	isRecovered := a.waitUntilRecovered(false) && a.createFirstTenants()
	for round := 1; isRecovered && round <= a.plan.roundCount; round++ {
		a.trace.Printf("plan", "round %d", round)
		stopWorkload := a.startWorkload()
		time.Sleep(drawDuration(a.random, 8*time.Second))
		a.runFaults()
		stopWorkload()
		// Without a verification, damage stays undetected into the next round.
		isRecovered = a.waitUntilRecovered(round == a.plan.roundCount || a.random.IntN(3) == 0)
	}
	// A flipped log or a rolled-back index can stay unnoticed through a recovery, and would be a second fault.
	if isRecovered && a.plan.lastRound != nil && a.damagedMachine == nil && len(a.rollbacks) == 0 {
		isRecovered = a.runLastRound(*a.plan.lastRound)
	}
	if isRecovered && a.mayExpireEveryTenant() {
		a.auditStore()
		a.expireEveryTenant()
	}
	if isRecovered {
		a.finishPurges()
		a.auditRecoveredCluster()
	}
	a.auditStore()
	return isRecovered
}

func (a actor) createFirstTenants() bool {
	for _, name := range a.plan.names {
		var call *history.Call
		if a.random.IntN(2) == 0 {
			call = a.newOperator().importTenant(name)
		} else {
			call = a.newOperator().createTenant(name, a.drawCreateRequest())
		}
		if call.Err != nil {
			a.recorder.reportViolation("tenant_unavailable", "before any fault: %s", call)
			return false
		}
	}
	return true
}

// listNames returns the names of the plan, and those that have a binding or have had a status.
func (r *run) listNames() []string {
	names := slices.Clone(r.plan.names)
	for _, key := range r.cluster.CloneStore().Keys() {
		if rest, isBinding := strings.CutPrefix(key, "names/"); isBinding {
			names = append(names, strings.Split(rest, "/")[0])
		}
	}
	for _, last := range r.recorder.listStatuses() {
		names = append(names, last.Status.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
