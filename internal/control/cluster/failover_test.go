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

func TestFailoverWaitsABoundedTimeForTheOwner(t *testing.T) {
	const suspectTimeout, failoverTimeout = 2 * time.Second, 3 * time.Second
	for ownerState, expected := range map[string]time.Duration{
		"failed": failoverTimeout - suspectTimeout, "stopped": 10 * time.Second, "starting": 30 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			fleet := newMemoryFleet()
			fleet.isStarting = true
			id := fleet.addNode(t, "").Self().Stream()
			replica := fleet.addNode(t, "")
			_, err := stream.OpenEpoch(ctx, fleet.store, id, 1, []string{replica.nodeID})
			require.NoError(t, err)
			_, err = stream.BeginRecovery(ctx, fleet.store, id, 1)
			require.NoError(t, err)
			require.NoError(t, stream.Seal(ctx, fleet.store, id, 1, 0, func(_, _ uint64) nodelog.Entries { return nodelog.ReadEntries(nil, 0, 0) }, stream.SealOptions{}))

			failover := &Failover{Membership: replica, SuspectTimeout: suspectTimeout, FailoverTimeout: failoverTimeout}
			startTime, silentSince := time.Now(), time.Now().Add(-suspectTimeout)
			if ownerState == "stopped" {
				silentSince = time.Time{}
			}
			fleet.isPoweredOff.Store(ownerState != "starting")
			failover.HandleSeal(ctx, id, 1, silentSince)
			// A last probe follows the deadline.
			assert.WithinRange(t, time.Now(), startTime.Add(expected), startTime.Add(expected+watchInterval))
			assert.EqualValues(t, 1, failover.Count())
		})
	}
}
