package garbage_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func putObjects(t *testing.T, store objectstore.Store, keys ...string) {
	for _, key := range keys {
		_, err := store.Put(t.Context(), key, []byte(key), objectstore.PutOptions{})
		require.NoError(t, err)
	}
}

func listProvedKeys(t *testing.T, proofs iter.Seq2[deletion.Proof, error]) (keys []string) {
	for proof, err := range proofs {
		require.NoError(t, err)
		keys = append(keys, proof.ListKeys()...)
	}
	return keys
}

func createManifest(t *testing.T, store objectstore.Store, m *manifest.Manifest) *catalog.Verified {
	current, err := catalog.CreateManifest(t.Context(), store, m)
	require.NoError(t, err)
	return current
}

func newLiveManifest() *manifest.Manifest {
	return &manifest.Manifest{
		Tenant: chain.NewTenantID(), Name: "shop", PageSize: 4096, Generations: []manifest.Generation{{ID: "first"}},
		Owner: manifest.Ownership{Stream: chain.StreamID{Node: "node", Number: 1}, Epoch: 1},
	}
}

func TestGarbageProvesOnlyTheTenantsOwnDataAfterItsGrace(t *testing.T) {
	store, m := memstore.New(), newLiveManifest()
	dueKey, recentKey := layout.Segment.FormatKey(m.Tenant, "due"), layout.Segment.FormatKey(m.Tenant, "recent")
	m.AddGarbage(manifest.Garbage{Keys: []string{
		dueKey, layout.Segment.FormatKey(chain.NewTenantID(), "foreign"), catalog.ManifestKey(m.Tenant) + ".0", m.Tenant.KeyPrefix() + "README",
	}}, 10)
	m.AddGarbage(manifest.Garbage{Keys: []string{recentKey}}, 20)
	current := createManifest(t, store, m)
	for _, isReplaced := range []bool{true, false} {
		keys := listProvedKeys(t, garbage.ProveUnreferenced(t.Context(), store, current, 19, func(manifest.Garbage) bool { return isReplaced }))
		require.Equal(t, map[bool][]string{true: {dueKey}}[isReplaced], keys)
	}
}

func TestOnlyATombstoneWithoutPinsProvesTheExpiryOfData(t *testing.T) {
	expire := func(m *manifest.Manifest) { m.DeletedAt, m.ExpiredAt, m.Generations = 1, 1, nil }
	for name, scenario := range map[string]struct {
		change        func(*manifest.Manifest)
		expectedCount int
		provesRecords bool
	}{
		"live":    {change: func(*manifest.Manifest) {}},
		"deleted": {change: func(m *manifest.Manifest) { m.DeletedAt = 1 }},
		"pinned":  {change: func(m *manifest.Manifest) { expire(m); m.Pins = []manifest.Pin{{IsShared: true}} }},
		"fence":   {change: func(m *manifest.Manifest) { expire(m); m.Owner = manifest.Ownership{} }, expectedCount: 1},
		"expired": {change: expire, expectedCount: 2, provesRecords: true},
	} {
		t.Run(name, func(t *testing.T) {
			store, m := memstore.New(), newLiveManifest()
			scenario.change(m)
			current := createManifest(t, store, m)
			putObjects(t, store, layout.Snapshot.FormatKey(m.Tenant, "first", "000000"), layout.Segment.FormatKey(m.Tenant, "1"))
			require.Len(t, listProvedKeys(t, garbage.ProveDataExpired(t.Context(), store, current)), scenario.expectedCount)
			records, err := catalog.ProveRecordsExpired(t.Context(), store, current)
			require.NoError(t, err)
			require.Equal(t, scenario.provesRecords, len(records.ListKeys()) > 0)
		})
	}
}

func TestMarkersGoOnlyBehindABoundThatWasCreatedAsFinal(t *testing.T) {
	for _, hasEarlierBound := range []bool{false, true} {
		store, m := memstore.New(), newLiveManifest()
		m.DeletedAt, m.ExpiredAt, m.Generations, m.Owner.Epoch = 1, 1, nil, 2
		current := createManifest(t, store, m)
		if hasEarlierBound {
			putObjects(t, store, catalog.GetFallbackBoundKey(m.Tenant))
		}
		for range 2 { // The second call follows a crash.
			records, err := catalog.ProveRecordsExpired(t.Context(), store, current)
			require.NoError(t, err)
			keys := strings.Join(records.ListKeys(), " ")
			require.Equal(t, !hasEarlierBound, strings.Contains(keys, catalog.GetOwnershipMarkerKey(m.Tenant, 2)))
			require.Contains(t, keys, layout.TimeWitness.FormatKey(m.Tenant))
		}
	}
}

