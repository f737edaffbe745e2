package verify

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	auditConcurrency = 16
	// auditBatchSize is the number of references that an audit holds at once, about 3 MB.
	auditBatchSize = 16384
	// headCountBeforeListing is about the number of HEAD requests that cost as much as one LIST.
	headCountBeforeListing = 12
	// listPageSize is the number of keys in one LIST reply.
	listPageSize = 1000
)

// AuditObjects records the objects of tenant that are missing or have the wrong
// size. A listing only saves HEAD requests; it never proves damage.
func (f Findings) AuditObjects(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, objects iter.Seq2[Object, error],
) error {
	var batch []Object
	for object, err := range objects {
		if err != nil {
			return err
		}
		if batch = append(batch, Object{ObjectRef: object.ObjectRef}); len(batch) == auditBatchSize {
			if err := f.auditBatch(ctx, store, tenant, batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	return f.auditBatch(ctx, store, tenant, batch)
}

func (f Findings) auditBatch(ctx context.Context, store objectstore.Store, tenant chain.TenantID, batch []Object) (err error) {
	if len(batch) >= headCountBeforeListing {
		slices.SortFunc(batch, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	}
	var unlisted []Object
	for len(batch) >= headCountBeforeListing {
		if unlisted, batch, err = joinListing(ctx, store, tenant.KeyPrefix(), batch, unlisted); err != nil {
			return err
		}
	}
	window := parallel.Window[Object]{Capacity: auditConcurrency}
	return f.checkObjects(ctx, parallel.FromSlice(append(unlisted, batch...)), window, func(ctx context.Context, object Object) error {
		return checkSize(ctx, store, object.ObjectRef)
	})
}

// joinListing lists from the first of sorted, and appends to unlisted those that it does not find with their size.
// After a page of other keys it returns the rest of sorted, since a new listing reaches those sooner.
func joinListing(
	ctx context.Context, store objectstore.Store, prefix string, sorted, unlisted []Object,
) (_, rest []Object, _ error) {
	firstKey, skippedCount := sorted[0].Key, 0
	for info, err := range store.List(ctx, prefix, firstKey[:len(firstKey)-1]) {
		if err != nil {
			return nil, nil, err
		}
		for skippedCount++; len(sorted) > 0 && sorted[0].Key <= info.Key; sorted = sorted[1:] {
			if skippedCount = 0; sorted[0].Key != info.Key || sorted[0].Size != info.Size {
				unlisted = append(unlisted, sorted[0])
			}
		}
		if len(sorted) == 0 || (skippedCount >= listPageSize && sorted[0].Key != firstKey) {
			return unlisted, sorted, nil
		}
	}
	return append(unlisted, sorted...), nil, nil
}

// checkSize reports damage if the object of ref is missing or has another size.
func checkSize(ctx context.Context, store objectstore.Store, ref chain.ObjectRef) error {
	info, err := store.Head(ctx, ref.Key)
	if err == nil && info.Size != ref.Size {
		return failure.NewCorrupt(ref.Key, fmt.Errorf("size is %d bytes, expected %d", info.Size, ref.Size))
	}
	return objectstore.ClassifyReadError(ref.Key, err)
}
