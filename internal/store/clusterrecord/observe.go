package clusterrecord

import (
	"cmp"
	"context"

	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Observation is a bucket's record, and the anchors that the bucket has.
type Observation struct {
	// Stored is zero if IsLost is set.
	Stored  Stored
	IsLost  bool
	Anchors Anchors
}

// IsCopy reports whether the record was activated in another bucket, and has come here with its anchors.
func (o Observation) IsCopy() bool {
	return o.Stored.Anchors != Anchors{} && o.Anchors != Anchors{} && !o.Stored.Anchors.Matches(o.Anchors)
}

// Observe reads the record and the anchors, in one round trip unless they differ.
func Observe(ctx context.Context, store objectstore.Store) (Observation, error) {
	waitForAnchors := parallel.Start(func() (Anchors, error) { return ReadAnchors(ctx, store) })
	stored, err := Read(ctx, store)
	anchors, anchorErr := waitForAnchors()
	if err == nil && anchorErr == nil && !stored.Anchors.Matches(anchors) {
		stored, err = Read(ctx, store) // A node clears the record's anchors before it replaces both.
	}
	if IsLost(err) {
		return Observation{IsLost: true, Anchors: anchors}, anchorErr
	}
	return Observation{Stored: stored, Anchors: anchors}, cmp.Or(err, anchorErr)
}
