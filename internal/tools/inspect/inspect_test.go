package inspect

import (
	"encoding/binary"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func newPopulatedStore(t *testing.T) *memstore.Store {
	ctx, store, tenant, streamID := t.Context(), memstore.New(), chain.NewTenantID(), chain.StreamID{Node: "a", Number: 1}
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	history := historytest.New(1, 512, 9)
	history.CommitRandom(5)
	generations := []manifest.Generation{{ID: "g", Base: history.GetState(0).Position()}}
	requireSuccess(snapshot.Upload(ctx, store, tenant, "g", history.GetState(0), snapshot.Options{ChunkSize: 512}))
	requireSuccess(segmentstore.Upload(ctx, store, tenant, history.ReadRecords(0, 5), segmentstore.UploadOptions{}))
	requireSuccess(catalog.WriteArchive(ctx, store, tenant, generations))
	requireSuccess(catalog.CreateManifest(ctx, store, &manifest.Manifest{Tenant: tenant, PageSize: 512, Generations: generations}))
	requireSuccess(nil, catalog.BindName(ctx, store, "shop", tenant))
	requireSuccess(stream.OpenEpoch(ctx, store, streamID, 1, nil))
	empty := pack.Pack{Stream: streamID, ID: pack.ID{Epoch: 1, Sequence: 1}}
	requireSuccess(store.Put(ctx, empty.Key(streamID), empty.Encode(pack.NewBody()), objectstore.PutOptions{}))
	return store
}

func TestEveryObjectIsDescribedAndItsDamageIsReported(t *testing.T) {
	store, objectCounts := newPopulatedStore(t), map[string]int{}
	for _, key := range store.Keys() {
		report, err := DescribeObject(t.Context(), store, key)
		require.NoError(t, err, key)
		encoded, err := json.Marshal(report)
		require.NoError(t, err, key)
		require.NotRegexp(t, `"[A-Z]\w*":|"(state|kind)":\d`, string(encoded), "expected snake_case names and named states")
		objectCounts[report.Kind]++
		if report.Kind == "segment" {
			require.Len(t, report.Blocks[0].Commits, 5)
		}

		intact, err := store.Get(t.Context(), key)
		require.NoError(t, err)
		require.NoError(t, store.Damage(key, memstore.DamageFlip))
		if damaged, err := DescribeObject(t.Context(), store, key); report.Revision > 0 {
			require.Equal(t, []string{key}, damaged.DegradedCopies)
		} else {
			require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err), key)
		}
		_, err = store.Put(t.Context(), key, intact.Data, objectstore.PutOptions{})
		require.NoError(t, err)
	}
	require.Equal(t, map[string]int{"snapshot": 10, "segment": 1, "archive": 2, "manifest": 2, "name_index": 2, "stream_index": 2, "pack": 1}, objectCounts)
}

func TestBlocksOfALayerAreDescribed(t *testing.T) {
	store, history := memstore.New(), historytest.New(1, 512, 9)
	history.Commit(9, 1, 4)
	history.Commit(9, 4)
	options := segmentstore.UploadOptions{Level: 1}
	refs, err := segmentstore.UploadLayers(t.Context(), store, chain.NewTenantID(), history.ReadRecords(0, 2), options)
	require.NoError(t, err)
	report, err := DescribeObject(t.Context(), store, refs[0].Objects[0].Key)
	require.NoError(t, err)
	require.Equal(t, []int{2, 3}, []int{report.Blocks[0].RunCount, report.Blocks[0].PatchCount})
	require.Equal(t, []chain.Position{history.GetState(1).Position(), history.GetHead()}, report.Blocks[1].Commits)
	require.Equal(t, block.LayerIndex, report.Blocks[2].Kind)
}

