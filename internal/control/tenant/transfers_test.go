package tenant

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRebalancingCountsTheRequestsThatWaitForACPU(t *testing.T) {
	waitingCounts := map[string]int{"busy": 1380, "quiet": 1}
	shared := &host{Options: Options{CountWaitingRequests: func(name string) int { return waitingCounts[name] }}}
	source := transferSource{&Tenant{host: shared, name: "busy", database: &database{}}}
	require.Equal(t, 1380, source.CountRequests())
}
