package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (s testStore) asBucket(endpoint string) storemove.Bucket {
	return storemove.Bucket{URL: formatStoreURL(endpoint), Store: s.client}
}

func newPromotion(source, target testStore) storemove.Promotion {
	return storemove.Promotion{Source: source.asBucket("store"), Target: target.asBucket("target"), StopTimeout: waitTimeout}
}

func requirePromotion(t *testing.T, promotion storemove.Promotion) {
	t.Helper()
	_, err := promotion.Run(t.Context())
	require.NoError(t, err)
}

// restartOnTarget expects the nodes to exit from their retired bucket, and starts them on target.
func restartOnTarget(target testStore, nodes ...*testNode) {
	for _, node := range nodes {
		require.ErrorContains(node.network.t, node.waitForExit(), "Set store_url to "+formatStoreURL("target"))
	}
	setStore(target, "target", nodes...)
	startNodes(nodes...)
}

func (n *testNode) requireNoLoss() {
	status, err := n.admin.GetStatus(n.network.t.Context(), "shop")
	require.NoError(n.network.t, err)
	require.Empty(n.network.t, status.Lost)
	report, err := n.admin.VerifyTenant(n.network.t.Context(), "shop")
	require.NoError(n.network.t, err)
	require.True(n.network.t, report.OK, "%+v", report)
}

func TestPromotionKeepsEveryAcknowledgedWriteAndTheNewestTenantOfAName(t *testing.T) {
	network, source, nodes := startShopCluster(t)
	target := network.newStore()
	var newest adminapi.TenantStatus
	for range 2 {
		var err error
		newest, err = nodes[1].admin.CreateTenant(t.Context(), "reused", adminapi.CreateRequest{})
		require.NoError(t, err)
		_, err = nodes[1].admin.DeleteTenant(t.Context(), "reused")
		require.NoError(t, err)
	}
	lastAcknowledged := 1
	var writer sync.WaitGroup
	writer.Go(func() {
		for {
			if _, err := nodes[0].admin.ExecuteSQL(t.Context(), "shop", fmt.Sprintf("INSERT INTO items VALUES (%d)", lastAcknowledged+1)); err != nil {
				return
			}
			lastAcknowledged++
		}
	})
	requirePromotion(t, newPromotion(source, target))
	writer.Wait()
	restartOnTarget(target, nodes...)

	result, err := nodes[1].admin.ExecuteSQL(t.Context(), "shop", fmt.Sprintf("SELECT value FROM items WHERE value <= %d", lastAcknowledged))
	require.NoError(t, err)
	require.Len(t, result.Rows, lastAcknowledged)
	nodes[2].insertRow()
	nodes[2].requireNoLoss()
	deleted, err := nodes[2].admin.GetStatusIncludingDeleted(t.Context(), "reused")
	require.NoError(t, err)
	require.Equal(t, newest.ID, deleted.ID)
	require.Equal(t, uint64(2), target.readRecord(t).StoreEpoch)

	// Even a rollback of the former bucket's record does not take a moved disk back.
	nodes[0].stop()
	source.changeRecord(t, func(record *clusterrecord.Record) { record.State = clusterrecord.StateActive })
	nodes[0].setEndpoint("store")
	nodes[0].requireRefusal(source, "the cluster has left this bucket")
}

func TestNodeThatMissedAPromotionRefusesTheFormerBucketAndJoinsTheNewOne(t *testing.T) {
	network, node := startShopNode(t)
	source, target := node.store, network.newStore()
	absent := network.newNode("absent", "absent", source, 0)
	startNodes(absent)
	absent.stop()
	require.NoError(t, stream.Abandon(t.Context(), source.client, chain.StreamID{Node: "absent", Number: 1}, 1))
	node.stop()

	// A node may wait on the target before the promotion ends.
	_, err := clusterrecord.Create(t.Context(), target.client, source.readRecord(t).NewMirrorRecord())
	require.NoError(t, err)
	setStore(target, "target", node)
	node.start()
	node.waitForStartupProblem("the bucket is a mirror")
	requirePromotion(t, newPromotion(source, target))
	node.requireRowCount(1)
	node.stop()

	absent.requireRefusal(source, "the bucket is retired")
	network.newNode("node", "empty", source, 0).requireExit("the bucket is retired")
	setStore(target, "target", absent)
	startNodes(absent, node)
	absent.requireRowCount(1)
}

