package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResolvedTimestampStaysExactAcrossARestartWithAWrongClock(t *testing.T) {
	for label, errors := range map[string]struct{ node, store time.Duration }{
		"store is behind":  {store: -time.Minute},
		"store is ahead":   {store: time.Minute},
		"nodes are behind": {node: -time.Minute},
		"nodes are ahead":  {node: time.Minute},
	} {
		for _, nodeCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s/nodes=%d", label, nodeCount), func(t *testing.T) {
				runTimeline(t, nodeCount, func(l *timeline) {
					requireAnswers := func() {
						l.commitRows(2)
						l.countInexactSamples()
						require.True(l.t, l.checkSample(l.samples[0]) && l.checkSample(l.samples[1]))
					}
					requireAnswers()
					time.Sleep(20 * time.Second) // The data directory records the agreement of the clocks with the next pack.
					l.restartAllNodes(func() { l.setClockErrors(errors.node, errors.store) })
					requireAnswers()
					l.setClockErrors(0, 0)
					requireAnswers()
					time.Sleep(2 * time.Minute)
					l.restartAllNodes(func() {})
					requireAnswers()
				})
			})
		}
	}
}
