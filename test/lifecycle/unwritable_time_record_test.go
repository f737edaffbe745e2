package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestUnwritableTimeRecordStopsNoOtherBackup(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.createNeighbor("neighbor", l.owner)
		l.commitRows(1)
		l.refuseUploads(timerecord.GetKey(l.id))
		l.pauseMachines(20 * time.Second)
		l.commitWithoutSync()
		time.Sleep(5 * time.Second)
		l.requireSuccess(l.admin.ExecuteSQL(l.ctx, "neighbor", "CREATE TABLE later(value)"))
		time.Sleep(2 * time.Minute)
		status, err := l.admin.GetStatusIncludingDeleted(l.ctx, "neighbor")
		require.NoError(l.t, err)
		var violation error
		if status.BackupTxid < status.CommitTxid {
			violation = fmt.Errorf("backup_txid is %d, expected %d", status.BackupTxid, status.CommitTxid)
		}
		knownbug.ExpectFailure(l.t, "n1508", "backup_txid is", violation)
		l.refuseUploads()
		l.requireSuccess(l.admin.SyncTenant(l.ctx, "neighbor"))
	})
}
