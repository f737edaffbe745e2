package mirror_test

import (
	"errors"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// tryRestoreFromAnyBranch returns nil if the target's manifest of id, or one of its branches, restores expected.
func (f *fixture) tryRestoreFromAnyBranch(id chain.TenantID, expected state) error {
	stored, err := catalog.ReadManifest(f.t.Context(), f.openTarget(), id)
	if err != nil {
		return err
	}
	selections := [][]string{selectTxid(expected)}
	for _, branch := range stored.Manifest.ListBranches() {
		selections = append(selections, append(selectTxid(expected), "--branch", strconv.FormatUint(branch.Revision, 10)))
	}
	var errs []error
	for _, arguments := range selections {
		restored, err := f.restoreFrom(f.target, formatID(id), arguments...)
		if errs = append(errs, err); err == nil {
			require.Equal(f.t, expected, restored)
			return nil
		}
	}
	return errors.Join(errs...)
}

// commitAndRepair returns a new commit of name, once the source has it again after a loss.
func (f *fixture) commitAndRepair(name string) (last state) {
	f.waitUntil(func() (err error) {
		if last, err = f.tryCommit(name, insertStatement); err == nil {
			_, err = f.admin.VerifyTenant(f.t.Context(), name)
		}
		if err == nil {
			_, err = f.admin.SyncTenant(f.t.Context(), name)
		}
		return err
	})
	return last
}

func TestRunningClusterAndMirrorLoseNoCommitWithTheBucket(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.startProcess(f.newMirrorCommand("--gc-grace", "1s"))
	tenants := map[string]chain.TenantID{}
	for _, name := range []string{"first", "second", "third"} {
		tenants[name] = f.createTenant(name)
		f.insertRows(name, 1)
		f.compactTenants(name)
		f.publishRows(name, 1)
	}
	waitForHistories := func() {
		for _, id := range tenants {
			for _, expected := range f.histories[id] {
				f.waitUntil(func() error { return f.tryRestoreFromAnyBranch(id, expected) })
			}
		}
	}
	waitForHistories()
	// TestMirroredPiecesReplaceASegmentThatTheSourceHasLost covers a loss before the segments are mirrored.
	for _, id := range tenants {
		compacted := f.readSourceManifest(id).Compacted
		f.waitUntil(func() error {
			stored, err := catalog.ReadManifest(t.Context(), f.openTarget(), id)
			if err == nil && stored.Manifest.Compacted.Txid < compacted.Txid {
				return fmt.Errorf("the mirror is compacted through txid %d, expected %d", stored.Manifest.Compacted.Txid, compacted.Txid)
			}
			return err
		})
	}
	for name := range tenants {
		f.insertRows(name, 1) // The mirror may lack it.
	}

	require.NoError(t, f.openSource().Delete(t.Context(), f.listSourceKeys()...))
	for name := range tenants {
		last := f.commitAndRepair(name)
		// Each commit adds one row, after the one that creates the table.
		result, err := f.admin.ExecuteSQL(t.Context(), name, "SELECT rowid FROM items")
		require.NoError(t, err)
		require.Len(t, result.Rows, int(last.Txid)-1)
	}
	waitForHistories()
	for name := range tenants {
		last := f.publishRows(name, 1)
		f.waitUntil(func() error {
			_, err := f.restoreFrom(f.target, name, selectTime(last.Timestamp)...)
			return err
		})
		f.requireRestore(last, name)
	}
}

func TestMirroredPiecesReplaceASegmentThatTheSourceHasLost(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	f.publishRows("shop", 1)
	f.mirrorOnce()
	f.compactTenants("shop")
	f.publishRows("shop", 1)
	f.requireSuccess(runPass(t.Context(), hiddenKeyStore{f.openSource(), layout.Segment.Matches}, f.openTarget()))
	f.publishRows("shop", 1)
	require.NoError(t, f.openSource().Delete(t.Context(), f.listSourceKeys()...))
	f.commitAndRepair("shop")
	requireWholeHistory := func() {
		f.waitUntilMirrorHasNoGarbage("shop")
		for _, expected := range f.histories[id] {
			f.requireRestore(expected, "shop", selectTxid(expected)...)
		}
	}
	requireWholeHistory()
	f.writeNextArchive("shop", id)
	requireWholeHistory()
	f.destroyCluster()

	tenant := findTenant(f.recoverTarget(), id)
	require.Empty(t, tenant.Lost)
	f.requireReportedLosses(tenant)
}

func TestMirroredSegmentsReplaceAMergeThatTheSourceHasLost(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	listSegments := func() []segment.Ref { return f.readSourceManifest(id).Generations[0].Segments }
	// Each round mirrors the segments so far, until a compaction has merged one of them.
	for previous := []segment.Ref(nil); len(previous) == 0 || len(listSegments()) > len(previous); {
		previous = listSegments()
		f.publishRows("shop", 1)
		f.mirrorOnce()
		f.compactTenants("shop")
	}
	f.publishRows("shop", 1)
	require.NoError(t, f.openSource().Delete(t.Context(), f.listSourceKeys()...))
	f.commitAndRepair("shop")
	f.waitUntilMirrorHasNoGarbage("shop")
	for _, expected := range f.histories[id] {
		f.requireRestore(expected, "shop", selectTxid(expected)...)
	}
}
