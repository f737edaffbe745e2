package spool

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
)

func openSpool(t *testing.T, directory string, budget *Budget) *Spool {
	s, err := Open(vfs.OS, directory, budget)
	require.NoError(t, err)
	if _, isPresent := s.GetState(); !isPresent {
		require.NoError(t, s.Reset(State{}))
	}
	return s
}

func addEntry(t *testing.T, s *Spool, kind Kind, txid chain.Txid, patchBytes int) {
	s.Append(Entry{
		Header: Header{Kind: kind, State: State{Base: sourceapi.Base{Txid: txid}}},
		Pages:  []chain.PagePatch{{Page: 1, Data: bytes.Repeat([]byte{byte(txid)}, patchBytes)}},
	})
	_, err := s.Flush()
	require.NoError(t, err)
}

// readTxids returns the txid of each entry that has pages.
func readTxids(t *testing.T, s *Spool) (txids []chain.Txid, end Position) {
	for {
		entries, err := s.Read(end)
		require.NoError(t, err)
		if len(entries) == 0 {
			return txids, end
		}
		for _, entry := range entries {
			if end = entry.End; entry.Kind != StateOnly {
				require.EqualValues(t, entry.State.Base.Txid, entry.Pages[0].Data[0])
				txids = append(txids, entry.State.Base.Txid)
			}
		}
	}
}

// Header is stored as it is laid out, with types of other packages. A change needs a new segmentFormat.Version.
func TestHeaderLayoutIsFixed(t *testing.T) { require.Equal(t, 153, headerSize) }

func TestSegmentsStayUntilDeliveredAndPublished(t *testing.T) {
	budget := &Budget{LimitBytes: 8 << 20}
	s, idle := openSpool(t, t.TempDir(), budget), openSpool(t, t.TempDir(), budget)
	for txid := range chain.Txid(10) {
		addEntry(t, s, Commit, txid+1, EntryBytes)
	}
	require.True(t, s.IsFull())
	require.False(t, idle.IsFull())
	_, end := readTxids(t, s)
	for _, step := range []struct {
		delivered Position
		published chain.Txid
		expected  []chain.Txid
	}{
		{Position{}, 10, []chain.Txid{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}},
		{end, 3, []chain.Txid{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}},
		{end, 9, []chain.Txid{9, 10}},
		{end, 10, nil},
	} {
		_, err := s.Release(step.delivered, step.published)
		require.NoError(t, err)
		txids, _ := readTxids(t, s)
		require.Equal(t, step.expected, txids)
		require.Equal(t, step.expected == nil, s.IsPublished())
	}
	s.Close()
	idle.Close()
	require.Zero(t, budget.GetUsedBytes())
	state, _ := openSpool(t, s.directory, budget).GetState()
	require.EqualValues(t, 10, state.Base.Txid)
}

func TestPartsAreInvisibleWithoutTheirCommit(t *testing.T) {
	s := openSpool(t, t.TempDir(), &Budget{})
	addEntry(t, s, Part, 7, 100)
	txids, _ := readTxids(t, s)
	require.Empty(t, txids)
	require.NoError(t, s.DiscardParts())
	addEntry(t, s, Part, 1, 10)
	addEntry(t, s, Commit, 1, 10)
	txids, _ = readTxids(t, s)
	require.Equal(t, []chain.Txid{1, 1}, txids)
}

func TestEveryTornEndLeavesWholeTransactions(t *testing.T) {
	s := openSpool(t, t.TempDir(), &Budget{})
	addEntry(t, s, Commit, 1, 5)
	_, firstEnd := readTxids(t, s)
	addEntry(t, s, Part, 2, 5)
	addEntry(t, s, Commit, 2, 5)
	content, err := os.ReadFile(s.getPath(1))
	require.NoError(t, err)
	for length := range len(content) {
		require.NoError(t, os.WriteFile(s.getPath(1), content[:length], 0o600))
		reopened := openSpool(t, s.directory, &Budget{})
		addEntry(t, reopened, Commit, 9, 1)
		expected := []chain.Txid{9}
		if int64(length) >= firstEnd.Offset {
			expected = []chain.Txid{1, 9}
		}
		txids, _ := readTxids(t, openSpool(t, s.directory, &Budget{}))
		require.Equal(t, expected, txids, "length %d", length)
	}
}

func TestDamageBeforeTheEndIsReported(t *testing.T) {
	s := openSpool(t, t.TempDir(), &Budget{})
	addEntry(t, s, Commit, 1, 5)
	content, err := os.ReadFile(s.getPath(1))
	require.NoError(t, err)
	content[len(content)-1]++
	require.NoError(t, os.WriteFile(s.getPath(1), content, 0o600))
	entries, err := s.Read(Position{})
	require.NoError(t, err)
	_, err = s.Read(entries[len(entries)-1].End)
	require.ErrorIs(t, err, ErrDamaged)
}

// fullFS refuses every write that would enlarge a file while isFull is set.
type fullFS struct {
	vfs.FS
	isFull bool
}

type fullFile struct {
	vfs.File
	files *fullFS
}

func (f *fullFS) OpenFile(path string, flag int) (vfs.File, error) {
	if f.isFull && flag&os.O_CREATE != 0 {
		return nil, syscall.ENOSPC
	}
	file, err := f.FS.OpenFile(path, flag)
	return fullFile{file, f}, err
}

func (f fullFile) WriteAt(data []byte, offset int64) (int, error) {
	if size, err := f.Size(); err != nil || f.files.isFull && offset+int64(len(data)) > size {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func TestPublishedEntriesAreReleasedOnAFullDisk(t *testing.T) {
	for _, hasUnwrittenEntry := range []bool{false, true} {
		files, directory, budget := &fullFS{FS: vfs.OS}, t.TempDir(), &Budget{}
		s, err := Open(files, directory, budget)
		require.NoError(t, err)
		require.NoError(t, s.Reset(State{}))
		for txid := range chain.Txid(6) {
			addEntry(t, s, Commit, txid+1, EntryBytes)
		}
		_, end := readTxids(t, s)
		var expected []chain.Txid
		if files.isFull = true; hasUnwrittenEntry {
			expected = append(expected, 7)
			s.Append(Entry{Header: Header{Kind: Commit, State: State{Base: sourceapi.Base{Txid: 7}}}, Pages: []chain.PagePatch{{Page: 1, Data: []byte{7}}}})
			_, err = s.Flush()
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
		end, err = s.Release(end, 6)
		require.NoError(t, err)
		require.Equal(t, !hasUnwrittenEntry, s.IsPublished())
		require.Less(t, budget.GetUsedBytes(), int64(idleSegmentBytes))
		info, err := os.Stat(s.getPath(end.Segment))
		require.NoError(t, err)
		require.Equal(t, budget.GetUsedBytes(), info.Size())
		entries, err := s.Read(Position{})
		require.NoError(t, err)
		require.EqualValues(t, 6, entries[0].State.Base.Txid)

		files.isFull = false
		_, err = s.Flush()
		require.NoError(t, err)
		actual, _ := readTxids(t, openSpool(t, directory, &Budget{}))
		require.Equal(t, expected, actual)
	}
}
