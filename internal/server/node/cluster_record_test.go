package node

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func listRecordKeys() []string {
	anchorKeys := clusterrecord.GetAnchorKeys()
	return append(register.CopyKeys(clusterrecord.Key), anchorKeys[:]...)
}

// requireExit starts a node whose disk may be empty, and expects it to exit with its store unchanged.
func (n *testNode) requireExit(expected string) {
	t := n.network.t
	t.Helper()
	objects := n.store.readObjects(t)
	n.start()
	require.ErrorContains(t, n.waitForExit(), expected)
	require.Equal(t, objects, n.store.readObjects(t))
}

func TestNoDiskServesACopyAtAnyURL(t *testing.T) {
	network, node := startShopNode(t)
	node.stop()
	original, originalObjects := node.store, node.store.readObjects(t)
	for _, endpoint := range []string{"store", "copy"} {
		copied := network.copyStore(original)
		node.setEndpoint(endpoint)
		node.requireRefusal(copied, "bilberry cluster recover")
		for _, id := range []string{"node", "added"} {
			empty := network.newNode(id, "empty", copied, 0)
			empty.setEndpoint(endpoint)
			empty.requireExit("the bucket is a copy")
		}
	}
	require.Equal(t, originalObjects, original.readObjects(t))
	node.setEndpoint("store")
	startNodes(node)
	node.requireRowCount(1)
}

func TestNoDiskServesACloneAtAnotherURL(t *testing.T) {
	network, node := startShopNode(t)
	node.stop()
	empty := network.newNode("node", "empty", node.store, 0)
	setStore(network.cloneStore(node.store), "replica", node, empty)
	node.requireRefusal(node.store, "bilberry store add-url")
	empty.requireExit("bilberry store add-url")
}

func TestNoDiskServesACopyThatLacksTheRecordOrItsAnchors(t *testing.T) {
	network, node := startShopNode(t)
	node.stop()
	for problem, keys := range map[string][]string{
		"has nodes, but no cluster record":   listRecordKeys(),
		"has tenants, but no cluster record": append(listRecordKeys(), register.CopyKeys("nodes/node/index")...),
		"lost its anchors":                   listRecordKeys()[2:],
	} {
		copied := network.copyStore(node.store)
		require.NoError(t, copied.client.Delete(t.Context(), keys...))
		empty := network.newNode("node", "empty", copied, 0)
		empty.start()
		empty.waitForStartupProblem(problem)
		empty.stop()
	}
	copied := network.copyStore(node.store)
	require.NoError(t, copied.client.Delete(t.Context(), listRecordKeys()...))
	node.setEndpoint("copy")
	node.requireRefusal(copied, "bilberry store promote")
}

func TestNodeServesNoStateButActive(t *testing.T) {
	network, node := startShopNode(t)
	node.stop()
	for state, expected := range map[clusterrecord.State]string{
		clusterrecord.StateRetired: "Set store_url to", clusterrecord.StateRecovering: "bilberry cluster recover",
		clusterrecord.StateMirror: "the bucket is a mirror", "later": "upgrade this node",
	} {
		node.store.changeRecord(t, func(record *clusterrecord.Record) { record.State = state })
		network.newNode("empty", "empty", node.store, 0).requireExit(expected)
	}
	node.store.changeRecord(t, func(record *clusterrecord.Record) { record.State = clusterrecord.StateFrozen })
	node.start()
	node.waitForStartupProblem("--abort")
	node.store.changeRecord(t, func(record *clusterrecord.Record) { record.State = clusterrecord.StateActive })
	node.requireRowCount(1)
}

func TestNodeExitsWhenTheClusterNeedsALaterFormat(t *testing.T) {
	_, node := startShopNode(t)
	node.store.changeRecord(t, func(record *clusterrecord.Record) { record.MinFormat = formatgate.CurrentFormat + 1 })
	require.ErrorContains(t, node.waitForExit(), "upgrade this node")
	node.requireRefusal(node.store, "upgrade this node")
}

// waitForIntactRecord returns once the store has all objects of a record that matches it and lists the nodes.
func (n *testNetwork) waitForIntactRecord(store testStore, expected clusterrecord.Record) {
	n.waitUntil(func() error {
		observed, err := clusterrecord.Observe(n.t.Context(), store.client)
		expected.Anchors, expected.RewrittenAt = observed.Anchors, observed.Stored.RewrittenAt
		if err == nil && (!assert.ObjectsAreEqual(expected, observed.Stored.Record) || observed.Anchors[0] == 0 || observed.Anchors[1] == 0) {
			err = fmt.Errorf("the store has %+v, expected %+v", observed, expected)
		}
		return err
	})
}

func TestRunningNodesRewriteALostRecordWithoutEndingAnEpoch(t *testing.T) {
	network, store, nodes := startShopCluster(t)
	expected := store.readRecord(t).Record
	require.Equal(t, []string{"node-0", "node-1", "node-2"}, expected.Nodes)
	keys := listRecordKeys()
	for _, lostKeys := range [][]string{keys, keys[:2], {keys[0], keys[2], keys[3]}} {
		require.NoError(t, store.client.Delete(t.Context(), lostKeys...))
		network.waitForIntactRecord(store, expected)
	}
	nodes[1].insertRow()
	for _, node := range nodes {
		index, err := node.readIndex(1)
		require.NoError(t, err)
		require.Equal(t, uint64(1), index.Epoch)
	}
	startNodes(network.newNode("added", "added", store, 2))
}

