// Package compatibility_test opens what earlier versions wrote. Each directory in
// testdata holds the store and the data directories of a cluster that was killed
// with an unshipped log, and the hash of every state of its tenants.
package compatibility_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

const (
	storeArchiveName = "store.zip"
	expectedFileName = "expected.json"
	// century is the retention that keeps every point of a fixture from expiring.
	century = "876000h"
	// tokenKeyVariable gives every cluster the same key, so that the tokens in a fixture stay valid.
	tokenKeyVariable = "BILBERRY_TOKEN_KEYS=token-key-of-the-compatibility-fixtures"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type expectedTenant struct {
	Deleted bool `json:"deleted,omitempty"`
	// Expiring marks a fork that running nodes may have deleted by now, so only its stored backup is checked.
	Expiring bool `json:"expiring,omitempty"`
	// PublishedTxid is the last txid in the store. Later ones are only in the nodes' logs.
	PublishedTxid chain.Txid      `json:"published_txid"`
	States        []expectedState `json:"states"`
	// UnshippedTxids were committed during a store outage, after which every node was killed. From format 5,
	// their timestamps may be refused. Earlier fixtures list none.
	UnshippedTxids []chain.Txid `json:"unshipped_txids,omitempty"`
	// UncertainTime, if set, is a timestamp for which a time record has two candidates.
	UncertainTime chain.Time `json:"uncertain_time,omitempty"`
	// Following marks a tenant that an agent feeds. UncapturedTime is in a period that the agent has missed,
	// and WatermarkTime follows the last commit.
	Following      bool              `json:"following,omitempty"`
	UncapturedTime chain.Time        `json:"uncaptured_time,omitempty"`
	WatermarkTime  chain.Time        `json:"watermark_time,omitempty"`
	Marks          []adminapi.Mark   `json:"marks,omitempty"`
	Restores       []expectedRestore `json:"restores,omitempty"`
	// Settings is nil unless the tenant has limits.
	Settings *adminapi.TenantSettings `json:"settings,omitempty"`
}

// expectedState describes an export of the live database, which no backup format has touched.
type expectedState struct {
	adminapi.Receipt
	SHA256 string `json:"sha256"`
}

func (e *expectedTenant) getLastState() expectedState { return e.States[len(e.States)-1] }

type testCluster struct {
	*devcluster.Cluster
	t     *testing.T
	admin *client.Client
}

func startCluster(t *testing.T, directory, compactionInterval string) testCluster {
	return startClusterWithDormancy(t, directory, compactionInterval, "1h")
}

func startClusterWithDormancy(t *testing.T, directory, compactionInterval, dormantAfter string) testCluster {
	cluster := clustertest.Start(t, devcluster.Options{Directory: directory, Environment: []string{tokenKeyVariable}, Settings: map[string]string{
		"retention": century, "failover_timeout": "1h", "compaction_interval": compactionInterval, "rewind_switch_bytes": "256KiB",
		"dormant_after": dormantAfter, "audit_retention": century,
	}})
	return testCluster{cluster, t, client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{})}
}

func (c testCluster) connectWithToken(token string) *client.Client {
	return client.New(c.Nodes[0].URL, token, client.Options{})
}

func (c testCluster) requireSuccess(_ any, err error) {
	c.t.Helper()
	require.NoError(c.t, err)
}

func (c testCluster) killNodes() {
	for _, node := range c.Nodes {
		require.NoError(c.t, node.Kill())
	}
}

func (c testCluster) exportState(name string) expectedState {
	c.t.Helper()
	hasher := sha256.New()
	receipt, err := c.admin.ExportTenant(c.t.Context(), name, hasher)
	require.NoError(c.t, err)
	return expectedState{receipt, fmt.Sprintf("%x", hasher.Sum(nil))}
}
