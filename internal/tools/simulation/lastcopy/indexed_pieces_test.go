package lastcopy_test

import (
	"path"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// emptyBulkPack publishes bulk, stores an index that lists indexed, and then overwrites the pack with one that has no events.
func (f *fixture) emptyBulkPack(bulk segment.Ref, indexed ...segment.Ref) {
	key := f.publishPack(0, bulk.Last.Txid, &bulk)
	var index pack.Index
	index.OpenEpoch(2, nil)
	index.Attach(f.tenant, 1, state(0).Position())
	for _, ref := range indexed {
		index.Apply(&pack.Pack{ID: pack.ID{Epoch: 1, Sequence: 1}, Events: []pack.Event{{
			Kind: pack.EventPiece, Tenant: f.tenant, OwnershipEpoch: 1, FirstTxid: 1, Head: ref.Last, Location: pack.Location{Segment: &ref},
		}}})
	}
	_, err := register.Swap(f.t.Context(), f.store, path.Join(key, "../../index"), register.Value{}, index.Encode())
	require.NoError(f.t, err)
	emptied := pack.Pack{Stream: chain.StreamID{Node: "owner", Number: 1}, ID: pack.ID{Epoch: 1, Sequence: uint64(bulk.Last.Txid)}}
	_, err = f.store.Put(f.t.Context(), key, emptied.Encode(pack.NewBody()), objectstore.PutOptions{})
	require.NoError(f.t, err)
}

func TestSegmentOfAnEmptiedPackIsACopyWhileTheIndexListsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		bulk := f.uploadSegment(0, 4)
		f.emptyBulkPack(bulk, bulk)
		require.Empty(t, f.violations)

		f.deleteObject(bulk.Objects[0].Key)
		require.Len(t, f.violations, 1)
		require.Contains(t, f.violations[0].Detail, "txids 1 to 4 ")
	})
}

func TestEmptyingAPackWhoseSegmentTheIndexLacksIsAViolation(t *testing.T) {
	for _, hasOtherSegment := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			var indexed []segment.Ref
			if hasOtherSegment {
				indexed = append(indexed, f.uploadSegment(0, 2))
			}
			f.emptyBulkPack(f.uploadSegment(0, 4), indexed...)
			require.Len(t, f.violations, 1)
			require.Contains(t, f.violations[0].Detail, " to 4 ")
		})
	}
}
