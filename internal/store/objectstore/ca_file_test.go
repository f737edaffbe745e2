package objectstore_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestChangedCAFileTakesEffectUnlessItIsInvalid(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "content") }))
	t.Cleanup(server.Close)
	options := staticKeys
	options.CAFile = filepath.Join(t.TempDir(), "ca.pem")
	writeCertificate := func(certificate []byte) {
		require.NoError(t, os.WriteFile(options.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	}
	other := createOtherAuthority(t)
	writeCertificate(other)
	client, err := objectstore.Open(t.Context(), "s3://bucket?endpoint="+server.URL, options)
	require.NoError(t, err)
	isTrusted := func() bool {
		_, err := client.Get(t.Context(), "key")
		return err == nil
	}
	require.False(t, isTrusted())

	writeCertificate(server.Certificate().Raw)
	require.Eventually(t, isTrusted, time.Minute, 100*time.Millisecond)

	writeCertificate([]byte("truncated"))
	for start := time.Now(); time.Since(start) < 1500*time.Millisecond; time.Sleep(100 * time.Millisecond) {
		requireContent(t, client, "key", []byte("content"))
	}

	writeCertificate(other)
	require.Eventually(t, func() bool { return !isTrusted() }, time.Minute, 100*time.Millisecond)
}

func createOtherAuthority(t *testing.T) []byte {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{IsCA: true, BasicConstraintsValid: true, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	return certificate
}
