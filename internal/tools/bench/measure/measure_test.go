package measure

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/workload"
)

const second = time.Second

func newCommit(txid uint64, finished time.Duration) Attempt {
	return Attempt{Sequence: int64(txid), Txid: txid, Scheduled: finished, Dispatched: finished, Finished: finished}
}

// newHistory returns a tenant with commitCount commits that all have lag.
func newHistory(class workload.Class, commitCount uint64, lag time.Duration) History {
	history := History{Class: class, InitialOwner: "a", Observations: []Observation{{second + lag, commitCount, "a"}}}
	for index := range commitCount {
		history.Attempts.Append(newCommit(index+1, second))
	}
	return history
}

func TestLagEndsAtFirstPositionAtOrAboveCommit(t *testing.T) {
	history := History{Observations: []Observation{{2 * second, 3, "a"}, {5 * second, 7, "a"}}}
	assert.Equal(t, Number(1), history.ComputeLag(newCommit(3, second)))
	assert.Equal(t, Number(4), history.ComputeLag(newCommit(4, second)))
	assert.Equal(t, Number(0), history.ComputeLag(newCommit(7, 6*second)), "published before the acknowledgement")
	assert.Equal(t, Number(math.Inf(1)), history.ComputeLag(newCommit(8, second)))
}

func TestSummaryTakesMaximumPerWindowAndOmitsEmptyWindows(t *testing.T) {
	summary := Summarize([]History{{
		InitialOwner: "a",
		Attempts:     NewAttemptLog([]Attempt{newCommit(1, -9*second), newCommit(2, second), newCommit(3, 2*second), newCommit(4, 25*second)}),
		Observations: []Observation{{4 * second, 3, "b"}, {26 * second, 4, "b"}},
	}, {Class: workload.ClassDormant}}, 30*second)
	require.Len(t, summary.Groups, 2)
	assert.Equal(t, GroupKey{Window: 0, Owner: "a"}, summary.Groups[0].GroupKey)
	assert.Equal(t, []Number{3}, summary.Groups[0].MaxLags, "the warm-up does not count")
	assert.Equal(t, GroupKey{Window: 2, Owner: "b"}, summary.Groups[1].GroupKey)
	assert.Equal(t, []Number{1}, summary.Groups[1].MaxLags)
}

func TestHeadlineIsWorstClassWithoutBulk(t *testing.T) {
	histories := []History{newHistory(workload.ClassBusy, 1, 3*second), newHistory(workload.ClassBulk, 1, 8*second)}
	for range 500 {
		histories = append(histories, newHistory(workload.ClassSteady, 1, second))
	}
	assert.Equal(t, Number(3), Summarize(histories, WindowDuration).ComputeHeadlineLag())
}

func TestHeadlineWeighsTenantsAndNotCommits(t *testing.T) {
	histories := []History{newHistory(workload.ClassSteady, 1000, second), newHistory(workload.ClassSteady, 1, 5*second)}
	assert.Equal(t, Number(5), Summarize(histories, WindowDuration).ComputeHeadlineLag())
}

func TestPercentileUsesNearestRank(t *testing.T) {
	var samples []Number
	for value := 200; value > 0; value-- {
		samples = append(samples, Number(value))
	}
	assert.Equal(t, Number(198), ComputePercentile(samples, 99))
	assert.Equal(t, Number(200), ComputePercentile(samples[:6], 99))
}

