package restore

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

const directoryReadConcurrency = 32

// step replays the transactions firstTxid to lastTxid from a segment or a pack piece.
type step struct {
	tenant              chain.TenantID
	generation          string
	firstTxid, lastTxid chain.Txid
	segment             *segment.Ref // nil if the transactions are in piece
	piece               segmentstore.Span
	useMerged           bool
	basePageCount       uint32 // at lastTxid, if a generation starts there
}

// findLastPageCount returns the size of the database at lastTxid of a step with a segment.
func (s step) findLastPageCount() (pageCount uint32, isKnown bool) {
	if s.lastTxid == s.segment.Last.Txid {
		return s.segment.Last.PageCount, true
	}
	return s.basePageCount, s.basePageCount > 0
}

func (s step) containsTxid(txid chain.Txid) bool { return s.firstTxid <= txid && txid <= s.lastTxid }

func (s step) isWholeSegment() bool {
	return s.segment != nil && s.firstTxid == s.segment.FirstTxid && s.lastTxid == s.segment.Last.Txid
}

func (s step) canUseMerged() bool { return s.isWholeSegment() && s.segment.HasMerged() }

func (s step) isLayer() bool { return s.segment != nil && s.segment.IsLayer() }

// lacksHashes reports whether the reference shows that single pages of the step cannot be verified.
func (s step) lacksHashes() bool {
	return s.segment != nil && !s.isLayer() && (s.useMerged || !s.segment.History.HasHashes)
}

func (s step) openLayer(ctx context.Context, store objectstore.Store) (*segmentstore.Layer, error) {
	opened, err := segmentstore.OpenLayer(ctx, store, *s.segment)
	return opened, s.wrapError(err)
}

func (s step) getInputID() inputID {
	if s.segment == nil {
		return inputID{name: s.piece.Key, firstTxid: s.piece.FirstTxid}
	}
	return inputID{name: s.segment.Objects[0].Key, firstTxid: s.segment.FirstTxid, isMerged: s.useMerged}
}

func (s step) getObjectKind() manifest.ObjectKind {
	if s.segment == nil {
		return manifest.KindPack
	}
	return manifest.KindSegment
}

// describeMismatch attributes cause to the data of the step.
func (s step) describeMismatch(cause error) error {
	cause = fmt.Errorf("txids %d to %d: %w", s.firstTxid, s.lastTxid, cause)
	return s.wrapError(failure.NewCorrupt(s.getInputID().name, cause))
}

func (s step) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return &inputError{input: s.getInputID(), kind: s.getObjectKind(), generation: s.generation, err: err}
}

// listSpans returns the spans that hold the step's transactions. A layer is one deferred span.
func (s step) listSpans(ctx context.Context, store objectstore.Store) ([]segmentstore.Span, error) {
	if s.segment == nil {
		return []segmentstore.Span{s.piece}, nil
	}
	if s.isLayer() {
		return []segmentstore.Span{{Kind: block.Runs, Deferred: true}}, nil
	}
	kind := block.History
	if s.useMerged {
		kind = block.Merged
	}
	spans, err := segmentstore.ListSpans(ctx, store, s.tenant, *s.segment, kind)
	if err != nil {
		return nil, s.wrapError(err)
	}
	return slices.DeleteFunc(spans, func(span segmentstore.Span) bool {
		return span.LastTxid < s.firstTxid || span.FirstTxid > s.lastTxid
	}), nil
}

// listStepSpans yields the coalesced spans of steps, each labelled with its
// step's index. markDeferred, if not nil, may first mark a step's spans as deferred.
func listStepSpans(ctx context.Context, store objectstore.Store, steps []step, markDeferred func([]segmentstore.Span)) iter.Seq2[segmentstore.Span, error] {
	indexes := func(yield func(int, error) bool) {
		for index := range steps {
			if !yield(index, nil) {
				return
			}
		}
	}
	window := parallel.Window[int]{Capacity: directoryReadConcurrency}
	return parallel.Flatten(parallel.Map(ctx, indexes, window, func(ctx context.Context, stepIndex int) ([]segmentstore.Span, error) {
		spans, err := steps[stepIndex].listSpans(ctx, store)
		for index := range spans {
			spans[index].Label = stepIndex
		}
		if markDeferred != nil && !steps[stepIndex].isLayer() {
			markDeferred(spans)
		}
		return segmentstore.CoalesceSpans(spans), err
	}))
}

