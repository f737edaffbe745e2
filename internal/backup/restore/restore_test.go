package restore

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

const mixedHead = 90

// newMixedFixture returns a tenant with an archive, a chunk list, a merged section, equal
// bases, a base inside a pack piece, a pending snapshot, a former owner and a bulk piece.
func newMixedFixture(t *testing.T) (*fixture, *memstore.Store) {
	store := memstore.New()
	f := newFixture(t, store, historytest.New(1, 512, 40))
	f.CommitRandom(15)
	f.commitMergeable()
	f.CommitRandom(mixedHead - 55)

	f.chunkSize = 2048
	require.NotNil(t, f.addSnapshot().ChunkList)
	f.chunkSize = 16384
	f.addSegment(10, true)
	f.startGeneration(10)
	f.startGeneration(10)
	f.addSnapshot()
	f.archiveOldestGeneration()
	f.addSegment(15, true)
	require.True(t, f.addSegment(55, true).HasMerged())
	f.shipPack(55, 65)
	f.addSegment(60, true)
	f.shipPack(65, 70)
	f.saveIndex()
	f.changeOwner(70)
	f.shipBulk(71)
	f.shipPack(71, 80)
	f.startGeneration(75)
	f.addSnapshot()
	f.shipPack(80, mixedHead)
	f.startGeneration(85)
	f.saveIndex()
	return f, store
}

func TestEveryTxidRestoresExactlyWithGetsAlone(t *testing.T) {
	t.Parallel()
	f, store := newMixedFixture(t)
	store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		assert.Contains(t, []string{"GET", "HEAD"}, request.Method)
		return apply()
	})
	f.requireExactTxids(0, mixedHead)
	require.Empty(t, f.requireExact(chain.Point{}, mixedHead).Warnings)
}

func TestShrinkAndRegrowIsExactAtEveryPageSize(t *testing.T) {
	t.Parallel()
	for pageSize := 512; pageSize <= 65536; pageSize *= 2 {
		t.Run(fmt.Sprint(pageSize), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, memstore.New(), historytest.New(2, pageSize, 12))
			f.chunkSize = 3 * pageSize
			f.addSnapshot()
			for replayCost := 0; replayCost < 1<<20; replayCost += 8 * (pageSize + 256) {
				f.Commit(2, 1)
				f.Commit(14, 2)
				f.Commit(5, 1, 4)
			}
			mergedEnd := f.GetHead().Txid
			require.True(t, f.addSegment(mergedEnd, true).HasMerged())
			f.Commit(13, 3)
			f.shipPack(mergedEnd, mergedEnd+1)
			f.requireExactTxids(0, 3)
			f.requireExactTxids(mergedEnd-2, mergedEnd+1)
		})
	}
}

func TestBulkTransactionsBetweenSmallOnesAreExact(t *testing.T) {
	t.Parallel()
	store := memstore.New()
	f := newFixture(t, store, historytest.New(3, 4096, 300))
	f.chunkSize = 1 << 20
	f.addSnapshot()
	f.Commit(300, 1, 257)
	f.CommitRewrite(2300)
	f.Commit(2300, 1, 256, 257, 2300)
	f.Commit(700, 2, 700)
	ref := f.addSegment(4, true)
	f.requireExactTxids(1, 4)

	var slot sync.Mutex // One slot deadlocks a restore that nests units of work.
	throttle := func(context.Context, int) (func(), error) { slot.Lock(); return slot.Unlock, nil }
	_, err := f.openReader().Verify(t.Context(), chain.AtTxid(4), Options{Concurrency: 1, Throttle: throttle})
	require.NoError(t, err)

	require.NoError(t, store.Damage(ref.Objects[0].Key, memstore.DamageFlip))
	require.Contains(t, f.requireFailure(chain.AtTxid(3), failure.ObjectCorrupt, ref.Objects[0].Key), "txids 2 to 2")
	f.requireExactTxids(1, 1)
}

func TestForkOfAForkRestoresThroughItsSourcesAndThenAlone(t *testing.T) {
	t.Parallel()
	source, store := newMixedFixture(t)
	fork := source.forkTenant(68)
	fork.CommitRandom(6)
	fork.shipPack(68, 74)
	secondFork := fork.forkTenant(72)
	secondFork.CommitRandom(3)
	secondFork.shipPack(72, 75)
	source.manifest.Horizon.Txid = 80
	source.saveManifest()
	fork.requireExactTxids(68, 74)
	secondFork.requireExactTxids(72, 75)
	secondFork.requireFailure(chain.AtTxid(71), failure.PointExpired, "")

	staleReader := secondFork.openReader()
	secondFork.addSnapshot()
	for _, key := range store.Keys() {
		if !strings.Contains(key, secondFork.manifest.Tenant.String()) {
			require.NoError(t, store.Delete(t.Context(), key))
		}
	}
	result, err := secondFork.restorePoint(staleReader, chain.Point{}, 75)
	require.NoError(t, err)
	require.Empty(t, result.Damaged)
}

