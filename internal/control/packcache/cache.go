// Package packcache lets the claimers of a failed node's tenants share the reads of its index and packs.
//
// A pack has a piece of each active tenant, and the tenants go to many nodes. So the first replica
// of the failed node's log reads each pack once, and hands each claimer its tenant's pieces.
package packcache

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// streamLifetime covers the claims of a stream's tenants and the compaction of their pieces.
	streamLifetime = time.Minute
	// fetchTimeout is how long a claimer waits for the replica before it reads the store itself.
	fetchTimeout = 3 * time.Second
)

// Cache is a store that answers reads of the pieces of recently abandoned streams from memory. Such
// an answer does not show that the store still has the piece, so no verification or proof may use a Cache.
type Cache struct {
	objectstore.Store
	membership *cluster.Membership
	blocks     *blockcache.Cache

	indexReads singleflight.Group
	streams    sync.Map // chain.StreamID to *abandonedStream
}

type abandonedStream struct {
	id    chain.StreamID
	index pack.Index
	// tenants has the tenant of each shared piece.
	tenants map[location]chain.TenantID
}

// New returns a Cache of store.
func New(store objectstore.Store, membership *cluster.Membership, blocks *blockcache.Cache) *Cache {
	return &Cache{Store: store, membership: membership, blocks: blocks}
}

// ReadAbandonedIndex returns the index of id, or nil unless that stream is abandoned. Callers must not modify it.
// Only the removal of compacted pieces changes such an index, so one read serves all claims.
func (c *Cache) ReadAbandonedIndex(ctx context.Context, id chain.StreamID) (*pack.Index, error) {
	isOwnRead := false
	result, err, _ := c.indexReads.Do(id.String(), func() (any, error) {
		isOwnRead = true
		return c.loadIndex(ctx, id)
	})
	index, _ := result.(*pack.Index)
	if index == nil && !isOwnRead {
		return c.loadIndex(ctx, id) // The shared read may have preceded the abandonment.
	}
	return index, err
}

func (c *Cache) loadIndex(ctx context.Context, id chain.StreamID) (*pack.Index, error) {
	if known, found := c.streams.Load(id); found {
		return &known.(*abandonedStream).index, nil
	}
	index, err := stream.ReadAbandonedIndex(ctx, c.Store, id)
	if err != nil || index.State != pack.StateAbandoned {
		return nil, err
	}
	abandoned := &abandonedStream{id: id, index: index, tenants: c.selectSharedPieces(id, &index)}
	c.streams.Store(id, abandoned)
	time.AfterFunc(streamLifetime, func() { c.streams.CompareAndDelete(id, abandoned) })
	return &abandoned.index, nil
}

// ReadRange implements objectstore.Store.
func (c *Cache) ReadRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	requested := location{Key: key, Offset: offset, Length: int64(len(buffer))}
	for _, known := range c.streams.Range {
		abandoned := known.(*abandonedStream)
		if tenant, isShared := abandoned.tenants[requested]; isShared {
			if data, found := c.fetchPieces(ctx, abandoned, tenant)[requested]; found {
				copy(buffer, data)
				return nil
			}
		}
	}
	return c.Store.ReadRange(ctx, key, offset, buffer)
}

// fetchPieces returns those of the tenant's pieces that the replica supplies intact.
func (c *Cache) fetchPieces(ctx context.Context, abandoned *abandonedStream, tenant chain.TenantID) map[location][]byte {
	key := blockcache.Key{Object: abandoned.id.Node + string(tenant[:]), Part: int64(abandoned.id.Number)}
	// It fails only when ctx ends, and so does the caller's read of the store.
	pieces, _ := blockcache.Load(ctx, c.blocks, key, func() (_ map[location][]byte, sizeBytes int64, _ error) {
		received, err := c.callReplica(ctx, abandoned, tenant)
		if err != nil && ctx.Err() == nil {
			slog.Info("the pieces of a claimed tenant are read from the store", "tenant_id", tenant, "error", err)
		}
		intact := map[location][]byte{}
		for _, current := range received {
			if _, err := block.ParseAll(current.Data, block.History, tenant); err == nil {
				intact[current.Location] = current.Data
				sizeBytes += current.Location.Length + pieceOverheadBytes
			}
		}
		return intact, sizeBytes, ctx.Err()
	})
	return pieces
}

func (c *Cache) callReplica(ctx context.Context, abandoned *abandonedStream, tenant chain.TenantID) (pieceList, error) {
	request := pieceRequest{Stream: abandoned.id, Tenant: tenant}
	if replicas := abandoned.index.Replicas; len(replicas) == 0 || replicas[0] == c.membership.Self().Node {
		return c.servePieces(ctx, request)
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return cluster.Call(ctx, c.membership, abandoned.index.Replicas[0], readPiecesMethod, request)
}
