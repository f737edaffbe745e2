package backup

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// requirePageReads reads txid on demand, which needs layers.
func (n *node) requirePageReads(d *database, txid chain.Txid) {
	n.t.Helper()
	state := d.getState(txid)
	pages, err := d.tenant.NewReader().OpenPages(n.ctx, state.position, restore.PageOptions{Cache: blockcache.New(64 << 20)})
	require.NoError(n.t, err)
	defer pages.Close()
	content := make([]byte, len(state.pages)*testPageSize)
	require.NoError(n.t, pages.ReadPages(n.ctx, 1, content))
	require.True(n.t, bytes.Equal(bytes.Join(state.pages, nil), content))
}

func (n *node) flipByte(key string, offset int64) {
	object, err := n.store.Get(n.ctx, key)
	require.NoError(n.t, err)
	object.Data[offset] ^= 1
	_, err = n.store.Put(n.ctx, key, object.Data, objectstore.PutOptions{IfMatch: object.ETag})
	require.NoError(n.t, err)
}

func (n *node) replaceFirstSegment(d *database, ref segment.Ref) {
	require.NoError(n.t, d.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
		m.Generations[0].Segments[0] = ref
		return nil
	}))
}

// writeLayerOfSmallBlocks returns a tenant whose first 60 txids are in a layer that its log lacks.
// Page 1 is hot, and has an image every 20 txids.
func (n *node) writeLayerOfSmallBlocks() (*database, *segmentstore.Layer) {
	d := n.createDatabase()
	for txid := 1; txid <= 60; txid++ {
		n.writesImages = txid%20 == 1
		n.commitResize(d, max(1, txid-57))
		advanceClock(time.Millisecond)
	}
	records, _ := d.ReadRecords(0, 60)
	options := segmentstore.UploadOptions{Level: compaction.TopLevel, BlockSize: 300, ObjectSize: 2000}
	refs, err := segmentstore.UploadLayers(n.ctx, n.store, d.id, records, options)
	require.NoError(n.t, err)
	advanceClock(7 * time.Minute)
	n.replaceFirstSegment(d, refs[0])
	n.writeSegments(d, 1, 2)
	opened, err := segmentstore.OpenLayer(n.ctx, n.store, refs[0])
	require.NoError(n.t, err)
	return d, opened
}

// requireAccurateTimes requires that exactly the commit times outside the lost ranges restore.
func (n *node) requireAccurateTimes(d *database) {
	for _, state := range d.getStates() {
		commitTime := state.position.Time
		isLost := slices.ContainsFunc(d.tenant.GetStatus().Lost, func(lost chain.Range) bool {
			return lost.FromTime <= commitTime && commitTime <= lost.ToTime
		})
		_, err := n.restorePoint(d, chain.AtTime(commitTime))
		require.Equal(n.t, isLost, err != nil, "txid %d: %v", state.position.Txid, err)
	}
}

func TestDamageToAnyBlockOfALayerLosesOnlyTheTxidsThatReadIt(t *testing.T) {
	var lostRanges [][2]chain.Txid
	for blockIndex, blockCount := 0, 1; blockIndex < blockCount; blockIndex++ {
		runNode(t, withoutVerification, func(t *testing.T, n *node) {
			d, opened := n.writeLayerOfSmallBlocks()
			blockCount = len(opened.Index.Blocks) + len(opened.Index.Table)
			key, offset := opened.LocateBlock(blockIndex)
			n.deleteCompactedPacks()
			n.flipByte(key, offset+50)
			report, err := d.tenant.Verify(n.ctx)
			require.NoError(t, err)
			require.Equal(t, key, report.Damaged[0].Key)
			n.requireAccurateStatus(d)
			n.requireAccurateTimes(d)
			n.requirePageReads(d, report.Lost[0].FromTxid-1)
			lostRanges = append(lostRanges, [2]chain.Txid{report.Lost[0].FromTxid, report.Lost[0].ToTxid})
		})
	}
	require.Contains(t, lostRanges, [2]chain.Txid{60, 61}, "a page that only the last txid writes")
	require.Contains(t, lostRanges, [2]chain.Txid{21, 40}, "a hot page until its next image")
	require.Contains(t, lostRanges, [2]chain.Txid{16, 29}, "a block of the table")
}

