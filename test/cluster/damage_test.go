package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestDamageToAnyObjectGivesAnExactRestoreOrNamesIt(t *testing.T) {
	f := startFixture(t, 1, nil)
	ctx := t.Context()
	f.importEmptyTenant("shop") // A created tenant's first snapshot has no object.
	states := []exportedState{f.export("shop"), f.insertRow("shop", 50_000)}
	_, err := f.admin.SnapshotTenant(ctx, "shop")
	require.NoError(t, err)
	states = append(states, f.insertRow("shop", 50_000))
	f.syncTenant("shop")
	_, err = f.admin.CompactTenant(ctx, "shop")
	require.NoError(t, err)
	for _, size := range []int{100, 10 << 20, 100} {
		states = append(states, f.insertRow("shop", size))
		f.syncTenant("shop")
	}
	require.NoError(t, f.Nodes[0].Kill()) // A running node would repair the damage.

	store := f.openStore()
	failedKinds := map[string]bool{}
	for info, err := range store.List(ctx, "", "") {
		require.NoError(t, err)
		original, err := store.Get(ctx, info.Key)
		require.NoError(t, err)
		key := store.BucketKey(info.Key)
		for _, action := range []string{emulator.DamageDelete, emulator.DamageTruncate, emulator.DamageFlip} {
			require.NoError(t, f.Emulator.Damage(ctx, emulator.Damage{Key: key, Action: action}))
			exact := f.requireExactOrNamed(key, states[len(states)-1])
			for _, state := range states[:4] {
				exact = f.requireExactOrNamed(key, state, "--txid", fmt.Sprint(state.Txid)) && exact
			}
			if !exact {
				failedKinds[emulator.ClassifyKey(key)] = true
			}
			require.NoError(t, store.Delete(ctx, info.Key))
			_, err = store.Put(ctx, info.Key, original.Data, objectstore.PutOptions{})
			require.NoError(t, err)
		}
	}
	require.Equal(t, map[string]bool{"snapshot": true, "segment": true, "pack": true}, failedKinds)
}

func (f *fixture) requireExactOrNamed(damagedKey string, expected exportedState, pointArguments ...string) (exact bool) {
	f.t.Helper()
	output, err := f.restore("shop", pointArguments...)
	if err == nil {
		require.Equal(f.t, expected.hash, output.hash, "damaged %s", damagedKey)
		return true
	}
	require.True(f.t, failure.IsDamage(err), "damaged %s: %v", damagedKey, err)
	require.Equal(f.t, damagedKey, err.Key)
	return false
}

func TestVerifyRepairsAChainWithoutItsOnlySnapshot(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.importEmptyTenant("shop")
	old := f.insertRow("shop", 10_000)
	f.insertRow("shop", 10_000)
	f.syncTenant("shop")
	key := f.requireExactRestore("shop", old).Objects[0].Key
	require.NoError(t, f.Emulator.Damage(t.Context(), emulator.Damage{Key: key, Action: emulator.DamageFlip}))

	report, err := f.admin.VerifyTenant(t.Context(), "shop")
	require.NoError(t, err)
	require.False(t, report.OK)
	require.Equal(t, key, report.Damaged[0].Key)
	latest := f.insertRow("shop", 100)
	f.syncTenant("shop")
	f.requireExactRestore("shop", latest)
	require.False(t, f.requireExactOrNamed(key, old, "--txid", fmt.Sprint(old.Txid)))
	lost := f.waitForStatus("shop").Lost
	require.Len(t, lost, 1)
	require.GreaterOrEqual(t, lost[0].ToTxid, old.Txid)
}

func TestDamagedLocalFileIsRebuiltFromTheBackup(t *testing.T) {
	f := startFixture(t, 1, nil)
	for name, detect := range map[string]func(name string) error{
		"found-by-query": func(name string) error {
			_, err := f.admin.ExecuteSQL(t.Context(), name, "SELECT length(hex(payload)) FROM items")
			return err
		},
		"found-by-verify": func(name string) error {
			_, err := f.admin.VerifyTenant(t.Context(), name)
			return err
		},
	} {
		f.createTenant(name)
		expected := f.insertRow(name, 1<<20)
		status, err := f.admin.SnapshotTenant(t.Context(), name) // This checkpoints the file.
		require.NoError(t, err)
		require.NoError(t, f.Nodes[0].Kill())
		path := filepath.Join(f.Nodes[0].DataDir, "tenants", status.ID.String(), "database.sqlite")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[500_000] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, f.Nodes[0].Restart(t.Context()))

		f.waitUntil(func() error { return detect(name) })
		require.Equal(t, expected, f.export(name))
		latest := f.insertRow(name, 100)
		f.syncTenant(name)
		f.requireExactRestore(name, latest)
	}
}

func TestTenantWithADamagedBackupWaitsForTheNodeThatHasItsFiles(t *testing.T) {
	f := startFixture(t, 3, fastFailover)
	f.importEmptyTenant("damaged")
	f.createTenant("intact")
	expected := f.insertRow("damaged", 10_000)
	f.syncTenant("damaged")
	owner, _ := f.findOwner("damaged")
	_, err := f.admin.MoveTenant(t.Context(), "intact", owner.ID)
	require.NoError(t, err)
	key := f.requireExactRestore("damaged", expected).Objects[0].Key
	require.NoError(t, owner.Kill())
	require.NoError(t, f.Emulator.Damage(t.Context(), emulator.Damage{Key: key, Action: emulator.DamageDelete}))
	require.NotEqual(t, owner.ID, f.waitForStatus("intact").Owner)

	require.NoError(t, owner.Restart(t.Context()))
	require.Equal(t, owner.ID, f.waitForStatus("damaged").Owner)
	require.Equal(t, expected, f.export("damaged"))
}

func TestEmptyDirectoryOfAnInterruptedCreationIsRemoved(t *testing.T) {
	f := startFixture(t, 1, nil)
	directory := filepath.Join(f.Nodes[0].DataDir, "tenants", chain.NewTenantID().String())
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, f.Nodes[0].Restart(t.Context()))
	require.NoDirExists(t, directory)
}
