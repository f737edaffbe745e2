package lifecycle_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

const slowRequestLatency = 2 * time.Second

// delayStoreResponses adds latency to every store request of every node.
func (f *fixture) delayStoreResponses(latency time.Duration) {
	f.hook.Store(new(storeHook(func(*cluster.Machine, string, string) { time.Sleep(latency) })))
}

// requireRoundTrips fails if more than limit serial store requests fit between startTime and now.
func (f *fixture) requireRoundTrips(startTime time.Time, limit int) {
	f.t.Helper()
	require.LessOrEqual(f.t, int(time.Since(startTime)/slowRequestLatency), limit)
}

func TestMoveCompletesOnASlowStore(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.delayStoreResponses(slowRequestLatency)
		startTime := time.Now()
		f.moveTenant(f.Machines[1])
		f.requireRoundTrips(startTime, 22)
		require.Equal(f.t, f.Machines[1].ID, f.readManifest().Owner.Stream.Node)
		f.requireRowCount(f.admin, 3)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestFailoverCompletesOnASlowStore(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.delayStoreResponses(slowRequestLatency)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
		startTime := time.Now()
		f.killNode(f.owner)
		f.requireRowCount(f.admin, 4)
		f.requireRoundTrips(startTime, 36)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

// Each step of the attachment takes longer than its timeout would on a fast store.
func TestTenantWithWritesMovesOnAVerySlowStore(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(0)
		f.delayStoreResponses(3 * slowRequestLatency)
		var rowCount atomic.Int64
		writing, stopWriting := context.WithCancel(f.ctx)
		waitForWriter := startCall(func() (any, error) {
			for owner := f.connect(f.owner); contextutil.Sleep(writing, time.Second); {
				if _, err := owner.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"); err == nil {
					rowCount.Add(1)
				}
			}
			return nil, nil
		})
		time.Sleep(time.Minute) // The nodes measure the latency.
		f.requireSuccess(f.connect(f.owner).MoveTenant(f.ctx, name, f.Machines[1].ID))
		stopWriting()
		require.NoError(f.t, waitForWriter())
		f.requireRowCount(f.connect(f.Machines[1]), int(rowCount.Load()))
	})
}

func TestCleanStopSealsTheLogOnASlowStore(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.delayStoreResponses(slowRequestLatency + time.Second)
		for _, machine := range f.Machines[1:] {
			machine.BlockStore() // No other node can seal the log.
		}
		f.owner.KeepDown()
		require.True(f.t, f.owner.Stop(time.Minute))
		index, err := stream.ReadIndex(f.ctx, f.CloneStore(), f.readManifest().Owner.Stream)
		require.NoError(f.t, err)
		require.True(f.t, index.IsSealed(index.Epoch), "the index is %s", index.State)
	})
}

func TestRestartAndDrainCompleteOnASlowStore(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.delayStoreResponses(slowRequestLatency)
		f.killNode(f.owner)()
		f.requireRowCount(f.admin, 3)
		drained := f.FindMachine(f.readManifest().Owner.Stream.Node)
		f.useOtherNode(drained)
		f.requireSuccess(f.admin.DrainNode(f.ctx, drained.ID))
		require.NotEqual(f.t, drained.ID, f.readManifest().Owner.Stream.Node)
		f.requireRowCount(f.admin, 3)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestTenantIsCreatedDeletedAndUndeletedOnASlowStore(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.delayStoreResponses(slowRequestLatency)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE items AS SELECT 1"))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.Point{}))
		f.requireRowCount(f.admin, 1)
		_, err := f.admin.GetStatus(f.ctx, "absent")
		f.requireCode(failure.TenantNotFound, err)
	})
}
