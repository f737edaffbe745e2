package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// addSealedNodes returns three nodes whose first epochs are sealed. The stream of absent is also abandoned.
func (f *memoryFleet) addSealedNodes(t *testing.T) (others []*Membership, absent *Membership) {
	for range 3 {
		node := f.addNode(t, "")
		id := node.Self().Stream()
		_, err := stream.OpenEpoch(t.Context(), f.store, id, 1, nil)
		require.NoError(t, err)
		_, err = stream.BeginRecovery(t.Context(), f.store, id, 1)
		require.NoError(t, err)
		readEntries := func(_, _ uint64) nodelog.Entries { return nodelog.ReadEntries(nil, 0, 0) }
		require.NoError(t, stream.Seal(t.Context(), f.store, id, 1, 0, readEntries, stream.SealOptions{}))
		others = append(others, node)
	}
	require.NoError(t, stream.Abandon(t.Context(), f.store, others[2].Self().Stream(), 1))
	return others[:2], others[2]
}

func TestNodeThatMayHaveMissedAMoveAbandonsNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		fleet := newMemoryFleet()
		moved, absent := fleet.addSealedNodes(t)
		fleet.isPoweredOff.Store(true)
		failover := &Failover{Membership: absent, SuspectTimeout: 2 * time.Second, FailoverTimeout: 3 * time.Second}
		failover.HandleSeal(ctx, moved[0].Self().Stream(), 1, time.Now())
		require.Zero(t, failover.Count())
	})
}

func TestRemovedNodesThatMayHaveMissedAMoveStayRemovedAndAbandonNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		fleet := newMemoryFleet()
		moved, _ := fleet.addSealedNodes(t)
		first, second := fleet.addNode(t, ""), fleet.addNode(t, "")
		markRemoved(t, fleet, first)
		markRemoved(t, fleet, second)
		fleet.isPoweredOff.Store(true)
		first.revokeRemoval(second.Self())
		require.True(t, first.IsRemoved(ctx, second.nodeID))
		failover := &Failover{Membership: first, SuspectTimeout: 2 * time.Second, FailoverTimeout: 3 * time.Second}
		failover.HandleSeal(ctx, moved[0].Self().Stream(), 1, time.Now())
		require.Zero(t, failover.Count())
	})
}

func TestStreamIsNotAbandonedWhileItsMoveMarkerExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		fleet := newMemoryFleet()
		nodes, _ := fleet.addSealedNodes(t)
		marker := MoveMarker{Stream: nodes[0].Self().Stream(), Epoch: 1}
		_, err := fleet.store.Put(ctx, marker.getKey(), []byte("{}"), objectstore.PutOptions{})
		require.NoError(t, err)
		failover := &Failover{Membership: nodes[1], SuspectTimeout: 2 * time.Second, FailoverTimeout: 3 * time.Second}
		require.ErrorContains(t, failover.abandonStream(ctx, marker.Stream, 1, true), "have left this one for a copy")
		require.NoError(t, fleet.store.Delete(ctx, marker.getKey()))
		require.NoError(t, failover.abandonStream(ctx, marker.Stream, 1, true))
	})
}
