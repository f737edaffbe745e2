package restore

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
	"bilberry.dev/bilberry/internal/testsupport/mergedtest"
)

var damageActions = []string{memstore.DamageDelete, memstore.DamageTruncate, memstore.DamageFlip}

func TestDamageToAnyObjectGivesAnExactRestoreOrNamesTheObject(t *testing.T) {
	t.Parallel()
	for _, action := range damageActions {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			f, store := newMixedFixture(t)
			expectedTxids := map[chain.Point]chain.Txid{{}: mixedHead, chain.AtTxid(5): 5, chain.AtTxid(30): 30, chain.AtTxid(73): 73}
			for _, txid := range []chain.Txid{14, 65, 80} {
				expectedTxids[chain.AtTime(f.getPosition(txid).Time)] = f.findTxidAt(f.getPosition(txid).Time)
			}
			failureCount, bypassCount := 0, 0
			for _, key := range store.Keys() {
				intact, err := store.Get(t.Context(), key)
				require.NoError(t, err)
				require.NoError(t, store.Damage(key, action))
				for point, expectedTxid := range expectedTxids {
					result, err := f.restorePoint(f.openReader(), point, expectedTxid)
					if bypassCount += len(result.Damaged); err != nil {
						failureCount++
						require.True(t, failure.IsDamage(err), err)
						require.Equal(t, key, failure.From(err).Key, err)
						require.Regexp(t, `tenant "shop".*generation generation-.*txid.*`+key, err.Error())
						require.NotRegexp(t, `/manifest|/index`, key, "the object has a second copy")
					}
				}
				_, err = store.Put(t.Context(), key, intact.Data, objectstore.PutOptions{})
				require.NoError(t, err)
			}
			require.Positive(t, failureCount)
			require.Positive(t, bypassCount)
		})
	}
}

func TestDamagedSnapshotsFallBackToParentsUntilNoneIsLeft(t *testing.T) {
	t.Parallel()
	f, store := newMixedFixture(t)
	var deletedKeys []string
	for range 3 {
		result := f.requireExact(chain.Point{}, mixedHead)
		require.Len(t, result.Damaged, len(deletedKeys))
		deletedKeys = append(deletedKeys, result.Objects[0].Key)
		require.NoError(t, store.Delete(t.Context(), result.Objects[0].Key))
	}
	f.requireFailure(chain.Point{}, failure.ObjectMissing, deletedKeys[0])
}

func TestEitherSectionReplacesTheOther(t *testing.T) {
	t.Parallel()
	for _, isMergedDamaged := range []bool{true, false} {
		f, store := newMixedFixture(t)
		ref := f.manifest.Generations[1].Segments[1]
		object, err := store.Get(t.Context(), ref.Objects[0].Key)
		require.NoError(t, err)
		if isMergedDamaged {
			object.Data = object.Data[:ref.History.Size+ref.History.DirectorySize+1]
		} else {
			object.Data[100] ^= 1
		}
		_, err = store.Put(t.Context(), ref.Objects[0].Key, object.Data, objectstore.PutOptions{})
		require.NoError(t, err)

		if result := f.requireExact(chain.AtTxid(57), 57); isMergedDamaged {
			require.Equal(t, ref.Objects[0].Key, result.Damaged[0].Key)
		} else {
			f.requireFailure(chain.AtTxid(54), failure.ObjectCorrupt, ref.Objects[0].Key)
		}
	}
}

func newSmallFixture(t *testing.T) (*fixture, *memstore.Store) {
	store := memstore.New()
	f := newFixture(t, store, historytest.New(5, 512, 10))
	f.addSnapshot()
	f.Commit(14, 1)
	f.CommitRandom(19)
	return f, store
}

func TestOmittedGrowthPageFailsTheDatabaseChecksum(t *testing.T) {
	t.Parallel()
	f, store := newSmallFixture(t)
	f.addSegment(1, false)
	records := f.ListRecords(0, 1)
	records[0].Patches = slices.Delete(slices.Clone(records[0].Patches), 2, 3)
	var err error
	f.manifest.Generations[0].Segments[0], err = segmentstore.Upload(t.Context(), store, f.manifest.Tenant, parallel.FromSlice(records), segmentstore.UploadOptions{})
	require.NoError(t, err)
	f.saveManifest()
	require.Contains(t, f.requireFailure(chain.Point{}, failure.ObjectCorrupt, getManifestKey(f.manifest.Tenant)), ErrChecksumMismatch.Error())
}

func TestLostLastPackIsNotTheEndOfTheLog(t *testing.T) {
	t.Parallel()
	for _, isIndexed := range []bool{true, false} {
		f, store := newSmallFixture(t)
		f.shipPack(0, 10)
		key := f.shipPack(10, 20)
		if isIndexed {
			f.saveIndex()
		} else {
			f.putPack(pack.NewBody(), f.GetHead().Time)
		}
		require.NoError(t, store.Delete(t.Context(), key))
		f.requireFailure(chain.Point{}, failure.ObjectMissing, key)
		f.requireFailure(chain.AtTime(f.getPosition(10).Time), failure.ObjectMissing, key)
		f.requireExactTxids(10, 10)
	}
}

