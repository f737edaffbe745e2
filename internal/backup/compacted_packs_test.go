package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// loseNewSegment compacts transactions from more packs than one batch of reads has, and deletes their segment.
func (n *node) loseNewSegment(d *database) (key string) {
	other := n.createDatabase()
	for range 100 {
		n.commitTransactions(other, 1)
		advanceClock(2 * time.Second)
	}
	for range 5 {
		n.commitTransactions(d, 1)
		advanceClock(time.Second)
	}
	require.NoError(n.t, other.tenant.CompactTail(n.ctx))
	require.NoError(n.t, d.tenant.CompactTail(n.ctx))
	advanceClock(10 * time.Second)
	require.Equal(n.t, d.getHead().position.Txid, d.getReleasedTxid())
	key = d.tenant.Manifest().CurrentGeneration().Segments[0].Objects[0].Key
	require.NoError(n.t, n.store.Damage(key, memstore.DamageDelete))
	return key
}

func TestLostSegmentIsRewrittenFromItsCompactedPacks(t *testing.T) {
	interruptions := map[string]func(*node){"none": func(*node) {}, "restart": (*node).restartProcess, "failover": (*node).failOver}
	for interruptionName, interrupt := range interruptions {
		t.Run(interruptionName, func(t *testing.T) {
			runNode(t, Options{}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.loseNewSegment(d)
				interrupt(n)

				report, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				require.False(t, report.OK)
				require.Empty(t, report.Lost)
				advanceClock(3 * time.Hour)
				require.Less(t, len(n.listKeys("streams/"+n.streamID.String()+"/packs/")), 10)
				n.requireExactHistory(d)
			})
		})
	}
}

func TestCompactedPacksOutlastTheGracePeriodWhileDamageIsPending(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		key := n.loseNewSegment(d)
		n.failRequests(objectstore.MethodPut, "/segments/")
		d.tenant.ReportRestoreDamage(failure.NewMissing(key))
		advanceClock(3 * time.Hour)

		n.store.SetHook(nil)
		advanceClock(5 * time.Minute)
		require.Empty(t, d.tenant.GetStatus().Lost)
		require.Less(t, len(n.listKeys("/packs/")), 10)
		n.requireExactHistory(d)
	})
}

// deleteCompactedPacks deletes the packs that no tail needs, as their collection does after GCGrace.
func (n *node) deleteCompactedPacks() {
	index := n.writer.Index()
	for runIndex := range index.Runs {
		index.Runs[runIndex].ReleasedAt = 0
	}
	for id := range index.FindUnreferenced() {
		require.NoError(n.t, n.store.Delete(n.ctx, id.Key(n.streamID)))
	}
}
