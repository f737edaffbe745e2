package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
	"bilberry.dev/bilberry/internal/testsupport/mergedtest"
)

const testPageSize = 4096

var testTenant = chain.TenantID{1}

// newBulkHistory returns 41 transactions, of which txid 21 has several parts.
func newBulkHistory() *historytest.History {
	history := historytest.New(1, testPageSize, 50)
	history.CommitRandom(20)
	history.CommitRewrite(400)
	history.CommitRandom(20)
	return history
}

func newHotPageHistory() *historytest.History {
	history := historytest.New(1, testPageSize, 8)
	for index := range 1000 {
		history.Commit(8, 1, 1+index%8)
	}
	return history
}

func TestSegmentRoundTripsInOneOrSeveralObjects(t *testing.T) {
	history := newBulkHistory()
	for _, objectSize := range []int{0, 1, 200_000} {
		store := memstore.New()
		ref, err := Upload(t.Context(), store, testTenant, history.ReadRecords(2, 41), UploadOptions{ObjectSize: objectSize})
		require.NoError(t, err)
		require.EqualValues(t, 3, ref.FirstTxid)
		require.Equal(t, history.GetState(3).Position().Time, ref.FirstTime)
		require.Equal(t, history.GetHead(), ref.Last)
		require.Equal(t, objectSize == 0, len(ref.Objects) == 1)
		for _, object := range ref.Objects {
			_, err := objectstore.GetVerified(t.Context(), store, object)
			require.NoError(t, err)
		}
		actual, err := historytest.CollectRecords(ReadRecords(t.Context(), store, testTenant, ref))
		require.NoError(t, err)
		require.Equal(t, history.ListRecords(2, 41), actual)
	}
}

func TestUploadRejectsInvalidSequences(t *testing.T) {
	history := newBulkHistory()
	bulk := history.ListRecords(20, 21)
	for expected, records := range map[string][]chain.Record{
		"no transaction":          nil,
		"expected txid 3 part 0":  slices.Concat(history.ListRecords(0, 2), history.ListRecords(3, 4)),
		"expected txid 21 part 0": bulk[1:],
		"expected txid 21 part 1": slices.Concat(bulk[:1], bulk[2:]),
		"no final part":           bulk[:2],
	} {
		store := memstore.New()
		_, err := Upload(t.Context(), store, testTenant, parallel.FromSlice(records), UploadOptions{})
		require.ErrorContains(t, err, expected)
		require.Empty(t, store.Keys())
	}
}

func TestUploadFailsIfAnyPutFails(t *testing.T) {
	expected, history := errors.New("injected"), newBulkHistory()
	for _, objectSize := range []int{0, 1} {
		store := memstore.New()
		store.SetHook(func(context.Context, memstore.Request, func() error) error { return expected })
		_, err := Upload(t.Context(), store, testTenant, history.ReadRecords(0, 41), UploadOptions{ObjectSize: objectSize})
		require.ErrorIs(t, err, expected)
	}
}

func TestDamagedInputIsNamedAndNeverCompacted(t *testing.T) {
	history := newBulkHistory()
	for _, action := range []string{memstore.DamageDelete, memstore.DamageTruncate, memstore.DamageFlip} {
		source, destination := memstore.New(), memstore.New()
		ref, err := Upload(t.Context(), source, testTenant, history.ReadRecords(0, 41), UploadOptions{ObjectSize: 200_000})
		require.NoError(t, err)
		require.NoError(t, source.Damage(ref.Objects[1].Key, action))
		_, err = Upload(t.Context(), destination, testTenant, ReadRecords(t.Context(), source, testTenant, ref), UploadOptions{})
		require.True(t, failure.IsDamage(err), err)
		require.Equal(t, ref.Objects[1].Key, failure.From(err).Key)
		require.Empty(t, destination.Keys())
	}
}

func TestStoredMergedSectionIsComparedWithItsHistory(t *testing.T) {
	history := newHotPageHistory()
	for _, mergedThrough := range []chain.Txid{1000, 999} {
		store := memstore.New()
		ref, err := Upload(t.Context(), store, testTenant, history.ReadRecords(0, 1000), UploadOptions{})
		require.NoError(t, err)
		ref = mergedtest.AddSection(t, store, testTenant, ref, history.ReadRecords(0, mergedThrough), testPageSize)
		err = CheckMerged(t.Context(), store, testTenant, ref, CheckOptions{PageSize: testPageSize})
		require.Equal(t, map[chain.Txid]failure.Code{999: failure.ObjectCorrupt}[mergedThrough], failure.CodeOf(err))
	}
}

func TestBlockThatLacksAnInputPatchIsRejected(t *testing.T) {
	record := newBulkHistory().ListRecords(0, 1)[0]
	var pending pendingBlock
	pending.digest.addRecord(record)
	record.Patches = record.Patches[1:]
	pending.builder.Add(record)
	data, _ := pending.builder.AppendBlock(nil, block.History, testTenant)
	require.ErrorIs(t, checkBlock(data, pending.digest.hasher.Sum128()), ErrNotEquivalent)
}

// BenchmarkUploadBulk encodes one transaction of 512 MiB in each layout, without a network.
func BenchmarkUploadBulk(b *testing.B) {
	const pagesPerCopy, copyCount = 1024, 128
	history, store := historytest.New(1, testPageSize, 1), memstore.New()
	history.CommitRewrite(pagesPerCopy)
	store.SetHook(func(context.Context, memstore.Request, func() error) error { return nil })
	var records []chain.Record
	for copyIndex := range uint32(copyCount) {
		for _, part := range history.ListRecords(0, 1) {
			part.Part, part.Final, part.PageCount = uint32(len(records)), false, pagesPerCopy*copyCount
			part.Patches = slices.Clone(part.Patches)
			for index := range part.Patches {
				part.Patches[index].Page += copyIndex * pagesPerCopy
			}
			records = append(records, part)
		}
	}
	records[len(records)-1].Final = true
	for _, isLayer := range []bool{false, true} {
		b.Run(fmt.Sprintf("layer=%t", isLayer), func(b *testing.B) {
			b.ReportAllocs()
			b.SetBytes(pagesPerCopy * copyCount * testPageSize)
			for b.Loop() {
				var err error
				if isLayer {
					_, err = UploadLayers(b.Context(), store, testTenant, parallel.FromSlice(records), UploadOptions{})
				} else {
					_, err = Upload(b.Context(), store, testTenant, parallel.FromSlice(records), UploadOptions{})
				}
				require.NoError(b, err)
			}
		})
	}
}
