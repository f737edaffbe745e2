package cli_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/client"
)

// writeCertificate writes a self-signed loopback certificate to cert.pem and key.pem.
func (s shell) writeCertificate() {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(s.t, err)
	template := &x509.Certificate{NotAfter: time.Now().AddDate(1, 0, 0), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(s.t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(s.t, err)
	s.writeFile("cert.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
	s.writeFile("key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
}

func TestClusterWithTLSForwardsReplicatesAndMovesAcrossACertificateChange(t *testing.T) {
	s, cluster := startShop(t)
	s.writeCertificate()
	certificatePath := s.getPath("cert.pem")
	var nodeURLs []string
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kill())
		nodeURLs = append(nodeURLs, strings.Replace(node.URL, "http:", "https:", 1))
	}
	for index, node := range cluster.Nodes {
		node.Command = append(node.Command, "--set", "advertise_url="+nodeURLs[index], "--set", "tls_key_file="+s.getPath("key.pem"),
			"--set", "tls_cert_file="+certificatePath, "--set", "tls_ca_file="+certificatePath)
		require.NoError(t, node.Start())
	}
	for _, nodeURL := range nodeURLs {
		waitUntilReady(t, nodeURL, certificatePath)
	}

	s.requireFailure(7, "no token", "tenant", "list", "--url", nodeURLs[0])
	s = s.withEnvironment("BILBERRY_TOKEN="+cluster.Info.AdminToken, "BILBERRY_URL="+nodeURLs[0])
	s.requireFailure(2, "--ca-file", "tenant", "list")
	s = s.withEnvironment("BILBERRY_TLS_CA_FILE=cert.pem")
	for index, node := range cluster.Nodes {
		s.run("sql", "shop", "INSERT INTO orders VALUES (1)", "--url", nodeURLs[index])
		s.run("tenant", "move", "shop", node.ID)
	}
	s.run("tenant", "fork", "shop", "copy")
	assert.Equal(t, "total\n4\n", s.run("sql", "copy", "SELECT count(*) total FROM orders"))

	// Only the new certificate is trusted from here on, and the restarted node has no open connection.
	s.writeFile("key.pem", []byte("incomplete"))
	require.Eventually(t, func() bool {
		log, err := os.ReadFile(cluster.Nodes[0].LogPath)
		return err == nil && strings.Contains(string(log), "the previous certificates stay in use")
	}, commandTimeout, 50*time.Millisecond)
	s.run("sql", "shop", "SELECT 1")
	s.writeCertificate()
	for _, nodeURL := range nodeURLs {
		waitUntilReady(t, nodeURL, certificatePath)
	}
	require.NoError(t, cluster.Nodes[1].Stop())
	require.NoError(t, cluster.Nodes[1].Start())
	for _, nodeURL := range nodeURLs {
		waitUntilReady(t, nodeURL, certificatePath)
	}
	s.writeFile("token", []byte(cluster.Info.AdminToken+"\n"))
	s = s.withEnvironment("BILBERRY_TOKEN=", "BILBERRY_TOKEN_FILE=token")
	s.run("tenant", "move", "shop", cluster.Nodes[1].ID)
	s.run("sql", "shop", "INSERT INTO orders VALUES (1)")

	s = s.withEnvironment("BILBERRY_TLS_CERT_FILE=cert.pem", "BILBERRY_TLS_KEY_FILE=key.pem", "BILBERRY_ADVERTISE_URL="+nodeURLs[0])
	assert.Contains(t, s.run("doctor", "--config", cluster.Directory+"/"+cluster.Nodes[0].ID+"/config.yaml"), "valid until")
	for _, node := range cluster.Nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		assert.NotContains(t, string(log), cluster.Info.AdminToken)
		assert.NotContains(t, string(log), cluster.Info.Store.SecretAccessKey)
	}
}

func waitUntilReady(t *testing.T, nodeURL, certificatePath string) {
	tlsConfig, err := config.LoadClientTLS(certificatePath)
	require.NoError(t, err)
	node := client.New(nodeURL, "", client.Options{Transport: client.NewTransport(tlsConfig)})
	require.Eventually(t, func() bool {
		health, err := node.GetHealth(t.Context())
		return err == nil && health.Ready && len(health.Problems) == 0
	}, commandTimeout, 50*time.Millisecond, nodeURL)
}
