package repair

// After a rollback of the manifest over a compaction, only the version before that rollback names the segments of
// the lost txids. A listing could not replace it: a fenced writer's uncommitted upload continues the same checksum.

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// RecoverFromManifest commits a segment for each lost transaction that has one in offered,
// another version of the manifest. It is idempotent. The caller excludes verifications.
func (r *Repairer) RecoverFromManifest(ctx context.Context, offered *manifest.Manifest) error {
	for _, mark := range r.Committer.Manifest().Damaged {
		if mark.Kind != manifest.KindPack || mark.Range.FromTxid > offered.Compacted.Txid {
			continue
		}
		last, err := r.Chain.NewReader().Resolve(ctx, chain.AtTxid(mark.Range.FromTxid-1))
		if err != nil {
			return err
		}
		sources, err := r.listOfferedSources(ctx, offered, last)
		if err != nil {
			return err
		}
		history := OfferedHistory{After: last.Txid, Through: min(mark.Range.ToTxid, offered.Compacted.Txid)}
		history.Read = func(after, through chain.Txid) chain.Records { return readSources(sources, after, through) }
		if err := r.RepairHistory(ctx, history); err != nil {
			return err
		}
	}
	return r.recoverGaps(ctx, offered)
}

// readSources yields the transactions above after, up to through, from sources, which are ascending.
func readSources(sources []recordSource, after, through chain.Txid) chain.Records {
	var runs []chain.Records
	for _, source := range sources {
		if end := min(source.lastTxid, through); source.firstTxid <= after+1 && after < end {
			runs, after = append(runs, source.read(after, end)), end
		}
	}
	if after < through {
		runs = append(runs, func(yield func(chain.Record, error) bool) {
			yield(chain.Record{}, failure.Errorf(failure.Conflict, "the offered manifest has no segment with txid %d", after+1))
		})
	}
	return compaction.ConcatRecords(runs)
}

// listOfferedSources returns the segments of offered, which may be nil, that have txids after last.
// It returns failure.Conflict if those do not continue last.
func (r *Repairer) listOfferedSources(ctx context.Context, offered *manifest.Manifest, last chain.Position) ([]recordSource, error) {
	if offered == nil || offered.Compacted.Txid <= last.Txid {
		return nil, nil
	}
	generations, err := catalog.ReadGenerationsAround(ctx, r.Tenant.DataStore, offered, last.Txid, offered.Compacted.Txid)
	if err != nil {
		return nil, err
	}
	var segments []segment.Ref
	var start chain.Position // The state that offered has at last.Txid.
	for _, generation := range generations {
		if generation.Base.Txid == last.Txid {
			start = generation.Base
		}
		for _, ref := range generation.Segments {
			if ref.Last.Txid == last.Txid {
				start = ref.Last
			} else if ref.Last.Txid > last.Txid {
				segments = append(segments, ref)
			}
		}
	}
	sources := r.listSegmentSources(ctx, segments)
	if len(sources) > 0 && sources[0].firstTxid <= last.Txid {
		if start, err = verify.ReadToEnd(sources[0].read(last.Txid-1, last.Txid)); err != nil {
			return nil, err
		}
	}
	if start != last {
		return nil, failure.Errorf(failure.Conflict,
			"the manifest is of another history: it does not have txid %d with checksum %s and time %s", last.Txid, last.Checksum, last.Time)
	}
	return sources, nil
}
