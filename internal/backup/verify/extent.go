package verify

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// Extent is what damage to a segment makes unreadable. It is zero if the whole history is intact.
type Extent struct {
	Range chain.Range
	// IsSkippable is set if Range.ToTxid and later txids restore without what is damaged.
	IsSkippable bool
	// damage is set for a layer whose index is intact.
	damage *layerDamage
}

// IsZero reports whether every transaction can be read.
func (e Extent) IsZero() bool { return e.Range == chain.Range{} }

// IsWithin reports whether mark already excludes every point that e makes unrestorable.
func (e Extent) IsWithin(mark manifest.Damage) bool {
	if e.IsZero() {
		return true
	}
	endsWithin := !mark.Skippable || (e.IsSkippable && e.Range.ToTxid <= mark.Range.ToTxid)
	return mark.Range != chain.Range{} && mark.Range.FromTxid <= e.Range.FromTxid && endsWithin
}

func newWholeExtent(ref segment.Ref) Extent {
	return Extent{Range: chain.Range{
		FromTxid: ref.FirstTxid, FromTime: ref.FirstTime, ToTxid: ref.Last.Txid, ToTime: ref.Last.Time,
	}}
}

// MeasureSegment reads ref and returns the extent of its damage.
func MeasureSegment(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref) (Extent, error) {
	if ref.IsLayer() {
		return measureLayer(ctx, store, ref)
	}
	last, err := ReadToEnd(segmentstore.ReadRecords(ctx, store, tenant, ref))
	if !failure.IsDamage(err) {
		return Extent{}, err
	}
	if last, err = readIntactBlocks(ctx, store, tenant, ref, last); err != nil {
		return Extent{}, err
	}
	extent := newWholeExtent(ref)
	if ref.FirstTxid <= last.Txid && last.Txid < ref.Last.Txid {
		extent.Range.FromTxid, extent.Range.FromTime = last.Txid+1, last.Time+1
	}
	if !ref.HasMerged() {
		return extent, nil
	}
	if err = readMergedSection(ctx, store, tenant, ref); failure.IsDamage(err) {
		return extent, nil
	}
	extent.IsSkippable = true
	return extent, err
}

// readIntactBlocks continues after last one block at a time, and returns the last transaction before the damage.
// A read of several blocks fails as a whole, but a restore reads no block beyond its target.
func readIntactBlocks(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref, last chain.Position,
) (chain.Position, error) {
	spans, err := segmentstore.ListSpans(ctx, store, tenant, ref, block.History)
	if err != nil {
		return last, Findings{}.AddDamage(err)
	}
	spans = slices.DeleteFunc(spans, func(span segmentstore.Span) bool { return span.LastTxid <= last.Txid })
	intact := last
	for batch, err := range segmentstore.ReadSpans(ctx, store, parallel.FromSlice(spans), segmentstore.ReadOptions{}) {
		if err != nil {
			return intact, Findings{}.AddDamage(err)
		}
		for _, record := range batch.Records {
			if record.Final {
				intact = record.Position
			}
		}
	}
	// Every block is valid by itself, so their sequence is wrong.
	return last, nil
}

func readMergedSection(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref) error {
	spans, err := segmentstore.ListSpans(ctx, store, tenant, ref, block.Merged)
	if err != nil {
		return err
	}
	spans = segmentstore.CoalesceSpans(spans)
	for _, err := range segmentstore.ReadSpans(ctx, store, parallel.FromSlice(spans), segmentstore.ReadOptions{}) {
		if err != nil {
			return err
		}
	}
	return nil
}
