package backup

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestHoldOfAForkWithALostBaseIsNotBelowAReportedPosition(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		root := n.createDatabase()
		n.writeSegments(root, 1, 2)
		n.failRequests(objectstore.MethodPut, "/snapshots/")
		fork := n.requireFork(root, 2)
		require.NoError(t, n.store.Delete(n.ctx, n.listKeys(root.id.KeyPrefix()+"segments/")...))
		n.failOver()
		n.store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
			if request.Method == objectstore.MethodPut && strings.Contains(request.Key, "/snapshots/") {
				return errUnavailable
			}
			if request.Method == objectstore.MethodPut && strings.HasPrefix(request.Key, fork.id.KeyPrefix()+"manifest") {
				contextutil.Sleep(ctx, 3*time.Second)
			}
			return apply()
		})

		var reportedTxid chain.Txid
		for commitCount := 0; fork.tenant.Manifest().Hold == nil; commitCount++ {
			require.Less(t, commitCount, 100, "the fork has not met the damage: %+v", fork.tenant.Manifest().Generations)
			n.commitTransactions(fork, 1)
			reportedTxid = fork.tenant.GetStatus().BackupTxid
		}
		// The next process or owner reports the hold's txid.
		require.Equal(t, reportedTxid, fork.tenant.Manifest().Hold.Txid)
	})
}
