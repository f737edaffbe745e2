package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestBackupTimeResolvesAfterAnOwnerWhoseClockWasAhead(t *testing.T) {
	f := startFixture(t, 1, nil)
	name := f.createTenants(1)[0]
	expected, closedTime := f.insertRow(name, 100), chain.Now().Add(time.Hour)
	beforeRestart := chain.Now()
	time.Sleep(2 * clock.Resolution)
	require.NoError(t, f.Nodes[0].Stop())
	// A former owner leaves this manifest if its clock reads closedTime.
	f.changeManifest(name, func(next *manifest.Manifest) { next.Owner.ClosedTime = closedTime })
	require.NoError(t, f.Nodes[0].Restart(t.Context()))
	require.Equal(t, closedTime, chain.TimeOf(f.waitForStatus(name).BackupTime))

	// Each of these commits precedes closedTime, but its commit time follows it. So no answer is given that one would change.
	later := expected
	for range 3 {
		_, err := f.admin.ResolvePoint(t.Context(), name, chain.AtTime(closedTime))
		require.Equal(t, failure.TimestampUncertain, failure.CodeOf(err), "%v", err)
		refusal := failure.From(err)
		require.Equal(t, []chain.Txid{expected.Txid, later.Txid}, []chain.Txid{*refusal.FromTxid, *refusal.ToTxid})
		receipt, err := f.admin.ResolvePoint(t.Context(), name, chain.AtTime(beforeRestart))
		require.NoError(t, err)
		require.Equal(t, expected.Txid, receipt.Txid, "a later commit does not change the answer")
		later = f.insertRow(name, 100)
	}
	receipt, err := f.admin.ResolvePoint(t.Context(), name, chain.AtTxid(later.Txid))
	require.NoError(t, err)
	require.Greater(t, chain.TimeOf(receipt.Timestamp), closedTime)
}
