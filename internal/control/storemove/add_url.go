package storemove

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const challengePrefix = "probes/challenge-"

// AddURL lets nodes use added.URL, once fresh writes have shown that it leads to the same bucket as listed.
func AddURL(ctx context.Context, listed, added Bucket) (Report, error) {
	stored, err := listed.readOriginal(ctx)
	if err != nil {
		return Report{}, err
	}
	if !stored.HasURL(listed.URL) {
		return Report{}, listed.newUnlistedError(stored.Record, "add --force if none is reachable")
	}
	// A replica of the bucket may receive writes in one direction.
	if err := checkWriteIsVisible(ctx, listed, added); err != nil {
		return Report{}, err
	}
	if err := checkWriteIsVisible(ctx, added, listed); err != nil {
		return Report{}, err
	}
	return AddURLWithoutProof(ctx, added)
}

// AddURLWithoutProof is AddURL for a bucket that no listed URL reaches. It refuses a copy, but not a clone that has kept its anchors.
func AddURLWithoutProof(ctx context.Context, added Bucket) (Report, error) {
	stored, err := added.readOriginal(ctx)
	if err == nil && (stored.State != clusterrecord.StateActive || !stored.HasURL(added.URL)) {
		stored, err = added.updateRecord(ctx, func(record *clusterrecord.Record) error {
			if record.State != clusterrecord.StateActive {
				return added.newStateError(*record)
			}
			if !record.HasURL(added.URL) {
				record.URLs = append(slices.Clone(record.URLs), added.URL)
			}
			return nil
		})
	} else if err == nil {
		stored, err = clusterrecord.Heal(ctx, added.Store) // An interrupted run may have written one copy.
	}
	return newReport(added, stored.Record, false), err
}

func checkWriteIsVisible(ctx context.Context, writer, reader Bucket) error {
	key := challengePrefix + rand.Text()
	if _, err := writer.Store.Put(ctx, key, []byte(key), objectstore.PutOptions{}); err != nil {
		return fmt.Errorf("write a test object to %s: %w", writer.URL, err)
	}
	_, err := reader.Store.Head(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		err = failure.Errorf(failure.Conflict, "%s lacks an object that was just written to %s, so it is another bucket; "+
			"`bilberry store promote` moves a cluster", reader.URL, writer.URL)
	}
	return errors.Join(err, deletion.DeleteDisposable(ctx, writer.Store, key))
}
