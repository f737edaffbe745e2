package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func openBinding(t *testing.T, files vfs.FS, settings config.Config) *Binding {
	lock, err := Prepare(files, settings)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
	binding, err := LoadBinding(files, settings)
	require.NoError(t, err)
	return binding
}

func TestDelayedSaveLowersNoMarkAndForgetsNoPeer(t *testing.T) {
	settings := config.Config{NodeID: "node", DataDir: t.TempDir()}
	binding := openBinding(t, vfs.OS, settings)
	for mark, peerNode := range []string{"first", "second"} {
		position := StreamPosition{Number: 1, Epoch: 1, StoredMark: uint64(9 - mark)}
		require.NoError(t, binding.Save(State{NodeID: "node", Stream: position, PeerNodes: []string{peerNode}}))
	}
	state := openBinding(t, vfs.OS, settings).GetState()
	require.Equal(t, uint64(9), state.Stream.StoredMark)
	require.Equal(t, []string{"first", "second"}, state.PeerNodes)
}

func TestBindingRefusesAStoreWithoutItsStream(t *testing.T) {
	binding := openBinding(t, vfs.OS, config.Config{NodeID: "node", DataDir: t.TempDir()})
	require.NoError(t, binding.CheckStore(t.Context(), memstore.New(), cluster.Record{}))
	require.NoError(t, binding.Save(State{NodeID: "node", Stream: StreamPosition{Number: 1, Epoch: 1}}))
	require.ErrorIs(t, binding.CheckStore(t.Context(), memstore.New(), cluster.Record{}), ErrWrongStore)
}
