package restore

import (
	"context"
	"encoding/binary"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

const (
	// deferredPage marks an entry of the patch log whose data is an index into execution.deferred.
	deferredPage = 0
	// A block is deferred if its transaction has at least minDeferredBlockCount
	// blocks and its pages lie within maxDeferredWidth bytes of the database.
	minDeferredBlockCount = 32
	maxDeferredWidth      = 1 << 20
	maxLogConcurrency     = 24
)

// markDeferredSpans marks the dense blocks of a bulk transaction or merged
// section. They are already sorted by page, so the worker of their range reads
// them itself, and a VACUUM of the whole database is never spilled to disk.
func (e *execution) markDeferredSpans(spans []segmentstore.Span) {
	blockCounts := map[chain.Txid]int{}
	for _, span := range spans {
		blockCounts[span.FirstTxid]++
	}
	for index, span := range spans {
		isDense := span.MaxPage != 0 && int64(span.MaxPage-span.MinPage)*int64(e.pageSize) <= maxDeferredWidth
		spans[index].Deferred = isDense && span.FirstTxid == span.LastTxid && blockCounts[span.FirstTxid] >= minDeferredBlockCount
	}
}

func deferEverySpan(spans []segmentstore.Span) {
	for index := range spans {
		spans[index].Deferred = true
	}
}

// loadPatches partitions the patches of every step. A page's image depends only
// on that page's patches, so those beyond the target's last page are dropped.
func (e *execution) loadPatches(ctx context.Context) error {
	mark := e.markDeferredSpans
	if e.pass.isStreamed {
		mark = deferEverySpan
	}
	options := segmentstore.ReadOptions{Concurrency: min(e.options.Concurrency, maxLogConcurrency), Throttle: e.options.Throttle}
	for batch, err := range readSpans(ctx, e.store, e.steps, listStepSpans(ctx, e.store, e.steps, mark), options) {
		if err == nil {
			err = e.addBatch(batch)
		}
		if err != nil {
			return err
		}
	}
	close(e.patchesLoaded)
	return nil
}

func (e *execution) addBatch(batch segmentstore.Batch) error {
	e.recordObject(batch.Span)
	if batch.Span.Deferred {
		return e.addDeferredSpan(batch.Span)
	}
	for _, record := range batch.Records {
		for _, pagePatch := range record.Patches {
			if pagePatch.Page == deferredPage || pagePatch.Page > e.target.PageCount {
				continue
			}
			if err := e.addPatch(e.patches.RangeOf(pagePatch.Page), pagePatch); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *execution) addDeferredSpan(span segmentstore.Span) error {
	if e.steps[span.Label].isLayer() {
		// One marker stands for consecutive layers, and those that start the plan need none.
		if span.Label == 0 || e.steps[span.Label-1].isLayer() {
			return nil
		}
		span.MinPage, span.MaxPage = 1, e.target.PageCount
	}
	if span.MinPage > e.target.PageCount {
		return nil
	}
	marker := chain.PagePatch{Page: deferredPage, Data: binary.BigEndian.AppendUint32(nil, uint32(len(e.deferred)))}
	span.Deferred = false
	e.deferred = append(e.deferred, span)
	if e.pass.isStreamed {
		return e.addPatch(e.pass.firstRange, marker) // The span may not state its pages.
	}
	for rangeIndex := e.patches.RangeOf(span.MinPage); rangeIndex <= e.patches.RangeOf(span.MaxPage); rangeIndex++ {
		if err := e.addPatch(rangeIndex, marker); err != nil {
			return err
		}
	}
	return nil
}

// pageRange is the image of consecutive pages.
type pageRange struct {
	firstPage uint32
	pages     []byte
}

// applyPatches applies the patches of the range at rangeIndex to image, in txid order.
func (e *execution) applyPatches(ctx context.Context, rangeIndex int, image pageRange) error {
	var pending []segmentstore.Span
	err := e.patches.VisitRange(rangeIndex, func(entry chain.PagePatch) error {
		var span segmentstore.Span
		if entry.Page == deferredPage {
			if span = e.deferred[binary.BigEndian.Uint32(entry.Data)]; !e.steps[span.Label].isLayer() {
				pending = append(pending, span)
				return nil
			}
		}
		if len(pending) > 0 {
			if err := e.applySpans(ctx, pending, image); err != nil {
				return err
			}
			pending = nil
		}
		if entry.Page != deferredPage {
			return e.applyPatch(entry, image)
		}
		interval := newPageInterval(image.firstPage, len(image.pages), e.pageSize)
		_, err := e.applyLayers(ctx, span.Label, interval, func() ([]byte, error) { return image.pages, nil })
		return err
	})
	if err != nil {
		return err
	}
	return e.applySpans(ctx, pending, image)
}

func (e *execution) applySpans(ctx context.Context, spans []segmentstore.Span, image pageRange) error {
	options := segmentstore.ReadOptions{Concurrency: 3, Throttle: e.options.Throttle}
	for batch, err := range readSpans(ctx, e.store, e.steps, parallel.FromSlice(segmentstore.CoalesceSpans(spans)), options) {
		if err != nil {
			return err
		}
		for _, record := range batch.Records {
			for _, pagePatch := range record.Patches {
				if err := e.applyPatch(pagePatch, image); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// applyPatch ignores a patch of a page outside image.
func (e *execution) applyPatch(pagePatch chain.PagePatch, image pageRange) error {
	offset := (int(pagePatch.Page) - int(image.firstPage)) * e.pageSize
	if offset < 0 || offset >= len(image.pages) {
		return nil
	}
	page := image.pages[offset : offset+e.pageSize : offset+e.pageSize]
	if err := patch.Apply(page, page, pagePatch.Data); err != nil {
		return e.describeMismatch(fmt.Errorf("page %d: %w", pagePatch.Page, err))
	}
	return nil
}
