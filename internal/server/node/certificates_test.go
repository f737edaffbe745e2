package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/config"
)

func writeCertificate(t *testing.T, path, host string, lifetime time.Duration) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(lifetime), DNSNames: []string{host}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	require.NoError(t, os.WriteFile(path, append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
}

func TestReloadKeepsACertificateThatPeersAccept(t *testing.T) {
	for label, testCase := range map[string]struct {
		previousHost, nextHost string
		nextLifetime           time.Duration
		expectedError          string
	}{
		"renewal":        {"node.test", "node.test", time.Hour, ""},
		"other host":     {"node.test", "other.test", time.Hour, "valid for other.test, not node.test"},
		"expired":        {"node.test", "node.test", -time.Hour, "expired"},
		"behind a proxy": {"other.test", "other.test", time.Hour, ""},
	} {
		t.Run(label, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "node.pem")
			writeCertificate(t, path, testCase.previousHost, time.Hour)
			files, err := loadCertificates(config.Config{AdvertiseURL: "https://node.test:8443", TLSCertFile: path, TLSKeyFile: path}, nil)
			require.NoError(t, err)
			previous := files.current.Load()

			writeCertificate(t, path, testCase.nextHost, testCase.nextLifetime)
			if err := files.load(); testCase.expectedError == "" {
				require.NoError(t, err)
				require.NotSame(t, previous, files.current.Load())
			} else {
				require.ErrorContains(t, err, testCase.expectedError)
				require.Same(t, previous, files.current.Load())
			}
		})
	}
}
