package failover

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/placement"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

func newCoordinator(fleet *clustertest.Fleet, node *cluster.Membership) *Coordinator {
	return &Coordinator{
		Store: fleet.Store, Members: node, Directory: node.Directory,
		Reassigner: NewReassigner(fleet.Store, node, placement.NewPolicy(node)),
	}
}

func TestFailoverWaitsABoundedTimeForTheOwner(t *testing.T) {
	const suspectTimeout, failoverTimeout = 2 * time.Second, 3 * time.Second
	for ownerState, expected := range map[string]time.Duration{
		"failed": failoverTimeout - suspectTimeout, "stopped": 10 * time.Second, "starting": 30 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			fleet := clustertest.NewFleet()
			owner, replica := fleet.JoinNode(t), fleet.JoinNode(t)
			fleet.SetStatus(owner, cluster.Status{})
			fleet.SetStatus(replica, cluster.Status{})
			id := owner.Self().Stream()
			_, err := stream.OpenEpoch(ctx, fleet.Store, id, 1, []string{replica.Self().Node})
			require.NoError(t, err)
			_, err = stream.BeginRecovery(ctx, fleet.Store, id, 1)
			require.NoError(t, err)
			require.NoError(t, stream.Seal(ctx, fleet.Store, id, 1, 0, func(_, _ uint64) nodelog.Entries { return nodelog.ReadEntries(nil, 0, 0) }, stream.SealOptions{}))

			failover := newCoordinator(fleet, replica)
			failover.SuspectTimeout, failover.FailoverTimeout = suspectTimeout, failoverTimeout
			startTime, silentSince := time.Now(), time.Now().Add(-suspectTimeout)
			if ownerState == "stopped" {
				silentSince = time.Time{}
			}
			fleet.IsPoweredOff.Store(ownerState != "starting")
			failover.HandleSeal(ctx, id, 1, silentSince)
			// A last probe follows the deadline.
			assert.WithinRange(t, time.Now(), startTime.Add(expected), startTime.Add(expected+cluster.WatchInterval))
			assert.EqualValues(t, 1, failover.GetCount())
		})
	}
}
