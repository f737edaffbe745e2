package judge

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// checkTimestamps checks each answer against the commit times, the other answers and true time.
func (j *Judge) checkTimestamps(t *tenant) {
	facts := slices.DeleteFunc(t.listFacts(), func(known *fact) bool { return known.CommitTime.IsZero() })
	for index := 1; index < len(facts); index++ {
		if facts[index].CommitTime.Before(facts[index-1].CommitTime) {
			j.report("timestamp_meaning", "commit times of %s decrease: %s, then %s", t.name, facts[index-1].sources,
				facts[index].sources)
			break
		}
	}
	j.checkBackupTimes(t, facts)
	answers := slices.DeleteFunc(slices.Clone(t.calls), func(call *history.Call) bool {
		return call.Point.Time == nil || call.State == nil
	})
	for _, answer := range answers {
		limit, txid := answer.Point.Time.AsTime(), answer.State.Txid
		if index := slices.IndexFunc(facts, func(known *fact) bool {
			return (known.Txid <= txid) == known.CommitTime.After(limit) && (known.Txid <= txid || !j.isOvertakenByWrongClock(t, answer))
		}); index >= 0 {
			j.report("timestamp_meaning", "%s contradicts the commit time of %s", answer, facts[index].sources)
		}
		if index := slices.IndexFunc(answers, func(other *history.Call) bool {
			return *other.Point.Time <= *answer.Point.Time && other.State.Txid > txid
		}); index >= 0 {
			j.report("timestamp_meaning", "%s contradicts %s", answer, answers[index])
		}
		j.checkTrueTime(t, answer, txid, txid)
	}
}

// isOvertakenByWrongClock reports whether answer was true, although a wrong clock gave later commits earlier times:
// the next commit's call began after the selected time, and ended after answer. That time must since have been asked
// again, and have been refused or have kept its txid.
func (j *Judge) isOvertakenByWrongClock(t *tenant, answer *history.Call) bool {
	next := t.facts[answer.State.Txid+1]
	return next != nil && slices.ContainsFunc(next.sources, func(commit *history.Call) bool {
		return slices.Contains([]history.Kind{history.Write, history.Restore, history.Reset}, commit.Kind) &&
			commit.Start.After(answer.Point.Time.AsTime()) && commit.End.After(answer.End) && j.hasClockFault(commit.End) &&
			slices.ContainsFunc(t.calls, func(call *history.Call) bool {
				return call.Point.Time != nil && *call.Point.Time == *answer.Point.Time && call.Start.After(commit.End) &&
					(call.State == nil || call.State.Txid == answer.State.Txid)
			})
	})
}

// checkBackupTimes checks that no txid after the backup_txid of a status has a time before its backup_time.
func (j *Judge) checkBackupTimes(t *tenant, facts []*fact) {
	// A lost pack may have been the only record of a closed time.
	if end := j.history.Calls[len(j.history.Calls)-1].End; j.countDamages(end, isStreamDamage) > 0 || j.hasAcceptedLoss(end) {
		return
	}
	for _, call := range t.statuses {
		if index := slices.IndexFunc(facts, func(known *fact) bool {
			return known.Txid > call.Status.BackupTxid && known.CommitTime.Before(call.Status.BackupTime)
		}); index >= 0 {
			j.report("timestamp_meaning", "%s closed the time %s, but then %s", call,
				call.Status.BackupTime.Format(time.RFC3339Nano), facts[index].sources)
			return
		}
	}
}

// checkTrueTime checks that one of the txids from first to last was the latest at the time that call selects.
func (j *Judge) checkTrueTime(t *tenant, call *history.Call, first, last chain.Txid) {
	limit := call.Point.Time.AsTime()
	for _, observed := range t.heads {
		isMissed := observed.txid > last && observed.call.End.Before(limit.Add(-ClockTolerance))
		isPremature := observed.txid <= first && observed.call.Kind == history.Write &&
			observed.call.Start.After(limit.Add(ClockTolerance))
		if isMissed || isPremature {
			j.report("timestamp_untrue", "%s is wrong in true time: %s", call, observed.call)
			return
		}
	}
}

// checkUncertainTimestamp checks that only a clock fault or the crash of several log copies causes that refusal, and that its candidates are right.
func (j *Judge) checkUncertainTimestamp(t *tenant, call *history.Call) {
	if !j.hasClockFault(call.End) && !j.mayLackClockEvidence(t, call) {
		j.report("false_uncertainty", "no clock was wrong, and a log replica survived: %s", call)
	}
	if call.Err.FromTxid != nil {
		// Only a reader of the store cannot know the last commit.
		if call.Err.ToTxid == nil && call.Kind != history.RestoreTime && call.Kind != history.RestoreClosedTime {
			j.report("timestamp_untrue", "a node names no last candidate: %s", call)
		}
		j.checkTrueTime(t, call, *call.Err.FromTxid, *cmp.Or(call.Err.ToTxid, new(chain.Txid(math.MaxUint64))))
	}
}

// clockCheckDelay is how long after a commit's publication an answer of the store has checked its time.
const clockCheckDelay = 10 * time.Second