func TestIntactObjectOfALaterReleaseIsNotDamage(t *testing.T) {
	laterBlock := block.Append(nil, block.Header{Kind: block.Pages}, nil)
	laterBlock = laterBlock[:len(laterBlock)-8]
	laterBlock[len(block.Magic)] = 4
	laterArchive := chain.Format{Magic: "BBMA", Version: 2}.EncodeHeader()
	// An empty pack is its header, a data checksum, a directory length and the checksum of those.
	laterPack := append(chain.Format{Magic: "BBPK", Version: 2}.EncodeHeader(), make([]byte, chain.ChecksumSize+4)...)
	for key, content := range map[string][]byte{
		"tenants/a/segments/1-b":          binary.BigEndian.AppendUint64(laterBlock, xxh3.Hash(laterBlock)),
		"tenants/a/manifest-archives/1.0": chain.AppendChecksum(laterArchive),
		"streams/a/1/packs/1-1":           chain.AppendChecksum(laterPack),
	} {
		t.Run(key, func(t *testing.T) {
			store := memstore.New()
			describeContent := func() error {
				_, err := store.Put(t.Context(), key, content, objectstore.PutOptions{})
				require.NoError(t, err)
				_, err = DescribeObject(t.Context(), store, key)
				return err
			}
			require.False(t, failure.IsDamage(describeContent()))
			require.ErrorIs(t, describeContent(), chain.ErrUnsupportedVersion)
			content[chain.FormatHeaderSize-1]++
			require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(describeContent()), "a version that the checksum does not cover is damage")
		})
	}
}

func TestUnknownAndAbsentKeysAreRefused(t *testing.T) {
	for key, expected := range map[string]failure.Code{"photos/1.jpg": failure.InvalidRequest, "tenants/a/segments/1-b": failure.ObjectMissing, "names/a/index.0": failure.ObjectMissing} {
		_, err := DescribeObject(t.Context(), memstore.New(), key)
		require.Equal(t, expected, failure.CodeOf(err), key)
	}
}

// FuzzDecodeBlocks wraps payload in a valid block, so that mutations reach the decoder of each kind.
func FuzzDecodeBlocks(f *testing.F) {
	for kind := block.History; kind <= block.LayerIndex; kind++ {
		f.Add(uint8(kind), []byte{0}, []byte{})
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload, suffix []byte) {
		data := append(block.Append(nil, block.Header{Kind: block.Kind(kind)}, payload), suffix...)
		var report Report
		if decodeBlocks(&report, data) == nil {
			last := report.Blocks[len(report.Blocks)-1]
			require.Len(t, data, last.Offset+last.Size)
		}
	})
}

func TestEntryOfAnOwnerTokensForkIsDescribed(t *testing.T) {
	store, fork := memstore.New(), chain.NewTenantID()
	require.NoError(t, catalog.BindName(t.Context(), store, "copy", fork))
	binding, err := register.Read(t.Context(), store, "names/copy/index")
	require.NoError(t, err)
	key := "forks/" + chain.NewTenantID().String() + "/copy/token/" + fork.String()
	_, err = store.Put(t.Context(), key, binding.Data, objectstore.PutOptions{})
	require.NoError(t, err)
	report, err := DescribeObject(t.Context(), store, key)
	require.NoError(t, err)
	require.Equal(t, "fork_entry", report.Kind)
}

func TestObjectThatIsTruncatedAtABlockBoundaryIsCorrupt(t *testing.T) {
	ctx, store, tenant, history := t.Context(), memstore.New(), chain.NewTenantID(), historytest.New(1, 512, 9)
	history.CommitRandom(5)
	ref, err := segmentstore.Upload(ctx, store, tenant, history.ReadRecords(0, 5), segmentstore.UploadOptions{})
	require.NoError(t, err)
	generation := manifest.Generation{ID: "g", Base: history.GetState(0).Position(), Segments: []segment.Ref{ref}}
	_, err = catalog.CreateManifest(ctx, store, &manifest.Manifest{Tenant: tenant, PageSize: 512, Compacted: ref.Last,
		Generations: []manifest.Generation{generation}})
	require.NoError(t, err)
	key := ref.Objects[0].Key
	report, err := DescribeObject(ctx, store, key)
	require.NoError(t, err)
	intact, err := store.Get(ctx, key)
	require.NoError(t, err)
	_, err = store.Put(ctx, key, intact.Data[:report.Blocks[1].Offset], objectstore.PutOptions{})
	require.NoError(t, err)
	_, err = DescribeObject(ctx, store, key)
	require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err))
}

func TestEveryKindHasADecoder(t *testing.T) {
	for _, kind := range layout.Kinds {
		require.Contains(t, decoders, kind.Envelope, kind.Name)
	}
}
