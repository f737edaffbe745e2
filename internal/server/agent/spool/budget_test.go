package spool

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func fillSpool(t *testing.T, s *Spool) {
	for txid := chain.Txid(1); !s.IsFull(); txid++ {
		addEntry(t, s, Commit, txid, 64<<10)
	}
}

func TestBacklogLeavesEachSpoolItsShare(t *testing.T) {
	budget := &Budget{LimitBytes: 4 << 20}
	refused, healthy := openSpool(t, t.TempDir(), budget), openSpool(t, t.TempDir(), budget)
	fillSpool(t, refused)
	addEntry(t, healthy, Commit, 1, 400<<10)
	require.False(t, healthy.IsFull())
	fillSpool(t, healthy)
	require.InDelta(t, budget.LimitBytes, budget.GetUsedBytes(), 128<<10)
}

// smallFS has only the spools of budget on a disk of sizeBytes.
type smallFS struct {
	vfs.FS
	budget    *Budget
	sizeBytes int64
}

func (f smallFS) ReadFreeBytes(string) (int64, error) {
	return f.sizeBytes - f.budget.GetUsedBytes(), nil
}

func TestSpoolLeavesFreeSpace(t *testing.T) {
	budget := &Budget{LimitBytes: 16 << 20}
	s := openSpool(t, t.TempDir(), budget)
	s.files = smallFS{vfs.OS, budget, 8 << 20}
	fillSpool(t, s)
	require.InDelta(t, 4<<20, budget.GetUsedBytes(), 128<<10)
}

const stagedEntryCount = 9

func openStagingSpool(t *testing.T, limitBytes int64) *Spool {
	s := openSpool(t, t.TempDir(), &Budget{LimitBytes: limitBytes})
	for range stagedEntryCount {
		s.Append(Entry{
			Header: Header{Kind: ScannedPages, State: State{Base: sourceapi.Base{Txid: 1}, IsStaging: true}},
			Pages:  []chain.PagePatch{{Page: 1, Data: append([]byte{1}, make([]byte, EntryBytes)...)}},
		})
		_, err := s.Flush()
		require.NoError(t, err)
	}
	return s
}

// countRetainedEntries returns the number of entries with pages once all are delivered, and published through txid.
func countRetainedEntries(t *testing.T, s *Spool, txid chain.Txid) int {
	_, err := s.Release(s.GetEnd(), txid)
	require.NoError(t, err)
	txids, _ := readTxids(t, s)
	return len(txids)
}

func TestStagedPagesStayUntilTheirResyncIsPublished(t *testing.T) {
	s := openStagingSpool(t, 64<<20)
	require.Equal(t, stagedEntryCount, countRetainedEntries(t, s, 1))
	addEntry(t, s, Resync, 2, idleSegmentBytes)
	s.Close()
	s = openSpool(t, s.directory, s.budget)
	require.Equal(t, stagedEntryCount+1, countRetainedEntries(t, s, 1))
	require.Zero(t, countRetainedEntries(t, s, 2))
}

func TestLargeResyncStaysInTheSpool(t *testing.T) {
	var err error
	if count := countRetainedEntries(t, openStagingSpool(t, 12<<20), 1); count < stagedEntryCount {
		err = fmt.Errorf("the spool retains %d entries", count)
	}
	knownbug.ExpectFailure(t, "w505", "retains 0 entries", err)
}