// mayLackClockEvidence reports whether two machines were down around the commits that call leaves
// in doubt: after the last write that it takes for certain, and before those commits were published and checked.
// The timestamp must also precede the recovery from one of those downtimes.
func (j *Judge) mayLackClockEvidence(t *tenant, call *history.Call) bool {
	var start time.Time
	for _, observed := range t.heads {
		isCertain := call.Err.FromTxid != nil && observed.txid <= *call.Err.FromTxid
		if isCertain && observed.call.Kind == history.Write && observed.call.Start.After(start) {
			start = observed.call.Start
		}
	}
	end := call.End
	for _, status := range t.statuses {
		isPublished := call.Err.ToTxid != nil && status.Status.BackupTxid >= *call.Err.ToTxid
		if checkedAt := status.End.Add(clockCheckDelay); isPublished && checkedAt.Before(end) {
			end = checkedAt
		}
	}
	machines, precedesRecovery := map[string]bool{}, false
	for _, downtime := range j.history.Downtimes {
		if downtime.Start.Before(end) && (downtime.End.IsZero() || downtime.End.After(start)) {
			machines[downtime.Machine] = true
			precedesRecovery = precedesRecovery || !t.hasWriteBetween(downtime.Start, call.Point.Time.AsTime())
		}
	}
	return len(machines) >= 2 && precedesRecovery
}

// MayHaveExpired reports whether the retention of the tenant id permits point to be gone at now.
func (j *Judge) MayHaveExpired(id chain.TenantID, point chain.Point, now time.Time) bool {
	t := j.tenants[id]
	if t == nil || len(t.heads) == 0 {
		return true
	}
	if j.mayBePurged(t, now) {
		return true
	}
	horizon := now.Add(ClockTolerance - j.getRetention(t))
	if mayTakeEffectBetween(j.listInterruptedCreations(t), time.Time{}, horizon) {
		return true
	}
	if point.Time != nil {
		return point.Time.AsTime().Before(horizon) || point.Time.AsTime().Before(t.heads[0].call.End.Add(ClockTolerance)) ||
			mayTakeEffectBetween(j.listEffectiveCalls(t, history.Delete), time.Time{}, horizon)
	}
	if point.Txid != nil && t.mayPrecedeBase(*point.Txid) {
		return true
	}
	// Otherwise the txid must have been replaced, or the tenant deleted, before the horizon. A status does not
	// disprove that: it has the last durable txid, and a later commit may have been waiting for the replicas.
	var isReplaced bool
	for _, observed := range t.heads {
		isLater := point.Txid != nil && observed.txid > *point.Txid
		isNext := isLater && observed.txid == *point.Txid+1 && observed.call.Kind == history.Write
		if observed.isLive && observed.call.Status == nil && (!isLater || isNext) && observed.call.Start.After(horizon) {
			return false
		}
		isReplaced = isReplaced || isLater
	}
	isOld := !horizon.Before(j.history.Calls[0].Start)
	return isOld && (isReplaced || t.hasUnknownChange() || len(j.listEffectiveCalls(t, history.Delete)) > 0)
}

// listInterruptedCreations returns the unanswered calls that may have created t, unless t was ever seen live.
// Recovery deletes such a tenant without a request.
func (j *Judge) listInterruptedCreations(t *tenant) []*history.Call {
	if slices.ContainsFunc(t.heads, func(observed head) bool { return observed.isLive }) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(j.history.Calls), func(call *history.Call) bool {
		isCreation := (call.Kind == history.Create || call.Kind == history.Import) && call.Name == t.name ||
			call.Kind == history.Fork && call.Target == t.name
		return !isCreation || call.Outcome != history.Unknown
	})
}

// mayPrecedeBase reports whether txid may be below the first txid of t, as it can be in a fork.
func (t *tenant) mayPrecedeBase(txid chain.Txid) bool {
	isListed := func(call *history.Call) bool { return containsTxid(call.Status.Restorable, txid) }
	isAtOrBelow := func(observed head) bool { return observed.txid <= txid }
	return !slices.ContainsFunc(t.statuses, isListed) && !slices.ContainsFunc(t.heads, isAtOrBelow)
}

func (t *tenant) hasUnknownChange() bool {
	return slices.ContainsFunc(t.calls, func(call *history.Call) bool {
		return call.Outcome == history.Unknown && (call.Kind == history.Write || call.Kind == history.Restore)
	})
}

// getRetention returns the setting of the node that created t. A fork may have the retention of any possible source.
func (j *Judge) getRetention(t *tenant) time.Duration {
	retention := j.history.Retentions[t.id]
	if j.mayBeFork(t) {
		for _, other := range j.history.Retentions {
			retention = min(retention, other)
		}
	}
	return retention
}

func (j *Judge) mayBeFork(t *tenant) bool {
	if slices.ContainsFunc(t.statuses, func(call *history.Call) bool {
		return call.Kind == history.Create || call.Kind == history.Import
	}) {
		return false
	}
	return slices.ContainsFunc(j.history.Calls, func(call *history.Call) bool {
		return call.Kind == history.Fork && call.Target == t.name
	})
}

// mayBePurged reports whether a purge that was not refused has begun by now, while t may have been deleted.
func (j *Judge) mayBePurged(t *tenant, now time.Time) bool {
	return slices.ContainsFunc(t.calls, func(call *history.Call) bool {
		return call.Kind == history.Purge && call.Outcome != history.Refused && !call.Start.After(now) &&
			(call.Outcome == history.Unknown || j.findProofOfLife(t, call) == nil) &&
			(mayTakeEffectBetween(j.listEffectiveCalls(t, history.Delete), time.Time{}, now) || len(j.listInterruptedCreations(t)) > 0)
	})
}
