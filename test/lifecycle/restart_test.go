package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
