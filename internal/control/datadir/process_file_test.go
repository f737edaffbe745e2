package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/peer"
)

func TestFailedStartsKeepTheRegisteredProcessInTheLineage(t *testing.T) {
	settings := config.Config{DataDir: t.TempDir()}
	registered := startLineage(t, settings)
	registered.SaveProcessID("a process of another disk")
	for range 40 {
		failed := startLineage(t, settings)
		require.Contains(t, failed.lineage, registered.lineage[0])
		require.NotContains(t, failed.lineage, "a process of another disk")
		failed.SaveProcessID(registered.lineage[0])
	}
}

// startLineage returns the binding, with its lineage, of a process that starts on the disk of settings now.
func startLineage(t *testing.T, settings config.Config) *Binding {
	binding, err := LoadBinding(vfs.OS, settings)
	require.NoError(t, err)
	binding.ContinueLineage(peer.NewLocation(nil))
	return binding
}
