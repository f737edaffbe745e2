package cluster_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// destroyLatestPoint leaves the owner of the tenant shop killed and erased. The store
// has the state intact, but not the pack at key, which held the next transaction.
func (f *fixture) destroyLatestPoint() (owner *devcluster.Process, intact exportedState, key string) {
	f.createTenant("shop")
	intact = f.insertRow("shop", 100)
	f.syncTenant("shop")
	latest := f.insertRow("shop", 100)
	f.syncTenant("shop")
	owner, _ = f.findOwner("shop")
	f.refuseUploads("streams/" + owner.ID + "/") // No failover can seal the stream before the damage.
	require.NoError(f.t, errors.Join(owner.Kill(), owner.EraseDisk()))
	objects := f.requireExactRestore("shop", latest).Objects
	key = objects[len(objects)-1].Key
	require.NoError(f.t, f.Emulator.Damage(f.t.Context(), emulator.Damage{Key: key, Action: emulator.DamageDelete}))
	f.refuseUploads(key) // The log replicas would write the pack again.
	return owner, intact, key
}

// requireListedLoss also follows the documented way to continue from the state intact.
func (f *fixture) requireListedLoss(intact exportedState, key string) {
	t, ctx := f.t, f.t.Context()
	f.waitUntil(func() error {
		if len(f.waitForStatus("shop").Lost) == 0 {
			return errors.New("no loss is listed")
		}
		return nil
	})
	for range 2 {
		report, err := f.admin.VerifyTenant(ctx, "shop")
		require.NoError(t, err)
		require.False(t, report.OK || report.Protected)
		require.Equal(t, key, report.Damaged[0].Key)
		require.Equal(t, []chain.Txid{intact.Txid + 1, intact.Txid + 1}, []chain.Txid{report.Lost[0].FromTxid, report.Lost[0].ToTxid})
	}
	_, err := f.admin.ExecuteSQL(ctx, "shop", "SELECT count(*) FROM items")
	require.ErrorContains(t, err, key)

	_, err = f.admin.DeleteTenant(ctx, "shop")
	require.NoError(t, err)
	_, err = f.admin.ForkTenant(ctx, "shop", "shop", chain.AtTxid(intact.Txid))
	require.NoError(t, err)
	require.Equal(t, intact, f.export("shop"))
	latest := f.insertRow("shop", 100)
	f.syncTenant("shop")
	f.requireExactRestore("shop", latest)
}

func TestOwnerWithoutFilesListsTheLossOfTheLatestPoint(t *testing.T) {
	f := startFixture(t, 3, nil)
	owner, intact, key := f.destroyLatestPoint()
	require.NoError(t, owner.Restart(t.Context()))
	f.requireListedLoss(intact, key)
}

func TestDamagedTenantOfALostMachineNeedsTheOperatorsConsent(t *testing.T) {
	f := startFixture(t, 4, fastFailover)
	owner, intact, key := f.destroyLatestPoint()
	requireWaiting := func() error {
		_, err := f.admin.GetStatus(t.Context(), "shop")
		if !failure.IsDamage(err) {
			return fmt.Errorf("the status does not name the damage: %w", err)
		}
		require.ErrorContains(t, err, "accept-loss "+owner.ID)
		return nil
	}
	f.waitUntil(func() error { return f.checkUnprotectedGauge(true) })
	for _, request := range []adminapi.AcceptLossRequest{{DryRun: true}, {Confirm: owner.ID}} {
		f.waitUntil(requireWaiting)
		result, err := f.admin.AcceptLoss(t.Context(), owner.ID, request)
		require.NoError(t, err)
		require.Len(t, result.DamagedTenants, 1)
		require.Contains(t, result.DamagedTenants[0].Message, key)
	}
	f.requireListedLoss(intact, key)
	_, err := f.admin.AcceptLoss(t.Context(), owner.ID, adminapi.AcceptLossRequest{DryRun: true})
	requireCode(t, failure.Conflict, err)
	f.waitUntil(func() error { return f.checkUnprotectedGauge(false) })
}

// checkUnprotectedGauge compares expected with whether any running node exports an unprotected tenant.
func (f *fixture) checkUnprotectedGauge(expected bool) error {
	isRaised := false
	for _, node := range f.Nodes {
		if !node.IsRunning() {
			continue
		}
		response, err := http.Get(node.URL + "/metrics")
		if err != nil {
			return err
		}
		exposition, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil {
			return err
		}
		isRaised = isRaised || strings.Contains(string(exposition), "\nbilberry_tenants_unprotected 1\n")
	}
	if isRaised != expected {
		return fmt.Errorf("an unprotected tenant is exported: %t, expected %t", isRaised, expected)
	}
	return nil
}
