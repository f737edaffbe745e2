package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestRollbackOfAnUndeletionFreesNoName(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		txid := f.waitForStatus().CommitTxid
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		time.Sleep(10 * time.Second)
		rollBack := f.saveManifestAndWitness()
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(txid)))
		f.takeDown(f.owner)
		putBack := f.saveManifest()
		rollBack()
		time.Sleep(time.Minute)

		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		require.ErrorContains(f.t, err, rollbackCause)
		var waitingTenants []string
		for _, machine := range f.Machines {
			if machine != f.owner {
				health, err := f.connect(machine).GetHealth(f.ctx)
				require.NoError(f.t, err)
				waitingTenants = append(waitingTenants, health.WaitingTenants...)
			}
		}
		require.Contains(f.t, waitingTenants, name)
		clone := f.CloneStore()
		_, _, err = catalog.ListTenants(f.ctx, clone, "", 10, false)
		require.NoError(f.t, err)
		for _, key := range clone.Keys() {
			require.NotContains(f.t, key, name+"/deleted-")
		}

		putBack()
		f.requireRowCount(f.admin, 2)
	})
}

func TestRollbackOfManifestAndWitnessDropsNoPin(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		rollBack := f.saveManifestAndWitness()
		fork := f.createFork(name, "preview", "7d")
		f.takeDown(f.owner)
		putBack := f.saveManifest()
		rollBack()
		f.requireTenantIsRefused()

		putBack()
		f.requireRowCount(f.admin, 2)
		require.True(f.t, f.readManifest().HasPin(fork.ID, fork.Receipt.Txid))
	})
}

func TestSealerWritesNoRolledBackManifest(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.commitRows(1)
		l.requireSuccess(l.admin.CompactTenant(l.ctx, name))
		time.Sleep(time.Minute) // No job then writes a revision before the revocation.
		rollBack := l.saveManifestAndWitness()
		l.revokeAllTokens()
		l.refuseUploads(timerecord.GetKey(l.id)) // Packs omit the next commit, so the seal has it.
		l.pauseMachines(20 * time.Second)
		l.commitWithoutSync()
		time.Sleep(5 * time.Second)
		l.takeDown(l.owner)
		l.refuseUploads()
		putBack := l.saveManifest()
		rollBack()
		l.requireTenantIsRefused()
		require.Empty(l.t, l.readManifest().UncertainTimes)

		putBack()
		l.requireRowCount(l.admin, 3)
	})
}

func TestFailedForkDoesNotBlockAFailover(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		rule := emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: catalog.GetBoundPrefix(f.id) + "loaded"}
		require.NoError(f.t, f.Store.SetFaults(1, rule))
		_, _ = f.admin.ForkTenantWithExpiry(f.ctx, name, "preview", chain.Point{}, "7d")
		f.takeDown(f.owner)
		time.Sleep(time.Minute)
		_, violation := f.admin.ExecuteSQL(f.ctx, name, "SELECT 1")
		knownbug.ExpectFailure(f.t, "n2415", "owner|manifest-bounds", violation)
		require.NoError(f.t, f.Store.SetFaults(1))
		f.requireRowCount(f.admin, 2)
	})
}
