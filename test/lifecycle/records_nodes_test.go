package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestRunningNodeRewritesItsLostRecord(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.deleteRegister(getRecordKey(f.owner))
		f.waitUntil(func() error {
			_, err := register.Read(f.ctx, f.CloneStore(), getRecordKey(f.owner))
			return err
		})
	})
}

func TestIdleNodeRewritesOneDamagedCopyOfItsRecord(t *testing.T) {
	runScenario(t, func(f *fixture) {
		time.Sleep(time.Minute) // The node has made the last change of its record.
		for index, action := range []string{emulator.DamageDelete, emulator.DamageFlip} {
			key := register.CopyKeys(getRecordKey(f.owner))[index]
			f.damageObjects(action, key)
			f.waitUntil(func() error {
				object, err := f.CloneStore().Get(f.ctx, key)
				if err == nil {
					_, err = register.DecodeCopy(object.Data)
				}
				return err
			})
		}
	})
}

func TestLiveTenantKeepsItsNameWhileAnEmptiedBucketIsRebuilt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.refuseUploads("names/"+name, "name-holders/") // The owner is slow to rebuild the name.
		for object, err := range f.CloneStore().List(f.ctx, "", "") {
			require.NoError(f.t, err)
			f.damageObjects(emulator.DamageDelete, object.Key)
		}
		// The first node has not noticed the loss yet, and the second one has rewritten its own objects.
		for index, delay := range []time.Duration{0, 2 * time.Minute} {
			time.Sleep(delay)
			entry := f.connect(f.Machines[1+index])
			_, err := entry.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
			f.requireCode(failure.TenantExists, err)
			f.requireSuccess(entry.ExecuteSQL(f.ctx, name, "SELECT 1 FROM items"))
			_, err = entry.ExecuteSQL(f.ctx, "unused", "SELECT 1")
			f.requireCode(failure.TenantNotFound, err)
		}
	})
}

func TestTenantKeepsItsIDWhileAnEmptiedBucketIsRebuilt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.refuseUploads("/manifest") // The owner is slow to rebuild the manifest.
		f.damageObjects(emulator.DamageDelete, f.CloneStore().Keys()...)
		for _, machine := range f.Machines {
			status, err := f.connect(machine).GetStatusIncludingDeleted(f.ctx, "id:"+f.id.String())
			require.NoError(f.t, err)
			require.Equal(f.t, name, status.Name)
			_, err = f.connect(machine).GetStatusIncludingDeleted(f.ctx, "id:"+chain.TenantID{1}.String())
			f.requireCode(failure.TenantNotFound, err)
		}
	})
}

func (f *fixture) replaceStore(contents *memstore.Store) {
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	require.NoError(f.t, store.Delete(f.ctx, f.CloneStore().Keys()...))
	for _, key := range contents.Keys() {
		object, err := contents.Get(f.ctx, key)
		require.NoError(f.t, err)
		f.requireSuccess(store.Put(f.ctx, key, object.Data, objectstore.PutOptions{}))
	}
}

func TestOwnerAndQuietReplicasRefuseACopyOfTheStoreThatLacksAChange(t *testing.T) {
	for label, change := range map[string]func(*fixture){
		"revocation": func(f *fixture) {
			f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true}))
		},
		"deletion": func(f *fixture) { f.requireSuccess(f.admin.DeleteTenant(f.ctx, name)) },
		"commit": func(f *fixture) {
			f.insertRows(1)
			time.Sleep(12 * time.Second)
		},
	} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(1)
				time.Sleep(time.Minute)
				outdated := f.CloneStore()
				index, err := stream.ReadIndex(f.ctx, outdated, f.readManifest().Owner.Stream)
				require.NoError(f.t, err)
				change(f)
				var releases []func()
				for _, machine := range f.Machines {
					releases = append(releases, machine.KeepDown())
					machine.Kill()
				}
				time.Sleep(time.Second)
				f.replaceStore(outdated)
				for _, release := range releases {
					release()
				}
				time.Sleep(time.Minute)
				for _, node := range append(index.Replicas, f.owner.ID) {
					health, _ := f.connect(f.FindMachine(node)).GetHealth(f.ctx)
					require.False(f.t, health.Ready, node)
				}
				require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
			})
		})
	}
}

