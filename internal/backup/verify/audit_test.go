package verify

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// listedStore has objects of one byte at its sorted keys, and counts the pages of its listings.
type listedStore struct {
	objectstore.Store
	keys       []string
	hiddenKey  string
	pageCount  int
	onFirstKey func()
}

func (s *listedStore) List(_ context.Context, _, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		s.onFirstKey()
		for index, key := range s.keys[sort.SearchStrings(s.keys, startAfter+"\x00"):] {
			if index%listPageSize == 0 {
				s.pageCount++
			}
			if key != s.hiddenKey && !yield(objectstore.ObjectInfo{Key: key, Size: 1}, nil) {
				return
			}
		}
	}
}

func (s *listedStore) Head(_ context.Context, key string) (objectstore.ObjectInfo, error) {
	if _, exists := slices.BinarySearch(s.keys, key); !exists {
		return objectstore.ObjectInfo{}, objectstore.ErrNotFound
	}
	return objectstore.ObjectInfo{Key: key, Size: 1}, nil
}

func TestAuditHoldsOneBatchAndListsEachKeyAboutOnce(t *testing.T) {
	const objectCount = 200_000
	tenant := chain.NewTenantID()
	// As in a manifest, the references alternate between two directories.
	formatKey := func(index int) string {
		return fmt.Sprintf("%s%s/%09d", tenant.KeyPrefix(), []string{"segments", "snapshots"}[index%2], index)
	}
	missingIndexes, truncatedIndex := []int{0, 77_777, objectCount - 1}, 123_456
	store := &listedStore{hiddenKey: formatKey(50_000)}
	for index := range objectCount {
		if !slices.Contains(missingIndexes, index) {
			store.keys = append(store.keys, formatKey(index))
		}
	}
	slices.Sort(store.keys)
	heldCount, maxHeldCount := 0, 0
	store.onFirstKey = func() { maxHeldCount, heldCount = max(maxHeldCount, heldCount), 0 }
	objects := func(yield func(Object, error) bool) {
		for index := range objectCount {
			object := Object{ObjectRef: chain.ObjectRef{Key: formatKey(index), Size: 1}}
			if index == truncatedIndex {
				object.Size = 2
			}
			if heldCount++; !yield(object, nil) {
				return
			}
		}
	}

	findings := Findings{}
	require.NoError(t, findings.AuditObjects(t.Context(), store, tenant, objects))
	expectedKeys := []string{formatKey(0), formatKey(truncatedIndex), formatKey(77_777), formatKey(objectCount - 1)}
	require.Equal(t, expectedKeys, slices.Sorted(maps.Keys(findings)))
	require.Equal(t, failure.ObjectCorrupt, findings[formatKey(truncatedIndex)].Code)
	require.Equal(t, auditBatchSize, maxHeldCount)
	require.Less(t, store.pageCount, objectCount/listPageSize*5/4)
}
