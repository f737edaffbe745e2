package restore

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/patchlog"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// writeFunc receives finished pages and their byte offset. Calls are concurrent, and must not retain pages.
type writeFunc func(pages []byte, offset int64) error

// execution carries out one plan. It partitions the steps' patches by the page
// ranges of the snapshot's chunks, then builds each range once, in memory.
type execution struct {
	*plan
	store          objectstore.Store
	manifestKey    string
	target         chain.Position
	pageSize       int
	rangePageCount uint32
	options        Options

	chunks     []chain.ObjectRef
	logObjects []Object
	// histories has the index of each step that is a layer, once layersOpened is closed.
	histories    []pageHistory
	layersOpened chan struct{}
	layerCache   *blockcache.Cache
	pass         pass
	patches      *patchlog.Log
	deferred     []segmentstore.Span
	// patchesLoaded is closed once patches and deferred are complete.
	patchesLoaded chan struct{}
	images        chan []byte
	nextRange     atomic.Int64

	mutex         sync.Mutex
	pageSum       chain.Checksum
	producedBytes int64
}

func newExecution(v *view, path *plan, target chain.Position, options Options) *execution {
	if options.Concurrency <= 0 || options.Concurrency > maxConcurrency {
		options.Concurrency = maxConcurrency
	}
	return &execution{
		plan: path, store: v.store, manifestKey: getManifestKey(v.manifest.Tenant), target: target, options: options,
		pageSize: v.manifest.PageSize, rangePageCount: path.generation.Snapshot.ChunkPageCount,
	}
}

func (e *execution) getTargetSize() int64 { return int64(e.target.PageCount) * int64(e.pageSize) }

// loadChunks lists the chunks that hold pages of the target.
func (e *execution) loadChunks(ctx context.Context) error {
	chunks, err := snapshot.ListChunks(ctx, e.store, *e.generation.Snapshot)
	if err != nil {
		return e.wrapSnapshotError(err)
	}
	if err := snapshot.CheckChunkCount(len(chunks), e.rangePageCount, e.generation.Base.PageCount); err != nil {
		return e.wrapSnapshotError(failure.NewCorrupt(getManifestKey(e.tenant), err))
	}
	e.chunks = chunks[:min(len(chunks), snapshot.CountChunks(e.target.PageCount, e.rangePageCount))]
	return nil
}

// listInputs finds the objects that producePages would read.
func (e *execution) listInputs(ctx context.Context) error {
	for span, err := range listStepSpans(ctx, e.store, e.steps, nil) {
		if err != nil {
			return err
		}
		e.recordObject(span)
	}
	return e.loadChunks(ctx)
}

func (e *execution) recordObject(span segmentstore.Span) {
	if current := e.steps[span.Label]; current.isLayer() {
		for _, object := range current.segment.Objects {
			e.logObjects = append(e.logObjects, Object{Key: object.Key, Kind: manifest.KindSegment})
		}
	} else if count := len(e.logObjects); count == 0 || e.logObjects[count-1].Key != span.Key {
		e.logObjects = append(e.logObjects, Object{Key: span.Key, Kind: e.steps[span.Label].getObjectKind()})
	}
}

func (e *execution) getObjects() []Object {
	objects := make([]Object, 0, len(e.chunks)+len(e.logObjects))
	for _, chunk := range e.chunks {
		if e.generation.Snapshot.Inline == nil {
			objects = append(objects, Object{Key: chunk.Key, Kind: manifest.KindSnapshot})
		}
	}
	return append(objects, e.logObjects...)
}

// producePages passes every page of the target to write, and checks their sum.
func (e *execution) producePages(ctx context.Context, write writeFunc) error {
	progress.Report(ctx, "restore", 0, e.getTargetSize())
	if err := e.loadChunks(ctx); err != nil {
		return err
	}
	_, cacheBytes := e.estimateLayerMemory()
	e.histories, e.layerCache = make([]pageHistory, len(e.steps)), blockcache.New(cacheBytes)
	rangeCount := snapshot.CountChunks(e.target.PageCount, e.rangePageCount)
	err := e.withBuffers(ctx, rangeCount, func(allocated buffers) error {
		e.images = allocated.images
		return e.runPasses(ctx, rangeCount, allocated.chunks, write)
	})
	if err != nil {
		return err
	}
	if e.pageSum != e.target.Checksum {
		return e.describeMismatch(fmt.Errorf("pages sum to %s, expected %s", e.pageSum, e.target.Checksum))
	}
	return nil
}

