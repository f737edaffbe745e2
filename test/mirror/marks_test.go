package mirror_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// expireHistoryBefore makes a generation at the latest txid the oldest one of shop.
func (f *fixture) expireHistoryBefore(id chain.TenantID, latest chain.Txid) {
	f.compactTenants("shop")
	f.requireSuccess(f.admin.SnapshotTenant(f.t.Context(), "shop"))
	f.requireSuccess(f.admin.UpdateSettings(f.t.Context(), "shop", adminapi.TenantSettings{Retention: "1s"}))
	f.waitUntil(func() error {
		if m := f.readSourceManifest(id); m.OldestBase().Txid < latest || len(m.Garbage) > 0 {
			return fmt.Errorf("the history before txid %d is not collected", latest)
		}
		return nil
	})
}

func TestMarksOutlastRetentionInTheMirrorAndInARecoveredCluster(t *testing.T) {
	settings := map[string]string{"gc_grace": "1s"}
	f := startFixture(t, devcluster.Options{NodeCount: 1, Settings: settings})
	id := f.importTenant("shop")
	held := f.publishRows("shop", 3)
	f.requireSuccess(f.admin.CreateMark(t.Context(), "shop", adminapi.MarkRequest{Name: "held"}))
	f.mirrorOnce()
	f.expireHistoryBefore(id, f.publishRows("shop", 2).Txid)
	f.requireSuccess(f.admin.UpdateSettings(t.Context(), "shop", adminapi.TenantSettings{Retention: "1h"}))
	uncompacted := f.publishRows("shop", 1)
	f.requireSuccess(f.admin.CreateMark(t.Context(), "shop", adminapi.MarkRequest{Name: "uncompacted"}))
	requireMarks := func() {
		f.requireRestore(held, "shop", "--mark", "held")
		f.requireRestore(uncompacted, "shop", "--mark", "uncompacted")
	}
	f.mirrorOnce()
	requireMarks()

	f.destroyCluster()
	f.recoverTarget()
	f.startRecoveredCluster(1, settings)
	requireMarks()
	requirePreview := func(expectedCount int) {
		f.waitUntil(func() error {
			preview, err := f.admin.RequestRestore(t.Context(), "shop", adminapi.RestoreRequest{Point: adminapi.Point{Mark: "held"}, DryRun: true})
			require.True(t, err != nil || *preview.DiscardedCommitCount == uint64(expectedCount), "%+v", preview)
			return err
		})
	}
	requirePreview(3)
	f.expireHistoryBefore(id, f.publishRows("shop", 1).Txid)
	require.Empty(t, f.readSourceManifest(id).Gaps)
	requirePreview(4)
	requireMarks()
}

func TestRestoreThatOnlyMirroredPacksHaveIsNotCountedAsACommitAfterARecovery(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, Settings: map[string]string{"compaction_interval": "1h"}})
	id := f.importTenant("shop")
	first := f.publishRows("shop", 1)
	f.mirrorOnce()
	f.publishRows("shop", 3)
	request := adminapi.RestoreRequest{Point: adminapi.Point{Txid: &first.Txid}}
	f.requireSuccess(f.admin.RequestRestore(t.Context(), "shop", request))
	last := f.publishRows("shop", 2)
	require.Empty(t, f.readSourceManifest(id).GetLineage().Links)
	f.mirrorOnce()

	f.destroyCluster()
	f.recoverTarget()
	f.startRecoveredCluster(1, nil)
	f.requireRestore(last, "shop", "--txid", fmt.Sprint(last.Txid))
	request.DryRun = true
	f.waitUntil(func() error {
		preview, err := f.admin.RequestRestore(t.Context(), "shop", request)
		if err == nil {
			require.Equal(t, adminapi.DiscardedCommits{DiscardedCommitCount: new(uint64(2))}, preview.DiscardedCommits)
		}
		return err
	})
}
