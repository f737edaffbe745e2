package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestRestoreCountsACompactedBulkCommit(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		request := newRestoreRequest(f.waitForStatus().CommitTxid, "")
		request.DryRun = true
		f.commit("INSERT INTO items SELECT randomblob(1e6) FROM generate_series(1, 20)")
		bulkTxid := f.waitForStatus().CommitTxid
		for attempt := 0; attempt < 120 && f.readManifest().Compacted.Txid < bulkTxid; attempt++ {
			time.Sleep(time.Minute)
		}
		require.Equal(f.t, bulkTxid, f.readManifest().Compacted.Txid)

		preview, err := f.admin.RequestRestore(f.ctx, name, request)
		require.NoError(f.t, err)
		var violation error
		if preview.DiscardedCommitCount == nil {
			violation = fmt.Errorf("discarded_commit_count is null: %s", preview.UnknownCountReason)
		} else {
			require.EqualValues(f.t, 1, *preview.DiscardedCommitCount)
		}
		knownbug.ExpectFailure(f.t, "a707", "discarded_commit_count is null", violation)
	})
}
