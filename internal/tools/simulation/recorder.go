package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/trace"
)

// recorder collects the history, the coverage counts and the violations that are found during a run.
type recorder struct {
	trace     *trace.Trace
	clock     *cluster.TrueClock
	startTime time.Time

	mutex      sync.Mutex
	history    history.History
	lastCallID int
	// statuses holds the last call that returned the status of each tenant, and latestIDs the last such tenant of each name.
	statuses  map[chain.TenantID]*history.Call
	latestIDs map[string]chain.TenantID
	// currentTimes holds, for each point, a time at or after which it was the latest one.
	currentTimes map[point]time.Time
	counts       map[string]int
	violations   []history.Violation
}

func newRecorder(output *trace.Trace, clock *cluster.TrueClock) *recorder {
	return &recorder{
		trace:        output,
		clock:        clock,
		startTime:    clock.Now(),
		history:      history.History{Retentions: map[chain.TenantID]time.Duration{}},
		statuses:     map[chain.TenantID]*history.Call{},
		latestIDs:    map[string]chain.TenantID{},
		currentTimes: map[point]time.Time{},
		counts:       map[string]int{},
	}
}

func (r *recorder) beginCall(call *history.Call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastCallID++
	call.ID, call.Start = r.lastCallID, r.clock.Now()
	if call.Node != "" {
		r.trace.Printf("client", "-> %s", call.DescribeRequest())
	}
}

// endCall records the result of call, which must not change afterwards.
func (r *recorder) endCall(call *history.Call, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	call.End, call.Outcome = r.clock.Now(), classifyOutcome(err)
	if err != nil {
		call.State, call.Status, call.Verification, call.Err = nil, nil, nil, failure.From(err)
		call.Err.Key = strings.TrimPrefix(call.Err.Key, cluster.KeyPrefix)
	}
	if status := call.Status; status != nil {
		r.statuses[status.ID], r.latestIDs[status.Name] = call, status.ID
	}
	r.notePoints(call)
	r.history.Calls = append(r.history.Calls, call)
	r.counts["call."+string(call.Kind)+"."+string(call.Outcome)]++
	r.trace.Printf("client", "<- %s", call)
}

// errNotCommitted marks the error of a transaction that ended before its COMMIT.
var errNotCommitted = errors.New("not committed")

func classifyOutcome(err error) history.Outcome {
	switch code := failure.CodeOf(err); {
	case err == nil:
		return history.Acknowledged
	case (code == failure.OutcomeUnknown || code == failure.Internal) && !errors.Is(err, errNotCommitted):
		return history.Unknown
	}
	return history.Refused
}

// changeHistory lets change add faults to the history.
func (r *recorder) changeHistory(change func(*history.History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.history)
}

func (r *recorder) cloneHistory() history.History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	h := r.history
	return history.History{
		Calls: slices.Clone(h.Calls), Damages: slices.Clone(h.Damages), ClockFaults: slices.Clone(h.ClockFaults),
		DiskFaults: slices.Clone(h.DiskFaults), Retentions: maps.Clone(h.Retentions), Downtimes: slices.Clone(h.Downtimes),
	}
}

// cloneFaults returns the damages and the disk faults.
func (r *recorder) cloneFaults() history.History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return history.History{Damages: slices.Clone(r.history.Damages), DiskFaults: slices.Clone(r.history.DiskFaults)}
}

// listCommitTimes returns those that calls have revealed of the tenant id, if they are times of this run.
func (r *recorder) listCommitTimes(id chain.TenantID) (commitTimes []time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, call := range r.history.Calls {
		if call.Tenant == id && call.State != nil && call.State.CommitTime.After(r.startTime) &&
			call.State.CommitTime.Before(r.clock.Now()) {
			commitTimes = append(commitTimes, call.State.CommitTime)
		}
	}
	return commitTimes
}

func (r *recorder) hasDiskFault(matches func(history.DiskFault) bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.history.DiskFaults, matches)
}

// findStatus returns the last call that returned a status with name, or nil.
func (r *recorder) findStatus(name string) *history.Call {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.statuses[r.latestIDs[name]]
}

// listStatuses returns the last call that returned the status of each tenant.
func (r *recorder) listStatuses() []*history.Call {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.SortedFunc(maps.Values(r.statuses), func(a, b *history.Call) int { return a.ID - b.ID })
}

func (r *recorder) addCount(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[name]++
}

func (r *recorder) reportViolation(kind, format string, arguments ...any) {
	detail := fmt.Sprintf(format, arguments...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sameKindCount := 0
	for _, violation := range r.violations {
		if violation.Kind == kind {
			sameKindCount++
		}
	}
	if sameKindCount < maxViolationsPerKind {
		r.violations = append(r.violations, history.Violation{Kind: kind, Detail: detail})
		r.trace.Printf("VIOLATION", "%s: %s", kind, detail)
	}
}

func (r *recorder) getResult() Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Result{Violations: slices.Clone(r.violations), Counts: maps.Clone(r.counts)}
}
