package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (f *fixture) emptyBucketAndPauseReplica() {
	index, err := stream.ReadIndex(f.ctx, f.CloneStore(), f.readManifest().Owner.Stream)
	require.NoError(f.t, err)
	f.damageObjects(emulator.DamageDelete, f.CloneStore().Keys()...)
	resume := f.FindMachine(index.Replicas[0]).Pause()
	time.Sleep(4 * time.Second)
	resume()
}

func TestOwnerRebuildsAnEmptiedBucketThatItNoticesInAChangeOfReplicas(t *testing.T) {
	runWithNodes(t, 4, func(f *fixture) {
		f.createCompactedTenant()
		f.emptyBucketAndPauseReplica()

		f.requireRowCount(f.admin, 1)
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		require.NoError(f.t, f.checkTxids(2))
		f.insertRows(1)
		require.NoError(f.t, f.checkTxids(3))
	})
}

func TestDeletedTenantDoesNotHideALiveOneWhileAnEmptiedBucketIsRebuilt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant() // Every node has a route to this tenant.
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		liveOwner := f.Machines[1]
		admin := f.connect(liveOwner)
		f.requireSuccess(admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		f.requireSuccess(admin.MoveTenant(f.ctx, name, liveOwner.ID))
		f.requireSuccess(admin.ExecuteSQL(f.ctx, name, "CREATE TABLE live(value)"))
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
			Fault: emulator.FaultUnavailable, Method: "PUT", Client: liveOwner.ID, KeyContains: "name",
		}))
		f.damageObjects(emulator.DamageDelete, f.CloneStore().Keys()...)
		time.Sleep(2 * time.Minute)
		_, err := catalog.ResolveName(f.ctx, f.CloneStore(), name)
		f.requireCode(failure.TenantNotFound, err) // A command with --store must not find the deleted tenant.
		require.NoError(f.t, f.executeThroughEveryNode("SELECT 1 FROM live"))
		// An earlier release binds the name of a deleted tenant without asking the other nodes.
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)
		require.NoError(f.t, catalog.BindName(f.ctx, store, name, f.id))

		require.NoError(f.t, f.executeThroughEveryNode("SELECT 1 FROM live"))
		for _, machine := range f.Machines {
			_, err := f.connect(machine).CreateTenant(f.ctx, name, adminapi.CreateRequest{})
			f.requireCode(failure.TenantExists, err)
		}
	})
}

func TestSilentOwnerKeepsItsNamesWhileAnEmptiedBucketIsRebuilt(t *testing.T) {
	runWithNodes(t, 4, func(f *fixture) {
		f.createCompactedTenant()
		resume := f.owner.Pause()
		f.damageObjects(emulator.DamageDelete, f.CloneStore().Keys()...)
		time.Sleep(20 * time.Second)
		entry := f.connect(f.Machines[1])
		_, err := entry.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.Unavailable, err)
		_, err = entry.GetStatusIncludingDeleted(f.ctx, "id:"+f.id.String())
		f.requireCode(failure.Unavailable, err)

		resume()
		time.Sleep(2 * time.Minute)
		f.requireRowCount(entry, 1)
		f.requireSuccess(entry.CreateTenant(f.ctx, "unused", adminapi.CreateRequest{}))
	})
}

func TestNodeThatHasFailedOverBlocksNoNameAfterALossInTheStore(t *testing.T) {
	runWithNodes(t, 4, func(f *fixture) {
		f.createTenant(1)
		f.useOtherNode(f.owner)
		defer f.killNode(f.owner)()
		f.waitForFailover(f.owner)
		for _, machine := range f.Machines[1:] {
			f.deleteRegister(getRecordKey(machine))
		}
		_, err := f.admin.ExecuteSQL(f.ctx, "unused", "SELECT 1")
		f.requireCode(failure.TenantNotFound, err)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "unused", adminapi.CreateRequest{}))
	})
}

