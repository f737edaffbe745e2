package pagestore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenumberIsDurableAndKeepsSnapshotViews(t *testing.T) {
	f := newFixture(t)
	viewTxid, err := f.createSnapshotView("pending")
	require.NoError(t, err)
	f.commitPages(1, 4, 8)
	renumbered, content := f.store.Position(), f.history[1]
	renumbered.Txid, renumbered.Time = renumbered.Txid+1e12, renumbered.Time+1
	otherContent := renumbered
	otherContent.Checksum.Lo++
	require.ErrorIs(t, f.store.Renumber(t.Context(), otherContent), ErrDamaged)

	require.NoError(t, f.store.Renumber(t.Context(), renumbered))
	f.losePower()
	require.NoError(t, f.openStore())
	require.Equal(t, renumbered, f.store.Position())
	require.Equal(t, content, f.files.readFile(databasePath))
	f.checkSnapshotView("pending", viewTxid)
}
