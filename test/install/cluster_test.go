package install_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
)

const nodeCount = 3

// installedCluster is a set of nodes with TLS, configured by editing deploy/node.yaml.
type installedCluster struct {
	t           *testing.T
	binary      string
	directory   string
	environment []string
	addresses   []string
	nodes       []*exec.Cmd
}

func findFreeAddresses(t *testing.T) (addresses []string) {
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}

func startCluster(t *testing.T, binary string, store devcluster.StoreInfo) *installedCluster {
	c := &installedCluster{t: t, binary: binary, directory: t.TempDir(), addresses: findFreeAddresses(t)}
	runProgram(t, c.directory, nil, "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=bilberry",
		"-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "node.key", "-out", "node.crt")
	settings := map[string]string{
		"tls_cert_file": "node.crt", "tls_key_file": "node.key", "tls_ca_file": "node.crt",
		"store_url": store.URL, "store_access_key_id": store.AccessKeyID, "store_secret_access_key": store.SecretAccessKey,
		"admin_token": rand.Text(), "cluster_secret": rand.Text(), "token_keys": "[" + rand.Text() + rand.Text() + "]",
	}
	c.environment = []string{"AWS_EC2_METADATA_DISABLED=true"}
	for index, address := range c.addresses {
		id := fmt.Sprint("node-", index+1)
		settings["node_id"], settings["failure_domain"], settings["data_dir"] = id, id, filepath.Join(c.directory, id)
		settings["listen"], settings["advertise_url"] = address, "https://"+address
		c.writeConfig(id+".yaml", settings)
		c.runBilberry("doctor", "--config", id+".yaml")
		c.startNode(id + ".yaml")
	}
	for _, address := range c.addresses {
		c.waitForResponse("https://" + address + "/readyz")
	}
	c.environment = append(c.environment,
		"BILBERRY_URL=https://"+c.addresses[0], "BILBERRY_TOKEN="+settings["admin_token"], "BILBERRY_TLS_CA_FILE=node.crt",
		"AWS_ACCESS_KEY_ID="+store.AccessKeyID, "AWS_SECRET_ACCESS_KEY="+store.SecretAccessKey)
	return c
}

func (c *installedCluster) writeConfig(name string, settings map[string]string) {
	content, err := os.ReadFile(filepath.Join(filepath.Dir(c.binary), "deploy/node.yaml"))
	require.NoError(c.t, err)
	for key, value := range settings {
		line := regexp.MustCompile("(?m)^" + key + ": .*$")
		require.True(c.t, line.Match(content), "deploy/node.yaml lacks %s", key)
		content = line.ReplaceAllLiteral(content, []byte(key+": "+value))
	}
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, name), content, 0o600))
}

func (c *installedCluster) startNode(configName string) {
	var output bytes.Buffer
	node := exec.CommandContext(c.t.Context(), c.binary, "node", "--config", configName)
	node.Dir, node.Env, node.Stdout, node.Stderr = c.directory, c.environment, &output, &output
	require.NoError(c.t, node.Start())
	c.nodes = append(c.nodes, node)
	c.t.Cleanup(func() {
		if c.t.Failed() {
			exitErr := node.Wait()
			c.t.Logf("node of %s: %v\n%s", configName, exitErr, &output)
		}
	})
}

func (c *installedCluster) stopNodes() {
	for _, node := range c.nodes {
		require.NoError(c.t, node.Process.Signal(syscall.SIGTERM))
	}
	for _, node := range c.nodes {
		require.NoError(c.t, node.Wait())
	}
}

func (c *installedCluster) waitForResponse(url string) string {
	return runProgram(c.t, c.directory, c.environment, "curl", "--fail", "--silent", "--show-error", "--location", "--cacert", "node.crt",
		"--retry", "60", "--retry-delay", "1", "--retry-all-errors", url)
}

func (c *installedCluster) runBilberry(arguments ...string) string {
	c.t.Helper()
	return runProgram(c.t, c.directory, c.environment, c.binary, arguments...)
}

func checkBackupAndRecovery(t *testing.T, binary string, store devcluster.StoreInfo) {
	c := startCluster(t, binary, store)
	c.runBilberry("doctor", "--url", "https://"+c.addresses[0])
	require.Contains(t, c.waitForResponse("https://"+c.addresses[0]), "<title>Bilberry</title>")
	c.runBilberry("tenant", "create", "shop")
	c.runBilberry("sql", "shop", "CREATE TABLE orders AS SELECT 'Ada' AS customer, randomblob(1000000) AS payload")
	c.runBilberry("tenant", "export", "shop", "--output", "original.db")
	beforeDrop := time.Now().Format(time.RFC3339Nano)
	c.runBilberry("sql", "shop", "DROP TABLE orders")
	c.runBilberry("tenant", "sync", "shop")

	c.runBilberry("restore", "shop", "--store", store.URL, "--timestamp", beforeDrop, "--output", "restored.db")
	runProgram(t, c.directory, nil, "cmp", "original.db", "restored.db")
	c.runBilberry("tenant", "fork", "shop", "shop-before", "--timestamp", beforeDrop)
	require.Contains(t, c.runBilberry("sql", "shop-before", "SELECT customer FROM orders"), "Ada")
	c.runBilberry("tenant", "export", "shop-before", "--output", "fork.db")
	runProgram(t, c.directory, nil, "cmp", "original.db", "fork.db")

	// There is no sync: SIGTERM must publish the last commit.
	c.runBilberry("sql", "shop", "CREATE TABLE last_commit(value)")
	c.runBilberry("tenant", "export", "shop", "--output", "last.db")
	c.stopNodes()
	c.runBilberry("restore", "shop", "--store", store.URL, "--output", "after-shutdown.db")
	runProgram(t, c.directory, nil, "cmp", "last.db", "after-shutdown.db")
}
