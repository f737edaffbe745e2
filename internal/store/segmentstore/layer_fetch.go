package segmentstore

import (
	"cmp"
	"context"
	"iter"
	"runtime"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// blockRange is the adjacent blocks of a layer that one request reads.
type blockRange struct {
	Span
	start, end int
}

type numberedBlock struct {
	block.Block
	index int
}

// coalesceBlocks yields the ranges of at most maxSize bytes that hold the blocks at indexes.
func (l *Layer) coalesceBlocks(indexes []int, maxSize int64) iter.Seq2[blockRange, error] {
	return func(yield func(blockRange, error) bool) {
		for rest := indexes; len(rest) > 0; {
			joined := blockRange{Span: l.getBlockSpan(rest[0]), start: rest[0], end: rest[0] + 1}
			for rest = rest[1:]; len(rest) > 0 && rest[0] == joined.end; rest = rest[1:] {
				next := l.getBlockSpan(joined.end)
				if next.Key != joined.Key || joined.Size+next.Size > maxSize {
					break
				}
				joined.FirstTxid = min(joined.FirstTxid, next.FirstTxid)
				joined.LastTxid = max(joined.LastTxid, next.LastTxid)
				joined.Size, joined.end = joined.Size+next.Size, joined.end+1
			}
			if !yield(joined, nil) {
				return
			}
		}
	}
}

func (l *Layer) fetchRange(ctx context.Context, store objectstore.Store, blocks blockRange) ([]numberedBlock, error) {
	fetched, failedSpan := make([]numberedBlock, blocks.end-blocks.start), blocks.Span
	parse := func(data []byte) error {
		for index := blocks.start; index < blocks.end; index++ {
			parsed, err := l.parseBlock(index, data[l.blockOffsets[index]-l.blockOffsets[blocks.start]:])
			if err != nil {
				failedSpan = l.getBlockSpan(index)
				return err
			}
			fetched[index-blocks.start] = numberedBlock{Block: parsed, index: index}
		}
		return nil
	}
	err := objectstore.ReadRangeVerified(ctx, store, blocks.Key, blocks.Offset, make([]byte, blocks.Size), parse)
	if err != nil {
		return nil, &SpanError{Span: failedSpan, Err: err}
	}
	return fetched, nil
}

// readLayerBlocks fetches and decodes the blocks at indexes concurrently, and yields them in order.
func readLayerBlocks[T any](
	ctx context.Context, store objectstore.Store, l *Layer, indexes []int, options ReadOptions,
	decode func(blockIndex int, encoded block.Block) (T, error),
) iter.Seq2[T, error] {
	concurrency := cmp.Or(options.Concurrency, defaultReadConcurrency)
	requestSize := cmp.Or(options.RequestSize, maxSpanSize)
	fetchWindow := parallel.Window[blockRange]{Capacity: concurrency * requestSize, Weigh: func(blocks blockRange) int {
		return max(int(blocks.Size), minSpanWeight)
	}}
	fetch := func(ctx context.Context, blocks blockRange) ([]numberedBlock, error) {
		return l.fetchRange(ctx, store, blocks)
	}
	fetched := parallel.Flatten(parallel.Map(ctx, l.coalesceBlocks(indexes, int64(requestSize)), fetchWindow, fetch))
	decodeWindow := parallel.Window[numberedBlock]{Capacity: min(2*concurrency, runtime.GOMAXPROCS(0))}
	decodeThrottled := func(ctx context.Context, input numberedBlock) (decoded T, err error) {
		err = parallel.RunThrottled(ctx, options.Throttle, input.RawSize, func() (err error) {
			if decoded, err = decode(input.index, input.Block); err != nil {
				span := l.getBlockSpan(input.index)
				return &SpanError{Span: span, Err: failure.NewCorrupt(span.Key, err)}
			}
			return nil
		})
		return decoded, err
	}
	return parallel.Map(ctx, fetched, decodeWindow, decodeThrottled)
}
