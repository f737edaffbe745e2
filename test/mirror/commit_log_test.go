package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func TestRecoveredClusterHasTheCommitLogOfSegmentsAndPacks(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	f.insertRows("shop", 2)
	f.compactTenants("shop")
	f.publishRows("shop", 2)
	listCommits := func() adminapi.CommitList {
		list, err := f.admin.ListCommits(t.Context(), "shop", adminapi.CommitQuery{Table: "items", SkipUncounted: true}, "", 100)
		require.NoError(t, err)
		return list
	}
	expected := listCommits().Commits
	require.Len(t, expected, 5)
	f.mirrorOnce()
	f.recoverWithSettings(id, nil)
	last := f.insertRows("shop", 1)

	recovered := listCommits()
	require.Len(t, recovered.Commits, 6)
	require.Equal(t, expected, recovered.Commits[:5])
	require.Equal(t, last.Txid, recovered.Commits[5].Txid)
	require.Equal(t, []adminapi.TxidRange{{FromTxid: 6, ToTxid: 5 + manifest.RecoveryGapTxidCount - 1}}, []adminapi.TxidRange(recovered.Lost))
}
