package judge

// This file holds the limits of the promises: the only conditions under which faults excuse a failure.

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

var keyPattern = regexp.MustCompile(`\b(tenants|streams|names|nodes)/[\w/-]+`)

func isAnyDamage(damage history.Damage) bool { return damage.Kind != history.OneRecordCopy }

func isDataDamage(damage history.Damage) bool {
	return damage.Kind == history.DataObject ||
		damage.Kind == history.BothRecordCopies && !strings.HasPrefix(damage.Key, "names/")
}

func isStreamDamage(damage history.Damage) bool {
	return isAnyDamage(damage) && strings.HasPrefix(damage.Key, "streams/")
}

// countDamages counts the damages up to limit that satisfy matches.
func (j *Judge) countDamages(limit time.Time, matches func(history.Damage) bool) int {
	count := 0
	for _, damage := range j.history.Damages {
		if !damage.Time.After(limit) && matches(damage) {
			count++
		}
	}
	return count
}

// isDamaged reports whether a fault destroyed the object at key, or both copies of the record at key, up to limit.
func (j *Judge) isDamaged(key string, limit time.Time) bool {
	return j.countDamages(limit, func(damage history.Damage) bool {
		if damage.IsRollback {
			return strings.HasPrefix(key, path.Dir(damage.Key)+"/")
		}
		return isAnyDamage(damage) && history.TrimCopySuffix(damage.Key) == history.TrimCopySuffix(key)
	}) > 0
}

// namesDamagedObject reports whether the error of call names a damaged object. The error of a SQL statement has only a message.
func (j *Judge) namesDamagedObject(call *history.Call) bool {
	keys := []string{call.Err.Key}
	if call.Kind.IsSQL() {
		keys = keyPattern.FindAllString(call.Err.Message, -1)
	}
	return slices.ContainsFunc(keys, func(key string) bool { return j.isDamaged(key, call.End) })
}

// mayLackRecord reports whether both copies of some record were destroyed during call.
func (j *Judge) mayLackRecord(call *history.Call) bool {
	return j.countDamages(call.End, func(damage history.Damage) bool {
		return damage.Kind == history.BothRecordCopies &&
			(damage.RecoveryTime.IsZero() || !damage.RecoveryTime.Before(call.Start))
	}) > 0
}

func (j *Judge) hasDiskFault(limit time.Time) bool {
	return slices.ContainsFunc(j.history.DiskFaults, func(fault history.DiskFault) bool { return !fault.Time.After(limit) })
}

func (j *Judge) hasClockFault(limit time.Time) bool {
	return len(j.history.ClockFaults) > 0 && !j.history.ClockFaults[0].After(limit)
}

// hasAcceptedLoss reports whether, up to limit, more disks were lost than the promises cover, and an operator accepted that.
func (j *Judge) hasAcceptedLoss(limit time.Time) bool {
	return slices.ContainsFunc(j.history.DiskFaults, func(fault history.DiskFault) bool {
		return fault.ExceedsBound && slices.ContainsFunc(j.history.Calls, func(call *history.Call) bool {
			return call.Kind == history.AcceptLoss && call.Start.After(fault.Time) && !call.Start.After(limit)
		})
	})
}

// findLastAcceptedLoss returns the call of that kind that ended last among those that started up to limit.
func (j *Judge) findLastAcceptedLoss(limit time.Time) *history.Call {
	for _, call := range slices.Backward(j.history.Calls) {
		if call.Kind == history.AcceptLoss && !call.Start.After(limit) {
			return call
		}
	}
	return nil
}
