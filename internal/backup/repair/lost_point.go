package repair

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// RecoverLostPoint gives the lost txid a snapshot, whose pages openSource provides. The position comes from the
// chain, and the upload checks the pages against it. The caller excludes verifications.
func (r *Repairer) RecoverLostPoint(
	ctx context.Context, txid chain.Txid, openSource func(chain.Position) chain.PageSource,
) error {
	if _, isInGap := r.Committer.Manifest().FindGap(max(txid, 1)-1, txid); isInGap {
		return nil
	}
	r.PreemptRewrites()
	return r.RewriteLock.Run(ctx, func() error {
		if err := r.Compactor.CompactTail(ctx, txid, compaction.ReturnDamage); err != nil {
			return err
		}
		generations, err := catalog.ReadGenerations(ctx, r.Tenant.DataStore, r.Committer.Manifest())
		// A repair has ended the generation of any lost point.
		next := slices.IndexFunc(generations, func(other manifest.Generation) bool { return other.Base.Txid > txid })
		if err != nil || next < 1 {
			return err
		}
		switch holder := generations[next-1]; {
		case txid > holder.End().Txid:
			return nil // Compaction has skipped txid, which is left to RecoverCheckpoint.
		case txid > holder.Base.Txid:
			return r.splitGeneration(ctx, holder, txid, generations[next].CreatedAt, openSource)
		case holder.IsPending() || holder.IsShared || r.Committer.Manifest().HasUsableSnapshot(holder):
			return nil
		default:
			return r.IgnoreUnusableCopy(ctx, txid, r.Snapshotter.AddSnapshot(ctx, holder, openSource(holder.Base)))
		}
	})
}

// RecoverCheckpoint gives a snapshot to checkpoint, the position of a copy's files, if that is lost within a damaged
// segment or a skipped range. Files hold only durable commits, whose txids keep their meaning unless a gap retires
// them, so it needs no object to confirm the position. The caller excludes verifications.
func (r *Repairer) RecoverCheckpoint(
	ctx context.Context, checkpoint chain.Position, openSource func(chain.Position) chain.PageSource,
) error {
	m, txid := r.Committer.Manifest(), checkpoint.Txid
	lost, isLost := m.FindLostRange(txid)
	if _, isInGap := m.FindGap(max(txid, 1)-1, txid); isInGap || !isLost || txid < m.Horizon.Txid {
		return nil
	}
	// Anywhere else a generation can start, sooner or later, which also recovers the txids that follow.
	generations, err := catalog.ReadGenerationsAround(ctx, r.Tenant.DataStore, m, txid, txid)
	if err != nil || !isWithinUnusableHistory(m, generations, txid) {
		return err
	}
	switch stored, err := r.Chain.NewReader().Resolve(ctx, chain.AtTxid(txid)); {
	case failure.CodeOf(err) == failure.PointExpired:
		return nil
	case err != nil && !failure.IsDamage(err):
		return err
	case err == nil && stored != checkpoint, err != nil && (checkpoint.Time < lost.FromTime || checkpoint.Time > lost.ToTime):
		return r.IgnoreUnusableCopy(ctx, txid, fmt.Errorf("the files are at %+v, which is not on the chain", checkpoint))
	}
	r.PreemptRewrites()
	return r.RewriteLock.Run(ctx, func() error { return r.recoverSinglePoint(ctx, checkpoint, openSource) })
}

// isWithinUnusableHistory reports whether txid and the next one are in one damaged segment or skipped range.
func isWithinUnusableHistory(m *manifest.Manifest, generations []manifest.Generation, txid chain.Txid) bool {
	next := slices.IndexFunc(generations, func(other manifest.Generation) bool { return other.Base.Txid > txid })
	if next < 1 {
		return false
	}
	holder := generations[next-1]
	return txid > holder.End().Txid || slices.ContainsFunc(holder.Segments, func(ref segment.Ref) bool {
		return ref.FirstTxid <= txid && txid < ref.Last.Txid && m.IsSegmentDamaged(ref)
	})
}

// recoverSinglePoint adds position to Manifest.Recovered. The caller holds RewriteLock.
func (r *Repairer) recoverSinglePoint(
	ctx context.Context, position chain.Position, openSource func(chain.Position) chain.PageSource,
) error {
	id := generation.NewID(r.Tenant.Clock.Now())
	uploaded, err := generation.Upload(ctx, r.Tenant, id, position, openSource(position), "")
	if err != nil {
		return r.IgnoreUnusableCopy(ctx, position.Txid, err)
	}
	return r.Committer.Update(ctx, func(m *manifest.Manifest) error {
		m.AddRecovered(manifest.Generation{
			ID: id, Reason: manifest.ReasonRecovery, CreatedAt: r.Tenant.Clock.Now(), Base: position, Snapshot: &uploaded,
		})
		if m.IsTombstone() {
			return nil
		}
		return r.Chain.RecordDamage(ctx, m, nil)
	})
}

