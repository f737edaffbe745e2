package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	pacerInterval = 5 * time.Millisecond
	roundTripTime = 500 * time.Microsecond
)

// countGroups simulates one second from startTime. In an open loop appends
// continue during a delay; otherwise the last one precedes it.
func countGroups(groupPacer *pacer, startTime time.Time, isOpenLoop bool) (groupCount int) {
	for now := startTime; now.Sub(startTime) < time.Second; now = now.Add(roundTripTime) {
		if delay := groupPacer.computeDelay(now); delay > 0 {
			lastAppendTime := now
			if isOpenLoop {
				lastAppendTime = now.Add(delay)
			}
			groupPacer.recordDelay(now, delay, lastAppendTime)
			now = now.Add(delay)
		}
		groupPacer.recordGroup(now)
		groupCount++
	}
	return groupCount
}

func TestPacerDelaysOnlyWhileAppendsKeepArriving(t *testing.T) {
	groupPacer, startTime := &pacer{interval: pacerInterval}, time.Unix(1, 0)
	require.InDelta(t, 200, countGroups(groupPacer, startTime, true), 1)
	require.Greater(t, countGroups(groupPacer, startTime.Add(time.Second), false), 1800, "a sequential client keeps 90% of its rate")
	require.Less(t, countGroups(groupPacer, startTime.Add(2*time.Second), true), 400, "pacing resumes at the next probe")
}

func TestPacerDoesNotDelayAfterAnIdleInterval(t *testing.T) {
	groupPacer, startTime := &pacer{interval: pacerInterval}, time.Unix(1, 0)
	require.Zero(t, groupPacer.computeDelay(startTime))
	groupPacer.recordGroup(startTime)
	require.Zero(t, groupPacer.computeDelay(startTime.Add(pacerInterval)))
}

func TestPacerWithoutIntervalNeverDelays(t *testing.T) {
	require.Equal(t, 2000, countGroups(&pacer{}, time.Unix(1, 0), true))
}
