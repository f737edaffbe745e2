package replication

import (
	"cmp"
	"math"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// An owner that is paused with its clocks, commits and crashes leaves the same log as one that commits and then
// stays down. The processes that survive it tell the two apart, and say so in their replies to a fence.

// clockReport is what one process knows of the clock of a log's owner. It is kept only in memory.
type clockReport struct {
	// since is the time from which the process has answered the owner with a clock that was not behind, or zero.
	since chain.Time
	// checkedTime is the owner's last time that was at most clock.Resolution behind at its receipt.
	checkedTime chain.Time
}

func (r *clockReport) observeAppend(ownerTime, now chain.Time) {
	r.since = cmp.Or(r.since, now)
	if now <= ownerTime.Add(clock.Resolution) {
		r.checkedTime = max(r.checkedTime, ownerTime)
	}
}

// attachClockReport adds report to the reply to a fence, less the period in which this node's clock may have been behind.
func (s *Service) attachClockReport(reply *protocol.Message, report clockReport) {
	recorder := s.options.TimeRecorder
	if recorder == nil || report.since == 0 {
		return
	}
	lastLagTime := recorder.FindLastLagTime()
	if report.since = max(report.since, lastLagTime); report.checkedTime <= lastLagTime {
		report.checkedTime = 0
	}
	reply.Time, reply.Frames = recorder.Now(), chain.AppendUvarints(nil, uint64(report.since), uint64(report.checkedTime))
}

// attachOwnerReport is attachClockReport for the process that has written the log, and so knows every range of it.
func (s *Service) attachOwnerReport(reply *protocol.Message) {
	if recorder := s.options.TimeRecorder; recorder != nil && len(recorder.ListUnstored()) == 0 {
		s.attachClockReport(reply, clockReport{since: math.MaxInt64, checkedTime: math.MaxInt64})
	}
}

// clockSurvey collects the reports in the replies to a recovery's fences.
type clockSurvey struct {
	clock clock.Clock
	// startTimes has the time of the first fence of each round.
	startTimes map[fenceRound]chain.Time
	reports    map[string]clockReport
	// isBehind has the nodes whose time preceded a fence that they answered. They have not noticed their own pause yet.
	isBehind map[string]bool
}

type fenceRound struct{ request, round uint64 }

func newClockSurvey(nodeClock clock.Clock) *clockSurvey {
	return &clockSurvey{
		clock: nodeClock, startTimes: map[fenceRound]chain.Time{}, reports: map[string]clockReport{}, isBehind: map[string]bool{},
	}
}

func (c *clockSurvey) recordFences(fences []protocol.Message) {
	for _, fence := range fences {
		round := fenceRound{fence.Request, fence.Round}
		c.startTimes[round] = cmp.Or(c.startTimes[round], c.clock.Now())
	}
}

func (c *clockSurvey) addReply(state protocol.Message) {
	decoder := chain.NewDecoder(state.Frames)
	report := clockReport{since: decoder.ReadTime(), checkedTime: decoder.ReadTime()}
	if decoder.Err() != nil {
		return // The node has no report.
	}
	c.reports[state.From] = report
	if state.Time.Add(clock.Resolution) < c.startTimes[fenceRound{state.Request, state.Round}] {
		c.isBehind[state.From] = true
	}
}

func (c *clockSurvey) getEvidence(members []string) (evidence timerecord.ClockEvidence) {
	for node, report := range c.reports {
		if !c.isBehind[node] {
			evidence.CheckedTime = max(evidence.CheckedTime, report.checkedTime)
		}
	}
	for _, member := range members {
		report, hasReport := c.reports[member]
		if !hasReport || c.isBehind[member] {
			return timerecord.ClockEvidence{CheckedTime: evidence.CheckedTime}
		}
		evidence.MembersSince = max(evidence.MembersSince, report.since)
	}
	return evidence
}
