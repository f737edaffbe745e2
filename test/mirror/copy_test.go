package mirror_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func (f *fixture) listSourceKeys() []string {
	return slices.Sorted(maps.Keys(f.listETags(f.openSource(), "")))
}

func TestCopyDuringACompactionContinuesFromItsPacksAndKeepsThem(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	merged, snapshotted := f.createTenant("merged"), f.createTenant("snapshotted")
	f.insertRows("merged", 3)
	f.compactTenants("merged")
	lastMerged, lastSnapshotted := f.insertRows("merged", 5), f.insertRows("snapshotted", 5)
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "merged"))
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "snapshotted"))
	keys := f.listSourceKeys()

	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "snapshotted"))
	f.insertRows("merged", 1)
	f.insertRows("snapshotted", 1)
	f.compactTenants("merged", "snapshotted")
	f.copyObjects(keys)
	f.destroyCluster()
	packs := f.listETags(f.openTarget(), "streams/node-1/1/packs/")

	report := f.recoverIncompleteTarget()
	require.Equal(t, lastMerged.Txid, findTenant(report, merged).LastTxid)
	require.Equal(t, lastSnapshotted.Txid, findTenant(report, snapshotted).LastTxid)
	stored, err := catalog.ReadManifest(t.Context(), f.openTarget(), merged)
	require.NoError(t, err)
	require.Len(t, stored.Manifest.Lost, 1)
	assert.Equal(t, lastMerged.Txid+1, stored.Manifest.Lost[0].FromTxid)
	f.startRecoveredCluster(1, map[string]string{"gc_grace": "1s"})
	for _, tenant := range report.Tenants {
		f.requireExactPrefix(tenant)
	}
	// Once the new cluster has collected packs of its own, it would have collected those of the copy.
	newPacks := f.listETags(f.openTarget(), "streams/node-1/2/packs/")
	f.compactTenants("merged", "snapshotted")
	f.waitUntil(func() error { return checkAnyDeleted(newPacks, f.listETags(f.openTarget(), "streams/node-1/2/packs/")) })
	assert.Equal(t, packs, f.listETags(f.openTarget(), "streams/node-1/1/packs/"))
}

func TestPacksOfACopyAreDeletedOnceTheHistoryOfEachOfTheirTenantsHasExpired(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	for _, name := range []string{"busy", "idle", "deleted"} {
		f.createTenant(name)
		f.publishRows(name, 2)
	}
	f.copyObjects(f.listSourceKeys())
	f.destroyCluster()
	f.recoverTarget()
	listPacks := func() map[string]string { return f.listETags(f.openTarget(), pack.KeyPrefix(firstStream)) }
	packs := listPacks()
	require.NotEmpty(t, packs)
	f.startRecoveredCluster(1, map[string]string{"retention": "1s", "gc_grace": "1s", "verify_interval": "2s"})
	shortenRetention := func(name string) {
		f.waitUntil(func() error {
			_, err := f.admin.UpdateSettings(t.Context(), name, adminapi.TenantSettings{Retention: "1s"})
			return err
		})
	}
	waitForRecordCount := func(expected int) {
		f.waitUntil(func() error {
			if records := f.listETags(f.openTarget(), layout.RecoveryLeftovers.FormatKey()); len(records) != expected {
				return fmt.Errorf("the records are %v, expected %d", records, expected)
			}
			return nil
		})
	}
	shortenRetention("busy")
	shortenRetention("deleted")
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "deleted"))
	last := f.publishRows("busy", 1)
	waitForRecordCount(1) // That of the mirrored streams has no tenant.
	require.NoError(t, garbage.SweepLeftovers(t.Context(), f.openTarget(), math.MaxInt64))
	require.Equal(t, packs, listPacks())

	shortenRetention("idle")
	waitForRecordCount(0)
	assert.Empty(t, listPacks())
	assert.NotEmpty(t, f.listETags(f.openTarget(), pack.IndexKey(firstStream)))
	used := catalog.Leftovers{Stream: chain.StreamID{Node: firstStream.Node, Number: 2}}
	require.NoError(t, catalog.WriteLeftovers(t.Context(), f.openTarget(), used))
	require.ErrorContains(t, garbage.SweepLeftovers(t.Context(), f.openTarget(), math.MaxInt64), "expected the abandoned epoch 0")
	f.requireRestore(last, "busy")
	f.requireSuccess(f.restoreFrom(f.target, "idle"))
}

