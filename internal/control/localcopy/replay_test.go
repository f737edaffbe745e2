package localcopy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// A void record leads to the txid of the head, but to another state.
func TestReplayRefusesAnotherHistoryAtTheSameTxid(t *testing.T) {
	directory, position := t.TempDir(), chain.Position{Txid: 7, Time: 1, PageCount: 2, Checksum: chain.Checksum{Lo: 1}}
	require.NoError(t, pagestore.InstallSparse(vfs.OS, directory, 4096, position))
	pages, err := pagestore.Open(directory, pagestore.Options{})
	require.NoError(t, err)
	defer pages.Close()
	require.NoError(t, replay{}.advancePages(t.Context(), pages, position))
	position.Checksum.Lo++
	require.ErrorIs(t, replay{}.advancePages(t.Context(), pages, position), errStaleFiles)
}
