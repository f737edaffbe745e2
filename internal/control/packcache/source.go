package packcache

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

const readPiecesMethod peer.Method[pieceRequest, pieceList] = "read_pieces"

const (
	// maxTenantBytes excludes a busy tenant, whose pieces are large enough for a request each.
	maxTenantBytes = 8 << 20
	// maxGapBytes is the most bytes between two pieces that one request reads needlessly.
	maxGapBytes        = 128 << 10
	pieceOverheadBytes = 128
	// readConcurrency leaves some of the store client's range reads to other work.
	readConcurrency = 96
)

type pieceRequest struct {
	Stream chain.StreamID `json:"stream"`
	Tenant chain.TenantID `json:"tenant"`
}

// HandlePeers answers the claimers' requests for pieces.
func (c *Cache) HandlePeers(server *peer.Server) { readPiecesMethod.Handle(server, c.servePieces) }

// Prefetch reads the shared pieces of a sealed stream before its claimers ask for them.
func (c *Cache) Prefetch(ctx context.Context, id chain.StreamID, index *pack.Index) {
	_, _ = c.loadPieces(ctx, id, index) // It fails only when ctx ends.
}

func (c *Cache) servePieces(ctx context.Context, request pieceRequest) (pieceList, error) {
	index, err := c.ReadAbandonedIndex(ctx, request.Stream)
	if index == nil {
		return nil, err
	}
	pieces, err := c.loadPieces(ctx, request.Stream, index)
	return pieces[request.Tenant], err
}

// loadPieces omits the pieces that it cannot read. Their claimers read the store, and report the error.
func (c *Cache) loadPieces(
	ctx context.Context, id chain.StreamID, index *pack.Index,
) (map[chain.TenantID]pieceList, error) {
	key := blockcache.Key{Object: pack.KeyPrefix(id), Part: int64(index.Epoch)}
	return blockcache.Load(ctx, c.blocks, key, func() (_ map[chain.TenantID]pieceList, sizeBytes int64, _ error) {
		tenants, pieces := c.selectSharedPieces(id, index), map[chain.TenantID]pieceList{}
		var mutex sync.Mutex
		var group errgroup.Group
		group.SetLimit(readConcurrency)
		for _, run := range groupAdjacent(slices.Collect(maps.Keys(tenants))) {
			group.Go(func() error {
				first, last := run[0], run[len(run)-1]
				data := make([]byte, last.Offset+last.Length-first.Offset)
				if c.Store.ReadRange(ctx, first.Key, first.Offset, data) != nil {
					return ctx.Err()
				}
				mutex.Lock()
				defer mutex.Unlock()
				for _, current := range run {
					content := slices.Clone(data[current.Offset-first.Offset:][:current.Length])
					pieces[tenants[current]] = append(pieces[tenants[current]], piece{current, content})
					sizeBytes += current.Length + pieceOverheadBytes
				}
				return nil
			})
		}
		err := group.Wait()
		return pieces, sizeBytes, err
	})
}

// selectSharedPieces returns the tenant of each piece that the replica reads. Small tenants come first.
func (c *Cache) selectSharedPieces(id chain.StreamID, index *pack.Index) map[location]chain.TenantID {
	tenants := pack.SortTenants(index.Tenants)
	slices.SortStableFunc(tenants, func(a, b chain.TenantID) int {
		return cmp.Compare(index.Tenants[a].PieceBytes, index.Tenants[b].PieceBytes)
	})
	shared, remainingBytes := map[location]chain.TenantID{}, c.blocks.GetBlockCapacity()
	for _, tenant := range tenants {
		attachment := index.Tenants[tenant]
		remainingBytes -= attachment.PieceBytes + int64(len(attachment.Pieces))*pieceOverheadBytes
		if attachment.PieceBytes > maxTenantBytes || remainingBytes < 0 {
			break
		}
		for _, current := range attachment.Pieces {
			if current.Segment == nil && attachment.Attached {
				shared[location{Key: current.Pack.Key(id), Offset: current.Offset, Length: current.Length}] = tenant
			}
		}
	}
	return shared
}

// groupAdjacent sorts locations and divides them into the runs that one request each reads.
func groupAdjacent(locations []location) (runs [][]location) {
	slices.SortFunc(locations, func(a, b location) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Offset, b.Offset))
	})
	var previous location
	for _, current := range locations {
		gap := current.Offset - previous.Offset - previous.Length
		if current.Key != previous.Key || gap < 0 || gap > maxGapBytes {
			runs = append(runs, nil)
		}
		runs[len(runs)-1], previous = append(runs[len(runs)-1], current), current
	}
	return runs
}
