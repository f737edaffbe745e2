package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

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
	measureExtent := sync.OnceValues(func() (verify.Extent, error) {
		return verify.MeasureSegment(ctx, r.Tenant.DataStore, r.Tenant.ID, ref)
	})
	replacements, err := r.rewriteSegment(ctx, ref, measureExtent)
	if err == nil && len(replacements) > 0 {
		err = r.commitReplacements(ctx, generationID, ref, replacements)
	}
	if errors.Is(err, errUnreferenced) {
		return nil, nil
	}
	// An archive of a later release is not rewritten.
	if (len(replacements) > 0 || err != nil) && !errors.Is(err, chain.ErrUnsupportedVersion) {
		return nil, err
	}
	extent, err := measureExtent()
	return &manifest.Damage{Range: extent.Range, Skippable: extent.IsSkippable}, err
}

func (r *Repairer) commitReplacements(
	ctx context.Context, generationID string, ref segment.Ref, replacements []segment.Ref,
) error {
	return r.commitEdit(ctx, generationID, func(generation *manifest.Generation) error {
		index := findSegmentIndex(generation.Segments, ref)
		if index < 0 {
			return errUnreferenced
		}
		if last := replacements[len(replacements)-1].Last; last != ref.Last {
			return fmt.Errorf("the rewritten segment ends at position %+v, expected %+v", last, ref.Last)
		}
		generation.Segments = slices.Replace(generation.Segments, index, index+1, replacements...)
		return nil
	}, func(m *manifest.Manifest) {
		compaction.AddReplacedSegments(m, []segment.Ref{ref}, r.Tenant.Clock.Now())
	})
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

// rewriteSegment takes each transaction from the log, from the intact blocks and the parity of ref, or from
// a segment or pack that ref has replaced and that is not deleted yet. It returns no segment if one is in none.
func (r *Repairer) rewriteSegment(
	ctx context.Context, ref segment.Ref, measureExtent func() (verify.Extent, error),
) ([]segment.Ref, error) {
	if replacements, ok, err := r.Compactor.WriteFromLog(ctx, ref.Level, ref.FirstTxid-1, ref.Last.Txid); ok {
		return replacements, err
	}
	extent, err := measureExtent()
	if err != nil {
		return nil, err
	}
	var replaced []segment.Ref
	for _, garbage := range r.Committer.Manifest().Garbage {
		replaced = append(replaced, garbage.ListSegments()...)
	}
	// Only a merge keeps the tags. What is rewritten from a layer's records needs a full restore.
	if inputs := selectMergeInputs(ref, extent, replaced); inputs != nil {
		if merged, err := r.Compactor.WriteMerge(ctx, ref.Level, inputs); !failure.IsDamage(err) {
			return []segment.Ref{merged}, err
		}
	}
	if ref.IsLayer() {
		if recovered, err := r.Compactor.WriteRecoveredLayer(ctx, ref); !failure.IsDamage(err) {
			return []segment.Ref{recovered}, err
		}
	}
	sources := r.listSegmentSources(ctx, replaced)
	if !extent.IsZero() {
		packSources, err := r.listPackSources(ctx, ref)
		if sources = append(sources, packSources...); err != nil || !r.hasOtherCopy(extent.Range.FromTxid, sources) {
			return nil, err
		}
	}
	sources = append(r.listSegmentSources(ctx, []segment.Ref{ref}), sources...)
	records, through, err := r.joinRuns(sources, ref.FirstTxid-1, ref.Last.Txid)
	if err != nil || through < ref.Last.Txid {
		return nil, err
	}
	return r.Compactor.WriteRecords(ctx, ref.Level, records, through)
}

func (r *Repairer) hasOtherCopy(txid chain.Txid, sources []recordSource) bool {
	return compaction.HoldsTxid(r.Compactor.Log, txid) || slices.ContainsFunc(sources, func(source recordSource) bool {
		return source.firstTxid <= txid && txid <= source.lastTxid
	})
}

// selectMergeInputs returns consecutive layers with exactly the transactions of the damaged ref, or nil.
func selectMergeInputs(ref segment.Ref, extent verify.Extent, replaced []segment.Ref) (inputs []segment.Ref) {
	if ref.IsLayer() && extent.IsZero() {
		return []segment.Ref{ref}
	}
	for nextTxid := ref.FirstTxid; nextTxid <= ref.Last.Txid; {
		index := slices.IndexFunc(replaced, func(other segment.Ref) bool {
			return other.IsLayer() && other.FirstTxid == nextTxid && other.Last.Txid <= ref.Last.Txid
		})
		if index < 0 {
			return nil
		}
		inputs, nextTxid = append(inputs, replaced[index]), replaced[index].Last.Txid+1
	}
	return inputs
}

// replaceArchive rewrites archive from its intact copy, or returns a mark with the extent of the damage.
func (r *Repairer) replaceArchive(ctx context.Context, archive manifest.Archive) (*manifest.Damage, error) {
	replacement, err := retention.CopyArchive(ctx, r.Tenant.DataStore, r.Tenant.ID, archive)
	if failure.IsDamage(err) {
		return &manifest.Damage{Range: archive.GetRange()}, nil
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
