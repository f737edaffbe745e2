package cluster_test

import (
	"encoding/pem"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

func TestNodeAndRestoreTrustAPrivateAuthority(t *testing.T) {
	t.Parallel()
	endpoint, err := url.Parse(emulatortest.Start(t, emulator.ProfileNone, 1).Control.Endpoints[0])
	require.NoError(t, err)
	server := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(endpoint))
	t.Cleanup(server.Close)
	caPath := filepath.Join(t.TempDir(), "ca.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(caPath, certificate, 0o600))

	f := &fixture{t: t, Cluster: clustertest.Start(t, devcluster.Options{
		NodeCount: 1, StoreURL: emulator.FormatStoreURL("bucket", server.URL), StoreCredentials: emulatortest.Credentials,
		Settings: map[string]string{"store_ca_file": caPath},
	})}
	f.useNode(f.Nodes[0])
	f.createTenant("shop")
	state := f.insertRow("shop", 100)
	f.syncTenant("shop")

	_, restoreErr := f.restore("shop")
	require.ErrorContains(t, restoreErr, "--store-ca-file")
	output, restoreErr := f.restore("shop", "--store-ca-file", caPath)
	require.Nil(t, restoreErr)
	require.Equal(t, state.hash, output.hash)
}
