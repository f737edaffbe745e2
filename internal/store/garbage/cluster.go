package garbage

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ProveNodesReplaced covers the records of every node except keptNode, in a bucket that is being recovered as a new cluster.
func ProveNodesReplaced(ctx context.Context, store objectstore.Store, keptNode string) (deletion.Proof, error) {
	var keys []string
	for _, kind := range layout.Kinds {
		if !kind.AllowsDeletion(layout.DeleteWithCluster) || kind == layout.MirrorIndex || kind == layout.MirrorData {
			continue
		}
		for listed, err := range ListKeys(ctx, store, kind.FormatKey(), batchSize) {
			if err != nil {
				return deletion.Proof{}, err
			}
			keys = append(keys, listed...)
		}
	}
	// The record is read last, so that no node of the new cluster can be among keys.
	if err := checkClusterState(ctx, store, clusterrecord.StateRecovering); err != nil {
		return deletion.Proof{}, err
	}
	return proof.New(layout.DeleteWithCluster, slices.DeleteFunc(keys, func(key string) bool {
		return strings.HasPrefix(key, layout.NodeRecord.FormatKey(keptNode))
	})...), nil
}

// ProveAbsentInSource covers key in target, a mirror that is being promoted, if readErr,
// the result of reading key from its frozen source, shows that the source has no such object.
func ProveAbsentInSource(ctx context.Context, target objectstore.Store, key string, readErr error) (deletion.Proof, error) {
	if failure.CodeOf(readErr) != failure.ObjectMissing {
		return deletion.Proof{}, nil
	}
	if err := checkClusterState(ctx, target, clusterrecord.StateMirror); err != nil {
		return deletion.Proof{}, err
	}
	return proof.New(layout.DeleteWithSource, key), nil
}

func checkClusterState(ctx context.Context, store objectstore.Store, expected clusterrecord.State) error {
	stored, err := clusterrecord.Read(ctx, store)
	if err == nil && stored.State != expected {
		return fmt.Errorf("the cluster record has state %q, expected %q", stored.State, expected)
	}
	return err
}
