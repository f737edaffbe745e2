package cluster_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestTenantWithoutAnOwnerIsReportedUntilItIsClaimed(t *testing.T) {
	f := startFixture(t, 4, fastFailover)
	owner, _, _ := f.destroyLatestPoint()
	f.waitUntil(func() error { return f.checkUnprotectedGauge(true) })
	_, err := f.admin.RemoveNode(t.Context(), owner.ID)
	require.NoError(t, err)

	var fleet adminapi.Fleet
	waitForWaitingTenants := func(expected ...string) {
		f.waitUntil(func() error {
			if fleet, err = f.admin.GetFleet(t.Context()); err == nil && !slices.Equal(fleet.ListWaitingTenants(), expected) {
				return fmt.Errorf("the waiting tenants are %q, expected %q", fleet.ListWaitingTenants(), expected)
			}
			return err
		})
	}
	waitForWaitingTenants("shop")
	require.Equal(t, []int{1, 1}, []int{fleet.TenantCount, fleet.UnprotectedCount})
	reporter := fleet.Nodes[slices.IndexFunc(fleet.Nodes, func(node adminapi.FleetNode) bool { return len(node.Health.WaitingTenants) > 0 })]
	public, err := client.Call[adminapi.Health](t.Context(), client.New(reporter.URL, "", client.Options{}), http.MethodGet, "/healthz", nil)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(public.Problems), "accept-loss "+owner.ID)
	require.NotContains(t, fmt.Sprint(public), "shop")

	_, err = f.admin.AcceptLoss(t.Context(), owner.ID, adminapi.AcceptLossRequest{Confirm: owner.ID})
	require.NoError(t, err)
	waitForWaitingTenants()
	require.Equal(t, 1, fleet.TenantCount)
}
