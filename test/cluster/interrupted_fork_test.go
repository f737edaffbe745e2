package cluster_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (f *fixture) readStoreStats() emulator.Stats {
	stats, err := f.Emulator.ReadStats(f.t.Context())
	require.NoError(f.t, err)
	return stats
}

func TestInterruptedForkOfAPointNearItsExpiryGetsItsNameOnlyAfterItsPin(t *testing.T) {
	runInterruptedFork(t, "1h", func(f *fixture) {
		_, err := f.restore("copy")
		require.NotNil(t, err)
		require.Equal(t, failure.TenantNotFound, err.Code)
	})
}

func TestInterruptedForkIsServedOnlyAfterItsPin(t *testing.T) {
	runInterruptedFork(t, "720h", func(f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.admin.ExecuteSQL(ctx, "copy", "INSERT INTO items(payload) VALUES (1)")
		require.Error(t, err)
	})
}

// runInterruptedFork calls requireUnfinished while the pin fails, before and after a crash.
func runInterruptedFork(t *testing.T, retention string, requireUnfinished func(*fixture)) {
	f, ctx := startFixture(t, 1, nil), t.Context()
	f.createTenant("shop")
	_, err := f.admin.UpdateSettings(ctx, "shop", adminapi.TenantSettings{Retention: retention})
	require.NoError(t, err)
	state := f.insertRow("shop", 100)
	f.syncTenant("shop")
	refuseSnapshots := emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: "/snapshots/"}
	refusePin := emulator.Rule{Fault: emulator.FaultAbort, Method: "PUT", KeyContains: f.waitForStatus("shop").ID.KeyPrefix() + "manifest"}
	require.NoError(t, f.Emulator.SetFaults(ctx, 1, refuseSnapshots, refusePin))
	checkWhilePinFails := func() {
		previousCount := f.readStoreStats().Faults[emulator.FaultAbort]
		f.waitUntil(func() error {
			if faults := f.readStoreStats().Faults; faults[emulator.FaultUnavailable] == 0 || faults[emulator.FaultAbort] < previousCount+8 {
				return errors.New("the fork has not retried its snapshot and pin yet")
			}
			return nil
		})
		requireUnfinished(f)
	}

	result := make(chan error, 1)
	go func() {
		_, err := f.admin.ForkTenant(ctx, "shop", "copy", chain.AtTxid(state.Txid))
		result <- err
	}()
	checkWhilePinFails()
	require.NoError(t, f.Nodes[0].Kill())
	requireCode(t, failure.OutcomeUnknown, <-result)
	require.NoError(t, f.Nodes[0].Start())
	checkWhilePinFails()

	require.NoError(t, f.Emulator.SetFaults(ctx, 1, refuseSnapshots))
	require.NoError(t, devcluster.StartAll(ctx, f.Nodes))
	f.waitForStatus("copy")
	require.Equal(t, state, f.export("copy"))
	f.requireExactRestore("copy", state)
}