func TestDryRunListsTheObjectsOfTheRestore(t *testing.T) {
	t.Parallel()
	f, _ := newMixedFixture(t)
	planned, err := f.openReader().ToFile(t.Context(), chain.AtTxid(73), f.output, Options{DryRun: true})
	require.NoError(t, err)
	f.requireNoFile()
	require.Equal(t, f.requireExact(chain.AtTxid(73), 73), planned)
}

func TestHundredsOfPackPiecesTakeFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New()
		f := newFixture(t, store, historytest.New(4, 512, 4))
		f.addSnapshot()
		for txid := range chain.Txid(300) {
			f.Commit(4, 1)
			f.shipPack(txid, txid+1)
		}
		f.saveIndex()
		reader := f.openReader()
		_, _, err := reader.Head(t.Context())
		require.NoError(t, err)
		store.SetHook(func(_ context.Context, _ memstore.Request, apply func() error) error {
			time.Sleep(30 * time.Millisecond)
			return apply()
		})
		start := time.Now()
		_, err = f.restorePoint(reader, chain.Point{}, 300)
		require.NoError(t, err)
		require.Equal(t, 30*time.Millisecond, time.Since(start), "simulated time")
	})
}

func TestCancellationLeavesNoFileAndKeepsAnExistingOne(t *testing.T) {
	t.Parallel()
	f, store := newMixedFixture(t)
	require.NoError(t, os.WriteFile(f.output, []byte("existing"), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if strings.Contains(request.Key, "/segments/") {
			defer cancel()
		}
		return apply()
	})
	_, err := f.openReader().ToFile(ctx, chain.AtTxid(60), f.output, Options{})
	require.ErrorIs(t, err, context.Canceled)
	content, err := os.ReadFile(f.output)
	require.NoError(t, err)
	require.Equal(t, "existing", string(content))
	require.NoError(t, os.Remove(f.output))
	f.requireNoFile()
}

func TestReadRecordsCrossesArchivesSegmentsAndOwners(t *testing.T) {
	t.Parallel()
	f, _ := newMixedFixture(t)
	for _, bounds := range [][2]chain.Txid{{0, mixedHead}, {7, 73}, {62, 63}, {9, 9}} {
		actual, err := historytest.CollectRecords(f.openReader().ReadRecords(t.Context(), bounds[0], bounds[1]))
		require.NoError(t, err)
		require.Equal(t, f.ListRecords(bounds[0], bounds[1]), actual)
	}
	_, err := historytest.CollectRecords(f.openReader().ReadRecords(t.Context(), 80, mixedHead+1))
	require.Equal(t, failure.NotBackedUp, failure.CodeOf(err))
}

func TestTimestampResolvesToTheLastCommitOnlyOnceItIsProven(t *testing.T) {
	t.Parallel()
	f, _ := newMixedFixture(t)
	first, head := f.getPosition(0).Time, f.GetHead().Time
	for commitTime := first; commitTime < head; commitTime = commitTime.Add(time.Millisecond) {
		for _, limit := range []chain.Time{commitTime, commitTime.Add(time.Millisecond - 1)} {
			actual, err := f.openReader().Resolve(t.Context(), chain.AtTime(limit))
			require.NoError(t, err)
			require.Equal(t, f.getPosition(f.findTxidAt(limit)), actual)
		}
	}
	f.requireFailure(chain.AtTime(first-1), failure.PointExpired, "")
	f.requireFailure(chain.AtTime(head), failure.NotBackedUp, f.getNextPackKey())
	f.requireFailure(chain.AtTxid(mixedHead+1), failure.NotBackedUp, f.getNextPackKey())

	f.putPack(pack.NewBody(), head+5)
	f.requireExact(chain.AtTime(head+5), mixedHead)
	f.requireFailure(chain.AtTime(head+6), failure.NotBackedUp, f.getNextPackKey())
}

func TestHorizonExpiresPointsUnlessPinnedOrIgnored(t *testing.T) {
	t.Parallel()
	f, _ := newMixedFixture(t)
	horizon := f.getPosition(30).Time + 1
	f.manifest.Horizon = manifest.Horizon{Time: horizon, Txid: 30}
	f.manifest.Pins = []manifest.Pin{{Txid: 20}}
	f.saveManifest()
	f.requireFailure(chain.AtTxid(29), failure.PointExpired, "")
	f.requireFailure(chain.AtTime(horizon-1), failure.PointExpired, "")
	f.requireExact(chain.AtTime(horizon), f.findTxidAt(horizon))
	f.requireExactTxids(30, 30)
	f.requireExactTxids(20, 20)
	_, err := f.openReader().Verify(t.Context(), chain.AtTxid(29), Options{IgnoreRetention: true})
	require.NoError(t, err)
}