func TestPromotionIsUndoneWhileARemovedNodeStillRuns(t *testing.T) {
	network, removed := startShopNode(t)
	source := removed.store
	other := (&testNetwork{t: t}).newNode("other", "other", source, 0)
	startNodes(other)
	_, err := other.admin.RemoveNode(t.Context(), "node")
	require.NoError(t, err)
	other.stop()
	require.NoError(t, source.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, Client: "node"}))

	promotion := newPromotion(source, network.newStore())
	promotion.StopTimeout = time.Second
	_, err = promotion.Run(t.Context())
	require.ErrorContains(t, err, "node node has not sealed its stream")
	require.Equal(t, clusterrecord.StateActive, source.readRecord(t).State)
	require.NoError(t, source.SetFaults(1))
	removed.insertRow()
	removed.requireRowCount(2)
}

func TestPromotionIsUndoneIfANodeWithASealedStreamHasNotConfirmedItsStop(t *testing.T) {
	network, source, nodes := startShopCluster(t)
	require.NoError(t, source.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: "writer-stops/node-0"}))
	stopNodes(nodes...)
	promotion := newPromotion(source, network.newStore())
	promotion.StopTimeout = time.Second
	_, err := promotion.Run(t.Context())
	require.ErrorContains(t, err, "node node-0 has not confirmed its stop")
}

func TestAbortedPromotionResumesTheNodes(t *testing.T) {
	_, source, nodes := startShopCluster(t)
	source.changeRecord(t, func(record *clusterrecord.Record) { record.State = clusterrecord.StateFrozen })
	for _, node := range nodes {
		node.waitForStartupProblem("the bucket is frozen")
	}
	_, err := storemove.AbortPromotion(t.Context(), source.asBucket("store"))
	require.NoError(t, err)
	nodes[1].requireRowCount(1)
	nodes[1].insertRow()
	nodes[1].requireNoLoss()
}

var errKilled = errors.New("the command was killed")

// killableStore fails every write once the command has used up remainingWrites.
type killableStore struct {
	objectstore.Store
	remainingWrites *atomic.Int64
}

func (s killableStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if !strings.HasPrefix(key, "probes/") && s.remainingWrites.Add(-1) < 0 {
		return "", errKilled
	}
	return s.Store.Put(ctx, key, data, options)
}

// runKilledPromotion promotes a clone of original, and fails every write after the first writeLimit.
func (n *testNetwork) runKilledPromotion(original testStore, writeLimit int64) (source, target testStore, writeCount int64) {
	source, target = n.cloneStore(original), n.newStore()
	killed, remainingWrites := newPromotion(source, target), new(atomic.Int64)
	remainingWrites.Store(writeLimit)
	killed.Source.Store, killed.Target.Store = killableStore{source.client, remainingWrites}, killableStore{target.client, remainingWrites}
	_, err := killed.Run(n.t.Context())
	require.Equal(n.t, remainingWrites.Load() < 0, err != nil, "the error is %v", err)
	return source, target, writeLimit - remainingWrites.Load()
}

func TestPromotionThatIsKilledAtAnyWriteCanBeRepeated(t *testing.T) {
	network, node := startShopNode(t)
	node.stop()
	_, _, writeCount := network.runKilledPromotion(node.store, math.MaxInt64)
	for writeLimit := range writeCount + 1 {
		t.Run(fmt.Sprint("after ", writeLimit, " writes"), func(t *testing.T) {
			network := newTestNetwork(t)
			source, target, _ := network.runKilledPromotion(node.store, writeLimit)
			if stored, err := clusterrecord.Read(t.Context(), target.client); err == nil && stored.State == clusterrecord.StateActive {
				require.Equal(t, clusterrecord.StateRetired, source.readRecord(t).State, "both buckets could serve")
			}
			requirePromotion(t, newPromotion(source, target))
			moved := network.newNode("node", "host", target, 0)
			moved.setEndpoint("target")
			require.NoError(t, os.CopyFS(moved.settings.DataDir, os.DirFS(node.settings.DataDir)))
			startNodes(moved)
			moved.requireRowCount(1)
			moved.requireNoLoss()
		})
	}
}

