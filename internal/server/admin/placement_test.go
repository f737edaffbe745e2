package admin_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/admin"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestNewTenantsGoToThePlacedNodeOrStayIfItIsDown(t *testing.T) {
	for expectedOwner, stopsPlacedNode := range map[string]bool{"node-1": false, "node-0": true} {
		nodes := apitest.StartCluster(t, 2).Nodes
		database := nodes[0].CreateTenant("source").Fixture.ExportBytes(t)
		if stopsPlacedNode {
			nodes[1].Server.Close()
		}
		created, err := nodes[0].Admin.CreateTenant(t.Context(), "created", adminapi.CreateRequest{PageSize: 512})
		require.NoError(t, err)
		imported, err := nodes[0].Admin.ImportTenant(t.Context(), "imported", bytes.NewReader(database), int64(len(database)))
		require.NoError(t, err)
		fork, err := nodes[0].Admin.ForkTenant(t.Context(), "source", "fork", chain.Point{})
		require.NoError(t, err)
		assert.Equal(t, []string{expectedOwner, expectedOwner, expectedOwner}, []string{created.Owner, imported.Owner, fork.Owner})
		assert.Equal(t, 512, created.PageSize)
		assert.Empty(t, fork.Token)
		var exported bytes.Buffer
		require.NoError(t, apitest.GetError(nodes[0].Admin.ExportTenant(t.Context(), "imported", &exported)))
		assert.Equal(t, database, exported.Bytes())
	}
}

func TestTenantThatADrainingNodeRefusesGoesToAnotherNode(t *testing.T) {
	for _, isAsynchronous := range []bool{false, true} {
		nodes := apitest.StartCluster(t, 3).Nodes
		database := nodes[0].CreateTenant("source").Fixture.ExportBytes(t)
		nodes[2].Draining.Store(true)
		admin := client.New(nodes[0].Server.URL, apitest.AdminToken, client.Options{PollOperations: isAsynchronous})
		created, err := admin.CreateTenant(t.Context(), "created", adminapi.CreateRequest{})
		require.NoError(t, err)
		imported, err := admin.ImportTenant(t.Context(), "imported", bytes.NewReader(database), int64(len(database)))
		require.NoError(t, err)
		fork, err := admin.ForkTenant(t.Context(), "source", "fork", chain.Point{})
		require.NoError(t, err)
		assert.Equal(t, []string{"node-1", "node-1", "node-1"}, []string{created.Owner, imported.Owner, fork.Owner})
		var exported bytes.Buffer
		require.NoError(t, apitest.GetError(admin.ExportTenant(t.Context(), "imported", &exported)))
		assert.Equal(t, database, exported.Bytes())

		nodes[0].Draining.Store(true)
		nodes[1].Draining.Store(true)
		apitest.RequireCode(t, failure.Unavailable, apitest.GetError(admin.CreateTenant(t.Context(), "refused", adminapi.CreateRequest{})))
	}
}

func TestForkWhoseReplyIsLostIsNotRepeated(t *testing.T) {
	cluster := apitest.StartCluster(t, 3)
	cluster.Nodes[0].CreateTenant("shop")
	cluster.Nodes[2].SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path != peer.PathPrefix+string(admin.ForkMethod) {
			next.ServeHTTP(writer, request)
			return
		}
		next.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	})
	apitest.RequireCode(t, failure.OutcomeUnknown, apitest.GetError(cluster.Nodes[0].Admin.ForkTenant(t.Context(), "shop", "copy", chain.Point{})))
	assert.EqualValues(t, 1, cluster.JobCount.Load())
}
