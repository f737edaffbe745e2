package segmentstore

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// CheckMerged returns failure.ObjectCorrupt unless the merged section of ref has
// the same effect as its history. It uses PageSize, Throttle, FS and TempDirectory of options.
func CheckMerged(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref, options UploadOptions) error {
	composer := newPageComposer(options)
	expected, err := composer.hashHistory(ctx, ReadRecords(ctx, store, tenant, ref), ref.Last)
	if err != nil {
		return err
	}
	spans, err := ListSpans(ctx, store, tenant, ref, block.Merged)
	if err != nil || len(spans) == 0 {
		return err
	}
	var actual chain.Checksum
	for batch, err := range ReadSpans(ctx, store, parallel.FromSlice(CoalesceSpans(spans)), ReadOptions{Throttle: options.Throttle}) {
		if err != nil {
			return err
		}
		for _, record := range batch.Records {
			actual = actual.Add(composer.hashPatches(record.Patches))
		}
	}
	if actual != expected {
		return failure.NewCorrupt(spans[0].Key, errors.New("the merged section differs from its history"))
	}
	return nil
}

// hashHistory returns hashPatches of the composition of records, which end at last.
func (c *pageComposer) hashHistory(ctx context.Context, records chain.Records, last chain.Position) (sum chain.Checksum, err error) {
	options := c.options
	options.Merge = true
	history := newMerger(options)
	defer history.discardPatches()
	for record, err := range records {
		if err != nil {
			return sum, err
		}
		if history.addPatches(record.Patches); history.patches == nil {
			return sum, errors.New("the history does not fit the temporary directory")
		}
	}
	for record, err := range history.composeRecords(ctx, last) {
		if err != nil {
			return sum, err
		}
		sum = sum.Add(c.hashPatches(record.Patches))
	}
	return sum, nil
}

// hashPatches sums the pages that patches make of the probe image. An invalid patch adds nothing.
func (c *pageComposer) hashPatches(patches []chain.PagePatch) (sum chain.Checksum) {
	for _, pagePatch := range patches {
		if patch.Apply(c.scratchImage, c.probe, pagePatch.Data) == nil {
			sum = sum.Add(chain.HashPage(pagePatch.Page, c.scratchImage))
		}
	}
	return sum
}