// listSteps returns contiguous steps for the txids after after, up to through.
func (v *view) listSteps(ctx context.Context, after, through chain.Txid) ([]step, error) {
	if after >= through {
		return nil, nil
	}
	if gap, ok := v.manifest.FindCrossedGap(after, through); ok {
		return nil, gap.Err()
	}
	if rewind, ok := v.manifest.FindRewind(after, through); ok {
		key := getManifestKey(v.manifest.Tenant)
		return nil, failure.Errorf(failure.ObjectMissing, "%s lists txid %d as a rewind, which has no records", key, rewind.Base.Txid).WithKey(key)
	}
	candidates, err := v.listSegmentSteps(ctx, after, through)
	if err != nil {
		return nil, err
	}
	if compacted := v.manifest.Compacted.Txid; through > compacted {
		tailSteps, err := v.listTailSteps(ctx, max(after, compacted), through)
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, tailSteps...)
	}
	var steps []step
	for _, candidate := range candidates {
		if candidate.lastTxid <= after {
			continue
		}
		if candidate.firstTxid > after+1 {
			return nil, v.describeGap(ctx, after+1, min(through, candidate.firstTxid-1))
		}
		candidate.firstTxid, candidate.lastTxid = after+1, min(candidate.lastTxid, through)
		if steps, after = append(steps, candidate), candidate.lastTxid; after == through {
			return steps, nil
		}
	}
	return nil, v.describeGap(ctx, after+1, through)
}

func (v *view) listSegmentSteps(ctx context.Context, after, through chain.Txid) ([]step, error) {
	var generations []manifest.Generation
	for _, archive := range v.manifest.Archives {
		if archive.Base.Txid < through && archive.Last.Txid > after {
			archived, err := v.loadArchive(ctx, archive)
			if err != nil {
				return nil, err
			}
			generations = append(generations, archived...)
		}
	}
	return v.convertSegments(append(generations, v.manifest.Generations...)), nil
}

func (v *view) convertSegments(generations []manifest.Generation) (steps []step) {
	for _, generation := range generations {
		for index, ref := range generation.Segments {
			steps = append(steps, step{tenant: v.manifest.Tenant, generation: generation.ID, firstTxid: ref.FirstTxid, lastTxid: ref.Last.Txid, segment: &generation.Segments[index]})
		}
	}
	return steps
}

// describeGap returns the error for the txids first to last, which nothing references.
func (v *view) describeGap(ctx context.Context, first, last chain.Txid) error {
	m := v.manifest
	if lost, ok := m.FindLostRange(first); ok {
		return lost.Err()
	}
	for _, damage := range m.Damaged {
		if damage.Range.FromTxid <= first && first <= damage.Range.ToTxid {
			return manifest.LostRange{Range: damage.Range, Generation: damage.Generation, Key: damage.Key, Code: damage.Code}.Err()
		}
	}
	key, remedy := getManifestKey(m.Tenant), ""
	if first > max(m.Compacted.Txid, m.Owner.Start.Txid) {
		loaded, err := v.loadTail(ctx)
		if err != nil {
			return err
		}
		if loaded.damageErr != nil || first > loaded.streamTxid {
			return v.describeUnpublished(loaded, chain.AtTxid(first))
		}
		key = getIndexKey(m.Owner)
		remedy = fmt.Sprintf("; a stream drops only compacted txids, so the store may have rolled back %s and its witness: "+
			"put the newest version of both copies back before you accept a loss", catalog.ManifestKey(m.Tenant))
	} else if first > m.Compacted.Txid {
		// The index of the stream that published first no longer lists it, so that index was rolled back.
		for _, owner := range m.FormerOwners {
			if owner.Start.Txid < first {
				key = getIndexKey(owner)
			}
		}
	}
	err := failure.Errorf(failure.ObjectMissing, "%s references no object for txids %d to %d%s", key, first, last, remedy).WithKey(key)
	return fmt.Errorf("generation %s: %w", v.findGenerationID(first), err)
}

func getManifestKey(tenant chain.TenantID) string {
	return register.CopyKeys(catalog.ManifestKey(tenant))[0]
}
