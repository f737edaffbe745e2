package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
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
