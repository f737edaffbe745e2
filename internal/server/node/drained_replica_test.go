package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/storeguard"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestFenceLetsNoReplicaDiscardItsLog(t *testing.T) {
	replica, id := &node{storeGate: storeguard.NewGate(memstore.New())}, chain.NewTenantID()
	replica.storeGate.Open()
	_, err := catalog.FenceManifest(t.Context(), replica.storeGate, id, chain.Now())
	require.NoError(t, err)

	t.Run("sealed log", func(t *testing.T) {
		txid, err := replica.readCompactedTxid(t.Context(), id)
		require.NoError(t, err)
		require.Zero(t, txid)
	})
	t.Run("log of a lost stream index", func(t *testing.T) {
		err := replica.checkIsCompacted(t.Context(), id, chain.Position{Txid: 1})
		require.Equal(t, failure.ObjectMissing, failure.CodeOf(err), "%v", err)
	})
}
