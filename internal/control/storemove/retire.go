package storemove

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/register"
)

// RetireBucket ends the service of a bucket whose cluster has been recovered elsewhere. It changes only the record.
func RetireBucket(ctx context.Context, bucket Bucket, isDryRun bool) (Report, error) {
	readRecord := clusterrecord.Heal
	if isDryRun {
		readRecord = clusterrecord.Read
	}
	for {
		stored, err := readRecord(ctx, bucket.Store)
		next := stored.Record
		if clusterrecord.IsLost(err) {
			// Its nodes would rewrite the record as active.
			next, err = clusterrecord.NewRecord(), checkHasNodes(ctx, bucket)
		} else if err == nil && next.State != clusterrecord.StateActive && next.State != clusterrecord.StateRetired {
			err = bucket.newStateError(next)
		}
		next.State = clusterrecord.StateRetired
		if err == nil && !isDryRun && stored.State != next.State {
			_, err = clusterrecord.Swap(ctx, bucket.Store, stored, next)
		}
		if !errors.Is(err, register.ErrConflict) {
			return newReport(bucket, next, isDryRun), err
		}
	}
}

func checkHasNodes(ctx context.Context, bucket Bucket) error {
	if nodes, err := cluster.ListNodeIDs(ctx, bucket.Store); err != nil || len(nodes) > 0 {
		return err
	}
	return failure.Errorf(failure.NotFound, "%s has no cluster record and no node; check the URL", bucket.URL)
}
