// Package clients_test runs the libSQL drivers against a cluster of separate processes.
package clients_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// endpoint is an empty tenant as seen through one node.
type endpoint struct {
	url, writeToken, otherWriteToken, readToken string
}

// runThroughEachRoute runs test on one tenant through its owner, and on another through a proxying node.
func runThroughEachRoute(t *testing.T, test func(*testing.T, endpoint)) {
	cluster := clustertest.Start(t, devcluster.Options{})
	for name, throughOwner := range map[string]bool{"owner": true, "non-owner": false} {
		t.Run(name, func(t *testing.T) {
			test(t, createEndpoint(t, cluster, name, throughOwner))
		})
	}
}

// createEndpoint creates the tenant name.
func createEndpoint(t *testing.T, cluster *devcluster.Cluster, name string, throughOwner bool) endpoint {
	admin := client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{})
	status, err := admin.CreateTenant(t.Context(), name, adminapi.CreateRequest{})
	require.NoError(t, err)
	createToken := func(access adminapi.Access) string {
		token, err := admin.CreateToken(t.Context(), name, adminapi.TokenRequest{Access: access})
		require.NoError(t, err)
		return token.Token
	}
	target := endpoint{writeToken: createToken(adminapi.AccessReadWrite), readToken: createToken(adminapi.AccessReadOnly)}
	target.otherWriteToken = createToken(adminapi.AccessReadWrite)
	for _, node := range cluster.Nodes {
		if (node.ID == status.Owner) == throughOwner {
			target.url = node.URL + "/db/" + name + "/"
		}
	}
	require.NotEmpty(t, target.url)
	return target
}
