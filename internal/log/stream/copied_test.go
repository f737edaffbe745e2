package stream_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestRemainsOmitThePacksThatAFencedWriterMayHaveStored(t *testing.T) {
	type storedPack struct {
		sequence, confirmedSequence uint64
		isSeal                      bool
	}
	for name, test := range map[string]struct {
		packs         []storedPack
		expectedTxids []chain.Txid
	}{
		"after a seal":             {[]storedPack{{1, 0, false}, {2, 0, true}, {3, 1, false}}, []chain.Txid{1, 2}},
		"after a possible seal":    {[]storedPack{{1, 0, false}, {3, 1, false}}, []chain.Txid{1}},
		"after a confirmed pack":   {[]storedPack{{1, 0, false}, {3, 2, false}, {4, 2, false}}, []chain.Txid{1, 3, 4}},
		"before the seal of a gap": {[]storedPack{{3, 0, false}, {4, 0, true}}, []chain.Txid{3, 4}},
	} {
		store, id, tenant := memstore.New(), chain.StreamID{Node: "node-1", Number: 1}, chain.NewTenantID()
		for _, stored := range test.packs {
			txid := chain.Txid(stored.sequence)
			directory := pack.Pack{Stream: id, ID: pack.ID{Epoch: 1, Sequence: stored.sequence}, ConfirmedSequence: stored.confirmedSequence}
			body := pack.NewBody()
			directory.Events = []pack.Event{{
				Kind: pack.EventPiece, Tenant: tenant, OwnershipEpoch: 1, FirstTxid: txid, Head: chain.Position{Txid: txid},
				Location: pack.Location{Offset: int64(len(body)), Length: 4},
			}}
			if stored.isSeal {
				directory.SealedIndex = &pack.Index{State: pack.StateSealed, Epoch: 1, Mark: stored.sequence}
			}
			_, err := store.Put(t.Context(), directory.Key(id), directory.Encode(append(body, "data"...)), objectstore.PutOptions{})
			require.NoError(t, err)
		}
		remains, err := stream.ReadRemains(t.Context(), store, id)
		require.NoError(t, err)
		var txids []chain.Txid
		for _, piece := range remains.Pieces[tenant] {
			txids = append(txids, piece.FirstTxid)
		}
		assert.Equal(t, test.expectedTxids, txids, name)
	}
}
