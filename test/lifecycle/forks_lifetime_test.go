package lifecycle_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func (f *fixture) requireDeleted(forkName string) {
	f.t.Helper()
	_, err := f.admin.ExecuteSQL(f.ctx, forkName, "SELECT 1")
	f.requireCode(failure.TenantNotFound, err)
}

func TestUndeletedForkHasTheRetentionOfAPermanentOne(t *testing.T) {
	setRetention := func(f *fixture, tenant, period string) {
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, tenant, adminapi.TenantSettings{Retention: period}))
	}
	for label, test := range map[string]struct {
		change   func(*fixture, adminapi.ForkResult)
		expected string
	}{
		"inherited":          {func(f *fixture, _ adminapi.ForkResult) { setRetention(f, name, "1h") }, "2160h0m0s"},
		"set by an operator": {func(f *fixture, fork adminapi.ForkResult) { setRetention(f, fork.Name, "2h") }, "2h0m0s"},
		"fork of format 2": {func(f *fixture, fork adminapi.ForkResult) {
			(&timeline{fixture: f}).restartAllNodes(func() {
				store, err := f.OpenStore(f.ctx)
				require.NoError(f.t, err)
				stored, err := catalog.ReadVerified(f.ctx, store, fork.ID)
				require.NoError(f.t, err)
				next := stored.Manifest.Clone()
				next.Origin.PermanentRetention = manifest.Retention{}
				f.requireSuccess(catalog.SwapManifest(f.ctx, store, stored, next))
			})
		}, "2160h0m0s"},
	} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(1)
				setRetention(f, name, "2160h")
				test.change(f, f.createFork(name, "copy", "4s"))
				f.waitForForkStatus("copy", func(status adminapi.TenantStatus) bool { return status.DeletedAt != nil })
				f.requireSuccess(f.admin.RestoreTenant(f.ctx, "copy", chain.Point{}))
				time.Sleep(5 * time.Second)
				status, err := f.admin.GetStatus(f.ctx, "copy")
				require.NoError(f.t, err)
				require.Equal(f.t, test.expected, status.Settings.Retention)
			})
		})
	}
}

func TestForksAreDeletedOnTimeAfterALongStop(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.createFork(name, "overdue", "1h")
		running := l.createFork(name, "running", "130m")
		l.restartAllNodes(func() { time.Sleep(2 * time.Hour) })
		l.createFork(name, "recent", "5s")
		time.Sleep(7 * time.Second)
		l.requireDeleted("overdue")
		l.requireDeleted("recent")
		time.Sleep(time.Until(*running.ExpiresAt) - 2*time.Second)
		l.requireSuccess(l.admin.ExecuteSQL(l.ctx, running.Name, "SELECT 1"))
		time.Sleep(5 * time.Second)
		l.requireDeleted(running.Name)
	})
}

func TestPinsOfAChainAreReleasedWithinAnHourOfItsLastFork(t *testing.T) {
	settings := newSettingsWithoutVerification()
	settings.Retention, settings.LogReplicas = time.Hour, 0
	runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 1}, func(f *fixture) {
		f.createTenant(1)
		leaf := name
		for level := range 6 {
			source := leaf
			leaf = f.createFork(source, fmt.Sprint("level-", level), "24h").Name
			if level > 0 {
				f.requireSuccess(f.admin.DeleteTenant(f.ctx, source))
			}
			time.Sleep(time.Minute) // Each pin is checked just before the next one.
		}
		time.Sleep(2 * time.Hour)
		require.Len(f.t, f.readManifest().Pins, 1)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, leaf))
		time.Sleep(time.Hour)
		require.Empty(f.t, f.readManifest().Pins)
	})
}

// repeatRestore restores fork to point with an owner token, from two clients, until stop is called.
func (f *fixture) repeatRestore(fork adminapi.ForkResult, point chain.Point) (stop func()) {
	token, err := f.admin.CreateToken(f.ctx, fork.Name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(f.ctx)
	for range 2 {
		go func() {
			caller := f.NewClient(f.FindMachine(fork.Owner), token.Token)
			for ctx.Err() == nil {
				_, _ = caller.RestoreTenant(ctx, fork.Name, point)
				time.Sleep(time.Millisecond)
			}
		}()
	}
	return cancel
}

func TestRefusedRestoresDelayNoDeletion(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		defer f.repeatRestore(f.createFork(name, "expiring", "3s"), chain.AtTxid(1_000_000))()
		defer f.repeatRestore(f.createFork(name, "deleted", "1h"), chain.AtTxid(1_000_000))()
		time.Sleep(time.Second)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "deleted"))
		time.Sleep(3 * time.Second)
		f.requireDeleted("expiring")
	})
}

func TestSuccessfulRestoresDoNotProlongAFork(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		fork := f.createFork(name, "copy", "3s")
		f.delayStoreResponses(100 * time.Millisecond)
		defer f.repeatRestore(fork, chain.AtTxid(fork.Receipt.Txid))()
		time.Sleep(8 * time.Second)
		f.requireDeleted(fork.Name)
	})
}

func TestRestoreThatADeletionOvertakesDoesNotUndelete(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		point := chain.AtTime(chain.Now().Add(2 * time.Second))
		waitForRestore := startCall(func() (adminapi.RestoreResult, error) { return f.admin.RestoreTenant(f.ctx, name, point) })
		time.Sleep(time.Second)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		require.Error(f.t, waitForRestore())
		f.requireDeleted(name)
	})
}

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
		f.killNode(owner)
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
