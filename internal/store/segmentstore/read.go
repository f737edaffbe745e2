package segmentstore

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"runtime"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	defaultReadConcurrency = 8
	// minSpanWeight lets 16 small spans share the read-ahead of one full span.
	minSpanWeight = maxSpanSize / 16
)

// ReadOptions bounds the resources of a read.
type ReadOptions struct {
	// Concurrency is the number of full requests in flight. The default is 8.
	Concurrency int
	// RequestSize is the size in bytes of a full request for the blocks of a layer. The default is 2 MiB.
	RequestSize int
	Throttle    parallel.Throttle
}

// Batch is the records of one block of Span. They stay valid after the iteration.
type Batch struct {
	Span    Span
	Records []chain.Record
}

type fetchedBlock struct {
	span  Span
	block block.Block
}

// ReadSpans fetches and decodes spans concurrently and yields their blocks in
// order. A failed read is a *SpanError.
func ReadSpans(ctx context.Context, store objectstore.Store, spans iter.Seq2[Span, error], options ReadOptions) iter.Seq2[Batch, error] {
	concurrency := cmp.Or(options.Concurrency, defaultReadConcurrency)
	fetchWindow := parallel.Window[Span]{Capacity: concurrency * maxSpanSize, Weigh: func(span Span) int { return max(int(span.Size), minSpanWeight) }}
	fetched := parallel.Map(ctx, spans, fetchWindow, func(ctx context.Context, span Span) ([]fetchedBlock, error) {
		return fetchSpan(ctx, store, span)
	})
	decodeWindow := parallel.Window[fetchedBlock]{Capacity: 2 * min(concurrency, runtime.GOMAXPROCS(0))}
	return parallel.Map(ctx, parallel.Flatten(fetched), decodeWindow, func(ctx context.Context, input fetchedBlock) (Batch, error) {
		batch := Batch{Span: input.span}
		if input.span.Deferred {
			return batch, nil
		}
		err := parallel.RunThrottled(ctx, options.Throttle, input.block.RawSize, func() (err error) {
			if batch.Records, err = segment.DecodeBlock(input.block); err != nil {
				return &SpanError{Span: input.span, Err: failure.NewCorrupt(input.span.Key, err)}
			}
			return nil
		})
		return batch, err
	})
}

func fetchSpan(ctx context.Context, store objectstore.Store, span Span) ([]fetchedBlock, error) {
	if span.Deferred {
		return []fetchedBlock{{span: span}}, nil
	}
	var blocks []block.Block
	err := objectstore.ReadRangeVerified(ctx, store, span.Key, span.Offset, make([]byte, span.Size), func(data []byte) (err error) {
		if blocks, err = block.ParseAll(data, span.Kind, span.Tenant); err != nil {
			return err
		}
		if first, last := blocks[0].First, blocks[len(blocks)-1].Last; first > uint64(span.FirstTxid) || last < uint64(span.LastTxid) {
			return fmt.Errorf("blocks hold txids %d to %d, expected %d to %d", first, last, span.FirstTxid, span.LastTxid)
		}
		return nil
	})
	if err != nil {
		return nil, &SpanError{Span: span, Err: err}
	}
	fetched := make([]fetchedBlock, len(blocks))
	for index, parsed := range blocks {
		fetched[index] = fetchedBlock{span: span, block: parsed}
	}
	return fetched, nil
}

// ReadRecords yields every transaction of the segment.
func ReadRecords(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		if ref.IsLayer() {
			if opened, err := OpenLayer(ctx, store, ref); err != nil {
				yield(chain.Record{}, err)
			} else {
				opened.ReadRecords(ctx, store, 0, ref.Last.Txid)(yield)
			}
			return
		}
		if err := visitRecords(ctx, store, tenant, ref, func(record chain.Record) bool { return yield(record, nil) }); err != nil {
			yield(chain.Record{}, err)
		}
	}
}

func visitRecords(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref, visit func(chain.Record) bool) error {
	spans, err := ListSpans(ctx, store, tenant, ref, block.History)
	if err != nil {
		return err
	}
	checker := segment.NewSequenceChecker(ref.FirstTxid)
	var last chain.Position
	for batch, err := range ReadSpans(ctx, store, parallel.FromSlice(CoalesceSpans(spans)), ReadOptions{}) {
		if err != nil {
			return err
		}
		for _, record := range batch.Records {
			if err := checker.CheckRecord(record); err != nil {
				return &SpanError{Span: batch.Span, Err: failure.NewCorrupt(batch.Span.Key, err)}
			}
			if last = record.Position; !visit(record) {
				return nil
			}
		}
	}
	if last != ref.Last {
		return failure.NewCorrupt(spans[len(spans)-1].Key, fmt.Errorf("segment ends at position %+v, expected %+v", last, ref.Last))
	}
	return nil
}
