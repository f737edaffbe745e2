package node

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// requireRefusal starts the node on store, expects it to exit with its disk unchanged, and gives it back its own store.
func (n *testNode) requireRefusal(store testStore, expected string) {
	t := n.network.t
	t.Helper()
	own, files := n.store, n.readDisk()
	n.store = store
	n.start()
	err := n.waitForExit()
	require.True(t, isMisconfigured(err), "the error is %v, expected a refusal", err)
	require.ErrorContains(t, err, expected)
	require.True(t, reflect.DeepEqual(files, n.readDisk()), "the refusal changed the data directory")
	n.store = own
}

func (n *testNode) readIndex(number uint64) (pack.Index, error) {
	return stream.ReadIndex(n.network.t.Context(), n.store.client, chain.StreamID{Node: n.settings.NodeID, Number: number})
}

func TestDrillOnACloneOfTheBucketLeavesTheOriginalUntouched(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	original := network.newCluster("original", store)
	startNodes(original...)
	original[1].createShop()
	copied := network.cloneStore(store)
	drill := network.newCluster("drill", copied)

	drill[0].start()
	network.waitUntil(func() error {
		if health, err := drill[0].getHealth(); !strings.Contains(fmt.Sprint(health.Problems), "use another store") {
			return fmt.Errorf("the problems are %q, with error %w", health.Problems, err)
		}
		return nil
	})
	_, err := drill[0].admin.ExecuteSQL(t.Context(), "shop", "DROP TABLE items")
	require.Equal(t, failure.Unavailable, failure.CodeOf(err))
	_, err = drill[0].admin.DrainNode(t.Context(), "node-1")
	require.Equal(t, failure.Unavailable, failure.CodeOf(err))
	fleet, err := drill[0].admin.GetFleet(t.Context())
	require.NoError(t, err)
	require.Zero(t, fleet.TenantCount)

	original[0].insertRow()
	original[2].requireRowCount(2)
	for _, node := range original {
		index, err := node.readIndex(1)
		require.NoError(t, err)
		require.Equal(t, []any{pack.StateOpen, uint64(1)}, []any{index.State, index.Epoch})
	}
}

func TestDataDirectoryRefusesEveryStoreButItsOwn(t *testing.T) {
	network := newTestNetwork(t)
	stranger := network.newNode("node", "stranger", network.newStore(), 0)
	for range 3 { // The other cluster's stream is further than this one's will be.
		startNodes(stranger)
		stranger.stop()
	}
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	node.stop()
	copyOfEarlierEpoch := network.cloneStore(node.store)
	startNodes(node)
	copyOfSameEpoch := network.cloneStore(node.store)
	node.insertRow()
	node.stop()

	node.requireRefusal(network.newStore(), "has none of the directory's 1 tenants")
	node.requireRefusal(stranger.store, "and data_dir to cluster")
	node.requireRefusal(copyOfEarlierEpoch, "is in epoch 1, expected at least 2")
	node.requireRefusal(copyOfSameEpoch, "so the store is an outdated copy")

	// A drill accepts the loss of the original's logs on the copy, which makes the copy no newer.
	id := chain.StreamID{Node: "node", Number: 1}
	_, err := stream.BeginRecovery(t.Context(), copyOfSameEpoch.client, id, 2)
	require.NoError(t, err)
	readNothing := func(_, _ uint64) nodelog.Entries { return nodelog.ReadEntries(nil, 0, 0) }
	require.NoError(t, stream.Seal(t.Context(), copyOfSameEpoch.client, id, 2, 0, readNothing, stream.SealOptions{LacksQuorum: true}))
	node.requireRefusal(copyOfSameEpoch, "so the store is an outdated copy")

	// The first release wrote no binding, and a damaged one is worth no more.
	require.NoError(t, os.WriteFile(filepath.Join(node.settings.DataDir, datadir.BindingFileName), []byte("damaged"), 0o600))
	node.requireRefusal(network.newStore(), "has none of the directory's 1 tenants")
	node.requireRefusal(stranger.store, "has none of the directory's 1 tenants")
	startNodes(node)
	node.requireRowCount(2)
}

func TestDataDirectoryOfACrashedNodeRefusesACopyThatLacksOnePack(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	copied := network.cloneStore(node.store)
	node.insertRow()
	published, err := stream.ReadPublishedIndex(t.Context(), node.store.client, chain.StreamID{Node: "node", Number: 1})
	require.NoError(t, err)
	var binding *datadir.Binding
	network.waitUntil(func() (err error) {
		if binding, err = datadir.LoadBinding(vfs.OS, node.settings); err == nil && binding.GetState().Stream.PublishedMark < published.Mark {
			err = fmt.Errorf("the binding is at %+v, expected pack %d", binding.GetState().Stream, published.Mark)
		}
		return err
	})
	settings := node.settings
	settings.StoreURL += "/copy"
	binding, err = datadir.LoadBinding(vfs.OS, settings)
	require.NoError(t, err)
	record := cluster.Record{StreamNumber: 1, RegistrationID: binding.GetState().RegistrationID}
	require.NoError(t, binding.CheckStore(t.Context(), node.store.client, record))
	require.ErrorIs(t, binding.CheckStore(t.Context(), copied.client, record), datadir.ErrWrongStore)
}