func TestNodeThatOpensAnEpochInAFrozenBucketServesNothingThere(t *testing.T) {
	network, node := startShopNode(t)
	source, target := node.store, network.newStore()
	node.stop()
	// The freeze lands between the node's check of the record and its write of the stream index.
	var freeze sync.Once
	node.beforeRequest = func(request *http.Request) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "streams/node/1/index") {
			freeze.Do(func() {
				source.changeRecord(t, func(record *clusterrecord.Record) {
					record.State, record.SuccessorURL = clusterrecord.StateFrozen, formatStoreURL("target")
				})
			})
		}
	}
	_, err := clusterrecord.Create(t.Context(), target.client, source.readRecord(t).NewMirrorRecord())
	require.NoError(t, err)
	node.start()
	node.waitForStartupProblem("the bucket is frozen")
	state, err := datadir.DecodeState(node.readDisk()[filepath.Join(node.settings.DataDir, datadir.BindingFileName)])
	require.NoError(t, err)
	require.Equal(t, uint64(1), state.Stream.Epoch)

	requirePromotion(t, newPromotion(source, target))
	restartOnTarget(target, node)
	node.insertRow()
	node.requireRowCount(2)
	node.requireNoLoss()
}

func TestPromotionRefusesAWrongSourceOrTarget(t *testing.T) {
	network, node := startShopNode(t)
	node.stop()
	source, objects := node.store, node.store.readObjects(t)
	// A promotion of either would leave the original active beside the target.
	ofReplica, lacksAnchors := newPromotion(source, network.newStore()), network.copyStore(source)
	ofReplica.Source = network.cloneStore(source).asBucket("replica")
	require.NoError(t, lacksAnchors.client.Delete(t.Context(), listRecordKeys()[2:]...))
	for expected, promotion := range map[string]storemove.Promotion{
		"name one of those":        ofReplica,
		"lacks its anchors":        newPromotion(lacksAnchors, network.newStore()),
		"has no cluster record":    newPromotion(network.newStore(), source),
		"is a copy":                newPromotion(network.copyStore(source), network.newStore()),
		"expected an empty bucket": newPromotion(source, source),
	} {
		_, err := promotion.Run(t.Context())
		require.ErrorContains(t, err, expected)
	}
	dryRun, target := newPromotion(source, network.newStore()), network.newStore()
	dryRun.Target, dryRun.IsDryRun = target.asBucket("target"), true
	requirePromotion(t, dryRun)
	require.Empty(t, target.readObjects(t))
	require.Equal(t, objects, source.readObjects(t))

	node.revertToFormat4()
	_, err := newPromotion(source, target).Run(t.Context())
	require.ErrorContains(t, err, "upgrade every node")
}

func TestRetiredBucketEndsItsNodes(t *testing.T) {
	network, node := startShopNode(t)
	_, err := storemove.RetireBucket(t.Context(), network.newStore().asBucket("empty"), false)
	require.ErrorContains(t, err, "check the URL")
	_, err = storemove.RetireBucket(t.Context(), node.store.asBucket("store"), true)
	require.NoError(t, err)
	require.Equal(t, clusterrecord.StateActive, node.store.readRecord(t).State)
	for range 2 {
		_, err = storemove.RetireBucket(t.Context(), node.store.asBucket("store"), false)
		require.NoError(t, err)
	}
	require.ErrorContains(t, node.waitForExit(), "the bucket is retired")
	_, err = storemove.AbortPromotion(t.Context(), node.store.asBucket("store"))
	require.ErrorContains(t, err, "retired")

	// A former bucket that has lost its record is retired too.
	require.NoError(t, node.store.client.Delete(t.Context(), listRecordKeys()...))
	_, err = storemove.RetireBucket(t.Context(), node.store.asBucket("store"), false)
	require.NoError(t, err)
	node.requireRefusal(node.store, "the bucket is retired")
}

func TestNewEndpointNameServesOnlyAfterItIsAdded(t *testing.T) {
	network, store, nodes := startShopCluster(t)
	nodes[0].stop()
	nodes[0].setEndpoint("alias")
	nodes[0].requireRefusal(store, "bilberry store add-url")

	_, err := storemove.AddURL(t.Context(), store.asBucket("store"), network.cloneStore(store).asBucket("alias"))
	require.ErrorContains(t, err, "it is another bucket")
	_, err = storemove.AddURL(t.Context(), store.asBucket("alias"), store.asBucket("alias"))
	require.ErrorContains(t, err, "name one of those")
	_, err = storemove.AddURLWithoutProof(t.Context(), network.copyStore(store).asBucket("alias"))
	require.ErrorContains(t, err, "is a copy")
	for range 2 {
		report, err := storemove.AddURL(t.Context(), store.asBucket("store"), store.asBucket("alias"))
		require.NoError(t, err)
		require.Equal(t, []string{formatStoreURL("store"), formatStoreURL("alias")}, report.URLs)
	}
	startNodes(nodes[0])
	nodes[1].insertRow()
	nodes[0].requireRowCount(2)
}
