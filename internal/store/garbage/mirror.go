package garbage

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ProveMirroredPiecesUnreferenced covers what stored, the garbage of a mirror's
// stored index, has had since cutoff. isReferenced keeps what its successor references again.
func ProveMirroredPiecesUnreferenced(stored []mirrorindex.Garbage, cutoff chain.Time, isReferenced func(key string) bool) deletion.Proof {
	var keys []string
	for _, entry := range stored {
		if entry.RemovedAt <= cutoff {
			keys = append(keys, entry.Keys...)
		}
	}
	return proof.New(layout.DeleteUnreferenced, slices.DeleteFunc(keys, isReferenced)...)
}

// ProveMirroredStreamsReplaced covers every mirrored stream of store, in which no manifest is a mirrored one any more.
// state is that of the cluster record, which keeps mirror processes from writing one again.
// It omits keptKeys.
func ProveMirroredStreamsReplaced(
	ctx context.Context, store objectstore.Store, state clusterrecord.State, keptKeys map[string]bool,
) (deletion.Proof, error) {
	var keys []string
	for listed, err := range ListKeys(ctx, store, layout.MirrorIndex.FormatKey(), batchSize) {
		if err != nil {
			return deletion.Proof{}, err
		}
		keys = append(keys, slices.DeleteFunc(listed, func(key string) bool { return keptKeys[key] })...)
	}
	if err := checkClusterState(ctx, store, state); err != nil {
		return deletion.Proof{}, err
	}
	return proof.New(layout.DeleteWithCluster, keys...), nil
}
