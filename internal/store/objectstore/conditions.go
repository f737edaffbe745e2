package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
)

// ErrUnsupportedStore reports a store that cannot arbitrate between writers.
var ErrUnsupportedStore = errors.New("unsupported object store")

// CheckConditions checks with a temporary object that store enforces both write
// conditions and returns what was written. Otherwise it returns ErrUnsupportedStore.
func CheckConditions(ctx context.Context, store Store) error {
	key := "probes/" + rand.Text()
	etag, err := store.Put(ctx, key, []byte("initial "+key), PutOptions{})
	if err == nil {
		err = errors.Join(checkRefusals(ctx, store, key, etag), store.Delete(ctx, key))
	}
	if err != nil {
		return fmt.Errorf("check the object store: %w", err)
	}
	return nil
}

func checkRefusals(ctx context.Context, store Store, key, etag string) error {
	if etag == "" {
		return fmt.Errorf("%w: PUT returned no ETag", ErrUnsupportedStore)
	}
	for _, condition := range []struct {
		header  string
		options PutOptions
	}{
		{"If-None-Match", PutOptions{IfAbsent: true}},
		{"If-Match", PutOptions{IfMatch: `"00000000000000000000000000000000"`}},
	} {
		_, err := store.Put(ctx, key, []byte(condition.header), condition.options)
		if err == nil {
			return fmt.Errorf("%w: PUT ignores %s", ErrUnsupportedStore, condition.header)
		}
		if !errors.Is(err, ErrPreconditionFailed) {
			return err
		}
	}
	return checkSwap(ctx, store, key, etag)
}

// checkSwap makes several attempts because a torn write or a corrupt read can fail one.
func checkSwap(ctx context.Context, store Store, key, etag string) error {
	expected := []byte("swapped " + key)
	for range maxValidatedReadCount {
		_, err := store.Put(ctx, key, expected, PutOptions{IfMatch: etag})
		if err != nil && !errors.Is(err, ErrPreconditionFailed) {
			return err
		}
		object, err := store.Get(ctx, key)
		if err != nil || bytes.Equal(object.Data, expected) {
			return err
		}
		etag = object.ETag
	}
	return fmt.Errorf("%w: GET does not return the result of a PUT with a matching If-Match", ErrUnsupportedStore)
}
