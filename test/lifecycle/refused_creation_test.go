package lifecycle_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// Recovery finishes such a creation if the name is free by then, so its client must not be told that it was refused.
func TestCreationThatLosesItsNameButIsNotMarkedDeletedHasAnUnknownOutcome(t *testing.T) {
	settings := config.Default()
	settings.ShutdownTimeout = 32 * time.Second // The stop interrupts the creation.
	runWithSettings(t, settings, func(f *fixture) {
		winner, err := f.admin.CreateTenant(f.ctx, "winner", adminapi.CreateRequest{})
		require.NoError(f.t, err)
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)
		// The hook must not take the winner's last write, which follows its reply, for the loser's first.
		for f.id = winner.ID; f.readManifest().PendingName != nil; {
			time.Sleep(time.Second)
		}
		losers := make(chan *cluster.Machine, 1)
		f.runAfterPut("manifest.0", func(machine *cluster.Machine) {
			f.refuseUploads("/manifest.0", "names/")
			losers <- machine
		})
		waitForCreation := startCall(func() (adminapi.TenantStatus, error) {
			return f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		})
		loser := <-losers
		unblock := loser.BlockStore()
		f.refuseUploads("/manifest.0")
		require.NoError(f.t, catalog.BindName(f.ctx, store, name, winner.ID))
		unblock()
		time.Sleep(3 * time.Second)
		require.True(f.t, loser.Stop(time.Minute))
		f.requireCode(failure.OutcomeUnknown, waitForCreation())
	})
}

func TestCreationThatMeetsADamagedNameAfterItsManifestHasAnUnknownOutcome(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.runAfterPut("manifest.0", func(*cluster.Machine) {
			for _, suffix := range []string{".0", ".1"} {
				require.NoError(f.t, f.ReplaceObject(catalog.NameKey(name)+suffix, []byte("torn")))
			}
		})
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.OutcomeUnknown, err)
	})
}

func TestForkWhoseNewFilesAreDamagedNamesNoObjectAndCanBeRepeated(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			if call.Operation == memfs.Open && strings.HasSuffix(call.Path, ".sparse") &&
				machine.Disk.FlipByte(call.Path, 71) == nil {
				f.fileHook.Store(nil)
			}
			return nil
		})))
		_, err := f.admin.ForkTenantWithExpiry(f.ctx, name, "copy", chain.Point{}, "1h")
		f.requireCode(failure.OutcomeUnknown, err)
		f.requireExactFork(f.createFork(name, "copy", "1h"))
	})
}
