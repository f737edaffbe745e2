package lifecycle_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// deleteDuringNextAudit deletes tenantName between the admission of the next audited call and its task.
func (f *fixture) deleteDuringNextAudit(tenantName string) {
	var hasRun atomic.Bool
	f.fileHook.Store(new(fileHook(func(_ *cluster.Machine, call memfs.Call) error {
		if call.Operation == memfs.Create && strings.HasSuffix(call.Path, "/audit.log") && hasRun.CompareAndSwap(false, true) {
			_, err := f.admin.DeleteTenant(f.ctx, tenantName)
			return err
		}
		return nil
	})))
}

func TestOwnerTokenDoesNotUndoADeletionThatOvertakesItsCall(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		owner, _ := f.createOwnerClient()
		f.requireSuccess(owner.ForkTenant(f.ctx, name, "copy", chain.Point{}))

		f.deleteDuringNextAudit("copy")
		_, resetErr := owner.ResetFork(f.ctx, "copy", chain.Point{})
		f.deleteDuringNextAudit(name)
		_, restoreErr := owner.RestoreTenant(f.ctx, name, chain.AtTxid(1))

		for tenantName, err := range map[string]error{"copy": resetErr, name: restoreErr} {
			status, statusErr := f.admin.GetStatusIncludingDeleted(f.ctx, tenantName)
			require.NoError(f.t, statusErr)
			require.NotNil(f.t, status.DeletedAt, tenantName)
			f.requireCode(failure.TenantNotFound, err)
		}
	})
}
