package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

func TestPurgeFencesAForkThatHasAPinAndNoManifest(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d, fork := n.createDatabase(), chain.NewTenantID()
		n.commitTransactions(d, 1)
		require.NoError(t, d.tenant.Pin(n.ctx, manifest.Pin{Fork: fork, Txid: 1}))
		require.NoError(t, d.tenant.Update(n.ctx, markDeleted))
		require.NoError(t, d.tenant.MarkPurged(n.ctx, acceptAnyManifest))
		stored, err := catalog.ReadVerified(n.ctx, n.store, fork)
		require.NoError(t, err)
		require.Equal(t, manifest.Fence, stored.Manifest.GetState())
	})
}
