package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

const (
	indexReadConcurrency = 128
	// A read of minBulkBytes or more is part of a pass over the database, so it does not fill the cache.
	minBulkBytes = 1 << 20
	// pageWindowBytes lets all blocks of a small read share one round trip.
	pageWindowBytes = 32 << 20
)

// pagePlan reads pages along a plan. Everything that it loads belongs to the cache, so an idle one is small.
type pagePlan struct {
	*plan
	blockReader
	location snapshot.Location
	groups   []stepGroup
	// indexKeys has the key of each group, and then that of the snapshot.
	indexKeys []blockcache.Key
}

// pageIndexes is what a pagePlan needs in memory to read any page in one round trip.
type pageIndexes struct {
	base      *snapshot.Index
	histories []pageHistory
}

func (x pageIndexes) measureMemory() int64 {
	sizeBytes := x.base.MemorySize()
	for _, history := range x.histories {
		sizeBytes += history.sizeBytes
	}
	return sizeBytes
}

// planPages reads no data object. It returns ErrNeedsFullRestore if the references already show that.
func (p *planner) planPages(ctx context.Context, v *view, txid chain.Txid, options PageOptions) (*pagePlan, error) {
	path, err := p.planPath(ctx, v, txid)
	if err != nil {
		return nil, err
	}
	reader := blockReader{store: v.store, cache: options.Cache, throttle: options.Throttle}
	result := &pagePlan{plan: path, blockReader: reader, groups: groupSteps(path.steps)}
	result.location = snapshot.Location{
		Tenant: path.tenant, Snapshot: *path.generation.Snapshot, Base: path.generation.Base,
		PageSize: v.manifest.PageSize,
	}
	if !snapshot.IsIndexed(result.location.Snapshot) || slices.ContainsFunc(path.steps, step.lacksHashes) ||
		estimateLogSize(path.steps) > result.getTailLimit() {
		return nil, ErrNeedsFullRestore
	}
	for _, group := range result.groups {
		result.indexKeys = append(result.indexKeys, group.getIndexKey())
	}
	// Opening checks the snapshot against the checksum, so that is part of the key.
	result.indexKeys = append(result.indexKeys, blockcache.Key{
		Kind: blockcache.Index, Object: result.location.GetKey(), Part: int64(path.generation.Base.Checksum.Lo),
	})
	return result, nil
}

func (p *pagePlan) getTailLimit() int64 {
	return min(maxTransposedBytes, p.cache.GetIndexCapacity()*2/3)
}

// loadIndexes takes one round trip, or none if the cache has them.
func (p *pagePlan) loadIndexes(ctx context.Context) (pageIndexes, error) {
	values, err := blockcache.LoadAll(ctx, p.cache, p.indexKeys,
		func(missing []int, store blockcache.StoreFunc[any]) error {
			// A failure cancels no other read, because the readers of other points may wait for those.
			var group errgroup.Group
			group.SetLimit(indexReadConcurrency)
			// The snapshot and the tail take longest, so they start first.
			for _, index := range slices.Backward(missing) {
				group.Go(func() error {
					value, sizeBytes, err := p.readIndex(ctx, index)
					if err == nil {
						store(index, value, sizeBytes)
					}
					return err
				})
			}
			return group.Wait()
		})
	if err != nil {
		return pageIndexes{}, err
	}
	loaded := pageIndexes{base: values[len(p.groups)].(*snapshot.Index), histories: make([]pageHistory, len(p.groups))}
	for index := range p.groups {
		loaded.histories[index] = pageHistory{&p.groups[index].step, values[index].(historyContent)}
	}
	return loaded, nil
}

// estimateLoadBytes returns the memory of reading a tail or a small snapshot whole, and 0 for an index.
func (p *pagePlan) estimateLoadBytes(keyIndex int) int64 {
	switch {
	case keyIndex < len(p.groups):
		return 2 * estimateLogSize(p.groups[keyIndex].steps)
	case p.location.Snapshot.ChunkList == nil:
		return p.location.Snapshot.StoredBytes + int64(p.location.Base.PageCount)*int64(p.location.PageSize)
	}
	return 0
}

