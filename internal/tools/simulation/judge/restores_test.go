package judge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

func TestOnlyATimeAfterALostBackupTxidNeedsNoListing(t *testing.T) {
	for _, test := range []struct {
		lastLostTxid chain.Txid
		offset       time.Duration
		isExcused    bool
	}{{2, time.Second, true}, {2, -time.Second, false}, {1, time.Second, false}} {
		b := newBuilder()
		b.addAcceptedLoss()
		listing := b.addStatus(history.Status, firstID, 2)
		listing.Status.BackupTime, listing.Status.Lost = listing.Start, []adminapi.Range{{FromTxid: 1, ToTxid: test.lastLostTxid}}
		point := chain.AtTime(chain.TimeOf(listing.Start.Add(test.offset)))
		b.addFailure(history.RestoreTime, point, failure.ObjectMissing, packKey, listing)
		assert.Equal(t, test.isExcused, len(New(b.History).FindViolations()) == 0, "%+v", test)
	}
}

func TestTimeAfterALaterWriteIsNotExcusedByALostBackupTxid(t *testing.T) {
	b := newBuilder()
	b.addAcceptedLoss()
	listing := b.addStatus(history.Status, firstID, 2)
	listing.Status.BackupTime, listing.Status.Lost = listing.Start, []adminapi.Range{{FromTxid: 1, ToTxid: 2}}
	b.addState(history.Write, 3, "2,3,6,")
	b.addFailure(history.RestoreTime, chain.AtTime(chain.TimeOf(b.advance())), failure.ObjectMissing, packKey, listing)
	if violations := New(b.History).FindViolations(); assert.Len(t, violations, 1) {
		assert.Equal(t, "intact_point_failed", violations[0].Kind)
	}
}

func TestRollbackOfAManifestDoesNotExcuseAnErrorThatNamesAnIntactIndex(t *testing.T) {
	b := newBuilder()
	b.addDamage(firstID.KeyPrefix()+"manifest.0", history.BothRecordCopies)
	b.Damages[0].IsRollback = true
	b.addFailedTxid(failure.ObjectMissing, "streams/node-1/1/index.0", nil, nil)
	assert.NotEmpty(t, New(b.History).FindViolations())
}
