package cluster_test

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestForksOfOneTokenHaveOneShareOfRequests(t *testing.T) {
	const forkCount, tenantLimit = 3, 4
	f := startFixture(t, 1, map[string]string{"max_requests": "8", "max_tenant_requests": fmt.Sprint(tenantLimit)})
	f.createTenant("busy")
	f.createTenant("quiet")
	token, err := f.admin.CreateToken(t.Context(), "busy", adminapi.TokenRequest{Access: adminapi.AccessOwner})
	require.NoError(t, err)
	owner := client.New(f.Nodes[0].URL, token.Token, client.Options{})
	// The token also addresses its neighbor, which only that tenant's owner can refuse.
	tokens := map[string]string{"quiet": token.Token}
	for index := range forkCount {
		fork, err := owner.ForkTenant(t.Context(), "busy", fmt.Sprint("fork-", index), chain.Point{})
		require.NoError(t, err)
		tokens[fork.Name] = fork.Token
	}

	refusedCount := 0
	for name, token := range tokens {
		for range tenantLimit {
			connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(f.Nodes[0].URL, "http://"))
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			_, err = fmt.Fprintf(connection,
				"POST /db/%s/v2/pipeline HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n"+
					"Content-Length: 100\r\nExpect: 100-continue\r\n\r\n", name, token)
			require.NoError(t, err)
			// An admitted request asks for its body, which never comes.
			statusLine, err := bufio.NewReader(connection).ReadString('\n')
			require.NoError(t, err)
			if strings.Contains(statusLine, "429") {
				refusedCount++
			}
		}
	}
	require.Equal(t, forkCount*tenantLimit, refusedCount)
	f.execute("quiet", "INSERT INTO items(payload) VALUES (1)")
}
