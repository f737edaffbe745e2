package lifecycle_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// restartCleanly starts machine again once downtime has passed since its SIGTERM.
func (f *fixture) restartCleanly(machine *cluster.Machine, downtime time.Duration) {
	stopTime, release := time.Now(), machine.KeepDown()
	require.True(f.t, machine.Stop(time.Minute))
	time.Sleep(downtime - time.Since(stopTime))
	release()
	f.waitUntilReady(machine)
}

func TestDrainedNodeWaitsForACleanRestart(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.Machines[1].ID))
		time.Sleep(3 * time.Second)
		f.restartCleanly(f.owner, 8*time.Second)
		time.Sleep(time.Minute)
		f.requireUnchangedOwner()
	})
}

func TestRepeatedCleanRestartsKeepTheTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		for range 12 {
			f.restartCleanly(f.owner, 8*time.Second)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		f.requireUnchangedOwner()
	})
}

// restartCluster stops every node cleanly, and calls whileStopped before they start.
func (f *fixture) restartCluster(whileStopped func()) {
	for _, machine := range f.Machines {
		defer machine.KeepDown()()
	}
	runConcurrently(f.Machines, func(machine *cluster.Machine) { machine.Stop(time.Minute) })
	whileStopped()
}

func TestNodeThatNeverServesAfterAClusterRestartLosesItsTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		// No replica keeps a copy of the owner's log, whose seal would start a failover of its own.
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(time.Minute)
		release := f.owner.KeepDown()
		require.True(f.t, f.owner.Stop(time.Minute))
		time.Sleep(3 * time.Second)
		f.restartCluster(func() {
			release()
			require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", Client: f.owner.ID}))
		})
		f.requireFailoverWithin(time.Minute, 3)
		f.endStoreFaults()
	})
}

func TestClusterThatRestartsDuringAStoreOutageKeepsItsOwners(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.restartCluster(func() { f.refuseUploads("") })
		time.Sleep(time.Minute)
		f.endStoreFaults()
		time.Sleep(time.Minute)
		f.requireUnchangedOwner()
	})
}

func TestNodeThatRestartsWithoutTheStoreDoesNotDelayTheFailover(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, Client: f.owner.ID}))
		f.owner.Kill()
		f.requireFailoverWithin(15*time.Second, 3) // The cached route of f.admin leads to the node that has not joined.
		f.endStoreFaults()
	})
}

func TestNodeThatRestartsInAStoreOutageKeepsItsTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		release := f.owner.KeepDown()
		require.True(f.t, f.owner.Stop(time.Minute))
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable}))
		release()
		time.Sleep(20 * time.Second)
		f.endStoreFaults()
		time.Sleep(time.Minute)
		f.requireUnchangedOwner()
	})
}

func TestNodeThatStopsBetweenTwoEpochsSealsItsLog(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		id := f.readManifest().Owner.Stream
		var hasFailed, hasStopped atomic.Bool
		stopped := make(chan bool, 1)
		// A node reads its record again between two epochs.
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			isBetweenEpochs := hasFailed.Load() && machine == f.owner && method == "GET" &&
				strings.Contains(key, getRecordKey(f.owner))
			if isBetweenEpochs && hasStopped.CompareAndSwap(false, true) {
				go func() { stopped <- f.owner.Stop(time.Minute) }()
				time.Sleep(time.Second)
			}
		})))
		release := f.owner.KeepDown()
		defer release()
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			if machine == f.owner && call.Operation == memfs.Sync && strings.Contains(call.Path, "/log/") &&
				hasFailed.CompareAndSwap(false, true) {
				return syscall.EIO
			}
			return nil
		})))
		_, _ = f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)") // It may commit on the replicas.
		require.True(f.t, <-stopped)

		index, err := stream.ReadIndex(f.ctx, f.CloneStore(), id)
		require.NoError(f.t, err)
		require.Equal(f.t, pack.StateSealed, index.State)
	})
}

func runSingleNode(t *testing.T, scenario func(*fixture)) {
	settings := config.Default()
	settings.LogReplicas = 0
	runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 1}, scenario)
}

// stopUnreadyOwner stops the next process of f.owner, which cannot become ready, and returns its exit error.
func (f *fixture) stopUnreadyOwner() error {
	time.Sleep(5 * time.Second)
	require.NotZero(f.t, f.owner.GetProcessNumber())
	f.owner.KeepDown()
	require.True(f.t, f.owner.Stop(time.Minute))
	return f.owner.GetExitError()
}

func TestStopOfAnUnreadyNodeFailsWithAnUnpublishedLog(t *testing.T) {
	runSingleNode(t, func(f *fixture) {
		f.createTenant(3)
		defer f.commitUnpublishedRow()()
		f.owner.Kill()
		require.ErrorContains(f.t, f.stopUnreadyOwner(), "the tail of the log stays on this node")
	})
}

func TestStopOfAnUnreadyNodeSucceedsAfterACleanStop(t *testing.T) {
	runSingleNode(t, func(f *fixture) {
		f.createTenant(3)
		require.True(f.t, f.owner.Stop(time.Minute))
		defer f.owner.BlockStore()()
		require.NoError(f.t, f.stopUnreadyOwner())
	})
}
