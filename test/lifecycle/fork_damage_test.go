package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (f *fixture) restoreForkTxid(fork adminapi.ForkResult, txid chain.Txid) error {
	reader, err := restore.Open(f.ctx, f.CloneStore(), fork.ID)
	if err == nil {
		_, err = reader.Verify(f.ctx, chain.AtTxid(txid), restore.Options{})
	}
	return err
}

func TestForkLosesNoPointThatTheLogOfAnAncestorHas(t *testing.T) {
	for _, depth := range []int{1, 3} {
		t.Run(fmt.Sprint("depth-", depth), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createForkSource()
				leaf := f.createFork(name, "level-1", "48h")
				for level := 2; level <= depth; level++ {
					leaf = f.createFork(leaf.Name, fmt.Sprint("level-", level), "48h")
				}
				f.requireSuccess(f.admin.SyncTenant(f.ctx, leaf.Name))
				f.damageObjects(emulator.DamageDelete, f.listKeys(manifest.KindPack)[0])
				require.Error(f.t, f.restoreForkTxid(leaf, leaf.Receipt.Txid))

				result, err := f.admin.VerifyTenant(f.ctx, leaf.Name)
				require.NoError(f.t, err)
				require.False(f.t, result.OK)
				require.True(f.t, result.Protected)
				require.Empty(f.t, result.Lost)
				require.NoError(f.t, f.restoreForkTxid(leaf, leaf.Receipt.Txid))
			})
		})
	}
}

func TestUndoPointOfASharedForkRestoresDespiteADamagedUnindexedPack(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		var indexKeys []string
		for _, machine := range f.Machines {
			f.requireSuccess(f.admin.CreateTenant(f.ctx, "on-"+machine.ID, adminapi.CreateRequest{}))
			f.requireSuccess(f.admin.MoveTenant(f.ctx, "on-"+machine.ID, machine.ID))
			indexKeys = append(indexKeys, pack.IndexKey(chain.StreamID{Node: machine.ID, Number: 1}))
		}
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		// On any node a damaged pack precedes the fork's first one, and the stored index covers neither.
		f.refuseUploads(indexKeys...)
		for _, machine := range f.Machines {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "on-"+machine.ID, "CREATE TABLE items (value)"))
			time.Sleep(400 * time.Millisecond)
			keys := f.listKeysWithPrefix("streams/" + machine.ID + "/1/packs/")
			f.damageObjects(emulator.DamageTruncate, keys[len(keys)-1])
		}
		fork := f.createFork(name, "copy", "48h")
		time.Sleep(2 * time.Second)
		require.Error(f.t, f.restoreForkTxid(fork, fork.Receipt.Txid+1))
		time.AfterFunc(3*time.Second, func() { f.refuseUploads() })

		restored, err := f.admin.RestoreTenant(f.ctx, fork.Name, chain.AtTxid(fork.Receipt.Txid))
		require.NoError(f.t, err)
		require.True(f.t, restored.Shared)
		require.NoError(f.t, f.restoreForkTxid(fork, restored.UndoTxid))
	})
}
