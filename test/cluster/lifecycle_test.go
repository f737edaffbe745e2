package cluster_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestInPlaceRestoreCanBeUndone(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.createTenant("shop")
	before := f.insertRow("shop", 100_000)
	f.execute("shop", "DROP TABLE items")
	dropped := f.export("shop")

	result, err := f.admin.RestoreTenant(t.Context(), "shop", chain.AtTxid(before.Txid))
	require.NoError(t, err)
	require.Equal(t, dropped.Txid, result.UndoTxid)
	restored := f.export("shop")
	require.Equal(t, before.hash, restored.hash)
	changed := f.insertRow("shop", 100)

	_, err = f.admin.RestoreTenant(t.Context(), "shop", chain.AtTxid(result.UndoTxid))
	require.NoError(t, err)
	undone := f.export("shop")
	require.Equal(t, dropped.hash, undone.hash)
	f.syncTenant("shop")
	for _, state := range []exportedState{before, dropped, restored, changed, undone} {
		f.requireExactRestore("shop", state)
	}
}

func TestDeletedTenantIsRestorableAndItsNameReusable(t *testing.T) {
	f := startFixture(t, 3, nil)
	ctx := t.Context()
	for range 4 { // Each round's tenant has another owner.
		f.createTenant("shop")
		state := f.insertRow("shop", 1000)
		_, err := f.admin.DeleteTenant(ctx, "shop")
		require.NoError(t, err)
		_, err = f.admin.ExecuteSQL(ctx, "shop", "SELECT 1")
		requireCode(t, failure.TenantNotFound, err)
		f.requireExactRestore("shop", state)

		_, err = f.admin.RestoreTenant(ctx, "shop", chain.Point{})
		require.NoError(t, err)
		for _, node := range f.Nodes {
			f.useNode(node)
			require.Equal(t, state.hash, f.export("shop").hash)
		}
		_, err = f.admin.DeleteTenant(ctx, "shop")
		require.NoError(t, err)
	}
}

func TestConcurrentCreatesOfOneNameHaveOneWinner(t *testing.T) {
	f := startFixture(t, 3, nil)
	var group sync.WaitGroup
	var createdCount atomic.Int32
	for index := range 9 {
		group.Go(func() {
			if _, err := f.newClient(f.Nodes[index%3]).CreateTenant(t.Context(), "shop", adminapi.CreateRequest{}); err == nil {
				createdCount.Add(1)
			} else {
				assert.Equal(t, failure.TenantExists, failure.CodeOf(err), err)
			}
		})
	}
	group.Wait()
	require.Equal(t, int32(1), createdCount.Load())
}

func TestForksOfForksSurviveTheExpiryOfTheirSources(t *testing.T) {
	f := startFixture(t, 3, map[string]string{"retention": "10s", "gc_grace": "1s"})
	ctx := t.Context()
	f.createTenant("fork-0")
	// The forks cannot upload snapshots, so they depend on their parent links and pins.
	require.NoError(t, f.Emulator.SetFaults(ctx, 1, emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: "/snapshots/"}))
	state := f.insertRow("fork-0", 10_000)
	for depth := range 2 {
		source, name := fmt.Sprint("fork-", depth), fmt.Sprint("fork-", depth+1)
		f.insertRow(source, 100)
		_, err := f.admin.ForkTenant(ctx, source, name, chain.AtTxid(state.Txid))
		require.NoError(t, err)
		require.Equal(t, state, f.export(name))
		state = f.insertRow(name, 10_000)
		_, err = f.admin.DeleteTenant(ctx, source)
		require.NoError(t, err)
	}
	f.syncTenant("fork-2")
	f.requireExactRestore("fork-2", state)

	require.NoError(t, f.Emulator.ClearFaults(ctx))
	for _, source := range []string{"fork-0", "fork-1"} {
		f.waitUntil(func() error {
			if _, err := f.admin.GetStatusIncludingDeleted(ctx, source); failure.CodeOf(err) != failure.TenantNotFound {
				return fmt.Errorf("%s has not expired", source)
			}
			return nil
		})
	}
	f.requireExactRestore("fork-2", state)
}

func TestIdleTenantReopensAtItsLastCommit(t *testing.T) {
	f := startFixture(t, 1, map[string]string{"idle_timeout": "1ms", "compaction_interval": "200ms"})
	load := f.startLoad(f.createTenants(3))
	for range 100 {
		load.waitForWrites()
	}
	load.finish()
}

func TestForkRefusesATimestampBeforeItsCreation(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.createTenant("shop")
	fork, err := f.admin.ForkTenant(t.Context(), "shop", "copy", chain.Point{})
	require.NoError(t, err)
	createdAt := chain.TimeOf(fork.CreatedAt)
	_, err = f.admin.ResolvePoint(t.Context(), "copy", chain.AtTime(createdAt-1))
	requireCode(t, failure.PointExpired, err)
	_, restoreErr := f.restore("copy", "--timestamp", (createdAt - 1).String())
	requireCode(t, failure.PointExpired, restoreErr)

	require.Equal(t, fork.CreatedAt, fork.Restorable[0].FromTime)
	output, restoreErr := f.restore("copy", "--timestamp", createdAt.String())
	require.Nil(t, restoreErr)
	require.Equal(t, f.export("shop").hash, output.hash)
}

func TestOwnerTokenCannotTakeTheNameOfADeletedTenant(t *testing.T) {
	f := startFixture(t, 3, nil)
	ctx := t.Context()
	f.createTenant("mine")
	f.createTenant("theirs")
	deletedState := f.insertRow("theirs", 100)
	deleted, err := f.admin.DeleteTenant(ctx, "theirs")
	require.NoError(t, err)
	token, err := f.admin.CreateToken(ctx, "mine", adminapi.TokenRequest{Access: adminapi.AccessOwner})
	require.NoError(t, err)
	_, err = client.New(f.Nodes[0].URL, token.Token, client.Options{}).ForkTenant(ctx, "mine", "theirs", chain.Point{})
	requireCode(t, failure.TenantExists, err)

	_, err = f.admin.ForkTenant(ctx, "mine", "theirs", chain.Point{})
	require.NoError(t, err)
	f.requireExactRestore("theirs", f.export("mine"))
	f.requireExactRestore("id:"+deleted.ID.String(), deletedState)
}
