package lifecycle_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// runWithStandby runs scenario with a large tenant whose standby is hydrated.
func runWithStandby(t *testing.T, scenario func(f *fixture, standby *cluster.Machine, chunkKey string)) {
	settings := newSettingsWithoutVerification()
	settings.StandbySizeBytes = 1 << 20
	runWithSettings(t, settings, func(f *fixture) {
		chunkKey := f.createLargeTenant()
		standby := f.waitForStandby(nil)
		f.useOtherNode(f.owner, standby)
		scenario(f, standby, chunkKey)
	})
}

func (f *fixture) waitForStandby(previous *cluster.Machine) *cluster.Machine {
	f.t.Helper()
	f.waitUntil(func() error {
		if node := f.readManifest().Standby; node == "" || f.FindMachine(node) == previous {
			return fmt.Errorf("the standby is %q", node)
		}
		return nil
	})
	time.Sleep(10 * time.Second)
	return f.FindMachine(f.waitForStatus().Standby)
}

// countRequests counts the store requests of machine for keys that contain part, from now on.
func (f *fixture) countRequests(machine *cluster.Machine, part string) *atomic.Int64 {
	count := new(atomic.Int64)
	f.hook.Store(new(storeHook(func(sender *cluster.Machine, _, key string) {
		if sender == machine && strings.Contains(key, part) {
			count.Add(1)
		}
	})))
	return count
}

func TestRestartedStandbyClaimsItsTenantWithoutADownload(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, _ string) {
		f.refuseDownloads("/snapshots/")
		f.insertRows(2)
		f.killNode(standby)()
		time.Sleep(20 * time.Second)
		f.insertRows(2)
		f.killNode(f.owner)
		require.Equal(f.t, standby.ID, f.waitForFailover(f.owner).ID)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, bulkQuery))
		f.endStoreFaults()
		f.requireWholeDatabase(7)
		f.waitForStandby(standby)
	})
}

func TestDrainMovesATenantToItsStandbyWithoutADownload(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, _ string) {
		readCount := f.countRequests(standby, "/snapshots/")
		f.insertRows(2)
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		require.Equal(f.t, standby.ID, f.waitForStatus().Owner)
		require.Zero(f.t, readCount.Load())
		f.requireWholeDatabase(5)
	})
}

func TestRestartOfTheOwnerKeepsBothCopiesAndAnIdleStandbyMakesNoRequest(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, _ string) {
		f.insertRows(1)
		readCount := f.countRequests(f.owner, "/snapshots/")
		f.killNode(f.owner)()
		f.requireRowCount(f.admin, 4)
		time.Sleep(time.Minute)
		require.Zero(f.t, readCount.Load())
		requestCount := f.countRequests(standby, f.id.String())
		time.Sleep(20 * time.Minute)
		require.Zero(f.t, requestCount.Load())
		require.Len(f.t, f.listDatabaseFiles(standby, "tenants"), 1)
	})
}

func TestStandbyIsReplacedWhenItsNodeDrainsOrFails(t *testing.T) {
	runWithStandby(t, func(f *fixture, first *cluster.Machine, _ string) {
		f.admin = f.connect(f.owner)
		f.requireSuccess(f.admin.DrainNode(f.ctx, first.ID))
		f.requireEmptyNode(first)
		second := f.waitForStandby(first)
		f.killNode(second)
		require.Len(f.t, f.listDatabaseFiles(f.waitForStandby(second), "tenants"), 1)
	})
}

func TestOwnerWhoseFilesAndBackupAreDamagedIsHydratedFromItsStandby(t *testing.T) {
	runWithStandby(t, func(f *fixture, _ *cluster.Machine, chunkKey string) {
		f.insertRows(1)
		f.damageObjects(emulator.DamageDelete, chunkKey)
		require.NoError(f.t, f.owner.Disk.FlipByte(f.listDatabaseFiles(f.owner, "tenants")[0], 8_900_000))
		_, err := f.admin.ExecuteSQL(f.ctx, name, bulkQuery)
		require.Error(f.t, err)
		time.Sleep(time.Minute)
		f.requireWholeDatabase(4)
		require.Equal(f.t, f.owner.ID, f.waitForStatus().Owner)
	})
}

func TestBusyTenantHasAStandbyInAnotherFailureDomainUntilItsLoadEnds(t *testing.T) {
	settings := config.Default()
	settings.StandbyCommitRate, settings.SparseThresholdBytes = 5, 0
	runWithSettings(t, settings, func(f *fixture) {
		for index, machine := range f.Machines {
			settings := machine.GetSettings()
			settings.FailureDomain = []string{"a", "a", "b", "a"}[index]
			machine.SetSettings(settings)
			f.killNode(machine)()
		}
		f.createTenant(3)
		time.Sleep(time.Minute)
		require.Empty(f.t, f.waitForStatus().Standby)
		for range 150 {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
		}
		require.Equal(f.t, f.Machines[2].ID, f.waitForStandby(nil).ID)
		time.Sleep(20 * time.Minute)
		require.Empty(f.t, f.waitForStatus().Standby)
		require.False(f.t, f.hasDatabaseFile(f.Machines[2]))
	})
}
