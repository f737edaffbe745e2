package pagestore

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
)

// listDifferences returns the pages that both content and the latest state have, with different images.
func (f *fixture) listDifferences(content []byte) iter.Seq[uint32] {
	var pages []uint32
	latest := f.history[len(f.history)-1]
	for offset := 0; offset < min(len(content), len(latest)); offset += f.pageSize {
		if !bytes.Equal(content[offset:][:f.pageSize], latest[offset:][:f.pageSize]) {
			pages = append(pages, uint32(offset/f.pageSize+1))
		}
	}
	return slices.Values(pages)
}

func (f *fixture) prepareReplacement(content []byte, candidates iter.Seq[uint32]) *Replacement {
	view := f.store.BeginRead()
	defer view.Close()
	replacement, err := view.PrepareReplacement(context.Background(), newMemoryBase(content, f.pageSize), candidates)
	require.NoError(f.t, err)
	return replacement
}

func commitReplacement(t *testing.T, replacement *Replacement) (chain.Position, error) {
	defer replacement.Close()
	_, err := replacement.Begin(t.Context())
	require.NoError(t, err)
	return replacement.Commit(t.Context())
}

func TestReplacementTakesTxidWithoutChangesAndRejectsOtherPageSize(t *testing.T) {
	f := newFixture(t)
	f.disableAutomaticCheckpoints() // One that finished first would leave none to interrupt.
	after, err := commitReplacement(t, f.prepareReplacement(f.history[0], nil))
	require.NoError(t, err)
	require.Equal(t,
		chain.Position{Txid: 1, Time: 10, PageCount: 8,
			Checksum: computeChecksum(f.history[0], f.pageSize)}, after)
	require.Empty(t, f.log.records[0].Patches)
	f.history = append(f.history, f.history[0])
	f.interruptCheckpoint()
	f.restartStore()

	_, err = f.store.BeginRead().PrepareReplacement(t.Context(), newMemoryBase(make([]byte, 4096), 4096), nil)
	require.ErrorContains(t, err, "page size 4096, expected 1024")
}

func TestReplacementReadsOnlyCandidatesAndCommitsOnlyTheTargetChecksum(t *testing.T) {
	f := newFixture(t)
	f.commitPages(2, 4, 7)
	target := newMemoryBase(f.history[0], f.pageSize)
	replacement, err := f.store.BeginRead().PrepareReplacement(t.Context(), target, slices.Values([]uint32{4, 2, 99}))
	require.NoError(t, err)
	require.EqualValues(t, 3, target.readPageCount.Load())
	_, err = commitReplacement(t, replacement)
	require.ErrorContains(t, err, "expected "+target.position.Checksum.String())
	f.commitPages(1, 1, 7)
	f.checkCurrentState()
}

func TestTruncationOnAFullDiskWaitsForTheSnapshotView(t *testing.T) {
	f := newFixture(t, func(f *fixture) { f.initialPageCount = 4096 })
	f.disableAutomaticCheckpoints()
	f.store.options.Disk, f.store.options.Owner = resource.NewPool(resource.Disk, 1<<20), "tenant"
	_, err := f.createSnapshotView("undo")
	require.NoError(t, err)
	f.history = append(f.history, f.history[0][:8*f.pageSize])
	_, err = commitReplacement(t, f.prepareReplacement(f.history[1], nil))
	require.NoError(t, err)

	require.ErrorIs(t, f.store.Checkpoint(t.Context()), resource.ErrExhausted)
	f.commitPages(8, 9, 9)
	f.checkSnapshotView("undo", 0)
	require.NoError(t, f.store.RemoveSnapshotView("undo"))
	f.runCheckpoint()
	require.Equal(t, f.history[2], f.files.readFile(databasePath))
}