func TestLatencyStartsAtScheduledTime(t *testing.T) {
	summary := Summarize([]History{{Class: workload.ClassBusy, Attempts: NewAttemptLog([]Attempt{
		{Scheduled: second, Dispatched: 3 * second, Finished: 4 * second, Txid: 1}, {ErrorCode: "backlog_full"},
	})}}, WindowDuration)
	assert.InEpsilon(t, 3000, summary.Latencies[workload.ClassBusy].GetMilliseconds(50), 0.001)
	assert.InEpsilon(t, 2000, summary.SchedulingDelays.GetMilliseconds(100), 0.001)
	assert.Equal(t, Group{
		OfferedCount: 2, AcknowledgedCount: 1, ErrorCounts: map[string]int64{"backlog_full": 1},
		MaxLatencySeconds: 3, MaxLags: []Number{Number(math.Inf(1))},
		LagRecoveredAt: Number(math.Inf(1)), Interruptions: []Interruption{{0, 4}},
	}, summary.ComputeTotal())
}

func TestMergeThroughJSONEqualsOneSummary(t *testing.T) {
	histories := []History{
		newHistory(workload.ClassSteady, 2, second), newHistory(workload.ClassSteady, 3, 2*second),
		{Class: workload.ClassBusy, Attempts: NewAttemptLog([]Attempt{{Txid: 1, Finished: second}})},
	}
	encoded, err := json.Marshal(Summarize(histories[1:], WindowDuration))
	require.NoError(t, err)
	var decoded Summary
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	merged, expected := Summarize(histories[:1], WindowDuration), Summarize(histories, WindowDuration)
	merged.Merge(&decoded)
	assert.Equal(t, expected.Groups, merged.Groups)
	assert.Equal(t, Number(math.Inf(1)), merged.ComputeHeadlineLag())
	assert.InEpsilon(t, 1000, merged.Latencies[workload.ClassBusy].GetMilliseconds(99), 0.001)
}

func TestRecoveryEndsWithLastLatePublication(t *testing.T) {
	history := History{
		Attempts:     NewAttemptLog([]Attempt{newCommit(1, second), newCommit(2, 61*second), newCommit(3, 70*second)}),
		Observations: []Observation{{62 * second, 1, "a"}, {64 * second, 2, "a"}, {71 * second, 3, "a"}},
	}
	assert.Equal(t, Number(4), ComputeRecoveryTime([]History{history}, 60*second, 2*second))
	assert.Equal(t, Number(8), history.ComputeTimeToCommit(62*second))
}

func TestEventCheckRejectsEachKindOfWrongRestore(t *testing.T) {
	history := History{Attempts: NewAttemptLog([]Attempt{
		newCommit(1, 0), newCommit(2, 0), {Sequence: 3, ErrorCode: "rate_limited"}, {Sequence: 4, ErrorCode: "outcome_unknown"},
	})}
	require.NoError(t, history.CheckEvents(workload.EventCounts{}.AddEvents(1), 1))
	require.NoError(t, history.CheckEvents(workload.EventCounts{}.AddEvents(1, 4), 1))
	for name, sequences := range map[string][]int64{
		"lost": {}, "repeated": {1, 1}, "later": {1, 2}, "refused": {1, 3}, "unknown and repeated": {1, 4, 4},
	} {
		assert.Error(t, history.CheckEvents(workload.EventCounts{}.AddEvents(sequences...), 1), name)
	}
}

func TestSummaryRecordsInterruptionsAndLagRecovery(t *testing.T) {
	total := Summarize([]History{{
		Attempts: NewAttemptLog([]Attempt{
			{Scheduled: second, Finished: second, Txid: 1},
			{Scheduled: 4 * second, Finished: 7 * second, Txid: 2},
			{Scheduled: 2 * second, Finished: 60 * second, ErrorCode: "outcome_unknown"},
			{Scheduled: 8 * second, Finished: 8 * second, Txid: 3},
			{Scheduled: 9 * second, Finished: 9 * second, ErrorCode: CodeNotSent},
		}),
		Observations: []Observation{{5 * second, 1, ""}, {8 * second, 3, ""}},
	}}, WindowDuration).ComputeTotal()
	assert.Equal(t, []Interruption{{2, 7}, {9, Number(math.Inf(1))}}, total.Interruptions)
	assert.Equal(t, Number(5), total.LagRecoveredAt)
}