func TestStartingNodeRewritesALostRecord(t *testing.T) {
	network, node := startShopNode(t)
	expected, keys := node.store.readRecord(t).Record, listRecordKeys()
	for _, lostKeys := range [][]string{keys, keys[:2], keys[2:], keys[1:3]} {
		node.stop()
		require.NoError(t, node.store.client.Delete(t.Context(), lostKeys...))
		startNodes(node)
		network.waitForIntactRecord(node.store, expected)
	}
	node.requireRowCount(1)
}

func TestRunningNodeStopsWhileItsURLLeadsToACopy(t *testing.T) {
	network, node := startShopNode(t)
	node.redirectEndpoint(network.copyStore(node.store))
	node.waitForStartupProblem("the bucket is a copy")
	_, err := node.admin.ExecuteSQL(t.Context(), "shop", "INSERT INTO items VALUES (2)")
	require.Equal(t, failure.Unavailable, failure.CodeOf(err))

	node.redirectEndpoint(node.store)
	node.waitUntilReady()
	node.insertRow()
	node.requireRowCount(2)
}

func TestRecoveredClusterAtTheAddressOfAPeerDoesNotBlockARestart(t *testing.T) {
	network, node := startShopNode(t)
	other := network.newNode("other", "other", node.store, 0)
	startNodes(other)
	stopNodes(node, other)
	drill := network.newNode("other", "other", network.copyStore(node.store), 0)
	copied := drill.store.readRecord(t)
	_, err := clusterrecord.Activate(t.Context(), drill.store.client, drill.settings.StoreURL, copied, copied.NewRecoveryRecord())
	require.NoError(t, err)
	startNodes(drill)
	node.requireRefusal(drill.store, "and data_dir to cluster")
	startNodes(node)
	node.requireRowCount(1)
}

// revertToFormat4 makes the disk and the record of a stopped node those of the last release without a cluster record.
func (n *testNode) revertToFormat4() {
	t, path := n.network.t, filepath.Join(n.settings.DataDir, datadir.BindingFileName)
	state, err := datadir.DecodeState(n.readDisk()[path])
	require.NoError(t, err)
	state.Cluster = nil
	content, err := datadir.EncodeState(state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, err = register.Update(t.Context(), n.store.client, "nodes/"+n.settings.NodeID+"/index", func(value register.Value) ([]byte, error) {
		var record cluster.Record
		require.NoError(t, json.Unmarshal(value.Data, &record))
		record.Version, record.MaxFormat = 4, 4
		return json.Marshal(record)
	})
	require.NoError(t, err)
}

func TestUpgradedClusterGainsARecordWithEachOfItsURLs(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	nodes := network.newCluster("host", store)
	record := clusterrecord.NewRecord()
	for index, node := range nodes {
		node.setEndpoint(fmt.Sprint("proxy-", index))
		record.URLs = append(record.URLs, node.settings.StoreURL)
	}
	_, err := clusterrecord.Activate(t.Context(), store.client, record.URLs[0], clusterrecord.Stored{}, record)
	require.NoError(t, err)
	store.changeRecord(t, func(stored *clusterrecord.Record) { stored.URLs = record.URLs })
	startNodes(nodes...)
	nodes[0].createShop()
	stopNodes(nodes...)
	require.NoError(t, store.client.Delete(t.Context(), listRecordKeys()...))
	for _, node := range nodes {
		node.revertToFormat4()
	}

	nodes[0].setEndpoint("copy")
	nodes[0].requireRefusal(network.copyStore(store), "no cluster record")
	nodes[0].setEndpoint("proxy-0")
	formerBucket := network.copyStore(store)
	_, err = formerBucket.client.Put(t.Context(), "store-moves/latest/marker", []byte("{}"), objectstore.PutOptions{})
	require.NoError(t, err)
	nodes[0].requireRefusal(formerBucket, "have left the bucket")
	require.NoError(t, os.Remove(filepath.Join(nodes[2].settings.DataDir, datadir.BindingFileName)), "the first release wrote none")

	startNodes(nodes...)
	nodes[1].requireRowCount(1)
	require.ElementsMatch(t, record.URLs, store.readRecord(t).URLs)
}

func TestNodeConfirmsNoChangeThatOnlyACopyOfItsBucketHas(t *testing.T) {
	for name, change := range map[string]func(context.Context, *client.Client) error{
		"sync": func(ctx context.Context, admin *client.Client) error {
			_, err := admin.SyncTenant(ctx, "shop")
			return err
		},
		"compaction": func(ctx context.Context, admin *client.Client) error {
			_, err := admin.CompactTenant(ctx, "shop")
			return err
		},
		"revocation": func(ctx context.Context, admin *client.Client) error {
			_, err := admin.RevokeTokens(ctx, "shop", adminapi.RevokeRequest{})
			return err
		},
		"creation": func(ctx context.Context, admin *client.Client) error {
			_, err := admin.CreateTenant(ctx, "created", adminapi.CreateRequest{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			network, node := startShopNode(t)
			copied := network.copyStore(node.store)
			_, err := node.admin.ExecuteSQL(t.Context(), "shop", "INSERT INTO items VALUES (2)")
			require.NoError(t, err)
			node.redirectEndpoint(copied)
			assert.Error(t, change(t.Context(), node.admin))
			node.waitForStartupProblem("the bucket is a copy")

			node.redirectEndpoint(node.store)
			node.waitUntilReady()
			node.requireRowCount(2)
			node.insertRow()
			node.requireNoLoss()
		})
	}
}
