package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
)

// errUnreferenced reports that a merge has replaced a damaged segment, whose history it could still read.
var errUnreferenced = errors.New("the segment is no longer referenced")

// replaceSegment rewrites ref from the copies of its transactions that remain.
// If there are not enough, it returns a mark with the extent of the damage.
func (r *Repairer) replaceSegment(ctx context.Context, generationID string, ref segment.Ref) (*manifest.Damage, error) {
	replacement, ok, err := r.rewriteSegment(ctx, ref)
	if ok && err == nil {
		err = r.commitEdit(ctx, generationID, func(generation *manifest.Generation) error {
			index := slices.IndexFunc(generation.Segments, func(other segment.Ref) bool {
				return slices.Equal(other.Objects, ref.Objects)
			})
			if index < 0 {
				return errUnreferenced
			}
			if replacement.Last != ref.Last {
				return fmt.Errorf("the rewritten segment ends at position %+v, expected %+v", replacement.Last, ref.Last)
			}
			generation.Segments[index] = replacement
			return nil
		}, func(m *manifest.Manifest) {
			compaction.AddReplacedSegments(m, []segment.Ref{ref}, r.Tenant.Clock.Now())
		})
	}
	if errors.Is(err, errUnreferenced) {
		return nil, nil
	}
	// An archive of a later release is not rewritten.
	if (ok || err != nil) && !errors.Is(err, chain.ErrUnsupportedVersion) {
		return nil, err
	}
	extent, err := verify.MeasureSegment(ctx, r.Tenant.DataStore, r.Tenant.ID, ref)
	return &manifest.Damage{Range: extent.Range, Skippable: extent.IsSkippable}, err
}

// commitEdit commits edit of a generation, archived or not, and change in one compare-and-swap.
func (r *Repairer) commitEdit(
	ctx context.Context, generationID string, edit func(*manifest.Generation) error, change func(*manifest.Manifest),
) error {
	applyEdit, err := retention.EditGeneration(ctx, r.Tenant, r.Committer.Manifest(), generationID, edit)
	if err != nil {
		return err
	}
	return r.Committer.Update(ctx, func(m *manifest.Manifest) error {
		if err := applyEdit(m); err != nil {
			return err
		}
		change(m)
		return nil
	})
}

// rewriteSegment takes each transaction from the log, from the intact blocks of ref, or
// from a segment that ref has replaced and that is not deleted yet. ok is false if one is in none.
func (r *Repairer) rewriteSegment(ctx context.Context, ref segment.Ref) (_ segment.Ref, ok bool, err error) {
	if replacement, ok, err := r.Compactor.WriteFromLog(ctx, ref.Level, ref.FirstTxid-1, ref.Last.Txid); ok {
		return replacement, true, err
	}
	segments := []segment.Ref{ref}
	for _, garbage := range r.Committer.Manifest().Garbage {
		segments = append(segments, garbage.ListSegments()...)
	}
	records, through, err := r.joinRuns(r.listSegmentSources(ctx, segments), ref.FirstTxid-1, ref.Last.Txid)
	if err != nil || through < ref.Last.Txid {
		return segment.Ref{}, false, err
	}
	replacement, err := r.Compactor.WriteRecords(ctx, ref.Level, records, through)
	return replacement, true, err
}

// replaceArchive rewrites archive from its intact copy, or returns a mark with the extent of the damage.
func (r *Repairer) replaceArchive(ctx context.Context, archive manifest.Archive) (*manifest.Damage, error) {
	replacement, err := retention.CopyArchive(ctx, r.Tenant.DataStore, r.Tenant.ID, archive)
	if failure.IsDamage(err) {
		return &manifest.Damage{Range: getArchiveRange(archive)}, nil
	}
	if err != nil {
		return nil, err
	}
	return nil, r.Committer.Update(ctx, func(m *manifest.Manifest) error {
		err := retention.ReplaceArchive(m, archive, replacement, r.Tenant.Clock.Now())
		if errors.Is(err, retention.ErrStale) {
			return nil // The repair of one of its segments has replaced it.
		}
		return err
	})
}

func getArchiveRange(archive manifest.Archive) chain.Range {
	return chain.Range{
		FromTxid: archive.Base.Txid, FromTime: archive.Base.Time, ToTxid: archive.Last.Txid, ToTime: archive.Last.Time,
	}
}
