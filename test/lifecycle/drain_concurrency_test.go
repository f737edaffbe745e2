package lifecycle_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// drainWithTimeout returns the error of the context if the drain does not end.
func (f *fixture) drainWithTimeout(machine *cluster.Machine) error {
	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Minute)
	defer cancel()
	_, err := f.admin.DrainNode(ctx, machine.ID)
	return err
}

func TestFailedClaimOfADamagedTenantBlocksNoDrain(t *testing.T) {
	for _, node := range []string{"node-2", "node-3", "node-4"} { // Any of them may have tried the claim.
		t.Run(node, func(t *testing.T) {
			runWithNodes(t, 4, func(f *fixture) {
				f.createTenant(3)
				f.damageOnlySnapshot()
				bringBack := f.takeDown(f.owner)
				time.Sleep(time.Minute)
				require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
				require.NoError(f.t, f.drainWithTimeout(f.FindMachine(node)))
				bringBack()
				f.requireRowCount(f.admin, 3)
				f.requireEmptyNode(f.FindMachine(node))
			})
		})
	}
}

func TestDrainRefusesTheFilesOfATenantThatCannotBeClaimed(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, _ string) {
		// The standby's files end before a segment that is then lost.
		bringBackStandby := f.takeDown(standby)
		time.Sleep(30 * time.Second) // Another node replaces it as a log replica.
		f.commit("INSERT INTO items VALUES (1)")
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.damageObjects(emulator.DamageDelete, f.listKeys(manifest.KindSegment)...)
		bringBackOwner := f.takeDown(f.owner)
		bringBackStandby()
		time.Sleep(time.Minute)
		require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
		require.True(f.t, f.hasDatabaseFile(standby))

		err := f.drainWithTimeout(standby)
		f.requireCode(failure.Conflict, err)
		require.ErrorContains(f.t, err, "accept-loss "+f.owner.ID)
		require.True(f.t, f.hasDatabaseFile(standby))
		bringBackOwner()
		f.waitForStatus()
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		require.NoError(f.t, f.drainWithTimeout(standby))
	})
}

func TestDrainNamesTheSilentOwnerThatItsCopyWaitsFor(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, _ string) {
		f.refuseUploads("streams/" + f.owner.ID + "/") // No failover can end.
		bringBack := f.takeDown(f.owner)
		err := f.drainWithTimeout(standby)
		f.requireCode(failure.Unavailable, err)
		require.ErrorContains(f.t, err, "its owner, node "+f.owner.ID)
		require.NotEmpty(f.t, standby.ListFiles("retired/"))
		f.refuseUploads()
		bringBack()
		f.waitForStatus()
		require.NoError(f.t, f.drainWithTimeout(standby))
		f.requireEmptyNode(standby)
	})
}

func TestLongDrainWaitsForTheDeletionsThatItMeets(t *testing.T) {
	runScenario(t, func(f *fixture) {
		names := f.createTenants(20, f.owner) // More than the drain moves at once.
		resumeMoves := make(chan struct{})
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			switch {
			case !strings.Contains(key, "/manifest"):
			case machine != f.owner:
				<-resumeMoves
			case method == "PUT":
				time.Sleep(time.Second)
			}
		})))
		wait := startCall(func() (any, error) { return nil, f.drainWithTimeout(f.owner) })
		time.Sleep(11 * time.Second)
		time.AfterFunc(time.Millisecond, func() { close(resumeMoves) })
		time.Sleep(1500 * time.Millisecond)
		errs := make([]error, len(names))
		runConcurrently(names, func(tenant string) {
			_, errs[slices.Index(names, tenant)] = f.connect(f.owner).DeleteTenant(f.ctx, tenant)
		})
		require.Contains(f.t, errs, nil)
		require.NoError(f.t, wait())
		f.requireEmptyNode(f.owner)
	})
}
