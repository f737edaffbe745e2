package lifecycle_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestStalledSnapshotCallsLeaveASlotForOtherTenants(t *testing.T) {
	options := newSingleNodeOptions(0)
	options.Settings.BackgroundWorkers = 2
	runWithOptions(t, options, func(f *fixture) {
		f.createTenant(1)
		stalled := f.createTenantsWithTable(2)
		f.refuseUploads(stalled[0].ID.KeyPrefix()+"snapshots/", stalled[1].ID.KeyPrefix()+"snapshots/")
		var calls sync.WaitGroup
		callErrors := make([]error, len(stalled))
		for index, tenant := range stalled {
			calls.Go(func() { _, callErrors[index] = f.admin.SnapshotTenant(f.ctx, tenant.Name) })
		}
		time.Sleep(5 * time.Second)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(1)))
		time.Sleep(30 * time.Second)
		isPending := f.readManifest().CurrentGeneration().IsPending()
		f.refuseUploads()
		calls.Wait()
		require.False(f.t, isPending)
		require.Equal(f.t, []error{nil, nil}, callErrors)
	})
}

func TestYieldedUploadRestartsWhileOtherUploadsWait(t *testing.T) {
	runWithOptions(t, newSingleNodeOptions(0), func(f *fixture) {
		f.createTenant(1)
		tenants := f.createTenantsWithTable(9)
		slowUpload := emulator.Rule{Fault: emulator.FaultSlowStream, Method: "PUT", KeyContains: "/segments/", DelayMilliseconds: 4000}
		refusal := emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: tenants[0].ID.KeyPrefix() + "segments/"}
		keepSlotsBusy := func(roundCount int) {
			for range roundCount {
				for _, tenant := range tenants[1:] {
					require.NoError(f.t, f.replaceRow(tenant.Name, 5<<20))
				}
				time.Sleep(3 * time.Second)
			}
		}
		require.NoError(f.t, f.Store.SetFaults(1, refusal, slowUpload))
		keepSlotsBusy(1)
		require.NoError(f.t, f.replaceRow(tenants[0].Name, 6<<20))
		keepSlotsBusy(4)
		require.NoError(f.t, f.Store.SetFaults(1, slowUpload))
		keepSlotsBusy(6)
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		f.requireSuccess(f.admin.SyncTenant(ctx, tenants[0].Name))
	})
}