func TestLossOfAnyObjectOfALayerIsListed(t *testing.T) {
	for objectIndex, objectCount := 0, 1; objectIndex < objectCount; objectIndex++ {
		for _, damage := range []string{memstore.DamageDelete, memstore.DamageTruncate} {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d, opened := n.writeLayerOfSmallBlocks()
				objectCount = len(opened.Ref.Objects)
				n.deleteCompactedPacks()
				n.damageKeys([]string{opened.Ref.Objects[objectIndex].Key}, damage)
				report, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				require.NotEmpty(t, report.Lost)
				n.requireAccurateStatus(d)
			})
		}
	}
}

func TestRepairedLayerCanStillBeReadByPage(t *testing.T) {
	for name, damageLayer := range map[string]func(*node, segment.Ref){
		"from its own blocks": func(n *node, ref segment.Ref) {
			advanceClock(3 * time.Hour)
			n.flipByte(ref.Objects[0].Key, ref.StoredBytes()-20)
		},
		"from the inputs of its merge": func(n *node, ref segment.Ref) {
			n.damageKeys([]string{ref.Objects[0].Key}, memstore.DamageDelete)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.writeSegments(d, 8, 2)
				damageLayer(n, d.tenant.Manifest().Generations[0].Segments[0])
				report, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				require.False(t, report.OK)
				require.Empty(t, d.tenant.Manifest().Damaged)
				n.requireAccurateStatus(d)
				n.requirePageReads(d, 9)
			})
		})
	}
}

// writeLayerWithParity returns a tenant whose first 300 txids are in a merged layer that its log lacks.
func (n *node) writeLayerWithParity() (*database, *segmentstore.Layer) {
	d := n.createDatabase()
	n.commitTransactions(d, 300)
	records, _ := d.ReadRecords(0, 300)
	options := segmentstore.UploadOptions{Level: compaction.TopLevel, BlockSize: 40, ObjectSize: 20_000}
	refs, err := segmentstore.UploadLayers(n.ctx, n.store, d.id, records, options)
	require.NoError(n.t, err)
	input, err := segmentstore.OpenLayer(n.ctx, n.store, refs[0])
	require.NoError(n.t, err)
	merged, err := segmentstore.MergeLayers(n.ctx, n.store, d.id, []*segmentstore.Layer{input}, options)
	require.NoError(n.t, err)
	advanceClock(7 * time.Minute)
	n.replaceFirstSegment(d, merged)
	n.writeSegments(d, 1, 2)
	opened, err := segmentstore.OpenLayer(n.ctx, n.store, merged)
	require.NoError(n.t, err)
	return d, opened
}

func TestParityOfAMergedLayerRecoversTwoAdjacentBlocks(t *testing.T) {
	for name, scenario := range map[string]struct {
		// blockIndexes count from the first block of the table.
		blockIndexes []int
		isLost       bool
	}{
		"runs":                 {blockIndexes: []int{-6}},
		"table":                {blockIndexes: []int{5}},
		"adjacent":             {blockIndexes: []int{-1, 0}},
		"two of one class":     {blockIndexes: []int{-6, -4}, isLost: true},
		"the parity by itself": {},
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d, opened := n.writeLayerWithParity()
				n.deleteCompactedPacks()
				for _, blockIndex := range scenario.blockIndexes {
					key, offset := opened.LocateBlock(len(opened.Index.Blocks) + blockIndex)
					n.flipByte(key, offset+block.Overhead)
				}
				if last := opened.Ref.Objects[len(opened.Ref.Objects)-1]; scenario.blockIndexes == nil {
					n.flipByte(last.Key, last.Size-20)
				}
				report, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				require.False(t, report.OK)
				require.Equal(t, scenario.isLost, len(report.Lost) > 0)
				if !scenario.isLost {
					n.requireExactHistory(d)
					n.requirePageReads(d, 150)
				}
			})
		})
	}
}

