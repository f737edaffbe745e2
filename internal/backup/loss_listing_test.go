package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestListedLossStaysListedUntilTheRepairHasItsSnapshot(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		key := n.listKeys("/snapshots/")[0]
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		d.viewErr = failure.NewMissing(key)
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.Len(t, report.Lost, 1)
		require.Equal(t, chain.Txid(2), report.Lost[0].ToTxid)

		d.viewErr, n.keepsHook = nil, true
		n.failRequests(objectstore.MethodPut, "/snapshots/")
		// The second owner has no view, so it supersedes the repair's generation.
		for _, restart := range []func(){n.restartProcess, n.failOver} {
			restart()
			advanceClock(time.Minute)
			require.Equal(t, manifest.Repairing, d.tenant.Manifest().Protection())
			lost := d.tenant.Status().Lost
			require.Len(t, lost, 1)
			require.Equal(t, chain.Txid(2), lost[0].ToTxid)
		}

		n.store.SetHook(nil)
		report, err = d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.True(t, report.Protected)
		require.Equal(t, chain.Txid(1), report.Lost[0].ToTxid)
		n.requireExactRange(d, 2, 2)
	})
}
