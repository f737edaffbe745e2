package storemove

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// Bucket is a store and the URL at which it was opened.
type Bucket struct {
	URL   string
	Store objectstore.Store
}

// Report describes a bucket after a command, or as a dry run would leave it.
type Report struct {
	StoreURL   string              `json:"store_url"`
	ClusterID  string              `json:"cluster_id"`
	StoreEpoch uint64              `json:"store_epoch"`
	State      clusterrecord.State `json:"state"`
	URLs       []string            `json:"urls"`
	Nodes      []string            `json:"nodes"`
	DryRun     bool                `json:"dry_run"`
}

func newReport(bucket Bucket, record clusterrecord.Record, isDryRun bool) Report {
	return Report{
		StoreURL: bucket.URL, ClusterID: record.ClusterID, StoreEpoch: record.StoreEpoch, State: record.State,
		URLs: append([]string{}, record.URLs...), Nodes: append([]string{}, record.Nodes...), DryRun: isDryRun,
	}
}

// readOriginal returns the record of a bucket that has one and is no copy.
func (b Bucket) readOriginal(ctx context.Context) (clusterrecord.Stored, error) {
	observed, err := clusterrecord.Observe(ctx, b.Store)
	switch {
	case err != nil:
	case observed.IsLost:
		err = failure.Errorf(failure.NotFound, "%s has no cluster record; check the URL, or start a node of this release on it first", b.URL)
	case observed.IsCopy():
		err = failure.Errorf(failure.Conflict, "%s is a copy of %q; `bilberry cluster recover` makes it a new cluster", b.URL, observed.Stored.URLs)
	case observed.Stored.State == clusterrecord.StateActive && !observed.Stored.Anchors.Matches(observed.Anchors):
		err = failure.Errorf(failure.Conflict, "%s lacks its anchors. If it is not a copy, a node that has used it rewrites them", b.URL)
	}
	return observed.Stored, err
}

func (b Bucket) newUnlistedError(record clusterrecord.Record, alternative string) error {
	return failure.Errorf(failure.Conflict, "the cluster record lists %q, not %s; name one of those with --store, or %s", record.URLs, b.URL, alternative)
}

// updateRecord swaps the record for the result of change, which is repeated while other writers come first.
func (b Bucket) updateRecord(ctx context.Context, change func(*clusterrecord.Record) error) (clusterrecord.Stored, error) {
	for {
		stored, err := clusterrecord.Heal(ctx, b.Store)
		if err != nil {
			return stored, err
		}
		next := stored.Record
		if err := change(&next); err != nil {
			return stored, err
		}
		if stored, err = clusterrecord.Swap(ctx, b.Store, stored, next); !errors.Is(err, register.ErrConflict) {
			return stored, err
		}
	}
}

func (b Bucket) newStateError(record clusterrecord.Record) error {
	if record.SuccessorURL != "" {
		return failure.Errorf(failure.Conflict, "%s is %s by `bilberry store promote --to '%s'`", b.URL, record.State, record.SuccessorURL)
	}
	return failure.Errorf(failure.Conflict, "the state of %s is %s, expected %s", b.URL, record.State, clusterrecord.StateActive)
}
