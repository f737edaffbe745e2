package cluster_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestNewOwnerRestartsFromItsOwnDiskWhateverTheStoreLost(t *testing.T) {
	f := startFixture(t, 3, nil)
	ctx := t.Context()
	names := f.createTenants(1)
	_, others := f.findOwner(names[0])
	target := others[1]
	load := f.startLoad(names) // The target's first copy is then behind at the handoff.
	_, err := f.admin.MoveTenant(ctx, names[0], target.ID)
	require.NoError(t, err)
	load.cancel()
	load.writers.Wait()
	expected := f.insertRow(names[0], 100)
	f.syncTenant(names[0])
	require.NoError(t, target.Kill())

	for _, object := range f.requireExactRestore(names[0], expected).Objects {
		if strings.Contains(object.Key, "/packs/") {
			require.NoError(t, f.Emulator.Damage(ctx, emulator.Damage{Key: object.Key, Action: emulator.DamageDelete}))
		}
	}
	require.NoError(t, target.Restart(ctx))
	f.waitForStatus(names[0])
	require.Equal(t, expected, f.export(names[0]))
}
