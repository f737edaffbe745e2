package cluster_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

var manifestPathPattern = regexp.MustCompile(`/tenants/([0-9a-f]{32})/manifest\.0$`)

// writeHoldingProxy stands between one node and the store. While isHolding, it answers
// the selected manifest writes with 503, and passes the first to the test for a late delivery.
type writeHoldingProxy struct {
	isHolding  atomic.Bool
	heldWrites chan *http.Request
}

// startWriteHoldingProxy restarts node with a proxy as its store endpoint.
func (f *fixture) startWriteHoldingProxy(node *devcluster.Process, isSelected func(*manifest.Manifest) bool) *writeHoldingProxy {
	endpoint, err := url.Parse(f.Info.Store.Endpoint)
	require.NoError(f.t, err)
	proxy := &writeHoldingProxy{heldWrites: make(chan *http.Request, 1)}
	proxy.isHolding.Store(true)
	relay := httputil.NewSingleHostReverseProxy(endpoint) // It keeps the Host header, which is signed.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		next := decodeManifestWrite(request, body)
		if err == nil && (next == nil || !isSelected(next) || !proxy.isHolding.Load()) {
			relay.ServeHTTP(writer, request)
			return
		}
		if err == nil {
			held := request.Clone(f.t.Context())
			held.URL.Scheme, held.URL.Host, held.RequestURI = endpoint.Scheme, endpoint.Host, ""
			select {
			case proxy.heldWrites <- held:
			default:
			}
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	f.t.Cleanup(server.Close)
	proxyURL := strings.Replace(f.Info.Store.URL, f.Info.Store.Endpoint, server.URL, 1)
	output, err := clustertest.NewCommand(f.t, f.Cluster, "store", "add-url", "--store", f.Info.Store.URL, proxyURL).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	node.Command = append(node.Command, "--set=store_url="+proxyURL)
	require.NoError(f.t, node.Restart(f.t.Context()))
	return proxy
}

// decodeManifestWrite returns the manifest that request writes, or nil.
func decodeManifestWrite(request *http.Request, body []byte) *manifest.Manifest {
	var id chain.TenantID
	match := manifestPathPattern.FindStringSubmatch(request.URL.Path)
	if request.Method != http.MethodPut || match == nil || id.UnmarshalText([]byte(match[1])) != nil {
		return nil
	}
	store := memstore.New()
	for _, key := range register.CopyKeys(catalog.ManifestKey(id)) {
		if _, err := store.Put(request.Context(), key, body, objectstore.PutOptions{}); err != nil {
			return nil
		}
	}
	decoded, err := catalog.ReadManifest(request.Context(), store, id)
	if err != nil {
		return nil
	}
	return decoded.Manifest
}
