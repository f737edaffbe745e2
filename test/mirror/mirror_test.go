package mirror_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestMirrorRestoresTheCompactedStateAndRefusesLaterPoints(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	earlier, compacted := f.insertRows("shop", 2), f.insertRows("shop", 2)
	f.compactTenants("shop")
	uncompacted := f.insertRows("shop", 1)
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "shop"))

	require.Empty(t, f.mirrorOnce().Tenants)
	f.requireRestore(compacted, "shop")
	f.requireRestore(earlier, "shop", selectTxid(earlier)...)
	f.requireRestore(earlier, "shop", selectTime(earlier.Timestamp)...)
	for _, point := range [][]string{selectTxid(uncompacted), selectTime(uncompacted.Timestamp), selectTime(time.Now())} {
		_, err := f.restoreFrom(f.target, "shop", point...)
		requireCode(t, failure.NotBackedUp, err)
	}
	output, err := f.newCommand(f.target, "sql", "shop", "SELECT 'rows: ' || count(*) FROM items").CombinedOutput()
	require.NoError(t, err, "%s", output)
	assert.Contains(t, string(output), "rows: 4")
	assert.Zero(t, f.mirrorOnce().CopiedObjectCount)

	f.compactTenants("shop")
	f.mirrorOnce()
	f.requireRestore(uncompacted, "shop", selectTime(uncompacted.Timestamp)...)
}

func TestForkIsMirroredOnlyAfterItsPoint(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	base := f.insertRows("shop", 3)
	f.forkTenant("shop", "preview", "1h")

	report := f.mirrorOnce()
	require.Len(t, report.Tenants, 1)
	assert.Equal(t, mirror.StateWaiting, report.Tenants[0].State)
	_, err := f.restoreFrom(f.target, "preview")
	requireCode(t, failure.TenantNotFound, err)

	f.compactTenants("shop")
	require.Empty(t, f.mirrorOnce().Tenants)
	f.requireRestore(base, "preview")
}

func TestExactCopyHasEveryObjectThatAStaleListingOmits(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	f.compactTenants("shop")
	f.mirrorOnce()
	f.createTenant("later")
	f.compactTenants("later")
	shop, later := f.insertRows("shop", 2), f.insertRows("later", 2)
	require.NoError(t, f.Nodes[0].Stop())
	source, target := f.openSource(), f.openTarget()
	expectedKeys := f.listETags(source, "")
	record, err := clusterrecord.Read(t.Context(), source)
	require.NoError(t, err)
	frozen := record.Record
	frozen.State, frozen.Nodes = clusterrecord.StateFrozen, []string{f.Nodes[0].ID}
	f.requireSuccess(clusterrecord.Swap(t.Context(), source, record, frozen))
	_, err = f.tryMirrorOnce()
	requireCode(t, failure.Conflict, err)

	f.setSourceFaults(emulator.Rule{Fault: emulator.FaultStaleListing, DelayMilliseconds: 3_600_000})
	f.requireSuccess(mirror.CopyExact(t.Context(), source, target))
	f.requireRestore(shop, "shop")
	f.requireRestore(later, "later")

	f.setSourceFaults(emulator.Rule{Fault: emulator.FaultCorruptRead, Probability: new(0.1)})
	f.requireSuccess(mirror.CopyExact(t.Context(), source, target))
	copied := f.listETags(target, "")
	for _, key := range slices.Sorted(maps.Keys(expectedKeys)) {
		if kind, _ := layout.ClassifyKey(key); kind.CopyOrder != layout.NotCopied && kind != layout.Manifest {
			assert.Equal(t, expectedKeys[key], copied[key], key)
		}
	}
}

func (f *fixture) setSourceFaults(rules ...emulator.Rule) {
	control := emulator.Client{Endpoints: []string{f.Info.Store.Endpoint}}
	require.NoError(f.t, control.SetFaults(f.t.Context(), 1, rules...))
}