// IgnoreUnusableCopy returns nil if uploadErr states that a copy does not provide txid. After any
// other error, such as that of a node that is still starting, the copy is soon offered again.
func (r *Repairer) IgnoreUnusableCopy(ctx context.Context, txid chain.Txid, uploadErr error) error {
	if failure.CodeOf(uploadErr) != failure.Internal && !failure.IsDamage(uploadErr) {
		return uploadErr
	}
	r.Tenant.NewLogger().Warn("a point is not recovered from a copy", "txid", txid, "error", uploadErr)
	return ctx.Err()
}

// splitGeneration inserts a generation at txid or, if the segment of txid must stay whole, at the end of that.
// createdAt is that of the next generation, since a later time would delay its expiry.
func (r *Repairer) splitGeneration(
	ctx context.Context, holder manifest.Generation, txid chain.Txid, createdAt chain.Time,
	openSource func(chain.Position) chain.PageSource,
) (err error) {
	m := r.Committer.Manifest()
	ref := holder.Segments[slices.IndexFunc(holder.Segments, func(ref segment.Ref) bool { return ref.Last.Txid >= txid })]
	// A fork may still read some pages of an earlier lost point, which needs the layer.
	isPinned := slices.ContainsFunc(m.Pins, func(pin manifest.Pin) bool {
		return ref.FirstTxid <= pin.Txid && pin.Txid < txid
	})
	base := ref.Last
	if txid < base.Txid && !m.IsSegmentDamaged(ref) && !isPinned {
		if base, err = r.Chain.NewReader().Resolve(ctx, chain.AtTxid(txid)); err != nil {
			return err
		}
	}
	if _, isLost := m.FindLostRange(base.Txid); !isLost {
		return nil
	}
	id := generation.NewID(r.Tenant.Clock.Now())
	uploaded, err := generation.Upload(ctx, r.Tenant, id, base, openSource(base), "")
	if err != nil {
		return r.IgnoreUnusableCopy(ctx, base.Txid, err)
	}
	parts := []segment.Ref{ref}
	if base != ref.Last {
		if parts, err = r.splitSegment(ctx, ref, base); err != nil {
			return err
		}
	}
	return r.insertGeneration(ctx, ref, parts, manifest.Generation{
		ID: id, Parent: new(m.NewParent(holder.ID, base)), Reason: manifest.ReasonRecovery, CreatedAt: createdAt,
		Base: base, Snapshot: &uploaded,
	})
}

// splitSegment writes the transactions of ref as segments of which one ends at boundary.
func (r *Repairer) splitSegment(
	ctx context.Context, ref segment.Ref, boundary chain.Position,
) (parts []segment.Ref, _ error) {
	source, after := r.listSegmentSources(ctx, []segment.Ref{ref})[0], ref.FirstTxid-1
	for _, end := range []chain.Position{boundary, ref.Last} {
		written, err := r.Compactor.WriteRecords(ctx, compaction.TopLevel, source.read(after, end.Txid), end.Txid)
		if err != nil {
			return nil, err
		}
		if last := written[len(written)-1].Last; last != end {
			return nil, fmt.Errorf("a part of the split segment ends at position %+v, expected %+v", last, end)
		}
		parts, after = append(parts, written...), end.Txid
	}
	return parts, nil
}

// insertGeneration replaces ref with parts, and moves the segments and marks after the base of inserted to it.
func (r *Repairer) insertGeneration(
	ctx context.Context, ref segment.Ref, parts []segment.Ref, inserted manifest.Generation,
) error {
	parentID, baseTxid := inserted.Parent.Generation, inserted.Base.Txid
	edit := func(generations *[]manifest.Generation, index int) error {
		parent := &(*generations)[index]
		refIndex := findSegmentIndex(parent.Segments, ref)
		if refIndex < 0 {
			return retention.ErrStale
		}
		segments := slices.Concat(parent.Segments[:refIndex], parts, parent.Segments[refIndex+1:])
		count := 1 + slices.IndexFunc(segments, func(other segment.Ref) bool { return other.Last.Txid == baseTxid })
		parent.Segments, inserted.Segments = segments[:count:count], segments[count:]
		*generations = slices.Insert(*generations, index+1, inserted)
		return nil
	}
	applyEdit, err := retention.EditGenerationList(ctx, r.Tenant, r.Committer.Manifest(), parentID, edit)
	if err != nil {
		return err
	}
	return r.Committer.Update(ctx, func(m *manifest.Manifest) error {
		if m.FindGeneration(inserted.ID) != nil {
			return nil
		}
		if err := applyEdit(m); err != nil {
			return err
		}
		if len(parts) > 1 {
			compaction.AddReplacedSegments(m, []segment.Ref{ref}, r.Tenant.Clock.Now())
		}
		movedKeys := manifest.NewSegmentGarbage(inserted.Segments).Keys
		for index, mark := range m.Damaged {
			if mark.Generation == parentID && (mark.Range.FromTxid > baseTxid || slices.Contains(movedKeys, mark.Key)) {
				m.Damaged[index].Generation = inserted.ID
			}
		}
		return r.Chain.RecordDamage(ctx, m, nil)
	})
}

func findSegmentIndex(segments []segment.Ref, ref segment.Ref) int {
	return slices.IndexFunc(segments, func(other segment.Ref) bool { return slices.Equal(other.Objects, ref.Objects) })
}