func (e *execution) describeMismatch(cause error) error {
	return failure.Errorf(failure.ObjectCorrupt, "generation %s: txids %d to %d, referenced by %s: %w: %w",
		e.generation.ID, e.generation.Base.Txid, e.target.Txid, e.manifestKey, ErrChecksumMismatch, cause).WithKey(e.manifestKey)
}

// runWorker produces ranges until none is left. Its first chunk is read during loadPatches.
func (e *execution) runWorker(ctx context.Context, rangeCount int, buffer []byte, write writeFunc) error {
	for {
		rangeIndex := int(e.nextRange.Add(1) - 1)
		if rangeIndex >= rangeCount {
			return nil
		}
		var chunk []byte
		var fetch errgroup.Group
		if rangeIndex < len(e.chunks) {
			fetch.Go(func() (err error) {
				chunk, err = snapshot.ReadChunk(ctx, e.store, *e.generation.Snapshot, e.chunks[rangeIndex], buffer)
				if err != nil {
					return e.wrapSnapshotError(err)
				}
				return nil
			})
		}
		awaitChunk := func() ([]byte, error) {
			err := fetch.Wait()
			return chunk, err
		}
		if err := cmp.Or(e.produceRange(ctx, rangeIndex, awaitChunk, write), fetch.Wait()); err != nil {
			return err
		}
	}
}

// getRangeSize returns how many bytes of a database of pageCount pages lie in the range at rangeIndex.
func (e *execution) getRangeSize(rangeIndex int, pageCount uint32) int {
	return min(max(int(pageCount)-rangeIndex*int(e.rangePageCount), 0), int(e.rangePageCount)) * e.pageSize
}

// decodeBase fills image with the snapshot's pages of the range at rangeIndex, and returns those of the target.
func (e *execution) decodeBase(ctx context.Context, rangeIndex int, chunk, image []byte) ([]byte, error) {
	baseSize, firstPage := e.getRangeSize(rangeIndex, e.generation.Base.PageCount),
		uint32(rangeIndex)*e.rangePageCount+1
	pages := image[:e.getRangeSize(rangeIndex, e.target.PageCount)]
	if clear(pages[min(baseSize, len(pages)):]); baseSize == 0 {
		return pages, nil
	}
	return pages, parallel.RunThrottled(ctx, e.options.Throttle, baseSize, func() error {
		if err := snapshot.DecodeChunk(image[:baseSize], chunk, e.tenant, firstPage, e.pageSize); err != nil {
			return e.wrapSnapshotError(failure.NewCorrupt(e.chunks[rangeIndex].Key, err))
		}
		return nil
	})
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (e *execution) produceRange(
	ctx context.Context, rangeIndex int, awaitChunk func() ([]byte, error), write writeFunc,
) error {
	if err := waitForClose(ctx, e.layersOpened); err != nil {
		return err
	}
	// Workers share the images, so one is taken only after the first round trip.
	var image []byte
	defer func() {
		if image != nil {
			e.images <- image
		}
	}()
	firstPage, targetSize := uint32(rangeIndex)*e.rangePageCount+1, e.getRangeSize(rangeIndex, e.target.PageCount)
	pages, err := e.applyLayers(ctx, 0, newPageInterval(firstPage, targetSize, e.pageSize), func() ([]byte, error) {
		chunk, err := awaitChunk()
		if err != nil {
			return nil, err
		}
		image = <-e.images
		return e.decodeBase(ctx, rangeIndex, chunk, image)
	})
	if err != nil {
		return err
	}
	if err := waitForClose(ctx, e.patchesLoaded); err != nil {
		return err
	}
	if err := e.applyPatches(ctx, rangeIndex, pageRange{firstPage: firstPage, pages: pages}); err != nil {
		return err
	}
	pageSum := chain.SumPages(firstPage, pages, e.pageSize)
	if err := write(pages, int64(firstPage-1)*int64(e.pageSize)); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pageSum, e.producedBytes = e.pageSum.Add(pageSum), e.producedBytes+int64(targetSize)
	progress.Report(ctx, "restore", e.producedBytes, e.getTargetSize())
	return nil
}
