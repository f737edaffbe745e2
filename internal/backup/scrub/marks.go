package scrub

import (
	"context"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// MarkReview compares the manifest's damage marks with the objects as they are now. The intact
// part of a marked object can be damaged later, and a damaged object can be put back.
type MarkReview struct {
	// Findings are the objects that have lost more than their marks say, or that can now be rewritten.
	Findings verify.Findings
	// revised maps the key of a mark to the marks that replace it, or to nil if the object is intact again.
	revised map[string][]manifest.Damage
}

// ApplyTo revises the marks of m.
func (r MarkReview) ApplyTo(m *manifest.Manifest) {
	var marks []manifest.Damage
	isReplaced := map[string]bool{}
	for _, mark := range m.Damaged {
		if revised, ok := r.revised[mark.Key]; !ok {
			marks = append(marks, mark)
		} else if !isReplaced[mark.Key] {
			marks, isReplaced[mark.Key] = append(marks, revised...), true
		}
	}
	m.Damaged = marks
}

// ReviewMarks reads the marked objects at keys that the manifest references.
func (s *Scrubber) ReviewMarks(ctx context.Context, keys []string) (MarkReview, error) {
	m, store := s.Committer.Manifest(), s.Tenant.DataStore
	review := MarkReview{Findings: verify.Findings{}, revised: map[string][]manifest.Damage{}}
	var previous verify.Object
	for object, err := range verify.ListObjectsAt(ctx, store, m, keys) {
		if err != nil {
			return review, err
		}
		if !m.IsKeyDamaged(object.Key) || object.IsPartOf(previous) {
			continue
		}
		switch previous = object; object.Kind {
		case manifest.KindSegment:
			err = s.reviewSegment(ctx, m, *object.Segment, review)
		case manifest.KindSnapshot:
			err = s.reviewSnapshot(ctx, m, object, review)
		default:
			if _, err = catalog.ReadArchive(ctx, store, *object.Archive); err == nil {
				review.revised[object.Archive.Copies[0].Key], review.revised[object.Archive.Copies[1].Key] = nil, nil
			}
		}
		if err != nil && !failure.IsDamage(err) {
			return review, err
		}
	}
	return review, nil
}

// reviewSnapshot reads the whole snapshot only if its marked object has returned.
func (s *Scrubber) reviewSnapshot(
	ctx context.Context, m *manifest.Manifest, marked verify.Object, review MarkReview,
) error {
	store := s.Tenant.DataStore
	if _, err := objectstore.GetVerified(ctx, store, marked.ObjectRef); err != nil {
		return err
	}
	if err := verify.CheckSnapshot(ctx, store, manifest.Generation{Snapshot: marked.Snapshot}); err != nil {
		return err
	}
	for _, mark := range m.Damaged {
		if mark.Kind == manifest.KindSnapshot && mark.Generation == marked.Generation && !verify.IsMarkOfWrongContent(m, mark) {
			review.revised[mark.Key] = nil
		}
	}
	return nil
}

func (s *Scrubber) reviewSegment(ctx context.Context, m *manifest.Manifest, ref segment.Ref, review MarkReview) error {
	store, damaged := s.Tenant.DataStore, verify.Findings{}
	objects := verify.ListObjectsOf(ctx, store, manifest.Generation{Segments: []segment.Ref{ref}})
	if err := damaged.ScrubObjects(ctx, store, objects, s.Tenant.Budget.AcquireCPU); err != nil {
		return err
	}
	extent, err := verify.MeasureSegment(ctx, store, s.Tenant.ID, ref)
	if err != nil {
		return err
	}
	marks := slices.DeleteFunc(slices.Clone(m.Damaged), func(mark manifest.Damage) bool {
		return !slices.ContainsFunc(ref.Objects, func(object chain.ObjectRef) bool { return object.Key == mark.Key })
	})
	if len(damaged) == 0 && !extent.IsZero() {
		// The objects are as they were written, and do not decode.
		damaged[marks[0].Key] = failure.NewCorrupt(marks[0].Key, chain.ErrMalformed)
	}
	losses, err := s.listLosses(ctx, m, ref, extent)
	if err != nil {
		return err
	}
	hasGrown := slices.ContainsFunc(losses, func(loss verify.Extent) bool { return !isListed(loss, marks, ref) })
	canBeRewritten := len(damaged) > 0 && extent.IsZero() && marks[0].Range != (chain.Range{})
	if hasGrown || canBeRewritten {
		maps.Copy(review.Findings, damaged)
		return nil
	}
	for _, mark := range marks {
		if damage := damaged[mark.Key]; damage != nil {
			review.revised[mark.Key] = nil
			for _, loss := range losses {
				mark.Code, mark.Range, mark.Skippable = damage.Code, loss.Range, loss.IsSkippable
				review.revised[mark.Key] = append(review.revised[mark.Key], mark)
			}
		} else if len(damaged) == 0 {
			review.revised[mark.Key] = nil
		}
	}
	return nil
}

// listLosses is verify.ListLosses with the segments that follow ref. Those of a lost archive are left out.
func (s *Scrubber) listLosses(ctx context.Context, m *manifest.Manifest, ref segment.Ref, extent verify.Extent) ([]verify.Extent, error) {
	generations, err := catalog.ReadGenerationsAround(ctx, s.Tenant.DataStore, m, ref.FirstTxid, ref.FirstTxid)
	if err != nil && !failure.IsDamage(err) {
		return nil, err
	}
	segments := []segment.Ref{ref}
	for _, generation := range generations {
		index := slices.IndexFunc(generation.Segments, func(other segment.Ref) bool { return other.Objects[0].Key == ref.Objects[0].Key })
		if index >= 0 {
			segments = generation.Segments[index:]
		}
	}
	return verify.ListLosses(ctx, s.Tenant.DataStore, extent, segments)
}

// isListed reports whether marks exclude the txids of ref that are in loss. Later txids also depend on other segments.
func isListed(loss verify.Extent, marks []manifest.Damage, ref segment.Ref) bool {
	return loss.Range.FromTxid > ref.Last.Txid || slices.ContainsFunc(marks, func(mark manifest.Damage) bool {
		mark.Skippable = mark.Skippable && mark.Range.ToTxid <= ref.Last.Txid
		return loss.IsWithin(mark)
	})
}

// AuditObjects returns the objects of m that are missing or have the wrong size, beyond what their marks say.
func (s *Scrubber) AuditObjects(ctx context.Context, m *manifest.Manifest) (verify.Findings, error) {
	store, findings := s.Tenant.DataStore, verify.Findings{}
	// Restorable points may need the intact part of a corrupt segment.
	isPartlyIntact := func(key string) bool {
		return slices.ContainsFunc(m.Damaged, func(mark manifest.Damage) bool {
			return mark.Key == key && mark.Kind == manifest.KindSegment && mark.Code == failure.ObjectCorrupt
		})
	}
	objects := func(yield func(verify.Object, error) bool) {
		for object, err := range verify.ListObjects(ctx, store, m) {
			if (err != nil || !verify.IsMarked(m, object) || isPartlyIntact(object.Key)) && !yield(object, err) {
				return
			}
		}
	}
	err := findings.AuditObjects(ctx, store, m.Tenant, objects)
	maps.DeleteFunc(findings, func(key string, damage *failure.Error) bool {
		return damage.Code != failure.ObjectMissing && isPartlyIntact(key)
	})
	return findings, err
}
