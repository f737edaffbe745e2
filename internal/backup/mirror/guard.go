package mirror

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

var (
	// ErrEnded reports that the target is not a mirror of the source any more.
	ErrEnded = errors.New("mirroring has ended")
	// ErrFrozen reports that a promotion of the source is in progress.
	ErrFrozen = errors.New("the source is frozen by `store promote`")
)

func newEndedError(format string, arguments ...any) error {
	return failure.Errorf(failure.Conflict, "%w: %s", ErrEnded, fmt.Sprintf(format, arguments...))
}

// checkTarget returns ErrEnded unless the cluster record of target is that of a mirror of expected.
func checkTarget(ctx context.Context, target objectstore.Store, expected clusterrecord.Record) error {
	stored, err := clusterrecord.Read(ctx, target)
	switch {
	case clusterrecord.IsLost(err):
		return newEndedError("the target has lost its cluster record")
	case err != nil:
		return fmt.Errorf("target: %w", err)
	case stored.State != clusterrecord.StateMirror:
		return newEndedError("the state of the target is %s, expected %s", stored.State, clusterrecord.StateMirror)
	case stored.ClusterID != expected.ClusterID || stored.StoreEpoch != expected.StoreEpoch:
		return newEndedError("the target mirrors store epoch %d of cluster %s, expected epoch %d of cluster %s",
			stored.StoreEpoch, stored.ClusterID, expected.StoreEpoch, expected.ClusterID)
	}
	return nil
}

// isMirrorable accepts a mirror too, so that a drill can recover a copy of that.
func isMirrorable(state clusterrecord.State) bool {
	return state == clusterrecord.StateActive || state == clusterrecord.StateMirror
}

// checkSource accepts a source without a cluster record, because an emptied bucket gets its manifests back.
func checkSource(ctx context.Context, source objectstore.Store, expected clusterrecord.Record) error {
	stored, err := clusterrecord.Read(ctx, source)
	switch {
	case clusterrecord.IsLost(err):
		return nil
	case err != nil:
		return fmt.Errorf("source: %w", err)
	case stored.ClusterID != expected.ClusterID:
		return newEndedError("the source belongs to cluster %s, and the target mirrors cluster %s", stored.ClusterID, expected.ClusterID)
	case stored.State == clusterrecord.StateFrozen:
		return failure.Errorf(failure.Conflict, "%w", ErrFrozen)
	case !isMirrorable(stored.State):
		return newEndedError("the state of the source is %s, expected %s", stored.State, clusterrecord.StateActive)
	case stored.StoreEpoch != expected.StoreEpoch:
		return newEndedError("the source has store epoch %d, and the target mirrors epoch %d", stored.StoreEpoch, expected.StoreEpoch)
	}
	return nil
}

func checkBothStores(ctx context.Context, source, target objectstore.Store, expected clusterrecord.Record) error {
	waitForSource := parallel.Start(func() (struct{}, error) { return struct{}{}, checkSource(ctx, source, expected) })
	if err := checkTarget(ctx, target, expected); err != nil {
		return err
	}
	_, err := waitForSource()
	return err
}

// prepareTarget returns the cluster record of target, which it creates in an empty bucket,
// and whose store epoch it raises after a promotion of the source.
func prepareTarget(ctx context.Context, source, target objectstore.Store) (clusterrecord.Record, error) {
	original, sourceErr := clusterrecord.Read(ctx, source)
	if sourceErr != nil && !clusterrecord.IsLost(sourceErr) {
		return clusterrecord.Record{}, fmt.Errorf("source: %w", sourceErr)
	}
	stored, err := clusterrecord.Read(ctx, target)
	canMirror := isMirrorable(original.State)
	switch {
	case err == nil && canMirror && stored.State == clusterrecord.StateMirror &&
		stored.ClusterID == original.ClusterID && stored.StoreEpoch < original.StoreEpoch:
	case !clusterrecord.IsLost(err):
		return stored.Record, err
	case sourceErr != nil:
		return stored.Record, failure.Errorf(failure.NotFound,
			"the source has no cluster record; check its URL, and that every node runs this release")
	case !canMirror:
		return stored.Record, checkSource(ctx, source, original.Record)
	default:
		if err := checkEmpty(ctx, target); err != nil {
			return stored.Record, err
		}
	}
	if _, err := clusterrecord.Swap(ctx, target, stored, original.NewMirrorRecord()); err != nil && !errors.Is(err, register.ErrConflict) {
		return stored.Record, err
	}
	return original.NewMirrorRecord(), nil // After a conflict, the next check shows whether another shard has won.
}

func checkRequirements(ctx context.Context, target objectstore.Store) error {
	if err := objectstore.CheckRequirements(ctx, target); err != nil {
		return fmt.Errorf("target: %w", err)
	}
	return nil
}

// checkEmpty refuses a bucket with a cluster's objects, such as that of an earlier release or another tool's copy.
func checkEmpty(ctx context.Context, target objectstore.Store) error {
	for object, err := range target.List(ctx, "", "") {
		if err != nil {
			return fmt.Errorf("list the target: %w", err)
		}
		if kind, isKnown := layout.ClassifyKey(object.Key); isKnown && kind.CopyOrder != layout.NotCopied {
			if _, err := clusterrecord.Read(ctx, target); err == nil {
				return nil // Another shard has started meanwhile.
			}
			return failure.Errorf(failure.Conflict, "the target has no cluster record but holds %s; a new mirror needs an empty bucket or prefix",
				target.BucketKey(object.Key))
		}
	}
	return nil
}
