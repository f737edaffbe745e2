package judge

import (
	"regexp"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// clockCheckDelay is how long after a commit's publication an answer of the store has checked its time.
const clockCheckDelay = 30 * time.Second

var (
	// clockFaultPattern matches the external faults that can move or stop a clock. Local nodes share one.
	clockFaultPattern = regexp.MustCompile(`clock|pause|suspend`)
	// crashPattern matches the faults that end a process.
	crashPattern = regexp.MustCompile(`kill|power|crash|restart|empty_disk|old_disk`)
)

// mayBeUncertain reports whether a clock fault, or a crash of an owner and a replica of its log, allows event to fail as uncertain.
func (t *tenant) mayBeUncertain(event *history.Event, published publication) bool {
	if event.Point.Timestamp == nil {
		return false
	}
	var crashes []*history.Event
	for _, fault := range t.byKind[history.KindFault] {
		if fault.FaultClass == history.ClassExternal && clockFaultPattern.MatchString(fault.Name) {
			return true
		}
		if fault.Start <= event.End && fault.FaultClass != history.ClassStore && crashPattern.MatchString(fault.Name) {
			crashes = append(crashes, fault)
		}
	}
	return slices.ContainsFunc(crashes, func(crash *history.Event) bool {
		// A fault without a node concerns all, and the end of an external one is unknown.
		isExternal := crash.FaultClass == history.ClassExternal
		hasSecondNode := crash.Node == "" || slices.ContainsFunc(crashes, func(other *history.Event) bool {
			return other.Node != crash.Node && (other.Overlaps(crash) || isExternal)
		})
		return hasSecondNode && (isExternal || t.mayAffectTimestamp(crash, *event.Point.Timestamp, published))
	})
}

// mayAffectTimestamp reports whether timestamp follows the checked commits before crash, and precedes the commits after it.
func (t *tenant) mayAffectTimestamp(crash *history.Event, timestamp time.Time, published publication) bool {
	for _, committed := range t.transactions {
		if committed.request != nil && committed.request.Start > crash.End &&
			committed.receiptEvent != nil && !committed.receiptEvent.Reply.Timestamp.After(timestamp) {
			return false
		}
	}
	checked, _ := published.times.findBefore(crash.Start - clockCheckDelay)
	return timestamp.UnixNano() > checked.value
}
