package admin_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/admin"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// unloadedTenant has become dormant during a call.
type unloadedTenant struct{ admin.Tenant }

func (unloadedTenant) GetStatus(context.Context) (adminapi.TenantStatus, error) {
	return adminapi.TenantStatus{}, failure.Errorf(failure.NotOwner, "the tenant is dormant")
}

// formerNameHolder is a deleted tenant whose name was reused.
type formerNameHolder struct{ gateway.Tenant }

func (formerNameHolder) AdmitRequest(context.Context) error {
	return failure.Errorf(failure.NotOwner, "the name refers to another tenant")
}

// localIDRouter routes every id to tenant.
type localIDRouter struct {
	gateway.Router
	tenant gateway.Tenant
}

func (r localIDRouter) RouteByID(context.Context, chain.TenantID) (gateway.Route, error) {
	return gateway.Route{Local: r.tenant}, nil
}

func TestStatusAfterAChangeByIDDoesNotNeedTheName(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	tenant, entry := node.CreateTenant("shop"), node.Handler.Gateway
	entry.Router, entry.RouteTimeout = localIDRouter{entry.Router, formerNameHolder{tenant}}, 50*time.Millisecond

	reference := "id:" + tenant.ID().String()
	status, err := admin.GetStatusAfterChange(node.Handler.Admin, t.Context(), reference, unloadedTenant{tenant})
	require.NoError(t, err)
	require.Equal(t, tenant.ID(), status.ID)
}
