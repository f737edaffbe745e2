package agent

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestLoadUndoesTheHashesThatTheSpoolLacks(t *testing.T) {
	const pageCount = 1000
	directory, flushedSum := t.TempDir(), chain.Checksum{}
	hashes := pageHashes{
		table: mappedFile{path: filepath.Join(directory, pageHashesName)}, undoLog: mappedFile{path: filepath.Join(directory, undoLogName)},
		getFlushedSum: func() chain.Checksum { return flushedSum },
	}
	require.NoError(t, hashes.load(0, flushedSum))
	writePages := func(count uint32, version byte) {
		require.NoError(t, hashes.reserve(count))
		for page := count; page >= 1; page-- {
			hashes.set(page, chain.HashPage(page, []byte{version}))
		}
		hashes.truncate(count)
	}
	writePages(pageCount, 1)
	flushedSum = hashes.sum
	for version, count := range []uint32{pageCount, 10, 2 * pageCount} {
		writePages(count, byte(version+2))
	}
	require.NoError(t, hashes.close())

	require.NoError(t, hashes.load(pageCount, flushedSum))
	for page := uint32(1); page <= pageCount; page++ {
		require.Equal(t, chain.HashPage(page, []byte{1}), hashes.get(page))
	}
	writePages(pageCount, 5)
	flushedSum = hashes.sum
	require.NoError(t, hashes.reserve(pageCount))
	require.Zero(t, hashes.countUndoRecords())
	require.NoError(t, hashes.close())
}
