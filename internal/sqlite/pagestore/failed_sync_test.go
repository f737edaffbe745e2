package pagestore

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

// A new process does not know that the page cache holds data which a failed fsync did not store.
func TestCheckpointThatOpenReportsAfterAFailedFsyncIsDurable(t *testing.T) {
	forEachFaultIndex(t, func(f *fixture, faultIndex int) bool {
		snapshots := map[string]chain.Txid{}
		stopFault := f.injectFault(faultIndex, syscall.EIO)
		_ = runSteps(f.listWorkloadSteps(snapshots)...)
		wasInjected := stopFault()
		f.restartStore()
		reportedTxid := f.store.CheckpointedTxid()
		f.losePower()
		require.GreaterOrEqual(t, f.checkRecovery(snapshots), reportedTxid)
		return wasInjected
	})
}
