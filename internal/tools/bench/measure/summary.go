package measure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/tools/workload"
)

// WindowDuration is the interval over which each tenant's maximum lag is taken.
const WindowDuration = 10 * time.Second

// PromisedLag is the bound on backup lag while the store is healthy.
const PromisedLag = 2 * time.Second

// GroupKey identifies the tenants of one class that had one owner at the start of one window.
type GroupKey struct {
	Window int            `json:"window"`
	Owner  string         `json:"owner"`
	Class  workload.Class `json:"class"`
}

// Group holds the outcomes of the transactions scheduled in a window, and the lag of those acknowledged in it.
type Group struct {
	GroupKey
	OfferedCount      int64            `json:"offered"`
	AcknowledgedCount int64            `json:"acknowledged"`
	ErrorCounts       map[string]int64 `json:"errors,omitempty"`
	MaxLatencySeconds float64          `json:"max_latency_seconds"`
	// MaxLags has one value, in seconds, for each tenant and window with a commit.
	MaxLags []Number `json:"max_lags_seconds,omitempty"`
	// LagRecoveredAt is the last time, in seconds, at which a commit had been unpublished for over PromisedLag, or zero.
	LagRecoveredAt Number `json:"lag_recovered_at_seconds,omitempty"`
	// Interruptions start in the window.
	Interruptions []Interruption `json:"interruptions,omitempty"`
}

type groupSet map[GroupKey]*Group

func (s groupSet) getGroup(key GroupKey) *Group {
	if s[key] == nil {
		s[key] = &Group{GroupKey: key, ErrorCounts: map[string]int64{}}
	}
	return s[key]
}

func (s groupSet) listGroups() (groups []Group) {
	for _, key := range slices.SortedFunc(maps.Keys(s), func(a, b GroupKey) int {
		return cmp.Or(cmp.Compare(a.Window, b.Window), cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Class, b.Class))
	}) {
		groups = append(groups, *s[key])
	}
	return groups
}

func (s groupSet) addHistory(history History, duration time.Duration) {
	getGroup := func(at time.Duration) *Group {
		windowStart := min(at, duration-1).Truncate(WindowDuration)
		return s.getGroup(GroupKey{int(windowStart / WindowDuration), history.FindOwner(windowStart), history.Class})
	}
	maxLags := map[*Group]Number{}
	for attempt := range history.Attempts.All() {
		if attempt.IsAcknowledged() && attempt.Finished >= 0 {
			group := getGroup(attempt.Finished)
			lag := history.ComputeLag(attempt)
			maxLags[group] = max(maxLags[group], lag)
			if lag > Number(PromisedLag.Seconds()) {
				group.LagRecoveredAt = max(group.LagRecoveredAt, Number(attempt.Finished.Seconds())+lag)
			}
		}
		if attempt.Scheduled < 0 {
			continue
		}
		group := getGroup(attempt.Scheduled)
		group.OfferedCount++
		if attempt.IsAcknowledged() {
			group.AcknowledgedCount++
			group.MaxLatencySeconds = max(group.MaxLatencySeconds, (attempt.Finished - attempt.Scheduled).Seconds())
		} else {
			group.ErrorCounts[attempt.ErrorCode]++
		}
	}
	for _, interruption := range history.ListInterruptions() {
		group := getGroup(time.Duration(interruption.StartSeconds * float64(time.Second)))
		group.Interruptions = append(group.Interruptions, interruption)
	}
	for group, lag := range maxLags {
		group.MaxLags = append(group.MaxLags, lag)
	}
}

// Summary is the mergeable result of one load generator.
type Summary struct {
	TenantCount int     `json:"tenant_count"`
	Groups      []Group `json:"groups"`
	// Latencies run from the scheduled time to the acknowledgement.
	Latencies map[workload.Class]*Histogram `json:"latency_histograms"`
	// SchedulingDelays run from the scheduled time until the generator dispatched the transaction.
	SchedulingDelays *Histogram `json:"scheduling_delay_histogram"`
}

// Summarize evaluates the interval [0, duration). Later acknowledgements count in its last window.
func Summarize(histories []History, duration time.Duration) *Summary {
	summary := &Summary{TenantCount: len(histories), Latencies: map[workload.Class]*Histogram{}, SchedulingDelays: NewHistogram()}
	groups := groupSet{}
	for _, history := range histories {
		groups.addHistory(history, duration)
		if summary.Latencies[history.Class] == nil {
			summary.Latencies[history.Class] = CollectLatencies(histories, history.Class, 0, duration)
		}
		for attempt := range history.Attempts.All() {
			if attempt.Scheduled >= 0 {
				summary.SchedulingDelays.Record(attempt.Dispatched - attempt.Scheduled)
			}
		}
	}
	summary.Groups = groups.listGroups()
	return summary
}

// Merge adds other, which covers other tenants in the same interval.
func (s *Summary) Merge(other *Summary) {
	s.TenantCount += other.TenantCount
	s.Groups = append(s.Groups, other.Groups...)
	s.Groups = s.GroupBy(func(key GroupKey) GroupKey { return key })
	s.SchedulingDelays.Merge(other.SchedulingDelays)
	for class, latencies := range other.Latencies {
		if s.Latencies[class] == nil {
			s.Latencies[class] = NewHistogram()
		}
		s.Latencies[class].Merge(latencies)
	}
}

// GroupBy combines the groups for which project returns the same key.
func (s *Summary) GroupBy(project func(GroupKey) GroupKey) []Group {
	groups := groupSet{}
	for _, group := range s.Groups {
		sum := groups.getGroup(project(group.GroupKey))
		sum.OfferedCount += group.OfferedCount
		sum.AcknowledgedCount += group.AcknowledgedCount
		sum.MaxLatencySeconds = max(sum.MaxLatencySeconds, group.MaxLatencySeconds)
		sum.MaxLags = append(sum.MaxLags, group.MaxLags...)
		sum.LagRecoveredAt = max(sum.LagRecoveredAt, group.LagRecoveredAt)
		sum.Interruptions = append(sum.Interruptions, group.Interruptions...)
		for code, count := range group.ErrorCounts {
			sum.ErrorCounts[code] += count
		}
	}
	return groups.listGroups()
}

// GroupByClass returns one group for each tenant class.
func (s *Summary) GroupByClass() []Group {
	return s.GroupBy(func(key GroupKey) GroupKey { return GroupKey{Class: key.Class} })
}

// ComputeTotal combines all groups.
func (s *Summary) ComputeTotal() Group {
	if len(s.Groups) == 0 {
		return Group{}
	}
	return s.GroupBy(func(GroupKey) GroupKey { return GroupKey{} })[0]
}

// ComputeHeadlineLag returns the p99 of the per-tenant window maxima in the worst class.
// Bulk transactions are reported separately and do not count.
func (s *Summary) ComputeHeadlineLag() (seconds Number) {
	for _, group := range s.GroupByClass() {
		if group.Class != workload.ClassBulk {
			seconds = max(seconds, ComputePercentile(group.MaxLags, 99))
		}
	}
	return seconds
}

// IsComplete reports whether a decoded summary has every histogram that its groups need.
func (s *Summary) IsComplete() bool {
	return s != nil && s.SchedulingDelays != nil && s.Latencies != nil &&
		!slices.Contains(slices.Collect(maps.Values(s.Latencies)), nil) &&
		!slices.ContainsFunc(s.Groups, func(group Group) bool { return s.Latencies[group.Class] == nil })
}
