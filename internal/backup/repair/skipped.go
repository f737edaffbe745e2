package repair

import (
	"context"
	"slices"
	"sort"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// skipToNextGeneration continues compaction at the next generation's base, because txid has no intact
// copy. It records where the skipped transactions remain, so that the range can still be filled.
func (r *Repairer) skipToNextGeneration(ctx context.Context, txid chain.Txid, damage error) error {
	segments, err := r.writeSkippedRecords(ctx, txid)
	if err != nil {
		return err
	}
	cause := failure.From(damage)
	mark := manifest.Damage{Key: cause.Key, Code: cause.Code, Kind: manifest.KindPack, Range: chain.Range{FromTxid: txid}}
	return r.Committer.Update(ctx, func(m *manifest.Manifest) error {
		m.SkippedData.Segments = append(m.SkippedData.Segments, segments...)
		m.SkippedData.AddOwners(append(slices.Clone(m.FormerOwners), m.Owner)...)
		if err := compaction.SkipToNextGeneration(m, mark); err != nil {
			return err
		}
		return r.Chain.RecordDamage(ctx, m, nil)
	})
}

// writeSkippedRecords stores the records that the log has after lostTxid, up to the next generation's base.
func (r *Repairer) writeSkippedRecords(ctx context.Context, lostTxid chain.Txid) ([]segment.Ref, error) {
	m := r.Committer.Manifest()
	generations := m.Generations
	next := slices.IndexFunc(generations, func(generation manifest.Generation) bool {
		return generation.Base.Txid >= lostTxid
	})
	if next < 0 {
		return nil, nil
	}
	through := generations[next].Base.Txid
	if gap, ok := m.FindGap(lostTxid, through); ok {
		through = gap.Parent.Txid
	}
	after := lostTxid + chain.Txid(sort.Search(int(through-lostTxid), func(index int) bool {
		_, ok := r.Compactor.Log.ReadRecords(lostTxid+chain.Txid(index), through)
		return ok
	}))
	if after == through {
		return nil, nil
	}
	refs, ok, err := r.Compactor.WriteFromLog(ctx, compaction.TopLevel, after, through)
	if !ok || err != nil {
		return nil, err
	}
	return refs, nil
}

// FillSkippedRanges is fillSkippedRanges for a caller that does not hold RewriteLock.
func (r *Repairer) FillSkippedRanges(ctx context.Context) error {
	return r.RewriteLock.Run(ctx, func() error { return r.fillSkippedRanges(ctx) })
}

// fillSkippedRanges writes what can be read by now of the start of each range that compaction has skipped.
func (r *Repairer) fillSkippedRanges(ctx context.Context) error {
	m := r.Committer.Manifest()
	sources, err := r.listSkippedPieceSources(ctx, m)
	if err != nil {
		return err
	}
	sources = append(sources, r.listSegmentSources(ctx, m.SkippedData.Segments)...)
	if len(m.SkippedData.Owners) > 1 {
		sources = append(sources, r.newFormerStreamSource(ctx, m))
	}
	// Of two marks with one start, the later has the skipped range, and the earlier the tail of its time.
	for _, mark := range slices.Backward(m.ListSkippedRanges()) {
		after := mark.Range.FromTxid - 1
		records, through, err := r.joinRuns(sources, after, mark.Range.ToTxid)
		if err == nil && through > after {
			err = r.fillRange(ctx, mark, records, through)
		}
		if err != nil {
			return err
		}
	}
	return r.Committer.Update(ctx, func(m *manifest.Manifest) error {
		m.PruneSkippedData()
		return r.Chain.RecordDamage(ctx, m, nil)
	})
}

// listSkippedPieceSources returns the pieces that an owner has kept in its own stream when it skipped them.
func (r *Repairer) listSkippedPieceSources(ctx context.Context, m *manifest.Manifest) (sources []recordSource, _ error) {
	for _, owner := range m.SkippedData.Owners {
		tails, err := stream.ReadSkippedTails(ctx, r.Tenant.DataStore, owner.Stream, m.Tenant)
		if err != nil && !failure.IsDamage(err) {
			return nil, err
		}
		sources = append(sources, r.listTailSources(ctx, owner.Stream, tails)...)
	}
	return sources, nil
}

// newFormerStreamSource reads the packs of m.SkippedData.Owners, as if compaction had not passed them.
func (r *Repairer) newFormerStreamSource(ctx context.Context, m *manifest.Manifest) recordSource {
	owners := m.SkippedData.Owners
	uncompacted := &manifest.Manifest{
		Tenant: m.Tenant, Name: m.Name, FormerOwners: owners[:len(owners)-1], Owner: owners[len(owners)-1],
	}
	return recordSource{lastTxid: uncompacted.Owner.Start.Txid, read: func(after, through chain.Txid) chain.Records {
		return restore.NewReader(r.Tenant.DataStore, uncompacted, nil).ReadRecords(ctx, after, through)
	}}
}

// fillRange commits records, which end at through, as the start of the range of mark.
func (r *Repairer) fillRange(ctx context.Context, mark manifest.Damage, records chain.Records, through chain.Txid) error {
	generations, err := catalog.ReadGenerationsAround(ctx, r.Tenant.DataStore, r.Committer.Manifest(), mark.Range.FromTxid-1, mark.Range.FromTxid)
	index := slices.IndexFunc(generations, func(generation manifest.Generation) bool {
		return generation.ID == mark.Generation
	})
	if err != nil || index < 0 || generations[index].End().Txid+1 != mark.Range.FromTxid {
		return err
	}
	refs, err := r.Compactor.WriteRecords(ctx, compaction.TopLevel, records, through)
	if err != nil {
		return err
	}
	appendSegment := func(generation *manifest.Generation) error {
		generation.Segments = append(generation.Segments, refs...)
		return nil
	}
	rest := mark
	rest.Range.FromTxid, rest.Range.FromTime = through+1, refs[len(refs)-1].Last.Time+1
	return r.commitEdit(ctx, mark.Generation, appendSegment, func(m *manifest.Manifest) {
		m.Damaged = slices.DeleteFunc(m.Damaged, func(other manifest.Damage) bool {
			return other.Kind == manifest.KindPack && other.Range.FromTxid == refs[0].FirstTxid
		})
		if through < mark.Range.ToTxid {
			m.Damaged = append(m.Damaged, rest)
		}
	})
}
