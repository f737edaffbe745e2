package cluster_test

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

// requireExactPages reads each of states page by page from the store alone, without a full restore.
func (f *fixture) requireExactPages(name string, states ...exportedState) {
	f.t.Helper()
	ctx, store := f.t.Context(), f.openStore()
	reader, err := restore.Open(ctx, store, f.waitForStatus(name).ID)
	require.NoError(f.t, err)
	options := restore.PageOptions{Cache: blockcache.New(256 << 20), OnDamage: func(error, ...manifest.Damage) { f.t.Error("a read met damage") }}
	for _, state := range states {
		position, err := reader.Resolve(ctx, chain.AtTxid(state.Txid))
		require.NoError(f.t, err)
		pages, err := reader.OpenPages(ctx, position, options)
		require.NoError(f.t, err)
		hasher, page := sha256.New(), make([]byte, pages.PageSize())
		for index := range position.PageCount {
			require.NoError(f.t, pages.ReadPages(ctx, index+1, page))
			hasher.Write(page)
		}
		require.NoError(f.t, pages.Close())
		require.Equal(f.t, state.hash, hex.EncodeToString(hasher.Sum(nil)), "txid %d", state.Txid)
	}
}
