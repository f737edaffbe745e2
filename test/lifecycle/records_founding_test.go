package lifecycle_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func (f *fixture) readClusterID() string {
	stored, err := clusterrecord.Read(f.ctx, f.CloneStore())
	require.NoError(f.t, err)
	return stored.ClusterID
}

// addTwoMachines returns enough nodes with empty disks to serve as a cluster of their own.
func (f *fixture) addTwoMachines() []*cluster.Machine {
	return []*cluster.Machine{f.AddMachine(), f.AddMachine()}
}

// requireAddedNodesJoin expects that added become nodes of the cluster clusterID, whose tenant has one row.
func (f *fixture) requireAddedNodesJoin(clusterID string, added []*cluster.Machine) {
	f.waitUntil(func() error {
		_, err := f.connect(added[0]).CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		require.Error(f.t, err, "the name has a second tenant")
		if failure.CodeOf(err) == failure.TenantExists {
			return nil
		}
		return err
	})
	require.Equal(f.t, clusterID, f.readClusterID())
	for _, machine := range f.Machines {
		f.requireRowCount(f.connect(machine), 1)
	}
	f.waitUntil(func() error { return f.checkTxids(2) })
	f.requireSuccess(f.connect(added[0]).CreateTenant(f.ctx, "unused", adminapi.CreateRequest{}))
	f.insertRows(1)
	require.NoError(f.t, f.checkTxids(2, 3))
}

func TestEmptyDisksFoundNoClusterInTheEmptiedBucketOfARunningOne(t *testing.T) {
	for offset := time.Duration(0); offset < 10*time.Second; offset += 2500 * time.Millisecond {
		t.Run(fmt.Sprint("after ", offset), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createCompactedTenant()
				time.Sleep(time.Minute + offset)
				clusterID := f.readClusterID()
				f.emptyBucket()
				f.requireAddedNodesJoin(clusterID, f.addTwoMachines())
			})
		})
	}
}

func TestStoreOutageDoesNotCountTowardsTheFoundingDelay(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		clusterID := f.readClusterID()
		var unblockFunctions []func()
		for _, machine := range f.Machines {
			unblockFunctions = append(unblockFunctions, machine.BlockStore())
		}
		f.emptyBucket()
		added := f.addTwoMachines()
		time.Sleep(3 * time.Second)
		require.NoError(t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable}))
		time.Sleep(time.Minute)
		require.NoError(t, f.Store.SetFaults(1))
		time.Sleep(5 * time.Second)
		for _, unblock := range unblockFunctions {
			unblock()
		}
		f.requireAddedNodesJoin(clusterID, added)
	})
}

// No node can tell this from a new bucket. The test follows the runbook.
func TestClusterThatMissedTheFoundingDelayLosesNoCommit(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		clusterID, original := f.readClusterID(), f.Machines
		var unblockFunctions []func()
		for _, machine := range original {
			unblockFunctions = append(unblockFunctions, machine.BlockStore())
		}
		f.emptyBucket()
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (2)"))
		added := f.addTwoMachines()
		f.waitUntilReady(added[0])
		second, err := f.connect(added[0]).CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		require.NoError(t, err)
		if second.ID != f.id {
			err = errors.New("the name has a tenant in each of two clusters")
		}
		knownbug.ExpectFailure(t, "v9", "two clusters", err)
		for _, unblock := range unblockFunctions {
			unblock()
		}
		time.Sleep(time.Minute)
		health, _ := f.connect(f.owner).GetHealth(f.ctx)
		require.Contains(t, fmt.Sprint(health.Problems), "the bucket belongs to cluster")

		for _, machine := range added {
			machine.KeepDown()
			machine.Kill()
		}
		f.emptyBucket()
		f.requireRowCount(f.admin, 2)
		f.waitUntil(func() error {
			_, err := f.admin.SyncTenant(f.ctx, name)
			return err
		})
		require.Equal(t, clusterID, f.readClusterID())
		f.insertRows(1)
		require.NoError(t, f.checkTxids(4))
	})
}
