package mirror_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func (f *fixture) deletePackOfTxid(id chain.TenantID, txid chain.Txid) {
	index, err := stream.ReadPublishedIndex(f.t.Context(), f.openSource(), firstStream)
	require.NoError(f.t, err)
	pieces := index.Tenants[id].Pieces
	piece := pieces[slices.IndexFunc(pieces, func(piece pack.Piece) bool { return piece.LastTxid == txid })]
	require.NoError(f.t, f.openSource().Delete(f.t.Context(), piece.Pack.Key(firstStream)))
}

func TestCommitsAfterAnAcceptedLossAreMirroredBeforeTheirCompaction(t *testing.T) {
	t.Parallel()
	for _, tail := range []string{"compacted", "uncompacted", "lost", "lost and not mirrored"} {
		t.Run(tail, func(t *testing.T) {
			settings := map[string]string{"compaction_interval": "1h"}
			f := startFixture(t, devcluster.Options{NodeCount: 1, Settings: settings})
			id, node := f.createTenant("shop"), f.Nodes[0]
			f.publishRows("shop", 1)
			f.mirrorOnce()
			published := f.publishRows("shop", 1)
			f.publishRows("shop", 1)
			if tail == "compacted" {
				f.compactTenants("shop")
			}
			if tail != "lost and not mirrored" {
				f.mirrorOnce()
			}
			require.NoError(t, errors.Join(node.Kill(), node.EraseDisk()))
			if tail == "lost" || tail == "lost and not mirrored" {
				f.deletePackOfTxid(id, published.Txid)
			}
			require.NoError(t, node.Start())
			f.waitUntil(func() error {
				_, err := f.admin.AcceptLoss(t.Context(), node.ID, adminapi.AcceptLossRequest{Confirm: node.ID})
				return err
			})
			f.waitUntil(func() error {
				_, err := f.recordState("shop")
				return err
			})
			last := f.publishRows("shop", 2)
			require.Greater(t, last.Txid, manifest.GapTxidCount)

			f.waitUntil(func() error {
				f.mirrorOnce()
				restored, err := f.restoreFrom(f.target, "shop")
				if err == nil && restored != last {
					return fmt.Errorf("the mirror restores txid %d, expected %d", restored.Txid, last.Txid)
				}
				return err
			})
			require.Less(t, f.readSourceManifest(id).Compacted.Txid, last.Txid)
			f.destroyCluster()
			recovered := findTenant(f.recoverTarget(), id)
			require.Equal(t, last.Txid, recovered.LastTxid)
			f.startRecoveredCluster(1, nil)
			f.requireContinuation(recovered, last)
		})
	}
}
