package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/stream"
)

func TestFailoverWaitsABoundedTimeForAStartingOwner(t *testing.T) {
	const wait = 8 * time.Second
	for isStarting, expected := range map[bool]time.Duration{false: wait, true: maxRestartWaitCount * wait} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			fleet := newMemoryFleet()
			fleet.isStarting = isStarting
			id := fleet.addNode(t, "").Self().Stream()
			_, err := stream.OpenEpoch(ctx, fleet.store, id, 1, nil)
			require.NoError(t, err)
			_, err = stream.BeginRecovery(ctx, fleet.store, id, 1)
			require.NoError(t, err)
			require.NoError(t, stream.Seal(ctx, fleet.store, id, 1, 0, func(_, _ uint64) nodelog.Entries { return nodelog.ReadEntries(nil, 0, 0) }, stream.SealOptions{}))

			failover := &Failover{Membership: fleet.addNode(t, ""), SuspectTimeout: time.Second, FailoverTimeout: time.Second + wait}
			startTime := time.Now()
			failover.HandleSeal(ctx, id, 1)
			assert.Equal(t, expected, time.Since(startTime))
			assert.EqualValues(t, 1, failover.Count())
		})
	}
}
