package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/network"
)

// runWithFaultyTarget gives the least loaded node each kind of fault, and then calls scenario.
func runWithFaultyTarget(t *testing.T, scenario func(f *fixture, faulty *cluster.Machine)) {
	for subtest, injectFault := range map[string]func(*fixture, *cluster.Machine) (heal func()){
		"store": func(f *fixture, machine *cluster.Machine) func() {
			require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, Client: machine.ID}))
			return f.endStoreFaults
		},
		"failed disk": func(f *fixture, machine *cluster.Machine) func() {
			f.failDisk(machine)
			return func() { f.fileHook.Store(nil) }
		},
		"hung disk": func(f *fixture, machine *cluster.Machine) func() { return f.hangSyncs(machine, "/sync-probe") },
	} {
		t.Run(subtest, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				faulty, healthy := f.Machines[1], []*cluster.Machine{f.owner, f.Machines[2], f.Machines[3]}
				for index, tenant := range f.createTenants(12, f.owner) {
					f.requireSuccess(f.admin.MoveTenant(f.ctx, tenant, healthy[index%len(healthy)].ID))
				}
				time.Sleep(5 * time.Minute)
				defer injectFault(f, faulty)()
				time.Sleep(10 * time.Second)
				scenario(f, faulty)
			})
		})
	}
}

func TestCreationAvoidsAFaultyNode(t *testing.T) {
	runWithFaultyTarget(t, func(f *fixture, faulty *cluster.Machine) {
		for index := range 3 {
			status, err := f.admin.CreateTenant(f.ctx, fmt.Sprint("new-", index), adminapi.CreateRequest{})
			require.NoError(f.t, err)
			require.NotEqual(f.t, faulty.ID, status.Owner)
		}
	})
}

func TestForkAvoidsAFaultyNode(t *testing.T) {
	runWithFaultyTarget(t, func(f *fixture, faulty *cluster.Machine) {
		for index := range 3 {
			require.NotEqual(f.t, faulty.ID, f.createFork(name, fmt.Sprint("copy-", index), "").Owner)
		}
	})
}

func TestDrainAvoidsAFaultyNode(t *testing.T) {
	runWithFaultyTarget(t, func(f *fixture, faulty *cluster.Machine) {
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		owners := f.countByOwner()
		require.NotContains(f.t, owners, f.owner.ID)
		require.NotContains(f.t, owners, faulty.ID)
	})
}

func TestDrainAvoidsATargetThatHasJustBegunToDrain(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		for range 3 {
			f.requireSuccess(f.connect(f.owner).CreateTenant(f.ctx, chain.NewTenantID().String(), adminapi.CreateRequest{}))
		}
		var drainWaits []func() error
		for _, target := range f.Machines[:3] {
			drainWaits = append(drainWaits, startCall(func() (adminapi.DrainResult, error) {
				return f.connect(target).DrainNode(f.ctx, target.ID)
			}))
		}
		for _, waitForDrain := range drainWaits {
			// The last node's log needs a drained node as its replica. That is checked after every tenant has moved.
			if err := waitForDrain(); err != nil {
				f.requireCode(failure.Conflict, err)
				require.Regexp(f.t, "replicas/"+f.Machines[3].ID+".* no other node has replaced it", err.Error())
			}
		}
		require.Equal(f.t, f.Machines[3].ID, f.waitForStatus().Owner)
	})
}

func TestDrainWaitsForAReplacementThatIsBrieflySilent(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		drained, owner, replica := f.Machines[0], f.Machines[1], f.Machines[2]
		unblock := f.Network.Block(network.Link{From: owner.ID, To: replica.ID}, network.Link{From: replica.ID, To: owner.ID})
		time.Sleep(200 * time.Millisecond)
		waitForDrain := startCall(func() (adminapi.DrainResult, error) { return f.connect(drained).DrainNode(f.ctx, drained.ID) })
		time.Sleep(1500 * time.Millisecond)
		unblock()
		require.NoError(f.t, waitForDrain())
	})
}

func TestFailoverLeavesAClaimerWhoseDiskHangs(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createTenant(3)
		tenants := f.createTenants(12, f.owner)
		resume := f.hangSyncs(f.Machines[1], "/log/")
		defer resume()
		defer f.killNode(f.owner)()
		time.Sleep(time.Minute)
		for _, tenant := range tenants {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, tenant, "INSERT INTO items VALUES (1)"))
		}
		owners := f.countByOwner()
		require.NotContains(f.t, owners, f.Machines[1].ID)
		resume()
	})
}

func TestDrainOfTheLogReplicaOfAFaultyNodeSucceeds(t *testing.T) {
	runWithFaultyTarget(t, func(f *fixture, faulty *cluster.Machine) {
		index, err := stream.ReadIndex(f.ctx, f.CloneStore(), chain.StreamID{Node: faulty.ID, Number: 1})
		require.NoError(f.t, err)
		f.requireSuccess(f.admin.DrainNode(f.ctx, index.Replicas[0]))
		require.NotContains(f.t, f.countByOwner(), index.Replicas[0])
	})
}

func TestStandbyWhoseHydrationStallsIsReplaced(t *testing.T) {
	runWithStandby(t, func(f *fixture, first *cluster.Machine, _ string) {
		f.admin = f.connect(f.owner)
		f.refuseDownloads(secondChunk)
		f.killNode(first)
		stalled := f.waitForStandby(first)
		rule := emulator.Rule{Fault: emulator.FaultUnavailable, Method: "GET", KeyContains: secondChunk, Client: stalled.ID}
		require.NoError(f.t, f.Store.SetFaults(1, rule))
		time.Sleep(8 * time.Minute)
		require.Equal(f.t, stalled.ID, f.readManifest().Standby)
		time.Sleep(2 * time.Minute)
		f.waitForStandby(stalled)
		f.endStoreFaults()
	})
}

func TestReturningNodeGetsTenantsExceptThoseAnOperatorPlaced(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		tenants, placed := f.createTenants(36, nil), f.Machines[1]
		restartNode := f.killNode(f.owner)
		f.writeThrough(f.Machines[2:], tenants)
		runConcurrently(tenants[:18], func(tenant string) { f.requireSuccess(f.admin.MoveTenant(f.ctx, tenant, placed.ID)) })
		restartNode()
		for range 12 {
			f.writeThrough(f.Machines[2:], tenants)
			time.Sleep(10 * time.Second)
		}
		counts := f.countByOwner()
		require.GreaterOrEqual(f.t, counts[f.owner.ID], 7)
		for index, tenant := range tenants {
			status, err := f.admin.GetStatus(f.ctx, tenant)
			require.NoError(f.t, err)
			require.EqualValues(f.t, 14, status.CommitTxid)
			require.Equal(f.t, index < 18, status.Owner == placed.ID, tenant)
		}
		time.Sleep(2 * time.Minute)
		require.Equal(f.t, counts, f.countByOwner())
	})
}

func TestTenantsLeaveANodeWhoseDiskStaysSlow(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenants(9, nil)
		require.Positive(f.t, f.countByOwner()[f.owner.ID])
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			if machine == f.owner && call.Operation == memfs.Sync {
				time.Sleep(250 * time.Millisecond)
			}
			return nil
		})))
		time.Sleep(time.Minute)
		require.Zero(f.t, f.countByOwner()[f.owner.ID])
	})
}
