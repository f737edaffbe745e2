package lastcopy

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

const transactionsPerLayer = 4

// storeLayers commits three layers of history after the base of first, and returns the manifest.
func storeLayers(
	t *testing.T, store objectstore.Store, tenant chain.TenantID, history *historytest.History, first manifest.Generation,
) *manifest.Manifest {
	for index := range 3 {
		after := history.GetHead().Txid
		if history.CommitRandom(transactionsPerLayer - 1); index == 1 {
			history.CommitRewrite(int(history.GetHead().PageCount))
		} else {
			history.CommitRandom(1)
		}
		refs, err := segmentstore.UploadLayers(t.Context(), store, tenant, history.ReadRecords(after, history.GetHead().Txid),
			segmentstore.UploadOptions{Level: 1, BlockSize: 2048})
		require.NoError(t, err)
		first.Segments = append(first.Segments, refs...)
	}
	created, err := catalog.CreateManifest(t.Context(), store, &manifest.Manifest{
		Tenant: tenant, Name: "shop", PageSize: 512, Compacted: history.GetHead(), Generations: []manifest.Generation{first},
	})
	require.NoError(t, err)
	return created.Manifest
}

// storeSourceAndFork returns a source, and a shared fork of a txid within its second layer.
func storeSourceAndFork(t *testing.T, store objectstore.Store, seed uint64) (source, fork *manifest.Manifest) {
	history, sourceID := historytest.New(seed, 512, 12), chain.NewTenantID()
	history.ImageInterval = 3
	uploaded, err := snapshot.Upload(t.Context(), store, sourceID, "first", history.GetState(0), snapshot.Options{})
	require.NoError(t, err)
	source = storeLayers(t, store, sourceID, history, manifest.Generation{ID: "first", Base: history.GetHead(), Snapshot: &uploaded})
	history = history.Fork(seed, transactionsPerLayer+2)
	history.ImageInterval = 2
	parent := source.NewParent("first", history.GetHead())
	return source, storeLayers(t, store, chain.NewTenantID(), history,
		manifest.Generation{ID: "fork", Base: history.GetHead(), Parent: &parent, IsShared: true})
}

// compareWithRestores returns the number of points that restore although the txid before them does not.
func compareWithRestores(t *testing.T, store *memstore.Store, description string, tenants ...*manifest.Manifest) (count int) {
	oracle := New(Options{CloneStore: func() *memstore.Store { return store }})
	reconstructible := oracle.known.scanStore(oracle.readStore()).findReconstructible()
	for _, current := range tenants {
		reader := restore.NewReader(store, current, nil)
		for txid := current.OldestBase().Txid; txid <= current.Compacted.Txid; txid++ {
			_, err := reader.Verify(t.Context(), chain.AtTxid(txid), restore.Options{Concurrency: 1, IgnoreRetention: true})
			require.True(t, err == nil || failure.IsDamage(err), "%v", err)
			require.Equal(t, err == nil, reconstructible[point{current.Tenant, txid}], "%s: txid %d: %v", description, txid, err)
			if err == nil && txid > current.OldestBase().Txid && !reconstructible[point{current.Tenant, txid - 1}] {
				count++
			}
		}
	}
	return count
}

func TestPointsAfterADamagedBlockAreReconstructibleIfAndOnlyIfTheyRestore(t *testing.T) {
	for _, seed := range []uint64{0, 1, 9} {
		synctest.Test(t, func(t *testing.T) {
			store, bypassCount := memstore.New(), 0
			source, fork := storeSourceAndFork(t, store, seed)
			for _, ref := range slices.Concat(source.Generations[0].Segments, fork.Generations[0].Segments) {
				key := ref.Objects[0].Key
				intact, err := store.Get(t.Context(), key)
				require.NoError(t, err)
				putObject := func(data []byte) {
					_, err := store.Put(t.Context(), key, data, objectstore.PutOptions{})
					require.NoError(t, err)
				}
				blockSizes := findBlocks(intact.Data)
				for _, offset := range slices.Sorted(maps.Keys(blockSizes)) {
					damaged := bytes.Clone(intact.Data)
					damaged[offset+blockSizes[offset]/2] ^= 0xff
					putObject(damaged)
					description := fmt.Sprintf("seed %d, offset %d of %s", seed, offset, key)
					bypassCount += compareWithRestores(t, store, description, source, fork)
				}
				putObject(intact.Data)
			}
			require.Positive(t, bypassCount)
		})
	}
}
