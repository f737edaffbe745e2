package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestRestartDuringADeletionKeepsTheClosedTime(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(time.Minute)
		closedTime := chain.TimeOf(f.waitForStatus().BackupTime)
		f.refuseUploads(f.id.KeyPrefix() + "manifest")
		wait := startCall(func() (any, error) { return f.admin.DeleteTenant(f.ctx, name) })
		time.Sleep(2 * time.Minute) // The index drops the detached tenant.
		bringBack := f.takeDown(f.owner)
		f.refuseUploads()
		bringBack()
		_ = wait() // The outcome is unknown.
		f.waitUntil(func() error {
			_, err := f.admin.GetStatusIncludingDeleted(f.ctx, name)
			return err
		})
		owner := f.readManifest().Owner
		require.Equal(f.t, f.owner.ID, owner.Stream.Node)
		require.GreaterOrEqual(f.t, owner.ClosedTime, closedTime)
	})
}
