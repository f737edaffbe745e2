package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestLossOfTheSegmentsBeforeTheNewestSnapshotHoldsThePositionUntilThatIsRead(t *testing.T) {
	for _, isSnapshotCorrupt := range []bool{false, true} {
		t.Run(fmt.Sprint(isSnapshotCorrupt), func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d, generations := n.createHistory(4)
				segmentKey, snapshotKey := getSegmentKey(generations[2]), getSnapshotKey(generations[3])
				if n.damageKeys([]string{segmentKey}, memstore.DamageDelete); isSnapshotCorrupt {
					n.damageKeys([]string{snapshotKey}, memstore.DamageFlip)
				}
				log, heldTxid := n.logRequests(selectReadsOf(snapshotKey)), d.tenant.BackupTxid()
				require.NoError(t, d.tenant.HandleDamageReport(n.ctx, []string{segmentKey}))
				n.commitTransactions(d, 1)
				require.Equal(t, heldTxid, d.tenant.BackupTxid())

				close(log.unblocked)
				advanceClock(time.Minute)
				n.requireAdvancingPosition(d)
				_, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				n.requireAccurateStatus(d)
			})
		})
	}
}

func TestPositionWaitsForTheNewestSnapshotAfterAnAuditHasFoundTheSegmentsBeforeItMissing(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d, generations := n.createHistory(4)
		snapshotKey := getSnapshotKey(generations[3])
		n.damageKeys([]string{getSegmentKey(generations[2])}, memstore.DamageDelete)
		n.damageKeys([]string{snapshotKey}, memstore.DamageFlip)
		log := n.logRequests(selectReadsOf(snapshotKey))
		defer close(log.unblocked)
		advanceClock(time.Hour)
		n.commitTransactions(d, 1)
		var violation error
		if txid := d.getHead().position.Txid; d.tenant.BackupTxid() == txid {
			violation = fmt.Errorf("txid %d is published without an intact path", txid)
		}
		knownbug.ExpectFailure(t, "v5", "is published without an intact path", violation)
	})
}
