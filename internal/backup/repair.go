package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// repairChain holds the position, replaces the objects that have another copy,
// marks the rest, and starts a generation from the live database. If that cannot be
// opened, it adds the cause to found.findings and records the loss.
func (t *Tenant) repairChain(ctx context.Context, found dataDamage) error {
	t.setPositionHeld(true)
	err := t.runLocked(ctx, rewriteLock, func() error {
		if isExplicit(ctx) || t.hasRestoreDamage.Load() {
			if err := t.recordUnreported(ctx, found.findings); err != nil {
				return err
			}
		}
		marks, err := t.replaceObjects(ctx, found)
		if err != nil {
			return err
		}
		var base chain.Position
		_, err = t.commitGeneration(ctx, manifest.ReasonRepair, func(m *manifest.Manifest) error {
			position, generation := t.advancePosition(), m.CurrentGeneration()
			base, m.Hold = generation.Base, &manifest.Hold{Txid: position.txid, Time: position.time, Generation: generation.ID}
			return t.recordDamage(ctx, m, marks)
		})
		if damage := findOpenDamage(err); damage != nil {
			found.findings[damage.Key] = cmp.Or(found.findings[damage.Key], damage)
			return t.recordLoss(ctx, marks)
		}
		if err != nil {
			return err
		}
		// Compaction uploads again what the local log still has of a damaged pack.
		return t.compactTail(ctx, base.Txid, t.recordGap)
	})
	if err != nil {
		// The position stays held until a verification completes.
		t.RequestVerification()
	}
	return err
}

// replaceObjects returns the marks for the objects that it could not replace.
func (t *Tenant) replaceObjects(ctx context.Context, found dataDamage) ([]manifest.Damage, error) {
	var marks []manifest.Damage
	var template *manifest.Damage
	var previous verify.Object
	for _, object := range found.objects {
		// The objects of one segment or archive are consecutive and share one outcome.
		var err error
		switch {
		case object.Kind == manifest.KindSnapshot && previous.Kind == object.Kind && previous.Generation == object.Generation:
			continue
		case object.Kind == manifest.KindSnapshot:
			template = &manifest.Damage{}
		case object.Segment != nil && object.Segment != previous.Segment:
			// A restore that bypassed a wrong merged section has verified the history.
			isHistorySuspect := found.isLogical && !errors.Is(found.findings[object.Key], errBypassed)
			template, err = t.replaceSegment(ctx, object.Generation, *object.Segment, isHistorySuspect)
		case object.Archive != nil && object.Archive != previous.Archive:
			template, err = t.replaceArchive(ctx, *object.Archive)
		}
		if err != nil {
			return nil, err
		}
		if previous = object; template != nil {
			mark := *template
			mark.Key, mark.Kind, mark.Generation, mark.Code = object.Key, object.Kind, object.Generation, found.findings[object.Key].Code
			marks = append(marks, mark)
		}
	}
	return marks, nil
}

// replaceSegment rewrites ref from the local log or from its own history section.
// If neither is possible, it returns the extent of the damage.
func (t *Tenant) replaceSegment(ctx context.Context, generationID string, ref segment.Ref, isHistorySuspect bool) (*manifest.Damage, error) {
	unreadable, isSkippable, err := verify.MeasureSegment(ctx, t.service.store, t.id, ref)
	if err != nil {
		return nil, err
	}
	damage := &manifest.Damage{Range: unreadable, Skippable: isSkippable}
	if t.Manifest().FindGeneration(generationID) == nil {
		return damage, nil
	}
	merge := compaction.Merge{Generation: generationID, Inputs: []segment.Ref{ref}, Level: ref.Level}
	replacement, isInLog, err := t.writeFromLog(ctx, ref.Level, ref.FirstTxid-1, ref.Last.Txid)
	if !isInLog {
		if unreadable != (chain.Range{}) || isHistorySuspect {
			return damage, nil
		}
		replacement, err = t.writeSegment(func(writer compaction.Writer) (segment.Ref, error) { return writer.WriteMerge(ctx, merge) })
	}
	if err != nil {
		return nil, err
	}
	return nil, t.Update(ctx, func(m *manifest.Manifest) error {
		return compaction.ReplaceSegments(m, merge, replacement, t.service.options.Clock.Now())
	})
}

// replaceArchive rewrites archive from its intact copy, or returns the extent of the damage.
func (t *Tenant) replaceArchive(ctx context.Context, archive manifest.Archive) (*manifest.Damage, error) {
	generations, err := catalog.ReadArchive(ctx, t.service.store, archive)
	if failure.IsDamage(err) {
		return &manifest.Damage{Range: chain.Range{
			FromTxid: archive.Base.Txid, FromTime: archive.Base.Time, ToTxid: archive.Last.Txid, ToTime: archive.Last.Time,
		}}, nil
	}
	if err != nil {
		return nil, err
	}
	replacement, err := catalog.WriteArchive(ctx, t.service.store, t.id, generations)
	if err != nil {
		return nil, err
	}
	return nil, t.Update(ctx, func(m *manifest.Manifest) error {
		return retention.ReplaceArchive(m, archive, replacement, t.service.options.Clock.Now())
	})
}

// recordGap continues compaction at the next generation's base, because txid has no intact copy.
func (t *Tenant) recordGap(ctx context.Context, txid chain.Txid, damage error) error {
	cause := failure.From(damage)
	gap := manifest.Damage{Key: cause.Key, Code: cause.Code, Kind: manifest.KindPack, Range: chain.Range{FromTxid: txid}}
	return t.Update(ctx, func(m *manifest.Manifest) error {
		if err := compaction.SkipToNextGeneration(m, gap); err != nil {
			return err
		}
		return t.recordDamage(ctx, m, nil)
	})
}

// recordDamage adds marks to m, replacing earlier marks of the same objects, and recomputes its lost ranges.
func (t *Tenant) recordDamage(ctx context.Context, m *manifest.Manifest, marks []manifest.Damage) error {
	m.Damaged = slices.DeleteFunc(m.Damaged, func(damage manifest.Damage) bool {
		return slices.ContainsFunc(marks, func(mark manifest.Damage) bool {
			// One pack can leave a gap in each of several generations.
			return mark.Key == damage.Key && (mark.Kind != manifest.KindPack || mark.Range.FromTxid == damage.Range.FromTxid)
		})
	})
	if m.Damaged = append(m.Damaged, marks...); len(m.Damaged) == 0 {
		return nil
	}
	generations, err := catalog.ReadGenerations(ctx, t.service.options.Store, m)
	if err == nil {
		head, _ := t.getStoredHead(m)
		m.Lost = verify.ComputeLostRanges(m, generations, head)
	}
	return err
}
