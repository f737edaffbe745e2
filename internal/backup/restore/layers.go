package restore

import (
	"context"

	"golang.org/x/sync/errgroup"
)

const (
	// rangeWindowBytes is the uncompressed size of the layers' blocks that one range reads ahead.
	rangeWindowBytes = 6 << 20
	// A block at the end of a range also belongs to the next ranges, so each layer has a few in the cache.
	cacheBytesPerLayer = 1 << 20
	minLayerCacheBytes = 16 << 20
	maxLayerCacheBytes = 128 << 20
)

// estimateLayerMemory returns the uncompressed size of the plan's layers, and the capacity of their cache.
func (e *execution) estimateLayerMemory() (rawBytes, cacheBytes int64) {
	for _, current := range e.steps {
		if current.isLayer() {
			rawBytes, cacheBytes = rawBytes+current.segment.Layer.RawBytes, cacheBytes+cacheBytesPerLayer
		}
	}
	return rawBytes, min(minLayerCacheBytes+cacheBytes, maxLayerCacheBytes)
}

// openLayers reads the index of each layer of the plan.
func (e *execution) openLayers(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(indexReadConcurrency)
	for index := range e.steps {
		if history := &e.histories[index]; e.steps[index].isLayer() && history.layer == nil {
			group.Go(func() (err error) {
				history.step = &e.steps[index]
				history.layer, err = history.openLayer(ctx, e.store)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	close(e.layersOpened)
	return nil
}

// countLayersFrom returns the number of consecutive layers that start at stepIndex.
func (e *execution) countLayersFrom(stepIndex int) (count int) {
	for stepIndex+count < len(e.steps) && e.steps[stepIndex+count].isLayer() {
		count++
	}
	return count
}

// applyLayers applies the consecutive layers that start at stepIndex to the pages that loadPages returns.
func (e *execution) applyLayers(
	ctx context.Context, stepIndex int, interval pageInterval, loadPages func() ([]byte, error),
) ([]byte, error) {
	reader := blockReader{store: e.store, cache: e.layerCache, throttle: e.options.Throttle, consumed: interval}
	histories := e.histories[stepIndex:][:e.countLayersFrom(stepIndex)]
	// A later transaction has an image of each page that it adds, so a damaged block of a truncated page is not needed.
	if count := len(histories); count > 0 {
		if pageCount, isKnown := histories[count-1].findLastPageCount(); isKnown {
			interval.last = min(interval.last, pageCount)
		}
		if interval.last < interval.first {
			return loadPages()
		}
	}
	var pages []byte
	_, err := newRangeReplay(reader, histories, interval, false).replayPages(ctx, rangeWindowBytes, func() (_ []byte, err error) {
		if pages, err = loadPages(); err != nil {
			return nil, err
		}
		return pages[:interval.countPages()*e.pageSize], nil
	})
	return pages, err
}
