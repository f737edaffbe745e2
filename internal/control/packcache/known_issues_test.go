package packcache

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/log/stream/streamtest"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

const testTenantCount, testPackCount, testPatchBytes = 100, 10, 1024

// writeAbandonedStream stores testPackCount commits of each of testTenantCount tenants. They lie in testPackCount
// packs, or in one more if the writer starts an upload between two appends.
func writeAbandonedStream(t *testing.T, store *memstore.Store, id chain.StreamID) {
	writer, err := stream.OpenEpoch(t.Context(), store, id, 1, nil)
	require.NoError(t, err)
	log, tenants := streamtest.NewLog(chain.Now()), make([]chain.TenantID, testTenantCount)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = writer.Run(ctx, log, stream.Options{}) })
	for index := range tenants {
		tenants[index] = chain.NewTenantID()
		log.Attach(tenants[index], 1, chain.Position{})
	}
	for txid := range chain.Txid(testPackCount) {
		for _, tenant := range tenants {
			data := make([]byte, testPatchBytes)
			_, _ = rand.Read(data) // It never fails.
			log.Append(tenant, chain.Record{
				Position: chain.Position{Txid: txid + 1, PageCount: 1}, Final: true, Patches: []chain.PagePatch{{Page: 1, Data: data}},
			})
		}
		require.NoError(t, writer.Flush(ctx, tenants[len(tenants)-1]))
	}
	cancel()
	running.Wait()
	_, err = stream.BeginRecovery(t.Context(), store, id, 1)
	require.NoError(t, err)
	require.NoError(t, stream.Seal(t.Context(), store, id, 1, log.End(), log.ReadEntries, stream.SealOptions{}))
	require.NoError(t, stream.Abandon(t.Context(), store, id, 1))
}

// countPackReads returns the store requests with which concurrent claims read every piece of id, and the
// number of packs that hold the pieces.
func countPackReads(t *testing.T, store *memstore.Store, id chain.StreamID, cacheBytes int64) (requestCount, packCount int) {
	cache := New(store, nil, blockcache.New(cacheBytes))
	index, err := cache.ReadAbandonedIndex(t.Context(), id)
	require.NoError(t, err)
	var readCount atomic.Int64
	store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if strings.Contains(request.Key, "/packs/") {
			readCount.Add(1)
		}
		return apply()
	})
	var claims sync.WaitGroup
	packKeys := map[string]bool{}
	for _, tenant := range index.Tenants {
		for _, current := range tenant.Pieces {
			packKeys[current.Pack.Key(id)] = true
		}
		claims.Go(func() {
			for _, current := range tenant.Pieces {
				assert.NoError(t, cache.ReadRange(t.Context(), current.Pack.Key(id), current.Offset, make([]byte, current.Length)))
			}
		})
	}
	claims.Wait()
	return int(readCount.Load()), len(packKeys)
}

func TestClaimsReadEachPackAFewTimesIfThePiecesExceedTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const totalBytes, maxReadCount = testTenantCount * testPackCount * testPatchBytes, 10 * testPackCount
		store, id := memstore.New(), chain.StreamID{Node: "node", Number: 1}
		writeAbandonedStream(t, store, id)
		readCount, packCount := countPackReads(t, store, id, 16*totalBytes)
		require.Equal(t, packCount, readCount)
		var violation error
		if readCount, _ := countPackReads(t, store, id, 2*totalBytes); readCount > maxReadCount {
			violation = fmt.Errorf("the claims make %d reads of %d packs", readCount, packCount)
		}
		knownbug.ExpectFailure(t, "w405", `make \d{3} reads of 1[01] packs`, violation)
	})
}
