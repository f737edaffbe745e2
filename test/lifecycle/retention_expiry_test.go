package lifecycle_test

import (
	"bytes"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestRetentionOfARequestFollowsTheTenantToItsNextOwner(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		require.Equal(f.t, "720h0m0s", f.waitForStatus().Settings.Retention)
		for _, invalid := range []string{"", "30", "12m", "0s", "-1h"} {
			_, err := f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: invalid})
			f.requireCode(failure.InvalidRequest, err)
		}

		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "1000h"}))
		fork, err := f.admin.ForkTenant(f.ctx, name, "copy", chain.Point{})
		require.NoError(f.t, err)
		require.Equal(f.t, "1000h0m0s", fork.Settings.Retention)

		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "1min"}))
		former := f.owner
		f.killNode(former)
		f.useOtherNode(former)
		f.waitForFailover(former)
		time.Sleep(2 * time.Minute)
		_, err = f.restorePoint(chain.AtTxid(1))
		f.requireCode(failure.PointExpired, err)
	})
}

// messageCounter is a log output that counts the records that contain substring.
type messageCounter struct {
	substring string
	count     atomic.Int64
}

func (c *messageCounter) Write(record []byte) (int, error) {
	c.count.Add(int64(bytes.Count(record, []byte(c.substring))))
	return len(record), nil
}

// expireSparseTenant returns how many log records contain substring while a tenant that cannot hydrate expires.
func (f *fixture) expireSparseTenant(substring string) int64 {
	chunkKey := f.createLargeTenant()
	f.refuseDownloads(secondChunk)
	f.failOverAndInsert(f.owner)
	f.damageObjects(emulator.DamageDelete, chunkKey)
	f.endStoreFaults()
	reports := &messageCounter{substring: substring}
	slog.SetDefault(slog.New(slog.NewMultiHandler(slog.Default().Handler(), slog.NewTextHandler(reports, nil))))
	f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
	f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
	time.Sleep(5 * time.Minute)
	require.True(f.t, f.readManifest().IsTombstone())
	return reports.count.Load()
}

func TestExpiryOfASparseTenantEndsItsHydrationWithoutADamageReport(t *testing.T) {
	runScenario(t, func(f *fixture) { require.Zero(f.t, f.expireSparseTenant("its backup expired at")) })
}

// delayTombstoneCommit lets readers see the tombstone for two minutes before its write ends.
func (f *fixture) delayTombstoneCommit() {
	delayOnce := sync.OnceFunc(func() {
		f.refuseUploads("/manifest.1")
		time.AfterFunc(2*time.Minute, f.endStoreFaults)
	})
	f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
		if method == "PUT" && strings.HasSuffix(key, "/manifest.0") && f.id != (chain.TenantID{}) && f.readManifest().IsTombstone() {
			delayOnce()
		}
	})))
}

func TestHydrationThatReadsATombstoneBeforeItsCommitReportsNoDamage(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.delayTombstoneCommit()
		require.Zero(f.t, f.expireSparseTenant("the local database is damaged"))
	})
}

func TestHydrationThatReadsATombstoneBeforeItsCommitLogsNoFailure(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.delayTombstoneCommit()
		require.Zero(f.t, f.expireSparseTenant("its backup expired at"))
	})
}

func (f *fixture) listKeysOfTenant() (keys []string) {
	for _, key := range f.listKeysWithPrefix("") {
		if strings.Contains(key, f.id.String()) {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestExpiryLeavesFourObjectsThatDetectTheRollbackToAnyVersion(t *testing.T) {
	settings := config.Default()
	settings.GCGrace = 5 * time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(2)
		rollbacks := []func(){f.saveManifestAndWitness()}
		for _, change := range []func(){
			func() { f.moveTenant(f.Machines[1]) },
			func() {
				f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "60s"}))
			},
			func() { f.moveTenant(f.Machines[2]) },
			func() { f.requireSuccess(f.admin.DeleteTenant(f.ctx, name)) },
		} {
			change()
			rollbacks = append(rollbacks, f.saveManifestAndWitness())
		}
		rollBackCopies := f.saveManifest()
		require.NotEmpty(f.t, f.listKeysWithPrefix(layout.OwnershipMarker.FormatKey(f.id)))
		require.NotEmpty(f.t, f.listKeysWithPrefix(catalog.GetBoundPrefix(f.id)))

		expectedKeys := append([]string{catalog.WitnessKey(f.id), catalog.GetFallbackBoundKey(f.id)}, register.CopyKeys(catalog.ManifestKey(f.id))...)
		require.Eventually(f.t, func() bool { return len(f.listKeysOfTenant()) == len(expectedKeys) }, 10*time.Minute, time.Second)
		require.ElementsMatch(f.t, expectedKeys, f.listKeysOfTenant())
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)

		rollBackCopies()
		current, err := catalog.ReadVerified(f.ctx, store, f.id)
		require.NoError(f.t, err)
		require.True(f.t, current.Manifest.IsTombstone(), "the witness undoes the rollback")
		for index, rollBack := range rollbacks {
			rollBack()
			_, err := catalog.ReadVerified(f.ctx, store, f.id)
			require.True(f.t, failure.IsDamage(err), "version %d: %v", index, err)
		}
	})
}

func TestNodesRunTheSweepOfAgedObjects(t *testing.T) {
	runScenario(t, func(f *fixture) {
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)
		key := layout.Attempt.FormatKey("00")
		f.requireSuccess(store.Put(f.ctx, key, []byte(key), objectstore.PutOptions{}))
		require.Equal(f.t, len(f.Machines), f.jobs.RunNow(f.ctx, "age sweep"))
		require.Equal(f.t, []string{key}, f.listKeysWithPrefix(layout.Attempt.FormatKey()))
	})
}