func TestUnprovenTornPackIsReported(t *testing.T) {
	t.Parallel()
	f, store := newSmallFixture(t)
	f.shipPack(0, 10)
	key := f.shipPack(10, 20)
	require.NoError(t, store.Damage(key, memstore.DamageTruncate))
	require.Contains(t, f.requireExact(chain.Point{}, 10).Warnings[0], key)
	f.requireFailure(chain.AtTxid(11), failure.NotBackedUp, key)
}

func TestLostRangeGivesItsRecordedErrorAndNoTimestampCrossesIt(t *testing.T) {
	t.Parallel()
	f, _ := newSmallFixture(t)
	f.addSegment(5, false)
	f.manifest.Lost = []manifest.LostRange{{Range: chain.Range{FromTxid: 6, ToTxid: 14}, Key: "lost-pack", Code: failure.ObjectCorrupt}}
	f.startGeneration(15)
	f.addSnapshot()
	f.addSegment(20, false)
	for _, point := range []chain.Point{chain.AtTxid(6), chain.AtTxid(14), chain.AtTime(f.getPosition(5).Time), chain.AtTime(f.getPosition(15).Time - 1)} {
		f.requireFailure(point, failure.ObjectCorrupt, "lost-pack")
	}
	f.requireExactTxids(5, 5)
	f.requireExactTxids(15, 20)
}

func TestCompactionAndCollectionAtAnyRequestKeepTheRestoreExact(t *testing.T) {
	t.Parallel()
	for trigger, hasTriggered := int64(1), true; hasTriggered; trigger++ {
		f, store := newSmallFixture(t)
		garbage := []string{f.shipPack(0, 5), f.addSegment(5, false).Objects[0].Key, f.shipPack(5, 12), f.shipPack(12, 20)}
		f.saveIndex()
		reader := f.openReader()
		var requestCount atomic.Int64
		store.SetHook(func(_ context.Context, _ memstore.Request, apply func() error) error {
			if requestCount.Add(1) == trigger {
				f.manifest.Generations[0].Segments = nil
				f.addSegment(20, false)
				if err := store.Delete(t.Context(), garbage...); err != nil {
					return err
				}
			}
			return apply()
		})
		result, err := f.restorePoint(reader, chain.Point{}, 20)
		require.NoError(t, err)
		require.Empty(t, result.Damaged)
		hasTriggered = requestCount.Load() >= trigger
	}
}

func TestStaleReaderFollowsATenantThatItsStreamForgot(t *testing.T) {
	t.Parallel()
	f, _ := newSmallFixture(t)
	f.shipPack(0, 20)
	reader := f.openReader()
	f.addSegment(20, false)
	delete(f.index.Tenants, f.manifest.Tenant)
	f.saveIndex()
	f.changeOwner(20)
	_, err := f.restorePoint(reader, chain.Point{}, 20)
	require.NoError(t, err)
}

func TestReadRecordsResumesAfterItsPackIsCollected(t *testing.T) {
	t.Parallel()
	f, store := newSmallFixture(t)
	f.shipPack(0, 10)
	key := f.shipPack(10, 20)
	reader := f.openReader()
	_, _, err := reader.Head(t.Context())
	require.NoError(t, err)
	f.addSegment(20, false)
	require.NoError(t, store.Delete(t.Context(), key))
	actual, err := historytest.CollectRecords(reader.ReadRecords(t.Context(), 0, 20))
	require.NoError(t, err)
	require.Equal(t, f.ListRecords(0, 20), actual)
}

func TestOutageIsNotDamage(t *testing.T) {
	t.Parallel()
	f, store := newMixedFixture(t)
	store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if strings.Contains(request.Key, "/snapshots/") {
			return failure.Errorf(failure.Unavailable, "injected timeout")
		}
		return apply()
	})
	f.requireFailure(chain.Point{}, failure.Unavailable, "")
}

func TestWrongMergedSectionWithValidChecksumsFallsBackToHistory(t *testing.T) {
	t.Parallel()
	f, store := newMixedFixture(t)
	records := f.ListRecords(15, 55)
	records[0].Patches, records[39].Patches = records[0].Patches[1:], records[39].Patches[1:]
	ref := &f.manifest.Generations[1].Segments[1]
	*ref = mergedtest.AddSection(t, store, f.manifest.Tenant, f.uploadSegment(15, 55, false), parallel.FromSlice(records), 512)
	f.saveManifest()
	result := f.requireExact(chain.AtTxid(55), 55)
	require.Len(t, result.Damaged, 1)
	require.Equal(t, ref.Objects[0].Key, result.Damaged[0].Key)
	require.Contains(t, result.Warnings[1], "without merged sections")
}

func TestStaleReaderNamesTheDamagedManifestInsteadOfACollectedObject(t *testing.T) {
	t.Parallel()
	f, store := newSmallFixture(t)
	mergedKey := f.addSegment(10, false).Objects[0].Key
	reader := f.openReader()
	f.manifest.Generations[0].Segments = nil
	f.addSegment(20, false)
	require.NoError(t, store.Delete(t.Context(), mergedKey))
	for _, key := range register.CopyKeys(catalog.ManifestKey(f.manifest.Tenant)) {
		require.NoError(t, store.Damage(key, memstore.DamageFlip))
	}
	_, err := f.restorePoint(reader, chain.AtTxid(10), 10)
	require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err))
	require.Contains(t, failure.From(err).Key, "/manifest.")
	require.ErrorContains(t, err, mergedKey)
}
