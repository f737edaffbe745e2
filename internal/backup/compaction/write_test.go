package compaction

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

// corruptingStore confirms each upload, and stores it with a flipped byte.
type corruptingStore struct{ objectstore.Store }

func (s corruptingStore) Put(
	ctx context.Context, key string, data []byte, options objectstore.PutOptions,
) (string, error) {
	data = slices.Clone(data)
	data[len(data)/2] ^= 0xff
	return s.Store.Put(ctx, key, data, options)
}

func TestSegmentThatTheStoreCorruptsIsNotReturned(t *testing.T) {
	for _, omitsHashes := range []bool{false, true} {
		history := historytest.New(1, 512, 8)
		history.OmitHashes = omitsHashes
		history.CommitRandom(10)
		writer := Writer{Store: memstore.New(), Tenant: chain.NewTenantID()}
		first, err := writer.WriteSegments(t.Context(), 1, history.ReadRecords(0, 5), 5)
		require.NoError(t, err)
		second, err := writer.WriteSegments(t.Context(), 1, history.ReadRecords(5, 10), 10)
		require.NoError(t, err)

		writer.Store = corruptingStore{writer.Store}
		_, writeErr := writer.WriteSegments(t.Context(), 1, history.ReadRecords(0, 5), 5)
		_, mergeErr := writer.MergeSegments(t.Context(), 2, slices.Concat(first, second))
		for _, err := range []error{writeErr, mergeErr} {
			require.ErrorContains(t, err, "read back a new segment")
			require.False(t, failure.IsDamage(err), "no manifest refers to the segment")
		}
	}
}

type unavailableReadStore struct{ objectstore.Store }

func (unavailableReadStore) ReadRange(context.Context, string, int64, []byte) error {
	return failure.Errorf(failure.Unavailable, "object store made no progress")
}

func (s unavailableReadStore) Get(ctx context.Context, key string) (objectstore.Object, error) {
	return objectstore.Object{}, s.ReadRange(ctx, key, 0, nil)
}

func TestOutageDuringTheReadBackKeepsItsCode(t *testing.T) {
	history := historytest.New(1, 512, 8)
	history.CommitRandom(5)
	writer := Writer{Store: unavailableReadStore{memstore.New()}, Tenant: chain.NewTenantID()}
	_, err := writer.WriteSegments(t.Context(), 1, history.ReadRecords(0, 5), 5)
	require.ErrorContains(t, err, "read back a new segment")
	require.Equal(t, failure.Unavailable, failure.CodeOf(err))
}
