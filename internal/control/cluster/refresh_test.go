package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRefreshNodeReplacesACachedRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		returned, entry := fleet.addNode(t, ""), fleet.addNode(t, "")
		entry.updateMember(returned.nodeID, func(known *Member) { known.Record.Removed = true })
		records, err := entry.ListRecords(t.Context())
		require.NoError(t, err)
		require.NotContains(t, records, returned.Self())

		entry.RefreshNode(t.Context(), returned.nodeID)
		records, err = entry.ListRecords(t.Context())
		require.NoError(t, err)
		require.Contains(t, records, returned.Self())
	})
}
