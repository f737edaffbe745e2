package lifecycle_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestRemovedDirectoryNodeBlocksNoNameAfterALossInTheStore(t *testing.T) {
	settings := config.Default()
	settings.LogReplicas = 0
	runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 2}, func(f *fixture) {
		f.owner.KeepDown()
		f.owner.Kill()
		f.deleteRegister(getRecordKey(f.Machines[1]))
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.Unavailable, err)

		f.requireSuccess(f.admin.RemoveNode(f.ctx, f.owner.ID))
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
	})
}

func TestUndeletedTenantOfASilentOwnerKeepsItsNameIfOnlyNamesAreDeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		for _, machine := range f.Machines[1:] {
			f.killNode(machine)() // A cached route would keep the name taken too.
		}
		time.Sleep(time.Minute)
		f.requireSuccess(f.connect(f.owner).RestoreTenant(f.ctx, name, chain.AtTxid(1)))
		require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
		defer f.killNode(f.owner)()
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)
	})
}

func TestTenantOfAnOwnerThatMissesAColdStartKeepsItsNameIfOnlyNamesAreDeleted(t *testing.T) {
	runWithNodes(t, 6, func(f *fixture) {
		f.createTenant(1)
		defer f.owner.KeepDown()()
		f.restartCluster(func() { f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...) })
		for _, machine := range f.Machines[1:] {
			f.waitUntilReady(machine)
		}
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "unused", adminapi.CreateRequest{}))
		require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node, "a failover would register the name too")
	})
}

func TestTenantOfAnOwnerThatAnswersButDoesNotServeKeepsItsNameIfOnlyNamesAreDeleted(t *testing.T) {
	runWithNodes(t, 6, func(f *fixture) {
		f.createTenant(1)
		f.restartCluster(func() {
			require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: "streams/" + f.owner.ID + "/"}))
		})
		time.Sleep(time.Minute)
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)
		require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node, "a failover would register the name too")
		f.endStoreFaults()
	})
}

func TestRouteToADeletedTenantLeadsToItsSuccessorIfOnlyNamesAreDeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		for _, machine := range f.Machines { // Each node caches a route to the deleted tenant.
			_, err := f.connect(machine).ExecuteSQL(f.ctx, name, "SELECT 1")
			f.requireCode(failure.TenantNotFound, err)
		}
		// Advances the placement cursor past the owner.
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "other", adminapi.CreateRequest{}))
		created, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		require.NoError(f.t, err)
		require.NotEqual(f.t, f.owner.ID, created.Owner)
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
		require.NoError(f.t, f.executeThroughEveryNode("SELECT 1"))
	})
}

func TestNodeRemovedBeforeAColdStartBlocksNoCreationInAnEmptiedBucket(t *testing.T) {
	runWithNodes(t, 20, func(f *fixture) {
		removed, survivors := f.Machines[0], f.Machines[1:]
		removed.KeepDown()
		removed.Kill()
		time.Sleep(time.Minute)
		f.requireSuccess(f.admin.RemoveNode(f.ctx, removed.ID))
		// A node reads only the records of its neighbors when it starts.
		runConcurrently(survivors, func(machine *cluster.Machine) { f.restartCleanly(machine, 5*time.Second) })
		time.Sleep(time.Minute)
		f.emptyBucket()
		time.Sleep(2 * time.Minute)
		for index, machine := range survivors {
			f.requireSuccess(f.connect(machine).CreateTenant(f.ctx, fmt.Sprint(name, index), adminapi.CreateRequest{}))
		}
	})
}

// deleteRecordsAfter deletes the record of every node but f.owner once started is closed.
func (f *fixture) deleteRecordsAfter(started <-chan struct{}) {
	f.t.Helper()
	select {
	case <-started:
	case <-time.After(waitTimeout):
		f.t.Fatalf("no node has started to load the tenant within %s", waitTimeout)
	}
	for _, machine := range f.Machines[1:] {
		f.deleteRegister(getRecordKey(machine))
	}
}

func TestNodeThatLoadsAClaimedTenantBlocksNoOtherNameAfterALossInTheStore(t *testing.T) {
	runWithNodes(t, 4, func(f *fixture) {
		f.createCompactedTenant()
		started := make(chan struct{})
		f.runAfterPut(catalog.ManifestKey(f.id)+".1", func(*cluster.Machine) { close(started) })
		defer f.killNode(f.owner)()
		f.deleteRecordsAfter(started)
		// The creations span the end of the claim and the load that follows it.
		var waits []func() error
		for index := range 60 {
			waits = append(waits, startCall(func() (any, error) {
				return f.admin.CreateTenant(f.ctx, fmt.Sprintf("unused-%d", index), adminapi.CreateRequest{})
			}))
			time.Sleep(4 * time.Millisecond)
		}
		for _, wait := range waits {
			require.NoError(f.t, wait())
		}
	})
}

func TestCreationWaitsForARestartedNodeAfterALossInTheStore(t *testing.T) {
	runWithNodes(t, 4, func(f *fixture) {
		f.createCompactedTenant()
		started, isDelayed := make(chan struct{}), new(atomic.Bool)
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, _, key string) {
			if machine == f.owner && strings.HasPrefix(key, catalog.ManifestKey(f.id)) && isDelayed.CompareAndSwap(false, true) {
				close(started)
				time.Sleep(time.Second)
			}
		})))
		f.owner.Kill()
		f.deleteRecordsAfter(started)
		waitForDuplicate := startCall(func() (any, error) { return f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}) })
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "unused", adminapi.CreateRequest{}))
		require.ErrorContains(f.t, waitForDuplicate(), "already exists")
		f.requireRowCount(f.admin, 1)
	})
}
