package replication

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/log/nodelog"
)

func TestSealLeavesOutAStaleAttachEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.commitEntries(1)
	c.commitTransaction(1)
	_, _, err := c.leader.Append(nodelog.AppendEntry(nil, &nodelog.Entry{Kind: nodelog.KindAttach, Tenant: c.acknowledged[0], OwnershipEpoch: 1}))
	require.NoError(t, err)
	c.commitEntries(1)
	c.nodes[0].recoverLog(false)
	c.requireSealWithoutLoss()
	require.Empty(t, c.readIndex().Losses)
	require.EqualValues(t, 1, c.readIndex().Tenants[c.acknowledged[0]].Head.Txid)
}

func TestInvalidCommitNeedsAnAcceptedLossAndIsQuarantined(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.commitEntries(1)
	c.commitTransaction(1)
	c.commitTransaction(3)
	c.commitEntries(1)
	c.waitForCopies("n1", "n2")
	owner := c.nodes[0]
	_, err := owner.service.Recover(t.Context(), c.id, false)
	require.ErrorIs(t, err, ErrNoQuorum)
	c.waitUntil("an assessment of the invalid entry", func() bool {
		report, err := owner.service.AssessLoss(t.Context(), c.id)
		return err == nil && !report.HasQuorum && strings.Contains(report.String(), "txid is 3, expected 2")
	})

	owner.recoverLog(true)
	c.requireSealWithoutLoss() // The entries of the other tenant are sealed.
	require.Len(t, c.readIndex().Losses, 1)
	require.EqualValues(t, 1, c.readIndex().Tenants[c.acknowledged[0]].Head.Txid)
	c.waitUntil("the quarantine", func() bool { return len(listQuarantinedLogs(t, c.nodes[1].service)) == 1 })
}
