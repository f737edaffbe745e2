package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestBucketIsEmptiedDuringTheCommitOfAMove(t *testing.T) {
	for _, step := range []string{"first copy", "witness"} {
		t.Run(step, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createCompactedTenant()
				f.insertRows(1)
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				time.Sleep(time.Minute)
				key := catalog.WitnessKey(f.id)
				if step == "first copy" {
					key = catalog.ManifestKey(f.id) + ".0"
				}
				hasRun := f.runAfterPut(key, func(*cluster.Machine) { f.emptyBucket() })
				_, _ = f.connect(f.owner).MoveTenant(f.ctx, name, f.Machines[1].ID) // The reply may need the deleted name.
				require.True(f.t, hasRun.Load())
				time.Sleep(5 * time.Minute)
				f.requireRebuiltTenant()
				require.Equal(f.t, f.Machines[1].ID, f.readManifest().Owner.Stream.Node)
			})
		})
	}
}

func TestRetiredCopyIsProvedSoonAfterItsManifestIsRebuilt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		proofFault := emulator.Rule{Fault: emulator.FaultUnavailable, Client: f.owner.ID, KeyContains: "/snapshots/"}
		f.runAfterPut(catalog.WitnessKey(f.id), func(*cluster.Machine) { require.NoError(f.t, f.Store.SetFaults(1, proofFault)) })
		f.requireSuccess(f.admin.MoveTenant(f.ctx, name, f.Machines[1].ID))
		f.waitForRetiredFile(f.owner)
		rewriteFault := emulator.Rule{Fault: emulator.FaultUnavailable, Client: f.Machines[1].ID, KeyContains: catalog.ManifestKey(f.id)}
		require.NoError(f.t, f.Store.SetFaults(1, proofFault, rewriteFault))
		f.emptyBucket()
		time.Sleep(2 * time.Minute)
		f.endOutage()
		time.Sleep(10 * time.Minute)
		health, err := f.connect(f.owner).GetHealth(f.ctx)
		require.NoError(f.t, err)
		require.Empty(f.t, health.Problems)
	})
}

func TestBucketIsEmptiedWhileTheSourceOfAMoveIsFenced(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		f.insertRows(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(time.Minute)
		hasRun := f.runAfterPut(catalog.ManifestKey(f.id)+".0", func(*cluster.Machine) {
			fault := emulator.Rule{Fault: emulator.FaultUnavailable, KeyContains: catalog.ManifestKey(f.id)}
			require.NoError(f.t, f.Store.SetFaults(1, fault))
			resume := f.owner.Pause()
			time.Sleep(fencingPause)
			f.emptyBucket()
			resume()
		})
		_, _ = f.connect(f.owner).MoveTenant(f.ctx, name, f.Machines[1].ID) // Its outcome is unknown.
		require.True(f.t, hasRun.Load())
		f.endOutage()
		time.Sleep(5 * time.Minute)
		f.requireRebuiltTenant()
	})
}
