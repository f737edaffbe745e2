package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/deletion"
)

const (
	// listingProbeCount keys in an arbitrary order are sorted in 1 of 40,320 cases.
	listingProbeCount      = 8
	maxListingAttemptCount = 3
	listingRetryInterval   = 200 * time.Millisecond
)

// CheckRequirements runs CheckConditions, CheckListing and Store.CheckChecksums. Every writer calls it at its start.
func CheckRequirements(ctx context.Context, store Store) error {
	var group errgroup.Group
	group.Go(func() error { return CheckConditions(ctx, store) })
	group.Go(func() error { return CheckListing(ctx, store) })
	group.Go(func() error {
		_, err := store.CheckChecksums(ctx)
		return err
	})
	return group.Wait()
}

// CheckListing checks with temporary objects that store lists keys in ascending order and
// applies StartAfter. Otherwise it returns ErrUnsupportedStore.
func CheckListing(ctx context.Context, store Store) error {
	prefix := probePrefix + rand.Text() + "-"
	keys := make([]string, listingProbeCount)
	var group errgroup.Group
	for index := range slices.Backward(keys) {
		keys[index] = fmt.Sprint(prefix, index)
		group.Go(func() error {
			_, err := store.Put(ctx, keys[index], []byte(keys[index]), PutOptions{})
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		err = errors.Join(checkListedKeys(ctx, store, prefix, keys), deletion.DeleteDisposable(ctx, store, keys...))
	}
	if err != nil {
		return fmt.Errorf("check the object store: %w", err)
	}
	return nil
}

// checkListedKeys repeats an incomplete listing, and then accepts it, because listings may be stale.
// An empty one under a prefix with a backslash is taken to stay empty, as it does on SeaweedFS.
func checkListedKeys(ctx context.Context, store Store, prefix string, keys []string) error {
	hasListedKey := false
	for range maxListingAttemptCount {
		totalCount, err := countOrderedKeys(ctx, store, prefix, "")
		if err != nil {
			return err
		}
		laterCount, err := countOrderedKeys(ctx, store, prefix, keys[1])
		if err != nil {
			return fmt.Errorf("LIST with StartAfter: %w", err)
		}
		if totalCount == len(keys) && laterCount == len(keys[2:]) {
			return nil
		}
		hasListedKey = hasListedKey || totalCount > 0
		contextutil.Sleep(ctx, listingRetryInterval)
	}
	if ctx.Err() == nil && !hasListedKey && strings.Contains(store.BucketKey(""), `\`) {
		return fmt.Errorf("%w: it lists nothing under a prefix with a backslash; write / instead of %%5C", ErrUnsupportedStore)
	}
	return ctx.Err()
}

func countOrderedKeys(ctx context.Context, store Store, prefix, startAfter string) (keyCount int, err error) {
	previousKey := ""
	for object, err := range store.List(ctx, prefix, startAfter) {
		switch {
		case err != nil:
			return 0, err
		case object.Key <= startAfter:
			return 0, fmt.Errorf("%w: it ignores StartAfter=%s and returns %s", ErrUnsupportedStore, startAfter, object.Key)
		case object.Key <= previousKey:
			return 0, fmt.Errorf("%w: LIST is not sorted: %s follows %s", ErrUnsupportedStore, object.Key, previousKey)
		}
		previousKey = object.Key
		keyCount++
	}
	return keyCount, nil
}