func TestSecondProcessWithOneNodeIDExits(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	nodes := network.newCluster("host", store)
	startNodes(nodes...)
	nodes[0].createShop()
	twin := network.newNode("node-0", "twin", store, 2)
	twin.start()
	require.ErrorIs(t, twin.waitForExit(), cluster.ErrNodeIDInUse)
	index, err := nodes[0].readIndex(1)
	require.NoError(t, err)
	require.Equal(t, []any{pack.StateOpen, uint64(1)}, []any{index.State, index.Epoch})

	// If the second cannot reach the first, it takes over, and the first must not take the id back.
	network.ports.Delete(nodes[0].settings.Listen)
	twin.start()
	require.ErrorIs(t, nodes[0].waitForExit(), cluster.ErrNodeIDInUse)
	twin.requireRowCount(1)
	nodes[1].requireRowCount(1)
}

func TestStreamWhoseObjectsAreAllLostIsNotCreatedAgain(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	node.stop()
	id := chain.StreamID{Node: "node", Number: 1}
	node.deleteStream(id)
	node.settings.DataDir = t.TempDir()
	node.start()
	network.waitUntil(func() error {
		if health, err := node.getHealth(); !strings.Contains(fmt.Sprint(health.Problems), register.CopyKeys(pack.IndexKey(id))[0]) {
			return fmt.Errorf("the problems are %q, with error %w", health.Problems, err)
		}
		return nil
	})
	_, err := node.readIndex(1)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}

func TestDataDirectoryAcceptsAnIndexThatWasRebuiltWithoutItsPacks(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	node.stop()
	id := chain.StreamID{Node: "node", Number: 1}
	node.deleteStream(id)
	require.NoError(t, stream.RebuildIndex(t.Context(), node.store.client, id, nil))

	binding, err := datadir.LoadBinding(vfs.OS, node.settings)
	require.NoError(t, err)
	record := cluster.Record{StreamNumber: 1, RegistrationID: binding.GetState().RegistrationID}
	require.NoError(t, binding.CheckStore(t.Context(), node.store.client, record))
}

func (n *testNode) deleteStream(id chain.StreamID) {
	t := n.network.t
	for object, err := range n.store.client.List(t.Context(), id.KeyPrefix(), "") {
		require.NoError(t, err)
		require.NoError(t, n.store.client.Delete(t.Context(), object.Key))
	}
}

// redirectToAClone stops movedCount of four nodes, and directs them to a clone that lacks nothing of theirs.
func redirectToAClone(t *testing.T, movedCount int) (moved, remaining []*testNode, original testStore) {
	network := newTestNetwork(t)
	original = network.newStore()
	nodes := append(network.newCluster("host", original), network.newNode("node-3", "host-3", original, 2))
	startNodes(nodes...)
	nodes[0].createShop()
	moved = nodes[:movedCount]
	for _, node := range moved { // A restart probes every node.
		node.stop()
		startNodes(node)
	}
	stopNodes(moved...)
	setStore(network.cloneStore(original), "store", moved...)
	return moved, nodes[movedCount:], original
}

func TestNodesWaitWhileTheirUnchangedURLLeadsToAClone(t *testing.T) {
	moved, _, original := redirectToAClone(t, 2)
	for _, node := range moved {
		node.start()
	}
	for _, node := range moved {
		node.waitForStartupProblem("to different stores")
	}
	for _, node := range moved {
		node.stop()
		node.store = original
	}
	startNodes(moved...)
	moved[0].requireRowCount(1)
}

func TestDataDirectoryRefusesAnotherNodeIDWhateverItsIdentityHolds(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.stop()
	for _, test := range []struct{ nodeID, identity string }{
		{"other", "bilberry data directory, version 1, node node\n"},
		{"other", ""},
		{"node", "bilberry data directory, version 2, node node\n"},
	} {
		node.settings.NodeID = test.nodeID
		require.NoError(t, os.WriteFile(filepath.Join(node.settings.DataDir, "identity"), []byte(test.identity), 0o600))
		_, err := datadir.Prepare(vfs.OS, node.settings)
		require.ErrorContains(t, err, "expected")
	}
}

func TestMajorityWaitsOnACloneWhileAFormerPeerRunsOnTheOriginal(t *testing.T) {
	moved, remaining, _ := redirectToAClone(t, 3)
	for _, node := range moved {
		node.start()
	}
	for _, node := range moved {
		node.waitForStartupProblem("to different stores")
	}
	stopNodes(remaining...)
	for _, node := range moved {
		node.waitUntilReady()
	}
}

func TestNodeRecordsAPeerThatItHasNotProbed(t *testing.T) {
	network, first := startShopNode(t)
	startNodes(network.newNode("second", "second", first.store, 0))
	first.stop()
	first.store = network.cloneStore(first.store)
	first.start()
	first.waitForStartupProblem("different stores")
}

func TestDataDirectoryRefusesACloneOnWhichAnotherDiskHasRun(t *testing.T) {
	network, node := startShopNode(t)
	node.stop()
	other := network.newNode("node", "other", network.cloneStore(node.store), 0)
	startNodes(other)
	other.requireRowCount(1)

	// Both stores get an epoch 2, the clone's being longer.
	startNodes(node)
	node.insertRow()
	node.stop()
	original, err := node.readIndex(1)
	require.NoError(t, err)
	for range original.Mark {
		other.insertRow()
	}
	other.stop()
	node.requireRefusal(other.store, "written from another data_dir")
	startNodes(other)
	other.stop()
	node.requireRefusal(other.store, "written from another data_dir")
	startNodes(node)
	node.requireRowCount(2)
}