func TestCopyWithoutTheSnapshotOfAForkPinsItsSourceAgain(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	source := f.createTenant("shop")
	base := f.insertRows("shop", 3)
	fork := f.forkTenant("shop", "branch", "")
	f.waitForPinCount(f.openSource(), source, 0)
	f.copyObjects(slices.DeleteFunc(f.listSourceKeys(), func(key string) bool {
		return strings.HasPrefix(key, layout.Snapshot.FormatKey(fork))
	}))
	f.destroyCluster()

	report := f.recoverTarget()
	stored, err := catalog.ReadManifest(t.Context(), f.openTarget(), source)
	require.NoError(t, err)
	assert.True(t, stored.Manifest.HasPin(fork, base.Txid))
	f.startRecoveredCluster(1, nil)
	f.requireExactPrefix(findTenant(report, fork))
	f.waitForPinCount(f.openTarget(), source, 0)
}

func TestCopyWithOutdatedRecordsGivesEachNameToItsNewestTenant(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	former := f.createTenant("shop")
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "shop"))
	f.copyObjects(f.listSourceKeys())
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	newest, absent := f.createTenant("shop"), f.createTenant("absent")
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "shop"))
	f.copyObjects(slices.DeleteFunc(f.listSourceKeys(), func(key string) bool {
		return strings.Contains(key, former.String()) || strings.Contains(key, absent.String()) || strings.Contains(key, "/shop")
	}))
	f.destroyCluster()

	report := f.recoverAcceptingLoss()
	assert.Equal(t, recovery.StateDeleted, findTenant(report, former).State)
	assert.Equal(t, recovery.TenantReport{Name: "absent", ID: absent, State: recovery.StateAbsent}, findTenant(report, absent))
	f.startRecoveredCluster(1, nil)
	f.requireExactPrefix(findTenant(report, newest))
	f.requireExactPrefix(findTenant(report, former))
	f.requireSuccess(f.admin.CreateTenant(t.Context(), "absent", adminapi.CreateRequest{}))
	entries, err := f.admin.FindTenants(t.Context(), "shop", true)
	require.NoError(t, err)
	assert.Len(t, entries, 2)
}

func TestCopyWithoutAMiddlePackContinuesAtALaterSnapshotOrBeforeThatPack(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	truncated, snapshotted := f.createTenant("truncated"), f.createTenant("snapshotted")
	commitToBoth := func() (last state) {
		for _, name := range []string{"snapshotted", "truncated"} {
			last = f.insertRows(name, 2)
			f.requireSuccess(f.admin.SyncTenant(t.Context(), name))
		}
		return last
	}
	beforeLoss := commitToBoth()
	earlierKeys := f.listSourceKeys()
	commitToBoth()
	lostKeys := slices.DeleteFunc(f.listSourceKeys(), func(key string) bool { return !layout.Pack.Matches(key) || slices.Contains(earlierKeys, key) })
	commitToBoth()
	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "snapshotted"))
	last := f.insertRows("snapshotted", 1)
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "snapshotted"))
	f.copyObjects(slices.DeleteFunc(f.listSourceKeys(), func(key string) bool {
		return slices.Contains(lostKeys, key) || layout.Segment.Matches(key)
	}))
	f.destroyCluster()

	report := f.recoverAcceptingLoss()
	require.Equal(t, beforeLoss.Txid, findTenant(report, truncated).LastTxid)
	require.Equal(t, last.Txid, findTenant(report, snapshotted).LastTxid)
	f.startRecoveredCluster(1, nil)
	f.requireExactPrefix(findTenant(report, truncated))
	f.requireContinuation(findTenant(report, snapshotted), last)
	status, err := f.admin.GetStatus(t.Context(), "snapshotted")
	require.NoError(t, err)
	require.Len(t, status.Lost, 2)
	assert.Equal(t, beforeLoss.Txid+1, status.Lost[0].FromTxid)
	assert.ElementsMatch(t, status.Lost[:1], findTenant(report, snapshotted).Lost)
	_, err = f.restoreFrom(f.target, "snapshotted", "--txid", fmt.Sprint(beforeLoss.Txid+1))
	requireCode(t, failure.ObjectMissing, err)
	// The copy names the pack only if its index was written after that.
	missingKey := failure.From(err).Key
	assert.True(t, slices.ContainsFunc(append(lostKeys, "streams/node-1/1/packs/"), func(key string) bool { return strings.HasSuffix(missingKey, key) }), missingKey)
}

