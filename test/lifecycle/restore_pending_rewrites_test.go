package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// revertAfter reverts a mistake after a write that repeats its value, and after changeOwner.
func (f *fixture) revertAfter(changeOwner func()) error {
	f.commitBadUpdate()
	f.commit("UPDATE accounts SET plan = 'free' WHERE id = 8")
	changeOwner()
	f.waitForStatus()
	f.requireSuccess(f.admin.RevertCommits(f.ctx, name, skippingRevert))
	if plans := f.countPlans(name); plans != "free:1,later:1,paid:2998" {
		return fmt.Errorf("the revert has overwritten the write: the plans are %s", plans)
	}
	return nil
}

func TestWriteThatTookNoTxidOutlastsMoves(t *testing.T) {
	runScenario(t, func(f *fixture) {
		require.NoError(t, f.revertAfter(func() {
			f.moveTenant(f.Machines[1])
			f.moveTenant(f.Machines[2])
		}))
	})
}

func TestWriteThatTookNoTxidOutlastsARestart(t *testing.T) {
	runScenario(t, func(f *fixture) {
		require.NoError(t, f.revertAfter(func() {
			require.True(t, f.owner.Stop(time.Minute))
			f.waitUntilReady(f.owner)
		}))
	})
}

func TestWriteThatTookNoTxidOutlastsACrash(t *testing.T) {
	runScenario(t, func(f *fixture) {
		knownbug.ExpectFailure(t, "v91", "overwritten the write: the plans are later:1,paid:2999", f.revertAfter(func() {
			f.killNode(f.owner)()
			f.waitUntilReady(f.owner)
		}))
	})
}
