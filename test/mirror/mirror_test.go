package mirror_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

func TestMirrorRestoresThePublishedStateAndRefusesLaterPoints(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	earlier, compacted := f.insertRows("shop", 2), f.insertRows("shop", 2)
	f.compactTenants("shop")
	uncompacted := f.insertRows("shop", 1)
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "shop"))

	require.Empty(t, f.mirrorOnce().Tenants)
	later := f.insertRows("shop", 1)
	f.requireRestore(uncompacted, "shop")
	f.requireRestore(uncompacted, "shop", selectTime(uncompacted.Timestamp)...)
	f.requireRestore(compacted, "shop", selectTxid(compacted)...)
	f.requireRestore(earlier, "shop", selectTxid(earlier)...)
	f.requireRestore(earlier, "shop", selectTime(earlier.Timestamp)...)
	for _, point := range [][]string{selectTxid(later), selectTime(later.Timestamp), selectTime(time.Now())} {
		_, err := f.restoreFrom(f.target, "shop", point...)
		requireCode(t, failure.NotBackedUp, err)
	}
	output, err := f.newCommand(f.target, "sql", "shop", "SELECT 'rows: ' || count(*) FROM items").CombinedOutput()
	require.NoError(t, err, "%s", output)
	assert.Contains(t, string(output), "rows: 5")

	f.compactTenants("shop")
	f.mirrorOnce()
	f.requireRestore(later, "shop", selectTime(later.Timestamp)...)
	assert.Zero(t, f.mirrorOnce().CopiedObjectCount)
}

func TestForkIsMirroredOnlyAfterItsPoint(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	base := f.insertRows("shop", 3)
	fork := f.forkTenant("shop", "preview", "1h")
	requireCode(t, failure.NotFound, runCommand(f.newCommand(f.target, "tenant", "list"), new(any)))

	report, err := runPass(t.Context(), hiddenKeyStore{f.openSource(), layout.StreamIndex.Matches}, f.openTarget())
	require.NoError(t, err)
	require.Len(t, report.Tenants, 1)
	assert.Equal(t, mirror.StateWaiting, report.Tenants[0].State)
	_, err = f.restoreFrom(f.target, "preview")
	requireCode(t, failure.TenantNotFound, err)
	_, err = f.restoreFrom(f.target, formatID(fork))
	requireCode(t, failure.NotBackedUp, err)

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

func TestRevocationIsMirroredAheadOfAnObjectThatTheSourceHasLost(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	compacted := f.insertRows("shop", 1)
	f.compactTenants("shop")
	f.mirrorOnce()
	mirrored := f.insertRows("shop", 1) // Its pack is intact.
	f.compactTenants("shop")
	f.requireSuccess(f.admin.RevokeTokens(t.Context(), "shop", adminapi.RevokeRequest{All: true}))
	require.NoError(t, f.Nodes[0].Kill())
	require.NoError(t, f.openSource().Delete(t.Context(), slices.Collect(maps.Keys(f.listETags(f.openSource(), layout.Segment.FormatKey(id))))...))

	report, err := f.tryMirrorOnce()
	requireCode(t, failure.Unavailable, err)
	require.Equal(t, 1, report.CountTenants(mirror.StateFailed))
	assert.Contains(t, report.Tenants[0].Message, layout.Segment.FormatKey(id))
	f.requireRestore(mirrored, "shop")
	stored, err := catalog.ReadManifest(t.Context(), f.openTarget(), id)
	require.NoError(t, err)
	assert.Positive(t, stored.Manifest.Tokens.Epoch)
	assert.Equal(t, compacted.Txid, stored.Manifest.Compacted.Txid)
}

func TestMirrorKeepsAReleasedPinWhileItsCopyOfTheForkHasNoSnapshot(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	source := f.createTenant("shop")
	base := f.insertRows("shop", 1)
	fork := f.forkTenant("shop", "preview", "1h")
	f.compactTenants("shop")
	f.mirrorOnce()
	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "preview"))
	f.waitForPinCount(f.openSource(), source, 0)

	// This shard has the source, and not the fork.
	f.mirrorOnce("--shard", fmt.Sprintf("%d/%d", binary.BigEndian.Uint32(source[:])%math.MaxUint32, uint32(math.MaxUint32)))
	stored, err := catalog.ReadManifest(t.Context(), f.openTarget(), source)
	require.NoError(t, err)
	assert.True(t, stored.Manifest.HasPin(fork, base.Txid))

	f.mirrorOnce()
	f.insertRows("shop", 1)
	f.compactTenants("shop")
	f.mirrorOnce()
	f.waitForPinCount(f.openTarget(), source, 0)
	f.requireRestore(base, "preview")
}

func TestRecoveredClusterIsHealthyAndCanBeMirroredRecoveredAndMovedAgain(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	first := f.insertRows("shop", 1)
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "shop"))
	f.copyObjects(f.listSourceKeys())
	f.destroyCluster()
	f.recoverAndServe(id)
	nodes, err := f.admin.ListNodes(t.Context())
	require.NoError(t, err)
	assert.Len(t, nodes, 1)
	health, err := f.admin.GetHealth(t.Context())
	require.NoError(t, err)
	assert.Empty(t, health.Problems)

	last := f.insertRows("shop", 1)
	f.compactTenants("shop")
	f.target.URL = emulatortest.Start(t, emulator.ProfileNone, 1).URL
	f.mirrorOnce()
	f.destroyCluster()
	require.Equal(t, last.Txid, f.recoverAndServe(id).LastTxid)

	moved := f.insertRows("shop", 1)
	require.Greater(t, moved.Txid, 2*manifest.RecoveryGapTxidCount)
	f.target.URL = emulatortest.Start(t, emulator.ProfileNone, 1).URL
	output, err := f.newCommand(f.Info.Store, "store", "promote", "--to", f.target.URL, "--force").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, expected := range []state{first, last, moved} {
		f.requireRestore(expected, "shop", selectTxid(expected)...)
	}
}

// recoverAndServe returns once a new node serves the tenant id from the target.
func (f *fixture) recoverAndServe(id chain.TenantID) recovery.TenantReport {
	tenant := findTenant(f.recoverTarget(), id)
	f.startCluster(devcluster.Options{
		NodeCount: 1, StoreURL: f.target.URL, StoreCredentials: f.target.Credentials,
		OnExit: func(*devcluster.Process, error) {}, // A node ends when its bucket is retired.
	})
	f.waitUntil(func() error {
		_, err := f.admin.GetStatus(f.t.Context(), tenant.Name)
		return err
	})
	return tenant
}

func TestMirrorRefusesATargetThatIsNestedWithItsSource(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.target = f.Info.Store
	for _, prefix := range []string{"/dev/mirror?", "?"} {
		f.target.URL = strings.Replace(f.Info.Store.URL, "/dev?", prefix, 1)
		require.NotEqual(t, f.Info.Store.URL, f.target.URL)
		_, err := f.tryMirrorOnce()
		require.ErrorContains(t, err, "neither prefix may contain the other", prefix)
	}
}
