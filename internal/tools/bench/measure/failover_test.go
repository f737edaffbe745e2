package measure

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestFullRateFollowsThePauseAndTheBacklog(t *testing.T) {
	// The tenant is down from 2 s to 6 s, and then commits twice as fast as the load arrives, until 10 s.
	var history History
	for scheduled := time.Duration(0); scheduled < 20*time.Second; scheduled += 10 * time.Millisecond {
		finished := scheduled
		if scheduled >= 2*time.Second {
			finished = max(scheduled, 5*time.Second+scheduled/2)
		}
		history.Attempts.Append(Attempt{Scheduled: scheduled, Finished: finished})
	}
	assert.Equal(t, Interruption{2, 6}, history.FindLongestPause(20*time.Second))
	assert.Equal(t, 1990*time.Millisecond, history.FindOutageStart())
	assert.Zero(t, history.FindLongestPause(time.Second))
	assert.InDelta(t, 8, float64(history.ComputeTimeToFullRate(2*time.Second, 20*time.Second)), 0.3)
	assert.EqualValues(t, math.Inf(1), history.ComputeTimeToFullRate(2*time.Second, 12*time.Second))
}