func TestExpiryNamesNoMarkerForTheEpochsThatARecoveryHasSkipped(t *testing.T) {
	store, m := memstore.New(), newLiveManifest()
	m.DeletedAt, m.ExpiredAt, m.Generations, m.Owner.Epoch = 1, 1, nil, 1_000_004
	current := createManifest(t, store, m)
	earlyKey, laterKey := catalog.GetOwnershipMarkerKey(m.Tenant, 2), catalog.GetOwnershipMarkerKey(m.Tenant, m.Owner.Epoch+5)
	putObjects(t, store, earlyKey, laterKey)
	records, err := catalog.ProveRecordsExpired(t.Context(), store, current)
	require.NoError(t, err)
	require.Less(t, len(records.ListKeys()), 100)
	require.Subset(t, records.ListKeys(), []string{earlyKey, catalog.GetOwnershipMarkerKey(m.Tenant, m.Owner.Epoch-1)})
	require.NotContains(t, records.ListKeys(), laterKey)
}

func TestIndexProvesOnlyReleasedAndVoidPacks(t *testing.T) {
	stream := chain.StreamID{Node: "node", Number: 1}
	index := &pack.Index{Epoch: 1, Mark: 5, Seals: []pack.ID{{Epoch: 0, Sequence: 1}}, Runs: []pack.Run{
		{Epoch: 0, First: 1, Last: 1, ReleasedAt: 10}, {Epoch: 1, First: 2, Last: 2, ReleasedAt: 10},
		{Epoch: 1, First: 3, Last: 3, ReleasedAt: 20}, {Epoch: 1, First: 4, Last: 5},
	}}
	ids := []pack.ID{{Epoch: 0, Sequence: 1}}
	for sequence := range uint64(6) {
		ids = append(ids, pack.ID{Epoch: 1, Sequence: sequence + 1})
	}
	require.Equal(t, []string{ids[1].Key(stream), ids[2].Key(stream)}, garbage.ProvePacksReleased(stream, index, 19, ids).ListKeys())
}

func TestActiveClusterProvesNoDeletionOfItsRecords(t *testing.T) {
	store, record := memstore.New(), clusterrecord.NewRecord()
	record.State, record.URLs = clusterrecord.StateActive, []string{"s3://bucket"}
	_, err := clusterrecord.Create(t.Context(), store, record)
	require.NoError(t, err)
	_, err = garbage.ProveNodesReplaced(t.Context(), store, "kept")
	require.ErrorContains(t, err, `has state "active", expected "recovering"`)
	key := layout.NameHolder.FormatKey("shop")
	_, err = garbage.ProveAbsentInSource(t.Context(), store, key, failure.NewMissing(key))
	require.ErrorContains(t, err, `has state "active", expected "mirror"`)
}

func TestDisposableDeletionIgnoresOtherKinds(t *testing.T) {
	store, keptKey, probeKey := memstore.New(), layout.Segment.FormatKey("a", "1"), layout.Probe.FormatKey("a")
	putObjects(t, store, keptKey, probeKey)
	require.NoError(t, deletion.DeleteDisposable(t.Context(), store, keptKey, probeKey))
	require.Equal(t, []string{keptKey}, store.Keys())
}

func TestAgeSweepDeletesOnlyAgedObjectsAndListsLittleWithoutThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New()
		putAttempts := func(first, count int) {
			for index := range count {
				putObjects(t, store, layout.Attempt.FormatKey(fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, first+index)))))
			}
		}
		putAttempts(0, 5000)
		putObjects(t, store, layout.Probe.FormatKey("left"), layout.NameHolder.FormatKey("shop"))
		time.Sleep(garbage.MaxAge - time.Hour)
		putAttempts(5000, 3000)
		listCount := 0
		store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == objectstore.MethodList {
				listCount++
			}
			return apply()
		})
		sweeper := garbage.AgeSweeper{Store: store, FindCutoff: func(period time.Duration) chain.Time { return chain.Now().Add(-period) }}
		require.NoError(t, sweeper.SweepKinds(t.Context()))
		require.Len(t, store.Keys(), 8002)
		agedKinds := slices.DeleteFunc(slices.Clone(layout.Kinds), func(kind *layout.Kind) bool { return !kind.AllowsDeletion(layout.DeleteAged) })
		require.LessOrEqual(t, listCount, len(agedKinds)+1, "one page of each kind, and one after the last key")

		time.Sleep(2 * time.Hour)
		require.NoError(t, sweeper.SweepKinds(t.Context()))
		require.Len(t, store.Keys(), 3001)
	})
}
