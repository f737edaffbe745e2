package doctor

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/config"
)

func TestCertificateMustBeOneThatOtherNodesAccept(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	issue := func(name, issuer string, template x509.Certificate) []byte {
		template.Subject, template.NotAfter = pkix.Name{CommonName: name}, time.Now().AddDate(1, 0, 0)
		template.BasicConstraintsValid, template.IPAddresses = true, []net.IP{net.IPv4(127, 0, 0, 1)}
		encoded, err := x509.CreateCertificate(rand.Reader, &template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, publicKey, privateKey)
		require.NoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	}
	writeFile := func(content ...[]byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		require.NoError(t, os.WriteFile(path, slices.Concat(content...), 0o600))
		return path
	}
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	settings := config.Config{
		AdvertiseURL: "https://127.0.0.1:8443", TLSCAFile: writeFile(issue("root", "root", x509.Certificate{IsCA: true})),
		TLSKeyFile: writeFile(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
	}
	intermediate, leaf := issue("intermediate", "root", x509.Certificate{IsCA: true}), issue("node", "intermediate", x509.Certificate{})
	for expectedDetail, path := range map[string]string{
		"valid until":            writeFile(leaf, intermediate),
		"unknown authority":      writeFile(leaf),
		"not yet valid":          writeFile(issue("node", "root", x509.Certificate{NotBefore: time.Now().AddDate(0, 1, 0)})),
		"incompatible key usage": writeFile(issue("node", "root", x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})),
	} {
		settings.TLSCertFile = path
		check := CheckCertificate(settings)
		require.Contains(t, check.Detail, expectedDetail)
		require.Equal(t, expectedDetail == "valid until", check.OK)
	}
}
