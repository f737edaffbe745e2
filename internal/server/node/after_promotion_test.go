package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// addFailedOverNode returns a stopped node of n's cluster, whose stream is as a failover leaves it.
func (n *testNode) addFailedOverNode(id string) *testNode {
	absent := n.network.newNode(id, id, n.store, 0)
	startNodes(absent)
	absent.stop()
	t := n.network.t
	require.NoError(t, stream.Abandon(t.Context(), n.store.client, chain.StreamID{Node: id, Number: 1}, 1))
	return absent
}

func TestRemovedNodeWithADamagedBindingRefusesTheFormerBucketDespiteStaleListings(t *testing.T) {
	network, node := startShopNode(t)
	source, removed := node.store, network.newNode("removed", "removed", node.store, 0)
	startNodes(removed)
	removed.stop()
	_, err := node.admin.RemoveNode(t.Context(), "removed")
	require.NoError(t, err)
	node.stop()
	requirePromotion(t, newPromotion(source, network.newStore()))

	require.NoError(t, source.SetFaults(1, emulator.Rule{Fault: emulator.FaultStaleListing, DelayMilliseconds: 600_000}))
	removed.requireRefusal(source, "the bucket is retired")
	require.NoError(t, os.Truncate(filepath.Join(removed.settings.DataDir, datadir.BindingFileName), 0))
	removed.requireRefusal(source, "the bucket is retired")
}

func TestRemovedNodeExitsFromABucketThatWasRetiredDuringItsStoreOutage(t *testing.T) {
	network, removed := startShopNode(t)
	other := (&testNetwork{t: t}).newNode("other", "other", removed.store, 0)
	startNodes(other)
	_, err := other.admin.RemoveNode(t.Context(), "node")
	require.NoError(t, err)
	other.stop()
	unreachable := network.newStore()
	require.NoError(t, unreachable.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable}))
	removed.redirectEndpoint(unreachable)
	_, err = storemove.RetireBucket(t.Context(), removed.store.asBucket("store"), false)
	require.NoError(t, err)
	time.Sleep(15 * time.Second) // The outage includes a poll of the cluster record.
	removed.redirectEndpoint(removed.store)
	require.ErrorContains(t, removed.waitForExit(), "the bucket is retired")
}

func TestFailedOverNodesStartAfterTheLossOfTheLastNode(t *testing.T) {
	_, last := startShopNode(t)
	first, second := last.addFailedOverNode("first"), last.addFailedOverNode("second")
	last.stop()
	startNodes(first, second)
}

func TestPromotedBucketServesAfterAddedNodesAndAnEmptyDiskStartFirst(t *testing.T) {
	network, last := startShopNode(t)
	source, target, absent := last.store, network.newStore(), last.addFailedOverNode("absent")
	last.stop()
	requirePromotion(t, newPromotion(source, target))
	first, second := network.newNode("first", "first", target, 0), network.newNode("second", "second", target, 0)
	setStore(target, "target", last, absent, first, second)
	startNodes(first)
	_, err := first.admin.CreateTenant(t.Context(), "new", adminapi.CreateRequest{})
	require.NoError(t, err)
	startNodes(second)
	network.waitUntil(func() error {
		_, err := first.admin.MoveTenant(t.Context(), "new", "second")
		return err
	})
	_, err = second.admin.ExecuteSQL(t.Context(), "new", "CREATE TABLE items(value)")
	require.NoError(t, err)

	last.settings.DataDir = t.TempDir()
	startNodes(absent, last)
	second.requireRowCount(1)
	_, err = absent.admin.ExecuteSQL(t.Context(), "new", "SELECT value FROM items")
	require.NoError(t, err)
}

func TestNodeWithAWrongStoreURLDoesNotBlockTheOthers(t *testing.T) {
	network, store, nodes := startShopCluster(t)
	stopNodes(nodes...)
	setStore(network.copyStore(store), "copy", nodes[2])
	nodes[2].start()
	startNodes(nodes[:2]...)
	nodes[1].requireRowCount(1)
	require.ErrorContains(t, nodes[2].waitForExit(), "the bucket is a copy")
}
