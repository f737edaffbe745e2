package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

func TestListedLossStaysListedUntilTheRepairHasItsSnapshot(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		key := n.listKeys("/snapshots/")[0]
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		d.viewErr = failure.NewMissing(key)
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.Len(t, report.Lost, 1)
		require.Equal(t, chain.Txid(2), report.Lost[0].ToTxid)

		d.viewErr, n.keepsHook = nil, true
		n.failRequests(objectstore.MethodPut, "/snapshots/")
		// The second owner has no view, so it supersedes the repair's generation.
		for _, restart := range []func(){n.restartProcess, n.failOver} {
			restart()
			advanceClock(time.Minute)
			require.Equal(t, manifest.Repairing, d.tenant.Manifest().Protection())
			lost := d.tenant.GetStatus().Lost
			require.Len(t, lost, 1)
			require.Equal(t, chain.Txid(2), lost[0].ToTxid)
		}

		n.store.SetHook(nil)
		report, err = d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.True(t, report.Protected)
		require.Equal(t, chain.Txid(1), report.Lost[0].ToTxid)
		n.requireExactRange(d, 2, 2)
	})
}

func TestLostRangeOfTheLastCommitCoversTheTimesAfterIt(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		d.viewErr = failure.NewMissing(n.deleteSnapshot(d.tenant.Manifest().Generations[0]))
		_, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		limit := chain.Now()
		advanceClock(time.Minute)
		n.commitTransactions(n.createDatabase(), 1) // Its pack closes the time of d too.

		_, err = n.restorePoint(d, chain.AtTime(limit))
		require.True(t, failure.IsDamage(err), "%v", err)
		require.GreaterOrEqual(t, d.tenant.GetStatus().Lost[0].ToTime, limit)
	})
}

func TestRepairedForkListsNoPointThroughItsDamagedSource(t *testing.T) {
	runWithoutVerification(t, day, time.Hour, func(t *testing.T, n *node) {
		root := n.createDatabase()
		n.writeSegments(root, 1, 2)
		fork := n.requireFork(root, 2)
		n.writeSegments(fork, 1, 2)
		require.NoError(t, n.store.Delete(n.ctx, n.listKeys(root.id.KeyPrefix()+"segments/")...))
		// The snapshot of the base stays pending after the repair.
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if strings.HasPrefix(request.Key, root.id.KeyPrefix()) && !fork.tenant.Manifest().IsShared() {
				return errUnavailable
			}
			return apply()
		})
		fork.tenant.RequestVerification()
		advanceClock(time.Minute)
		require.True(t, fork.tenant.Manifest().IsBaseUnderRepair())

		status := fork.tenant.GetStatus()
		require.True(t, status.Protected)
		require.Len(t, status.Restorable, 1)
		n.requireExactRange(fork, status.Restorable[0].FromTxid, 4)
	})
}

func TestLostOmitsTheTxidsBetweenTwoDamagedBlocksOfALayer(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d, opened := n.writeLayerOfSmallBlocks()
		n.deleteCompactedPacks()
		for _, tableIndex := range []int{0, len(opened.Index.Table) - 1} {
			key, offset := opened.LocateBlock(len(opened.Index.Blocks) + tableIndex)
			n.flipByte(key, offset+50)
		}
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.NotEmpty(t, report.Lost)
		n.requireAccurateStatus(d)
		n.requireAccurateTimes(d)
	})
}

func TestLostOmitsTheTxidsAtWhichADamagedPageIsTruncatedOrReplaced(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d, opened := n.writeLayerOfSmallBlocks()
		for _, pageCount := range []int{2, 2, 4, 4} {
			n.commitResize(d, pageCount)
			advanceClock(time.Second)
		}
		n.writeSegments(d, 2, 2)
		n.deleteCompactedPacks()
		key, offset := opened.LocateBlock(len(opened.Index.Blocks) - 1) // It holds page 3, which txid 60 adds.
		n.flipByte(key, offset+50)
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		n.requireAccurateStatus(d)
		n.requireAccurateTimes(d)
		require.Len(t, report.Lost, 1)
		require.Equal(t, [2]chain.Txid{60, 62}, [2]chain.Txid{report.Lost[0].FromTxid, report.Lost[0].ToTxid})
		n.requirePageReads(d, 66)
	})
}

// writeLayersOfVaryingSize returns a tenant that shrinks and grows at random, and its first layer, which its log lacks.
func (n *node) writeLayersOfVaryingSize() (*database, *segmentstore.Layer) {
	const transactionCount = 12
	d := n.createDatabase()
	commitLayer := func() {
		for range transactionCount {
			n.writesImages = n.random.IntN(6) == 0
			n.commitResize(d, 2+n.random.IntN(4))
			advanceClock(time.Millisecond)
		}
	}
	commitLayer()
	records, _ := d.ReadRecords(0, transactionCount)
	options := segmentstore.UploadOptions{Level: compaction.TopLevel, BlockSize: 1000}
	refs, err := segmentstore.UploadLayers(n.ctx, n.store, d.id, records, options)
	require.NoError(n.t, err)
	advanceClock(7 * time.Minute)
	n.replaceFirstSegment(d, refs[0])
	for range 2 {
		commitLayer()
		advanceClock(7 * time.Minute)
	}
	opened, err := segmentstore.OpenLayer(n.ctx, n.store, refs[0])
	require.NoError(n.t, err)
	return d, opened
}

func TestLostIsExactAfterDamageToTwoBlocksOfAShrinkingDatabase(t *testing.T) {
	for _, seed := range []uint64{0, 1, 25, 26} { // The last two have a block whose last page is replaced within its layer.
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { checkLossOfEachBlock(t, seed) })
	}
}

func checkLossOfEachBlock(t *testing.T, seed uint64) {
	for blockIndex, blockCount := 0, 1; blockIndex < blockCount; blockIndex++ {
		runNode(t, withoutVerification, func(t *testing.T, n *node) {
			n.random = rand.New(rand.NewPCG(seed, 0))
			d, opened := n.writeLayersOfVaryingSize()
			blockCount = len(opened.Index.Blocks) + len(opened.Index.Table)
			n.deleteCompactedPacks()
			for _, damagedIndex := range []int{blockIndex, (blockIndex + blockCount/2) % blockCount} {
				key, offset := opened.LocateBlock(damagedIndex)
				n.flipByte(key, offset+50)
				_, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				n.requireAccurateStatus(d)
				n.requireAccurateTimes(d)
			}
		})
	}
}
