package restore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// ReadRecords yields the transactions after txid after, up to through, whatever the retention horizon.
func (r *Reader) ReadRecords(ctx context.Context, after, through chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		checker := segment.NewSequenceChecker(after + 1)
		err := r.runWithReload(ctx, &damageSet{}, func(current *view) error {
			return current.visitRecords(ctx, checker, through, func(record chain.Record) bool { return yield(record, nil) })
		})
		if err != nil {
			yield(chain.Record{}, r.describeError(fmt.Sprintf("read txids %d to %d", after+1, through), err))
		}
	}
}

// visitRecords continues at the record that checker expects, which may be a later part of a transaction.
func (v *view) visitRecords(ctx context.Context, checker *segment.SequenceChecker, through chain.Txid, visit func(chain.Record) bool) error {
	resumeTxid, resumePart := checker.GetNextRecord()
	steps, err := v.listSteps(ctx, resumeTxid-1, through)
	if err != nil {
		return err
	}
	var lastSpan segmentstore.Span
	for batch, err := range readSpans(ctx, v.store, steps, listStepSpans(ctx, v.store, steps, nil), segmentstore.ReadOptions{}) {
		if err != nil {
			return err
		}
		lastSpan = batch.Span
		for _, record := range batch.Records {
			if record.Txid == resumeTxid && record.Part < resumePart {
				continue
			}
			if err := checker.CheckRecord(record); err != nil {
				return describeCorruptSpan(steps, batch.Span, err)
			}
			if !visit(record) {
				return nil
			}
		}
	}
	if nextTxid, _ := checker.GetNextRecord(); nextTxid <= through {
		return describeCorruptSpan(steps, lastSpan, fmt.Errorf("txid %d is absent or unfinished", nextTxid))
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