func (p *pagePlan) readIndex(ctx context.Context, keyIndex int) (value any, sizeBytes int64, err error) {
	release, err := p.cache.ReserveLoad(ctx, p.estimateLoadBytes(keyIndex))
	if err != nil {
		return nil, 0, err
	}
	defer release()
	if keyIndex < len(p.groups) {
		content, err := p.groups[keyIndex].openHistory(ctx, p.blockReader, p.getTailLimit())
		return content, content.sizeBytes, err
	}
	base, err := snapshot.OpenIndex(ctx, p.store, p.location, p.throttle, func(blockIndex int, pages []byte) {
		p.cache.Add(blockcache.Key{Object: p.location.GetKey(), Part: int64(blockIndex)}, pages, int64(len(pages)))
	})
	if err != nil {
		return nil, 0, p.wrapSnapshotError(err)
	}
	return base, base.MemorySize(), nil
}

// findEnd returns the position that the histories lead to, after it has checked that each starts from the checksum
// before it. With their balanced tags, that proves that a page which they do not list is unchanged.
func (p *pagePlan) findEnd(ctx context.Context, histories []pageHistory) (chain.Position, error) {
	previous, index := p.generation.Base, 0
	window := parallel.Window[pageHistory]{Capacity: indexReadConcurrency}
	for last, err := range parallel.Map(ctx, parallel.FromSlice(histories), window, p.findLastPosition) {
		if err != nil {
			return previous, err
		}
		if actual := histories[index].getBaseChecksum(); actual != previous.Checksum.Lo {
			return previous, histories[index].describeMismatch(fmt.Errorf(
				"they start from checksum %016x, but txid %d has %016x", actual, previous.Txid, previous.Checksum.Lo))
		}
		previous, index = last, index+1
	}
	return previous, nil
}

func (p *pagePlan) findLastPosition(ctx context.Context, h pageHistory) (chain.Position, error) {
	switch {
	case h.layer == nil:
		return h.tail.last, nil
	case h.isWholeSegment():
		return h.layer.Index.GetLast(), nil
	}
	position, err := p.findPosition(ctx, h.layer, h.lastTxid)
	return position, h.wrapError(err)
}

// readPages fills buffer with the verified pages of interval.
func (p *pagePlan) readPages(ctx context.Context, interval pageInterval, buffer []byte) error {
	reader, windowBytes := p.blockReader, pageWindowBytes
	if len(buffer) >= minBulkBytes {
		reader.consumed, windowBytes = interval, rangeWindowBytes
	} else {
		ctx = objectstore.WithUrgentReads(ctx)
	}
	indexes, err := p.loadIndexes(ctx)
	if err != nil {
		return err
	}
	replay := newRangeReplay(reader, indexes.histories, interval, true)
	var base errgroup.Group
	base.Go(func() error { return p.readBase(ctx, replay, indexes.base, buffer) })
	_, err = replay.replayPages(ctx, windowBytes, func() ([]byte, error) { return buffer, base.Wait() })
	return cmp.Or(err, base.Wait())
}

func (p *pagePlan) readBase(ctx context.Context, replay *rangeReplay, base *snapshot.Index, buffer []byte) error {
	blockIndexes := replay.listBaseBlocks(base)
	blocks, err := replay.readPageBlocks(ctx, base, blockIndexes)
	if err != nil {
		return p.wrapSnapshotError(err)
	}
	for index, pages := range blocks {
		firstPage, _ := base.GetBlockPages(blockIndexes[index])
		offset := (int(firstPage) - int(replay.interval.first)) * base.PageSize
		copy(buffer[max(offset, 0):], pages[max(-offset, 0):])
	}
	return nil
}
