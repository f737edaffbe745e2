package restore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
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
	pass       pass
	patches    *patchlog.Log
	deferred   []segmentstore.Span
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
	if basePageCount := e.generation.Base.PageCount; err == nil && (e.rangePageCount == 0 || len(chunks) != snapshot.CountChunks(basePageCount, e.rangePageCount)) {
		err = failure.NewCorrupt(getManifestKey(e.tenant), fmt.Errorf("%d chunks of %d pages cannot hold %d pages", len(chunks), e.rangePageCount, basePageCount))
	}
	if err != nil {
		return e.wrapSnapshotError(err)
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
	if count := len(e.logObjects); count == 0 || e.logObjects[count-1].Key != span.Key {
		e.logObjects = append(e.logObjects, Object{Key: span.Key, Kind: e.steps[span.Label].getObjectKind()})
	}
}

func (e *execution) getObjects() []Object {
	objects := make([]Object, 0, len(e.chunks)+len(e.logObjects))
	for _, chunk := range e.chunks {
		objects = append(objects, Object{Key: chunk.Key, Kind: manifest.KindSnapshot})
	}
	return append(objects, e.logObjects...)
}

// producePages passes every page of the target to write, and checks their sum.
func (e *execution) producePages(ctx context.Context, write writeFunc) error {
	progress.Report(ctx, "restore", 0, e.getTargetSize())
	if err := e.loadChunks(ctx); err != nil {
		return err
	}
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
func (e *execution) runWorker(ctx context.Context, rangeCount int, chunk []byte, write writeFunc) (err error) {
	for {
		rangeIndex := int(e.nextRange.Add(1) - 1)
		if rangeIndex >= rangeCount {
			return nil
		}
		if rangeIndex < len(e.chunks) {
			if chunk, err = snapshot.FetchChunk(ctx, e.store, e.chunks[rangeIndex], chunk); err != nil {
				return e.wrapSnapshotError(err)
			}
		}
		if err := e.produceRange(ctx, rangeIndex, chunk, write); err != nil {
			return err
		}
	}
}

// getRangeSize returns how many bytes of a database of pageCount pages lie in the range at rangeIndex.
func (e *execution) getRangeSize(rangeIndex int, pageCount uint32) int {
	return min(max(int(pageCount)-rangeIndex*int(e.rangePageCount), 0), int(e.rangePageCount)) * e.pageSize
}

func (e *execution) produceRange(ctx context.Context, rangeIndex int, chunk []byte, write writeFunc) error {
	image := <-e.images
	defer func() { e.images <- image }()
	baseSize, targetSize := e.getRangeSize(rangeIndex, e.generation.Base.PageCount), e.getRangeSize(rangeIndex, e.target.PageCount)
	firstPage, pages := uint32(rangeIndex)*e.rangePageCount+1, image[:targetSize]
	if baseSize > 0 {
		err := parallel.RunThrottled(ctx, e.options.Throttle, baseSize, func() error {
			if err := snapshot.DecodeChunk(image[:baseSize], chunk, e.tenant, firstPage, e.pageSize); err != nil {
				return e.wrapSnapshotError(failure.NewCorrupt(e.chunks[rangeIndex].Key, err))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	clear(pages[min(baseSize, targetSize):])
	select {
	case <-e.patchesLoaded:
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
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
