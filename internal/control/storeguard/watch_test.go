package storeguard

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestNodesThatStartAtOnceNeedFewWritesOfTheRecord(t *testing.T) {
	const nodeCount, requestLatency = 400, 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New()
		var mutex sync.Mutex
		var registeredNodes []string
		requestCounts := map[string]int{}
		store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			mutex.Lock()
			if strings.HasPrefix(request.Key, clusterrecord.Key) {
				requestCounts[request.Method]++
			}
			mutex.Unlock()
			time.Sleep(requestLatency)
			return apply()
		})
		var group sync.WaitGroup
		for index := range nodeCount {
			group.Go(func() {
				time.Sleep(time.Duration(index) * 5 * time.Millisecond)
				id, starting := fmt.Sprint("node-", index), applicant{storeURL: "s3://backups"}
				watch := newWatch(store)
				assert.NoError(t, watch.check(t.Context(), starting, nil, nil))
				mutex.Lock()
				registeredNodes = append(registeredNodes, id)
				knownNodes := append([]string{id}, registeredNodes...)
				mutex.Unlock()
				time.Sleep(4 * requestLatency) // The node probes its neighbors and opens an epoch.
				assert.NoError(t, watch.check(t.Context(), starting, knownNodes, nil))
			})
		}
		group.Wait()
		stored, err := clusterrecord.Read(t.Context(), store)
		require.NoError(t, err)
		require.Len(t, stored.Nodes, nodeCount)
		// If each node added only itself, it would need about 90 PUTs.
		require.Less(t, requestCounts[objectstore.MethodPut], 15*nodeCount, requestCounts)
		clear(requestCounts)
		restarted := newWatch(store)
		require.NoError(t, restarted.check(t.Context(), applicant{storeURL: "s3://backups"}, stored.Nodes, nil))
		require.Equal(t, map[string]int{objectstore.MethodGet: 2, objectstore.MethodHead: 2}, requestCounts)
	})
}

func newWatch(store objectstore.Store) *Watch {
	return NewWatch(Options{
		Store: store, StoreURL: "s3://backups", Binding: &datadir.Binding{}, Location: peer.NewLocation(store),
	})
}

func TestEmptyDiskFoundsAClusterOnlyAfterConsecutiveChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, starting := memstore.New(), applicant{storeURL: "s3://backups"}
		watch := newWatch(store)
		watch.options.FoundingDelay = 2 * RefusalPollInterval
		check := func() error { return watch.check(t.Context(), starting, nil, nil) }
		require.ErrorContains(t, check(), "founding_delay")

		const packKey = "streams/node/1/packs/0000000001-000000000001"
		_, err := store.Put(t.Context(), packKey, []byte("pack"), objectstore.PutOptions{})
		require.NoError(t, err)
		require.ErrorContains(t, check(), "the bucket has streams")
		require.NoError(t, store.Delete(t.Context(), packKey))

		require.ErrorContains(t, check(), "founding_delay")
		require.ErrorContains(t, check(), "founding_delay")
		require.NoError(t, check())
		require.NoError(t, watch.GetRefusal())
	})
}

func TestRefusalCancelsAnEpochThatBeginsAfterIt(t *testing.T) {
	store := memstore.New()
	_, err := clusterrecord.Create(t.Context(), store, clusterrecord.Record{State: clusterrecord.StateFrozen})
	require.NoError(t, err)
	watch := newWatch(store)
	require.True(t, IsFrozen(watch.check(t.Context(), applicant{}, nil, nil)))
	ctx, cancel := context.WithCancelCause(t.Context())
	watch.CancelOnRefusal(cancel)
	require.True(t, IsFrozen(context.Cause(ctx)))
	require.False(t, IsPermanentRefusal(context.Cause(ctx)))
}
