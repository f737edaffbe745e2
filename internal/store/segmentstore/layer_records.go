package segmentstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"unsafe"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// maxTransposeBytes bounds the patches that are sorted in memory, in either direction.
// It is a variable so that tests reach the limit with little data.
var maxTransposeBytes = 64 << 20

var (
	errTooLargeToSort = errors.New("the patches exceed the memory limit")
	errStopped        = errors.New("the iteration was stopped")
)

type pagePatch struct {
	layer.Patch
	page uint32
}

// ReadRecords yields the layer's transactions after txid after, up to through, without hashes.
// It reads the layer once for each maxTransposeBytes of their patches.
func (l *Layer) ReadRecords(ctx context.Context, store objectstore.Store, after, through chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		after, through := max(after, l.Ref.FirstTxid-1), min(through, l.Ref.Last.Txid)
		for txidCount := through - after; after < through; {
			end := after + min(txidCount, through-after)
			patches, size, err := l.readInTxidOrder(ctx, store, after, end)
			if errors.Is(err, errTooLargeToSort) {
				txidCount = (end - after) / 2
				continue
			}
			failed, ok := errors.AsType[*SpanError](err)
			if ok && failure.IsDamage(err) && failed.Span.FirstTxid > after+1 {
				txidCount = failed.Span.FirstTxid - 1 - after // The transactions before the damage are yielded first.
				continue
			}
			if err == nil {
				err = yieldRecords(l.ReadTransactions(ctx, store, after, end), patches, yield)
			}
			if err != nil {
				if !errors.Is(err, errStopped) {
					yield(chain.Record{}, err)
				}
				return
			}
			if after = end; size < maxTransposeBytes/4 {
				txidCount *= 2
			}
		}
	}
}

// readInTxidOrder returns the patches of a txid range, and the memory that they take.
func (l *Layer) readInTxidOrder(
	ctx context.Context, store objectstore.Store, after, through chain.Txid,
) (_ iter.Seq2[pagePatch, error], size int, _ error) {
	inPageOrder := l.readInPageOrder(ctx, store, after, through)
	if after+1 == through {
		return inPageOrder, 0, nil
	}
	var patches []pagePatch
	for change, err := range inPageOrder {
		if size += int(unsafe.Sizeof(change)) + len(change.Data); err != nil || size > maxTransposeBytes {
			return nil, 0, cmp.Or(err, errTooLargeToSort)
		}
		change.Data = bytes.Clone(change.Data) // Otherwise it would keep its whole block in memory.
		patches = append(patches, change)
	}
	slices.SortFunc(patches, func(a, b pagePatch) int {
		return cmp.Or(cmp.Compare(a.Txid, b.Txid), cmp.Compare(a.page, b.page))
	})
	return parallel.FromSlice(patches), size, nil
}

func (l *Layer) readInPageOrder(
	ctx context.Context, store objectstore.Store, after, through chain.Txid,
) iter.Seq2[pagePatch, error] {
	return func(yield func(pagePatch, error) bool) {
		blocks := l.ReadBlocks(ctx, store, l.selectBlocksByTxid(after, through), ReadOptions{})
		for run, err := range parallel.Flatten(blocks) {
			if err != nil {
				yield(pagePatch{}, err)
				return
			}
			for _, change := range run.Patches {
				isInRange := after < change.Txid && change.Txid <= through
				if isInRange && !yield(pagePatch{Patch: change, page: run.Page}, nil) {
					return
				}
			}
		}
	}
}

// yieldRecords joins transactions with their patches, which are in txid and page order.
func yieldRecords(
	transactions iter.Seq2[layer.Transaction, error], patches iter.Seq2[pagePatch, error],
	yield func(chain.Record, error) bool,
) error {
	readPatch, stop := iter.Pull2(patches)
	defer stop()
	next, patchErr, _ := readPatch()
	for transaction, err := range transactions {
		record := chain.Record{Position: chain.Position{Txid: transaction.Txid, PageCount: transaction.PageCount}}
		size := 0
		for ; err == nil && next.Txid == transaction.Txid; next, patchErr, _ = readPatch() {
			if size >= chain.RecordPatchLimit {
				if !yield(record, nil) {
					return errStopped
				}
				record.Part, record.Patches, size = record.Part+1, nil, 0
			}
			record.Patches = append(record.Patches, chain.PagePatch{Page: next.page, Data: next.Data})
			size += len(next.Data)
		}
		if err := cmp.Or(err, patchErr); err != nil {
			return err
		}
		if record.Position, record.Summary, record.Final = transaction.Position, transaction.Summary, true; !yield(record, nil) {
			return errStopped
		}
	}
	return nil
}
