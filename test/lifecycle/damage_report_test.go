package lifecycle_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// createCompactedSource returns the key of a chunk of the latest snapshot.
func (f *fixture) createCompactedSource() (chunkKey string) {
	f.createForkSource()
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	keys := f.listKeys(manifest.KindSnapshot)
	return keys[len(keys)-1]
}

func (f *fixture) waitForRepairGeneration() {
	f.t.Helper()
	f.waitForForkStatus(name, func(status adminapi.TenantStatus) bool {
		return status.Protected && slices.ContainsFunc(f.readManifest().Generations, func(generation manifest.Generation) bool {
			return generation.Reason == manifest.ReasonRepair
		})
	})
}

func TestSourceIsRepairedAfterOnlyItsForkHasMetTheDamage(t *testing.T) {
	triggers := map[string]func(*fixture, adminapi.ForkResult){
		"verify": func(f *fixture, fork adminapi.ForkResult) {
			result, err := f.admin.VerifyTenant(f.ctx, fork.Name)
			require.NoError(f.t, err)
			require.False(f.t, result.OK)
		},
		"download": func(f *fixture, fork adminapi.ForkResult) {
			f.requireSuccess(f.admin.DownloadPoint(f.ctx, fork.Name, chain.Point{}, io.Discard))
		},
	}
	for triggerName, meetDamage := range triggers {
		t.Run(triggerName, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				key := f.createCompactedSource()
				fork := f.createFork(name, "preview", "48h")
				f.damageObjects(emulator.DamageFlip, key)
				meetDamage(f, fork)
				f.waitForRepairGeneration()
				f.requireExactFork(fork)
			})
		})
	}
}

func TestForksAreUnprotectedWhileTheirSourceHasPendingDamage(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		reader, sibling := f.createFork(name, "preview", "48h"), f.createFork(name, "sibling", "48h")
		f.requireSuccess(f.admin.SyncTenant(f.ctx, sibling.Name))
		keys := slices.DeleteFunc(f.listKeysWithPrefix(f.id.KeyPrefix()), func(key string) bool {
			return !strings.Contains(key, "/segments/")
		})
		f.damageObjects(emulator.DamageDelete, keys...)
		// The source cannot end its repair, so it lists no loss and sends no notification of one.
		f.refuseUploads("/segments/", "/snapshots/")
		_, err := f.admin.DownloadPoint(f.ctx, reader.Name, chain.Point{}, io.Discard)
		require.True(f.t, failure.IsDamage(err), "%v", err)

		time.Sleep(10 * time.Second)
		for _, tenantName := range []string{name, reader.Name, sibling.Name} {
			status, err := f.admin.GetStatus(f.ctx, tenantName)
			require.NoError(f.t, err)
			require.False(f.t, status.Protected, tenantName)
		}
	})
}