func TestTenantWithoutARestorableStateAndAForkOfALostPointKeepTheirNames(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	damaged, source := f.createTenant("damaged"), f.createTenant("shop")
	f.compactTenants("damaged", "shop")
	earlierKeys := f.listSourceKeys()
	f.insertRows("shop", 1)
	fork := f.forkTenant("shop", "preview", "1h")
	f.copyObjects(slices.DeleteFunc(f.listSourceKeys(), func(key string) bool {
		return layout.Pack.Matches(key) && !slices.Contains(earlierKeys, key)
	}))
	f.destroyCluster()
	// Before format 5, the snapshot of an empty database is an object, which the copy lacks.
	f.editTargetManifest(damaged, func(m *manifest.Manifest) {
		first := m.Generations[0]
		key := layout.Snapshot.FormatKey(damaged, first.ID, "000000-absent")
		first.Snapshot.Chunks, first.Snapshot.Inline = []chain.ObjectRef{chain.NewObjectRef(key, first.Snapshot.Inline)}, nil
	})

	report := f.recoverIncompleteTarget()
	assert.Equal(t, recovery.StateDamaged, findTenant(report, damaged).State)
	assert.Equal(t, recovery.StateDamaged, findTenant(report, fork).State)
	f.startRecoveredCluster(1, nil)
	f.requireExactPrefix(findTenant(report, source))
	for _, name := range []string{"damaged", "preview"} {
		_, err := f.admin.CreateTenant(t.Context(), name, adminapi.CreateRequest{})
		requireCode(t, failure.TenantExists, err)
	}
	f.waitUntil(func() error {
		_, err := f.admin.DeleteTenant(t.Context(), "preview")
		return err
	})
	f.forkTenant("shop", "preview", "1h")
	// Its owner regenerates the snapshot of the empty database.
	f.waitUntil(func() error {
		_, err := f.admin.ExecuteSQL(t.Context(), "damaged", "SELECT * FROM items")
		return err
	})
}

func TestDamagedTenantGetsAnOwnerAndCanBeDeleted(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.importTenant("shop")
	f.compactTenants("shop")
	f.copyObjectsExcept("streams/", layout.Snapshot.FormatKey(id), layout.Segment.FormatKey(id))
	f.destroyCluster()

	require.Equal(t, recovery.StateDamaged, findTenant(f.recoverAcceptingLoss(), id).State)
	f.startRecoveredCluster(1, nil)
	f.waitUntil(func() error {
		health, err := f.admin.GetHealth(t.Context())
		if err == nil && !slices.Contains(health.Problems, "the backups of 1 tenants are not known to restore") {
			return fmt.Errorf("the health is %+v", health)
		}
		return err
	})
	_, err := f.admin.ExecuteSQL(t.Context(), "shop", "SELECT 1")
	requireCode(t, failure.ObjectMissing, err)
	assert.Equal(t, recovery.StateDamaged, findTenant(f.recoverTarget(), id).State)
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	f.createTenant("shop")
}
