package load

import (
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/workload"
)

// slowTarget acknowledges after 5 s and never publishes.
type slowTarget struct{}

func (slowTarget) WatchPositions(context.Context, *Run) {}
func (slowTarget) GetOwner(string) string               { return "owner" }

func (slowTarget) Commit(context.Context, string, []workload.Statement) (uint64, error) {
	time.Sleep(5 * time.Second)
	return 1, nil
}

func TestSlowResponsesDoNotDelayLaterRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := NewRun(t.Context(), slowTarget{}, time.Now())
		run.AddTenant(t.Context(), workload.Tenant{Workload: workload.OLTP}, slices.Values([]time.Duration{0, time.Second, 2 * time.Second}))
		history := run.Finish(t.Context())[0]
		require.Equal(t, 3, history.Attempts.Len())
		for index, attempt := range slices.Collect(history.Attempts.All()) {
			assert.Equal(t, time.Duration(index+5)*time.Second, attempt.Finished)
			assert.EqualValues(t, math.Inf(1), history.ComputeLag(attempt))
		}
	})
}
