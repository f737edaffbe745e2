package lifecycle_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func (f *fixture) emptyBucket() { f.damageObjects(emulator.DamageDelete, f.CloneStore().Keys()...) }

func (f *fixture) requireRebuiltTenant() {
	f.requireRowCount(f.admin, 2)
	f.waitUntilReady(f.owner)
	f.waitUntil(func() error { return f.checkTxids(3) })
	f.insertRows(1)
	require.NoError(f.t, f.checkTxids(3, 4))
	for _, machine := range f.Machines {
		if health, err := f.connect(machine).GetHealth(f.ctx); err == nil && health.Ready {
			f.requireRowCount(f.connect(machine), 3)
		}
	}
}

func TestOwnerRebuildsAnEmptiedBucketAfterItsOwnPause(t *testing.T) {
	for step, emptyBucket := range map[string]func(*fixture){
		"fenced": func(f *fixture) {
			time.Sleep(2500 * time.Millisecond)
			f.emptyBucket()
		},
		"sealed": func(f *fixture) {
			id := f.readManifest().Owner.Stream
			f.waitUntil(func() error {
				index, err := stream.ReadIndex(f.ctx, f.CloneStore(), id)
				if err == nil && !index.IsSealed(index.Epoch) {
					return fmt.Errorf("the stream is %s, expected a seal", index.State)
				}
				return err
			})
			time.Sleep(200 * time.Millisecond) // The copies hear of the seal.
			f.emptyBucket()
		},
		"abandoned": func(f *fixture) {
			f.refuseUploads("manifest")
			time.Sleep(6 * time.Second)
			f.emptyBucket()
			f.refuseUploads()
		},
		"claimed": func(f *fixture) {
			f.waitForFailover(f.owner)
			f.emptyBucket()
		},
		"claimed_without_pages": func(f *fixture) {
			hasRun := f.runAfterPut("manifest.1", func(*cluster.Machine) { f.emptyBucket() })
			time.Sleep(6 * time.Second)
			require.True(f.t, hasRun.Load())
		},
	} {
		t.Run(step, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createCompactedTenant()
				f.insertRows(1)
				resume := f.owner.Pause()
				emptyBucket(f)
				time.Sleep(2 * time.Second)
				resume()
				time.Sleep(2 * time.Minute)
				f.requireRebuiltTenant()
			})
		})
	}
}

func TestPausedOwnerLeavesATakenTenantToItsSilentSuccessorInAnEmptiedBucket(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createCompactedTenant()
		resumeOwner := f.owner.Pause()
		successor := f.waitForFailover(f.owner)
		f.useOtherNode(f.owner, successor)
		f.requireRowCount(f.admin, 1)
		f.insertRows(1)
		time.Sleep(2 * time.Minute) // No node has the abandoned index in its cache any more.
		resumeSuccessor := successor.Pause()
		f.emptyBucket()
		resumeOwner()
		time.Sleep(time.Minute)
		_, err := f.connect(f.owner).ExecuteSQL(f.ctx, name, "SELECT 1 FROM items")
		f.requireCode(failure.Unavailable, err)
		resumeSuccessor()
		f.requireRebuiltTenant()
	})
}

func TestRemovalOfALostNodeUnblocksAnEmptiedBucket(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createCompactedTenant()
		f.insertRows(1)
		lost := f.Machines[1]
		lost.KeepDown()
		lost.Kill()
		time.Sleep(time.Minute)
		resume := f.owner.Pause()
		time.Sleep(2500 * time.Millisecond)
		f.emptyBucket()
		resume()
		_, err := f.admin.RemoveNode(f.ctx, f.Machines[2].ID)
		f.requireCode(failure.Conflict, err)
		_, err = f.admin.CreateTenant(f.ctx, "unused", adminapi.CreateRequest{})
		f.requireCode(failure.Unavailable, err)

		f.requireSuccess(f.admin.RemoveNode(f.ctx, lost.ID))
		f.requireContinuationAfterGap(2, 3) // The owner cannot know that the node has stayed down during its pause.
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "unused", adminapi.CreateRequest{}))
	})
}

func TestLiveTenantKeepsItsNameIfOnlyNamesAreDeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "unrouted", adminapi.CreateRequest{}))
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
		for _, machine := range f.Machines {
			_, err := f.connect(machine).CreateTenant(f.ctx, name, adminapi.CreateRequest{})
			f.requireCode(failure.TenantExists, err)
			f.requireSuccess(f.connect(machine).ExecuteSQL(f.ctx, "unrouted", "SELECT 1"))
		}
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestTenantOfASilentOwnerKeepsItsNameIfOnlyNamesAreDeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		require.NoError(f.t, f.executeThroughEveryNode("SELECT 1"))
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
		defer f.owner.Pause()()
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "unused", adminapi.CreateRequest{}))
	})
}

func TestUnroutedTenantOfASilentOwnerKeepsItsNameIfOnlyNamesAreDeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		owner := f.connect(f.owner)
		f.requireSuccess(owner.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		f.requireSuccess(owner.MoveTenant(f.ctx, name, f.owner.ID))
		time.Sleep(time.Second)
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
		defer f.killNode(f.owner)()
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "unused", adminapi.CreateRequest{}))
	})
}

func TestUnpublishedTenantOfASilentOwnerKeepsItsNameIfOnlyNamesAreDeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		owner, created := f.connect(f.owner), adminapi.TenantStatus{}
		f.refuseUploads("/packs/")
		for index := 0; created.Owner != f.owner.ID; index++ {
			var err error
			created, err = owner.CreateTenant(f.ctx, fmt.Sprint(name, index), adminapi.CreateRequest{})
			require.NoError(f.t, err)
		}
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
		defer f.killNode(f.owner)()
		f.refuseUploads()
		_, err := f.admin.CreateTenant(f.ctx, created.Name, adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)
	})
}

func TestNodeThatLoadsItsTenantsDoesNotDenyTheirLostNames(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		released := make(chan struct{})
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, _, key string) {
			if machine == f.owner && strings.HasPrefix(key, f.id.KeyPrefix()) {
				<-released
			}
		})))
		release := f.owner.KeepDown()
		f.owner.Kill()
		release()
		time.Sleep(10 * time.Second)
		require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("n")...)
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		close(released)
		f.requireCode(failure.Unavailable, err)
		f.requireRowCount(f.admin, 1)
	})
}

func TestFailingObjectOfASilentNodeDoesNotBlockCreations(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		defer f.killNode(f.owner)()
		f.waitForFailover(f.owner)
		for index, keyPart := range []string{"streams/" + f.owner.ID + "/", f.id.String() + "/manifest"} {
			f.refuseDownloads(keyPart)
			f.requireSuccess(f.admin.CreateTenant(f.ctx, fmt.Sprint("unused-", index), adminapi.CreateRequest{}))
		}
		f.endStoreFaults()
	})
}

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
