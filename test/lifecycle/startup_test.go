package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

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
				bringBack := f.takeDown(f.owner)
				damage(f)
				bringBack()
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
		bringBack := f.takeDown(creator)
		require.Error(f.t, wait())
		time.Sleep(time.Second)
		f.refuseUploads()
		require.NoError(f.t, creator.Disk.NewProcess(nil).Remove(bindingPath))
		bringBack()
	})
}

func TestNodeStartsOnADiskOfAnEarlierEpochAndStream(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		image := f.owner.Disk.CaptureImage()
		f.takeDown(f.owner)()
		f.requireRowCount(f.admin, 1)
		f.insertRows(1)
		bringBack := f.takeDown(f.owner)
		f.waitForFailover(f.owner)
		bringBack()

		bringBack = f.takeDown(f.owner)
		f.owner.Disk.RestoreImage(image)
		bringBack()
		f.requireRowCount(f.connect(f.owner), 2)
	})
}
