package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestBackupTimeResolvesAfterAnOwnerWhoseClockWasAhead(t *testing.T) {
	f := startFixture(t, 1, nil)
	name := f.createTenants(1)[0]
	expected, closedTime := f.insertRow(name, 100), chain.Now().Add(time.Hour)
	require.NoError(t, f.Nodes[0].Stop())
	// A former owner leaves this manifest if its clock reads closedTime.
	f.changeManifest(name, func(next *manifest.Manifest) { next.Owner.ClosedTime = closedTime })
	require.NoError(t, f.Nodes[0].Restart(t.Context()))
	require.Equal(t, closedTime, chain.TimeOf(f.waitForStatus(name).BackupTime))

	for range 2 {
		receipt, err := f.admin.ResolvePoint(t.Context(), name, chain.AtTime(closedTime))
		require.NoError(t, err)
		require.Equal(t, expected.Txid, receipt.Txid, "a later commit does not change the answer")
		f.insertRow(name, 100)
		f.syncTenant(name)
	}
}
