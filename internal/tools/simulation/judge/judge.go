// Package judge checks the history of a simulation against the promises. It does no I/O.
package judge

import (
	"fmt"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// ClockTolerance is how far a commit time may be from true time. The store states its time in whole seconds.
const ClockTolerance = 3 * time.Second

// Judge holds the indexes of one History.
type Judge struct {
	history    history.History
	callsByID  map[int]*history.Call
	tenants    map[chain.TenantID]*tenant
	violations []history.Violation
}

// tenant is what the history shows of one tenant.
type tenant struct {
	id   chain.TenantID
	name string
	// calls are those that certainly addressed the tenant.
	calls []*history.Call
	// statuses are the calls that returned the tenant's status.
	statuses []*history.Call
	// heads are the observations of its latest txid.
	heads []head
	facts map[chain.Txid]*fact
}

// head states that txid was the latest one at some time during call.
type head struct {
	call *history.Call
	txid chain.Txid
	// isLive is set if the tenant was not deleted at that time.
	isLive bool
}

// New indexes recorded.
func New(recorded history.History) *Judge {
	j := &Judge{history: recorded, callsByID: map[int]*history.Call{}, tenants: map[chain.TenantID]*tenant{}}
	for _, call := range recorded.Calls {
		j.callsByID[call.ID] = call
		if status := call.Status; status != nil {
			t := j.getTenant(status.ID, status.Name)
			t.statuses = append(t.statuses, call)
			t.heads = append(t.heads, head{call, status.CommitTxid, status.DeletedAt == nil})
		}
		if call.Tenant == (chain.TenantID{}) {
			continue
		}
		t := j.getTenant(call.Tenant, call.Name)
		t.calls = append(t.calls, call)
		if call.State != nil && call.Point == (chain.Point{}) && call.Kind != history.Restore {
			isLive := call.Kind == history.Write || call.Kind == history.Read || call.Kind == history.Export
			t.heads = append(t.heads, head{call, call.State.Txid, isLive})
		}
	}
	return j
}

func (j *Judge) getTenant(id chain.TenantID, name string) *tenant {
	if j.tenants[id] == nil {
		j.tenants[id] = &tenant{id: id, name: name, facts: map[chain.Txid]*fact{}}
	}
	return j.tenants[id]
}

// FindViolations applies every rule. Call it once.
func (j *Judge) FindViolations() []history.Violation {
	j.collectFacts()
	j.checkNames()
	for _, t := range j.tenants {
		j.checkLedgers(t)
		j.checkTransitions(t)
		j.checkOrder(t)
		j.checkPositions(t)
		j.checkTimestamps(t)
		j.checkFailedRestores(t)
		j.checkDamageReports(t)
	}
	return j.violations
}

func (j *Judge) report(kind, format string, arguments ...any) {
	j.violations = append(j.violations, history.Violation{Kind: kind, Detail: fmt.Sprintf(format, arguments...)})
}

// listEffectiveCalls returns the calls of kind that may have changed t.
// A reset counts as an in-place restore, and the end of a lifetime as a deletion.
func (j *Judge) listEffectiveCalls(t *tenant, kind history.Kind) []*history.Call {
	var calls []*history.Call
	for _, call := range j.history.Calls {
		isCandidate := call.Outcome == history.Unknown && call.Name == t.name ||
			call.Outcome == history.Acknowledged && call.Tenant == t.id
		if isCandidate && (call.Kind == kind || (call.Kind == history.Reset && kind == history.Restore)) {
			calls = append(calls, call)
		}
		if kind == history.Delete && call.Lifetime > 0 && t.mayBeCreatedBy(call) {
			calls = append(calls, j.newExpiry(call))
		}
	}
	return calls
}

func (t *tenant) mayBeCreatedBy(fork *history.Call) bool {
	if fork.Outcome == history.Acknowledged {
		return fork.Status.ID == t.id
	}
	return fork.Outcome == history.Unknown && fork.Target == t.name
}

// newExpiry returns the end of the lifetime of fork, as an unanswered deletion.
func (j *Judge) newExpiry(fork *history.Call) *history.Call {
	start := fork.Start.Add(fork.Lifetime - ClockTolerance)
	return &history.Call{Kind: history.Delete, Name: fork.Target, Start: start, End: start, Outcome: history.Unknown}
}

// mayTakeEffectBetween reports whether one of calls may have taken effect between from and to.
func mayTakeEffectBetween(calls []*history.Call, from, to time.Time) bool {
	return slices.ContainsFunc(calls, func(call *history.Call) bool {
		return !call.Start.After(to) && (call.Outcome == history.Unknown || !call.End.Before(from))
	})
}

func containsTxid(ranges []adminapi.Range, txid chain.Txid) bool {
	return slices.ContainsFunc(ranges, func(span adminapi.Range) bool {
		return span.FromTxid <= txid && txid <= span.ToTxid
	})
}