func TestNodeRewritesItsAliasInAnEmptiedBucket(t *testing.T) {
	runScenario(t, func(f *fixture) {
		readAlias := func() error {
			_, err := register.Read(f.ctx, f.CloneStore(), "nodes/~"+f.owner.ID+"/index")
			return err
		}
		time.Sleep(time.Minute)
		require.NoError(f.t, readAlias())
		f.damageObjects(emulator.DamageDelete, f.CloneStore().Keys()...)
		f.waitUntil(readAlias)
	})
}

func TestTenantThatArrivesAfterARebuildNeedsNoAudit(t *testing.T) {
	runWithNodes(t, 4, func(f *fixture) {
		f.createCompactedTenant()
		owner := f.readManifest().Owner.Stream
		f.emptyBucketAndPauseReplica()
		time.Sleep(12 * time.Minute)

		f.requireSuccess(f.admin.CreateTenant(f.ctx, "later", adminapi.CreateRequest{}))
		for _, machine := range f.Machines {
			f.requireSuccess(f.admin.MoveTenant(f.ctx, "later", machine.ID))
			status, err := f.admin.MoveTenant(f.ctx, "later", owner.Node)
			require.NoError(f.t, err)
			require.True(f.t, status.Protected)
		}
	})
}

func TestIdleNodeIsHealthyOnlyOnceItHasRebuiltAnEmptiedBucket(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(20 * time.Second) // The stream index has no change left to write.
		f.damageObjects(emulator.DamageDelete, f.CloneStore().Keys()...)

		owner := f.connect(f.owner)
		f.waitUntil(func() error {
			health, err := owner.GetHealth(f.ctx)
			if err == nil && len(health.Problems) > 0 {
				return fmt.Errorf("the node has the problems %q", health.Problems)
			}
			return err
		})
		require.NoError(f.t, f.checkTxids(2))
	})
}

func TestNameAndSnapshotThatBecomeUnreadableTogetherAreRepaired(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		keys := append(register.CopyKeys(catalog.NameKey(name)), catalog.HolderKey(name))
		f.damageObjects(emulator.DamageArchive, append(keys, f.listKeys(manifest.KindSnapshot)...)...)
		result, err := f.connect(f.owner).VerifyTenant(f.ctx, name)
		require.NoError(f.t, err)
		require.False(f.t, result.OK)
		require.NoError(f.t, f.checkTxids(2))
		require.Equal(f.t, f.id, f.requireOneTenant())
	})
}

func TestRunningNodesRebuildAnEmptiedBucket(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		for object, err := range f.CloneStore().List(f.ctx, "", "") {
			require.NoError(f.t, err)
			f.damageObjects(emulator.DamageDelete, object.Key)
		}
		f.admin = f.connect(f.owner)
		f.insertRows(1)
		require.NoError(f.t, f.checkTxids(3), "sync has confirmed the txid")

		time.Sleep(3 * time.Minute)
		nodes, err := f.admin.GetFleet(f.ctx)
		require.NoError(f.t, err)
		require.Len(f.t, nodes.Nodes, len(f.Machines))
		for _, machine := range f.Machines {
			f.requireSuccess(register.Read(f.ctx, f.CloneStore(), "nodes/"+machine.ID+"/index"))
		}
		require.Equal(f.t, f.id, f.requireOneTenant())
		f.killNode(f.owner)
		f.waitForFailover(f.owner)
		f.requireRowCount(f.admin, 2)
	})
}

func TestBucketThatIsEmptiedInKeyOrderIsRebuilt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.admin = f.connect(f.owner)
		for _, key := range f.CloneStore().Keys() {
			if key < "tenants/" {
				f.damageObjects(emulator.DamageDelete, key)
			}
		}
		time.Sleep(2 * time.Minute)
		require.NoError(f.t, f.checkTxids(2))
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("tenants/")...)

		time.Sleep(time.Minute)
		require.NoError(f.t, f.checkTxids(2))
	})
}
