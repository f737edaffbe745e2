package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/config"
)

func TestChainOfAHundredSharedForksSurvivesItsSourcesAndAFailoverAndThenLeavesNoObject(t *testing.T) {
	const depth, sourceRowCount = 100, 3
	settings := config.Default()
	settings.Retention, settings.GCGrace = 20*time.Second, 2*time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(sourceRowCount)
		prefixes, leaf := []string{f.id.KeyPrefix()}, adminapi.ForkResult{}
		for level, source := 1, name; level <= depth; level, source = level+1, leaf.Name {
			leaf = f.createFork(source, fmt.Sprint("level-", level), "48h")
			require.True(f.t, leaf.Shared)
			f.requireSuccess(f.admin.DeleteTenant(f.ctx, source))
			prefixes = append(prefixes, leaf.ID.KeyPrefix())
		}
		time.Sleep(2 * time.Minute)
		require.True(f.t, f.readManifest().IsTombstone())

		owner := f.FindMachine(leaf.Owner)
		f.useOtherNode(owner)
		f.takeDown(owner)
		owner.Disk.Erase()
		f.waitForForkStatus(leaf.Name, func(status adminapi.TenantStatus) bool { return status.Owner != owner.ID })
		live := f.requireExactFork(leaf)
		for _, database := range []string{leaf.Name, fmt.Sprintf("%s@%d", leaf.Name, live.Txid)} {
			result, err := f.admin.ExecuteSQL(f.ctx, database, "SELECT 1 FROM items")
			require.NoError(f.t, err)
			require.Len(f.t, result.Rows, sourceRowCount+depth)
		}
		require.Empty(f.t, f.listKeysWithPrefix(leaf.ID.KeyPrefix()+"snapshots/"))

		f.requireSuccess(f.admin.DeleteTenant(f.ctx, leaf.Name))
		for index := len(prefixes) - 1; index >= 0; index-- {
			f.waitUntil(func() error {
				if keys := f.listKeysWithPrefix(prefixes[index] + "s"); len(keys) > 0 {
					return fmt.Errorf("level %d still has %v", index, keys)
				}
				return nil
			})
		}
	})
}
