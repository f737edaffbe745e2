package repair

// An accepted loss may follow a rollback of the manifest. The version before that rollback then still names the segments
// of the retired txids. A listing could not replace it: a fenced writer's uncommitted upload continues the same checksum.

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// MayRecoverGap reports whether the segments of offered, another version of m, reach into what a gap of m has lost.
func MayRecoverGap(m, offered *manifest.Manifest) bool {
	return slices.ContainsFunc(m.Gaps, func(gap manifest.Gap) bool { return reachesIntoGap(offered, gap) })
}

func reachesIntoGap(offered *manifest.Manifest, gap manifest.Gap) bool {
	missing, isMissing := gap.FindUnrecoveredRange()
	return isMissing && missing.FromTxid <= offered.Compacted.Txid && offered.Compacted.Txid < gap.Base.Txid
}

// listOfferedSources returns the segments of offered, which may be nil, that have lost txids of gap.
// It returns failure.Conflict if those do not continue the last restorable state.
func (r *Repairer) listOfferedSources(ctx context.Context, offered *manifest.Manifest, gap manifest.Gap) ([]recordSource, error) {
	if offered == nil || !reachesIntoGap(offered, gap) {
		return nil, nil
	}
	last := gap.GetLastRestorable()
	generations, err := catalog.ReadGenerationsAround(ctx, r.Tenant.DataStore, offered, last.Txid, gap.Base.Txid)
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
