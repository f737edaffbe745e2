package repair

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
)

// ReplaceHeldSegments rewrites each segment of Manifest.Held that has an object
// among findings, if the copies of its transactions that remain are enough.
func (r *Repairer) ReplaceHeldSegments(ctx context.Context, findings verify.Findings) error {
	isDamaged := func(object chain.ObjectRef) bool { return findings[object.Key] != nil }
	for _, ref := range r.Committer.Manifest().ListHeldSegments(func(_, _ chain.Txid) bool { return true }) {
		if !slices.ContainsFunc(ref.Objects, isDamaged) {
			continue
		}
		r.PreemptRewrites()
		if err := r.RewriteLock.Run(ctx, func() error { return r.replaceHeldSegment(ctx, ref) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *Repairer) replaceHeldSegment(ctx context.Context, ref segment.Ref) error {
	replacements, err := r.rewriteSegment(ctx, ref, sync.OnceValues(func() (verify.Extent, error) {
		return verify.MeasureSegment(ctx, r.Tenant.DataStore, r.Tenant.ID, ref)
	}))
	if err != nil || len(replacements) == 0 {
		return err
	}
	if last := replacements[len(replacements)-1].Last; last != ref.Last {
		return fmt.Errorf("the rewritten segment ends at position %+v, expected %+v", last, ref.Last)
	}
	return r.Committer.Update(ctx, func(m *manifest.Manifest) error {
		for heldIndex, held := range m.Held {
			if index := findSegmentIndex(held.Segments, ref); index >= 0 {
				m.Held[heldIndex].Segments = slices.Replace(held.Segments, index, index+1, replacements...)
				compaction.AddReplacedSegments(m, []segment.Ref{ref}, r.Tenant.Clock.Now())
			}
		}
		return nil
	})
}
