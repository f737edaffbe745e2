package restore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// ReadRecords yields the transactions after txid after, up to through, whatever the retention horizon.
func (r *Reader) ReadRecords(ctx context.Context, after, through chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		cursor := recordCursor{txid: after + 1}
		err := r.runWithReload(ctx, &damageSet{}, func(current *view) error {
			steps, err := current.listSteps(ctx, cursor.txid-1, through)
			for _, group := range groupSteps(steps) {
				for record, err := range group.readRecords(ctx, r.store, nil) {
					if err != nil || (cursor.advanceOver(&record) && !yield(record, nil)) {
						return err
					}
				}
			}
			return err
		})
		if err != nil {
			yield(chain.Record{}, r.describeError(fmt.Sprintf("read txids %d to %d", after+1, through), err))
		}
	}
}

// recordCursor is where ReadRecords continues after a reload. It counts pages, because
// a layer divides a transaction into other parts than the pack that it replaced.
type recordCursor struct {
	txid           chain.Txid
	part, lastPage uint32
}

// advanceOver removes from record what was already yielded, and reports whether anything remains.
func (c *recordCursor) advanceOver(record *chain.Record) bool {
	for len(record.Patches) > 0 && record.Patches[0].Page <= c.lastPage {
		record.Patches = record.Patches[1:]
	}
	switch record.Part = c.part; {
	case record.Final:
		*c = recordCursor{txid: record.Txid + 1}
	case len(record.Patches) == 0:
		return false
	default:
		c.part, c.lastPage = c.part+1, record.Patches[len(record.Patches)-1].Page
	}
	return true
}

// readRecords yields every transaction of the group, or an error.
func (g *stepGroup) readRecords(ctx context.Context, store objectstore.Store,
	throttle parallel.Throttle) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		var err error
		if visit := func(record chain.Record) bool { return yield(record, nil) }; g.isLayer() {
			err = g.visitLayerRecords(ctx, store, visit)
		} else {
			err = g.visitSpanRecords(ctx, store, throttle, visit)
		}
		if err != nil {
			yield(chain.Record{}, err)
		}
	}
}

func (g *stepGroup) visitLayerRecords(ctx context.Context, store objectstore.Store,
	visit func(chain.Record) bool) error {
	opened, err := g.openLayer(ctx, store)
	if err != nil {
		return err
	}
	for record, err := range opened.ReadRecords(ctx, store, g.firstTxid-1, g.lastTxid) {
		if err != nil || !visit(record) {
			return g.wrapError(err)
		}
	}
	return nil
}

func (g *stepGroup) visitSpanRecords(
	ctx context.Context, store objectstore.Store, throttle parallel.Throttle, visit func(chain.Record) bool,
) error {
	checker := segment.NewSequenceChecker(g.firstTxid)
	options := segmentstore.ReadOptions{Concurrency: maxLogConcurrency, Throttle: throttle}
	var lastSpan segmentstore.Span
	for batch, err := range readSpans(ctx, store, g.steps, listStepSpans(ctx, store, g.steps, nil), options) {
		if err != nil {
			return err
		}
		lastSpan = batch.Span
		for _, record := range batch.Records {
			if err := checker.CheckRecord(record); err != nil {
				return describeCorruptSpan(g.steps, batch.Span, err)
			}
			if !visit(record) {
				return nil
			}
		}
	}
	if nextTxid, _ := checker.GetNextRecord(); nextTxid <= g.lastTxid {
		return describeCorruptSpan(g.steps, lastSpan, fmt.Errorf("txid %d is absent or unfinished", nextTxid))
	}
	return nil
}

func describeCorruptSpan(steps []step, span segmentstore.Span, cause error) error {
	return steps[span.Label].wrapError(&segmentstore.SpanError{Span: span, Err: failure.NewCorrupt(span.Key, cause)})
}

// readSpans is segmentstore.ReadSpans for the spans of listStepSpans. It drops the
// records outside each span's step, and attributes errors to their step.
func readSpans(ctx context.Context, store objectstore.Store, steps []step, spans iter.Seq2[segmentstore.Span, error], options segmentstore.ReadOptions) iter.Seq2[segmentstore.Batch, error] {
	return func(yield func(segmentstore.Batch, error) bool) {
		for batch, err := range segmentstore.ReadSpans(ctx, store, spans, options) {
			_, isAttributed := errors.AsType[*inputError](err)
			if failed, ok := errors.AsType[*segmentstore.SpanError](err); ok && !isAttributed {
				err = steps[failed.Span.Label].wrapError(err)
			}
			batch.Records = slices.DeleteFunc(batch.Records, func(record chain.Record) bool { return !steps[batch.Span.Label].containsTxid(record.Txid) })
			if !yield(batch, err) {
				return
			}
		}
	}
}
