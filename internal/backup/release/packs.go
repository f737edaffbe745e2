package release

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// CheckCompactedSegments reads the segments of m that start at firstTxid to lastTxid, which a repair can rewrite only
// while the packs of those txids exist. It omits the output of a merge whose inputs are still in the garbage.
func CheckCompactedSegments(ctx context.Context, store objectstore.Store, m *manifest.Manifest, firstTxid, lastTxid chain.Txid) error {
	if m.CheckNoUnknownFields() != nil {
		return nil // No repair runs on this release.
	}
	hasInputs := map[chain.Txid]bool{}
	for _, entry := range m.Garbage {
		for _, input := range entry.ListSegments() {
			hasInputs[input.FirstTxid] = true
		}
	}
	segments, _, err := verify.ListSegments(ctx, store, m, func(first, last chain.Txid) bool { return first <= lastTxid && firstTxid <= last })
	if err != nil {
		return err
	}
	return verify.CheckSegments(ctx, store, slices.DeleteFunc(segments, func(ref segment.Ref) bool {
		// A marked segment is one that its repair could not rewrite.
		return ref.FirstTxid < firstTxid || hasInputs[ref.FirstTxid] || m.IsSegmentDamaged(ref)
	})...)
}
