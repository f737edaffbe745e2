package clusterrecord

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

const anchorCount = 2

// Anchors holds the Last-Modified, in Unix seconds, of two objects that are never overwritten, or 0 for an absent one.
// The S3 API cannot set that time, so a copy of the bucket has other values, whatever URL leads to it.
type Anchors [anchorCount]int64

// GetAnchorKeys returns the keys of the anchors. They belong to one bucket: do not copy them.
func GetAnchorKeys() [anchorCount]string {
	return [anchorCount]string{"cluster-anchor.0", "cluster-anchor.1"}
}

// Matches reports whether an anchor exists with the same time in a and other.
func (a Anchors) Matches(other Anchors) bool {
	return a[0] != 0 && a[0] == other[0] || a[1] != 0 && a[1] == other[1]
}

// ReadAnchors returns the anchors that the bucket has now.
func ReadAnchors(ctx context.Context, store objectstore.Store) (anchors Anchors, err error) {
	var group errgroup.Group
	for index, key := range GetAnchorKeys() {
		group.Go(func() error {
			info, err := store.Head(ctx, key)
			if err == nil {
				anchors[index] = info.LastModified.Unix()
			} else if !errors.Is(err, objectstore.ErrNotFound) {
				return fmt.Errorf("read the anchor %s: %w", store.BucketKey(key), err)
			}
			return nil
		})
	}
	err = group.Wait()
	return anchors, err
}

// WriteAnchors creates the absent anchors, and returns ReadAnchors. Concurrent callers get the same result.
func WriteAnchors(ctx context.Context, store objectstore.Store) (Anchors, error) {
	var group errgroup.Group
	for _, key := range GetAnchorKeys() {
		group.Go(func() error {
			// Only the time matters, and replacing a torn object would change it.
			_, err := store.Put(ctx, key, []byte(key), objectstore.PutOptions{IfAbsent: true, KeepTorn: true})
			if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) {
				return fmt.Errorf("write the anchor %s: %w", store.BucketKey(key), err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Anchors{}, err
	}
	return ReadAnchors(ctx, store)
}
