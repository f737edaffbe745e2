package repair

import (
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// replaceSegment rewrites ref from the copies of its transactions that remain.
// If there are not enough, it returns a mark with the extent of the damage.
func (r *Repairer) replaceSegment(ctx context.Context, generationID string, ref segment.Ref) (*manifest.Damage, error) {
	replacement, ok, err := r.rewriteSegment(ctx, ref)
	if ok && err == nil {
		err = r.commitEdit(ctx, generationID, func(generation *manifest.Generation) error {
			index := slices.IndexFunc(generation.Segments, func(other segment.Ref) bool { return slices.Equal(other.Objects, ref.Objects) })
			if index < 0 || replacement.Last != ref.Last {
				return compaction.ErrStale
			}
			generation.Segments[index] = replacement
			return nil
		}, func(m *manifest.Manifest) {
			compaction.AddReplacedSegments(m, []segment.Ref{ref}, r.Tenant.Clock.Now())
		})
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
	sources := []segment.Ref{ref}
	for _, garbage := range r.Committer.Manifest().Garbage {
		sources = append(sources, garbage.ListSegments()...)
	}
	var parts []chain.Records
	for after := ref.FirstTxid - 1; after < ref.Last.Txid; {
		part, through, err := r.findLongestRun(ctx, sources, after, ref.Last.Txid)
		if err != nil || through == after {
			return segment.Ref{}, false, err
		}
		parts, after = append(parts, part), through
	}
	replacement, err := r.Compactor.WriteRecords(ctx, ref.Level, compaction.ConcatRecords(parts), ref.Last.Txid)
	return replacement, true, err
}

// findLongestRun returns the transactions above after that one source has intact, and the txid at which they end.
func (r *Repairer) findLongestRun(
	ctx context.Context, sources []segment.Ref, after, limit chain.Txid,
) (run chain.Records, through chain.Txid, err error) {
	through = compaction.FindLogEnd(r.Compactor.Log, after, limit)
	run, ok := r.Compactor.Log.ReadRecords(after, through)
	if !ok {
		through = after
	}
	for _, source := range sources {
		if source.FirstTxid > after+1 || min(source.Last.Txid, limit) <= through {
			continue
		}
		last, err := verify.ReadToEnd(r.readBlocks(ctx, source, after, limit))
		if err != nil && !failure.IsDamage(err) {
			return nil, after, err
		}
		if last.Txid > through {
			run, through = r.readBlocks(ctx, source, after, last.Txid), last.Txid
		}
	}
	return run, through, nil
}

// readBlocks yields the transactions of ref above after, up to through. It reads
// each block by itself, so that damage to one does not hide its neighbours.
func (r *Repairer) readBlocks(ctx context.Context, ref segment.Ref, after, through chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		spans, err := segmentstore.ListSpans(ctx, r.Tenant.DataStore, r.Tenant.ID, ref, block.History)
		if err != nil {
			yield(chain.Record{}, err)
			return
		}
		spans = slices.DeleteFunc(spans, func(span segmentstore.Span) bool { return span.LastTxid <= after || span.FirstTxid > through })
		for batch, err := range segmentstore.ReadSpans(ctx, r.Tenant.DataStore, parallel.FromSlice(spans), segmentstore.ReadOptions{}) {
			if err != nil {
				yield(chain.Record{}, err)
				return
			}
			for _, record := range batch.Records {
				if after < record.Txid && record.Txid <= through && !yield(record, nil) {
					return
				}
			}
		}
	}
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
	return chain.Range{FromTxid: archive.Base.Txid, FromTime: archive.Base.Time, ToTxid: archive.Last.Txid, ToTime: archive.Last.Time}
}
