package apitest

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

//revive:disable:exported Fakes are described by their interfaces, and helpers by their names.

func (n *Node) NewClient(token string) *client.Client {
	return client.New(n.Server.URL, token, client.Options{})
}

func (n *Node) CreateTenant(name string) *Tenant {
	tenant, err := n.AddTenant(name, enginetest.Options{})
	require.NoError(n.Cluster.T, err)
	return tenant
}

func (n *Node) CreateToken(name string, access adminapi.Access) adminapi.Token {
	token, err := n.Admin.CreateToken(n.Cluster.T.Context(), name, adminapi.TokenRequest{Access: access, ExpiresIn: "1h"})
	require.NoError(n.Cluster.T, err)
	return token
}

// SendRequest sends "METHOD /path" with headers of the form "Name: value".
func (n *Node) SendRequest(token, target, body string, headers ...string) (*http.Response, string) {
	method, path, _ := strings.Cut(target, " ")
	request, err := http.NewRequest(method, n.Server.URL+path, strings.NewReader(body))
	require.NoError(n.Cluster.T, err)
	for _, header := range append(headers, "Authorization: Bearer "+token) {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response, err := n.Server.Client().Do(request)
	require.NoError(n.Cluster.T, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(n.Cluster.T, err)
	return response, string(content)
}

const SelectPipeline = `{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}}]}`

// BuildSampleRequest returns a valid request for route.
func BuildSampleRequest(route gateway.Endpoint, tenant, operationID string) (target, body string) {
	bodies := map[string]string{
		"pipeline_v2": SelectPipeline, "pipeline_v3": SelectPipeline, "cursor_v3": `{"batch":{"steps":[]}}`,
		"fork": `{"name":"sample-fork"}`, "move": `{"node":"node-1"}`, "create_token": `{"access":"owner"}`,
		"revoke_tokens": `{"all":true}`, "update_settings": `{"retention":"1h"}`, "accept_loss": `{"confirm":"node-1"}`,
		"create_staff_token": `{"name":"sample","role":"viewer"}`, "revoke_staff_tokens": `{"all":true}`,
		"revert": `{"txid":1}`, "restore_table": `{"table":"t"}`,
		"purge": `{"dry_run":true}`, "remove_node": `{"confirm":"node-1"}`, "create_mark": `{"name":"sample"}`,
	}
	queries := map[string]string{"read_diff": "?from_txid=0"}
	return strings.NewReplacer("{name}", tenant, "{mark}", "sample", "{node}", "node-1", "{id}", operationID).Replace(route.Pattern) + queries[route.Name],
		bodies[route.Name] + sourceSampleBodies[route.Name]
}

func RequireCode(t testing.TB, expected failure.Code, err error) {
	t.Helper()
	require.Equal(t, expected, failure.CodeOf(err), "error: %v", err)
}

func GetError[Result any](_ Result, err error) error { return err }

func (n *Node) StartRestore(token, tenant string) (operationID string) {
	//nolint:bodyclose // SendRequest closes it.
	response, body := n.SendRequest(token, "POST /v1/tenants/"+tenant+"/restore", "", "Prefer: respond-async")
	require.Equal(n.Cluster.T, http.StatusAccepted, response.StatusCode, body)
	return path.Base(response.Header.Get("Location"))
}

func (n *Node) NewPollingClient() *client.Client {
	return client.New(n.Server.URL, AdminToken, client.Options{PollOperations: true})
}

// StartUpload sends a request whose body never ends.
func (n *Node) StartUpload(t *testing.T, token, path string) net.Conn {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", n.Server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\n{", path, token)
	require.NoError(t, err)
	return connection
}

func (n *Node) RevokeAllTokens(name string) {
	require.NoError(n.Cluster.T, GetError(n.Admin.RevokeTokens(n.Cluster.T.Context(), name, adminapi.RevokeRequest{All: true})))
}

// Invalidations make the tokens of the tenant "shop" invalid.
var Invalidations = map[string]func(*Node){
	"revocation": func(n *Node) { n.RevokeAllTokens("shop") },
	"deletion": func(n *Node) {
		require.NoError(n.Cluster.T, GetError(n.Admin.DeleteTenant(n.Cluster.T.Context(), "shop")))
	},
}

// WaitUntilUsed returns once the usage of limiter is expected.
func WaitUntilUsed(t testing.TB, limiter *gateway.Limiter, expected int64) {
	require.Eventually(t, func() bool { return limiter.GetUsage() == expected }, time.Minute, time.Millisecond)
}

// ReadAuditLog returns the content of the node's audit log.
func (n *Node) ReadAuditLog() ([]byte, error) {
	return vfs.ReadFile(vfs.OS, filepath.Join(n.Handler.Gateway.Config.DataDir, "audit.log"))
}
