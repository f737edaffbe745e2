package repair

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// recoverGaps writes segments for the published transactions that an accepted loss has retired, as far as their packs
// are readable again, or offered has their segments. That is nil or another version of the manifest. The tenant has
// continued without them, so they form a branch from the gap's parent.
func (r *Repairer) recoverGaps(ctx context.Context, offered *manifest.Manifest) error {
	m := r.Committer.Manifest()
	for _, gap := range m.Gaps {
		missing, isMissing := gap.FindUnrecoveredRange()
		if !isMissing || m.Compacted.Txid < gap.Base.Txid {
			continue
		}
		sources, err := r.listOfferedSources(ctx, offered, gap.GetLastRestorable())
		if err != nil {
			return err
		}
		retired, err := r.listRetiredSources(ctx, gap, missing)
		if err != nil {
			return err
		}
		if err := r.recoverGap(ctx, missing, append(sources, retired...)); err != nil && !failure.IsDamage(err) {
			return err
		}
	}
	return nil
}

// listRetiredSources returns what the streams of gap have of missing.
func (r *Repairer) listRetiredSources(ctx context.Context, gap manifest.Gap, missing chain.Range) (sources []recordSource, _ error) {
	if gap.IsBehindUnusableObject() {
		return r.listUnreachedSources(ctx, gap.FormerStreams[0])
	}
	lostStream, _ := stream.ParseStreamOfKey(gap.Key)
	for _, id := range append([]chain.StreamID{lostStream}, gap.FormerStreams...) {
		tails, err := stream.ReadRetiredTails(ctx, r.Tenant.DataStore, id, r.Tenant.ID, missing)
		if err != nil && !failure.IsDamage(err) {
			return nil, err
		}
		sources = append(sources, r.listTailSources(ctx, id, tails)...)
	}
	return sources, nil
}

// recoverGap extends the generation that ends before missing, and those whose bases are in that range.
func (r *Repairer) recoverGap(ctx context.Context, missing chain.Range, sources []recordSource) error {
	generations, err := catalog.ReadGenerationsAround(ctx, r.Tenant.DataStore, r.Committer.Manifest(), missing.FromTxid-1, missing.ToTxid+1)
	if err != nil {
		return err
	}
	after := missing.FromTxid - 1
	for index := 0; index+1 < len(generations); index++ {
		if generations[index].End().Txid != after {
			continue
		}
		records, through, err := r.joinRuns(sources, after, min(missing.ToTxid, generations[index+1].Base.Txid))
		if err == nil && through > after {
			err = r.RewriteLock.Run(ctx, func() error { return r.extendIntoGap(ctx, generations[index].ID, records, through) })
		}
		if after = through; err != nil {
			return err
		}
	}
	return nil
}

func (r *Repairer) extendIntoGap(ctx context.Context, generationID string, records chain.Records, through chain.Txid) error {
	refs, err := r.Compactor.WriteRecords(ctx, compaction.TopLevel, records, through)
	if err != nil {
		return err
	}
	applyEdit, err := retention.EditGeneration(ctx, r.Tenant, r.Committer.Manifest(), generationID, func(generation *manifest.Generation) error {
		generation.Segments = append(generation.Segments, refs...)
		return nil
	})
	if err != nil {
		return err
	}
	return r.Committer.Update(ctx, func(m *manifest.Manifest) error {
		if err := applyEdit(m); err != nil {
			return err
		}
		m.RecoverGap(refs[len(refs)-1].Last)
		return r.Chain.RecordDamage(ctx, m, nil)
	})
}
