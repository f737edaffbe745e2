package lifecycle_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestCallThatMeetsADamagedLocalPageCanBeRepeated(t *testing.T) {
	for label, call := range map[string]func(*fixture) (any, error){
		"export":  func(f *fixture) (any, error) { return f.admin.ExportTenant(f.ctx, name, io.Discard) },
		"restore": func(f *fixture) (any, error) { return f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2)) },
	} {
		t.Run(label, func(t *testing.T) {
			runWithUndetectedDamage(t, func(f *fixture) {
				f.createTenant(3)
				time.Sleep(5 * time.Minute) // The idle database is checkpointed.
				path := f.owner.ListFiles("tenants/" + f.id.String() + "/database.sqlite")[0]
				require.NoError(f.t, f.owner.Disk.FlipByte(path, 4096+100))

				_, err := call(f)
				f.requireCode(failure.Unavailable, err)
				require.NotContains(f.t, err.Error(), "database.sqlite")
				time.Sleep(time.Second)
				f.requireSuccess(call(f))
			})
		})
	}
}

func TestSourceRepairsASnapshotThatTheRestoreOfAForkHasBypassed(t *testing.T) {
	runWithUndetectedDamage(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.insertRows(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(5 * time.Minute) // The log is released.
		f.damageObjects(emulator.DamageDelete, f.listKeys(manifest.KindSnapshot)...)

		fork := f.createFork(name, "copy", "")
		f.waitForRepairGeneration()
		f.requireExactFork(fork)
	})
}

func TestForkRepairsABaseSnapshotThatThePinCheckHasFoundDamaged(t *testing.T) {
	runWithUndetectedDamage(t, func(f *fixture) {
		f.createTenant(3)
		f.refuseUploads("/snapshots/")
		fork := f.createFork(name, "copy", "")
		time.Sleep(270 * time.Second) // The pin is checked at the ages of 259 s and 389 s.
		f.refuseUploads()
		time.Sleep(90 * time.Second)
		keys := f.listKeysWithPrefix(fork.ID.KeyPrefix() + "snapshots/")
		require.NotEmpty(f.t, keys)
		require.NotEmpty(f.t, f.readManifest().Pins)
		f.damageObjects(emulator.DamageFlip, keys...)

		time.Sleep(2 * time.Minute)
		reader, err := restore.Open(f.ctx, f.CloneStore(), fork.ID)
		require.NoError(f.t, err)
		result, err := reader.Verify(f.ctx, chain.Point{}, restore.Options{})
		require.NoError(f.t, err)
		require.Empty(f.t, result.Damaged)
	})
}