func TestScrubFindsAPageSetThatLacksAPage(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 9)
		ref := d.tenant.Manifest().Generations[0].Segments[0]
		opened, err := segmentstore.OpenLayer(n.ctx, n.store, ref)
		require.NoError(t, err)
		object, err := n.store.Get(n.ctx, ref.Objects[0].Key)
		require.NoError(t, err)
		parsed, err := block.Parse(object.Data)
		require.NoError(t, err)
		runs, err := layer.DecodeRuns(parsed)
		require.NoError(t, err)
		runs[1].Page = runs[0].Page
		opened.Index.Blocks[0] = layer.DescribeRuns(parsed, runs)

		index, checksum := opened.Index.Encode(d.id)
		data := slices.Concat(object.Data[:ref.StoredBytes()-ref.Layer.IndexSize], index)
		ref.Objects = []chain.ObjectRef{chain.NewObjectRef(segment.NewKey(d.id, 1), data)}
		ref.Layer.IndexSize, ref.Layer.IndexChecksum = int64(len(index)), checksum
		_, err = n.store.Put(n.ctx, ref.Objects[0].Key, data, objectstore.PutOptions{})
		require.NoError(t, err)
		require.NoError(t, verify.CheckSegments(n.ctx, n.store, ref))

		findings, objects := verify.Findings{}, verify.ListObjectsOf(n.ctx, n.store, manifest.Generation{Segments: []segment.Ref{ref}})
		require.NoError(t, findings.ScrubObjects(n.ctx, n.store, objects, nil))
		require.ErrorContains(t, findings.GetFirstError(), "differs from the layer's index")
	})
}

func TestTenantReachesPageReadsByItselfAfterAnUpgrade(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		n.omitsHashes = true
		d := n.createDatabase()
		n.writeSegments(d, 18, 2)
		require.Len(t, d.tenant.Manifest().Generations, 1)
		require.NotContains(t, string(d.tenant.committer.Current().Data), "layer")

		n.commitTransactions(d, 1)
		n.omitsHashes = false
		d.setFormatUpgradePeriod(time.Hour)
		n.writeSegments(d, 30, 2)
		generations := d.tenant.Manifest().Generations
		require.Len(t, generations, 2)
		require.Equal(t, manifest.ReasonFormatUpgrade, generations[1].Reason)
		n.requirePageReads(d, d.getHead().position.Txid)
		n.requireExactHistory(d)
	})
}

func TestBacklogSegmentIsReplacedByLayers(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.failRequests(http.MethodPut, "/segments/")
		n.commitResize(d, 9000)
		advanceClock(time.Second)
		for _, pageCount := range []int{4, 9000, 4, 9000, 9001} {
			n.commitResize(d, pageCount)
		}
		advanceClock(time.Second)
		n.failRequests(http.MethodPut, "/manifest")
		advanceClock(time.Minute)
		pieces := n.writer.Tail(d.id).Pieces
		index := slices.IndexFunc(pieces, func(piece stream.Piece) bool { return piece.Segment != nil && !piece.Segment.IsLayer() })
		require.Positive(t, index)

		n.store.SetHook(nil)
		advanceClock(3 * time.Hour)
		require.True(t, compaction.HasOnlyLayers(d.tenant.Manifest().Generations[0]))
		require.NotContains(t, n.store.Keys(), pieces[index].Segment.Objects[0].Key)
		n.requireExactHistory(d)
	})
}

func TestRecordsWithAWrongHashAreStillCompactedAndRestore(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.commitTransactions(d, 3)
		d.mutex.Lock()
		d.records[2][0].Patches[0].HashDelta++
		d.mutex.Unlock()
		advanceClock(7 * time.Minute)
		require.EqualValues(t, 3, d.getReleasedTxid())
		require.False(t, d.tenant.Manifest().Generations[0].Segments[0].IsLayer())
		n.requireExactHistory(d)
	})
}

func TestSmallTenantKeepsFewLayersAndObjects(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d := n.createDatabase()
		for range 20 {
			n.writeSegments(d, 3, 1)
			advanceClock(day + 3*time.Hour)
			generations, err := d.tenant.ListGenerations(n.ctx)
			require.NoError(t, err)
			for _, generation := range generations {
				require.Less(t, len(generation.Segments), 8)
			}
			require.Less(t, len(n.listKeys("/segments/")), 8*len(generations))
		}
		n.requirePageReads(d, 30)
	})
}

func TestReplacedSegmentIsKeptUntilEachOfItsReplacementsIsRead(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		replacements := d.tenant.Manifest().Generations[0].Segments
		replaced, err := d.tenant.compactor.WriteMerge(n.ctx, 1, replacements)
		require.NoError(t, err)
		require.NoError(t, d.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
			compaction.AddReplacedSegments(m, []segment.Ref{replaced}, chain.Now())
			return nil
		}))
		n.damageKeys([]string{replacements[1].Objects[0].Key}, memstore.DamageDelete)
		advanceClock(3 * time.Hour)
		n.requireExactHistory(d)
	})
}