const (
	identityPath = cluster.DataDirectory + "/identity"
	bindingPath  = cluster.DataDirectory + "/store-binding"
)

func getRecordKey(machine *cluster.Machine) string { return "nodes/" + machine.ID + "/index" }

// Each case changes a stopped node that belongs to the cluster, so the store checks must not refuse it.
func TestNodeOfTheClusterStartsAfterDamage(t *testing.T) {
	for label, damage := range map[string]func(*fixture){
		"power_loss":  func(f *fixture) { f.owner.Disk.CutPower(1) },
		"erased_disk": func(f *fixture) { f.owner.Disk.Erase() },
		"binding":     func(f *fixture) { require.NoError(f.t, f.owner.Disk.FlipByte(bindingPath, 80)) },
		"identity":    func(f *fixture) { require.NoError(f.t, f.owner.Disk.FlipByte(identityPath, 3)) },
		"identity_node_id": func(f *fixture) {
			require.NoError(f.t, f.owner.Disk.FlipByte(identityPath, int64(len("bilberry data directory, version 1, node n"))))
		},
		"erased_disk_with_torn_identity": func(f *fixture) {
			f.owner.Disk.Erase()
			files := f.owner.Disk.NewProcess(nil)
			require.NoError(f.t, vfs.CreateDirectory(files, cluster.DataDirectory))
			require.NoError(f.t, vfs.WriteFile(files, identityPath, make([]byte, 48)))
		},
		"lost_record": func(f *fixture) { f.deleteRegister(getRecordKey(f.owner)) },
		"unreadable_record": func(f *fixture) {
			f.damageObjects(emulator.DamageUnavailable, register.CopyKeys(getRecordKey(f.owner))...)
		},
		"unreadable_record_copy": func(f *fixture) {
			f.damageObjects(emulator.DamageUnavailable, register.CopyKeys(getRecordKey(f.owner))[0])
		},
		"lost_record_and_binding": func(f *fixture) {
			f.deleteRegister(getRecordKey(f.owner))
			require.NoError(f.t, f.owner.Disk.FlipByte(bindingPath, 80))
		},
	} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(2)
				restartNode := f.killNode(f.owner)
				damage(f)
				restartNode()
				f.requireRowCount(f.admin, 2)
			})
		})
	}
}

// The directory of a creation that ended before its first upload names a tenant that no store has.
func TestNodeWithoutABindingStartsWithOnlyTheFilesOfAnInterruptedCreation(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.refuseUploads("tenants/")
		var creator *cluster.Machine
		wait := startCall(func() (any, error) { return f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}) })
		time.Sleep(time.Second)
		for _, machine := range f.Machines {
			if len(machine.ListFiles("tenants/")) > 0 {
				creator = machine
			}
		}
		require.NotNil(f.t, creator)
		restartNode := f.killNode(creator)
		require.Error(f.t, wait())
		time.Sleep(time.Second)
		f.refuseUploads()
		require.NoError(f.t, creator.Disk.NewProcess(nil).Remove(bindingPath))
		restartNode()
	})
}

func TestNodeStartsOnADiskOfAnEarlierEpochAndStream(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		image := f.owner.Disk.CaptureImage()
		f.killNode(f.owner)()
		f.requireRowCount(f.admin, 1)
		f.insertRows(1)
		restartNode := f.killNode(f.owner)
		f.waitForFailover(f.owner)
		restartNode()

		restartNode = f.killNode(f.owner)
		f.owner.Disk.RestoreImage(image)
		restartNode()
		f.requireRowCount(f.connect(f.owner), 2)
	})
}
