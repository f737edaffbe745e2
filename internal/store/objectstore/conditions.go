package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/layout"
)

var probePrefix = layout.Probe.FormatKey()

// ErrUnsupportedStore reports a store that lacks a feature on which correctness depends.
var ErrUnsupportedStore = errors.New("unsupported object store")

// CheckConditions checks with a temporary object that store enforces both write
// conditions and returns what was written. Otherwise it returns ErrUnsupportedStore.
func CheckConditions(ctx context.Context, store Store) error {
	key := probePrefix + rand.Text()
	etag, err := store.Put(ctx, key, []byte("initial "+key), PutOptions{})
	if err == nil {
		err = errors.Join(checkRefusals(ctx, store, key, etag), deletion.DeleteDisposable(ctx, store, key))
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
			return fmt.Errorf("PUT with %s: %w", condition.header, err)
		}
	}
	return checkSwap(ctx, store, key, etag)
}

// checkSwap makes several attempts because a torn write or a corrupt read can fail one.
func checkSwap(ctx context.Context, store Store, key, etag string) error {
	expected := []byte("swapped " + key)
	cause := "GET does not return the result of a PUT with a matching If-Match"
	refusalCount := 0
	for range maxValidatedReadCount {
		_, err := store.Put(ctx, key, expected, PutOptions{IfMatch: etag})
		if errors.Is(err, ErrPreconditionFailed) {
			refusalCount++
		} else if err != nil {
			return fmt.Errorf("PUT with If-Match: %w", err)
		}
		object, err := store.Get(ctx, key)
		if err != nil || bytes.Equal(object.Data, expected) {
			return err
		}
		etag = object.ETag
	}
	if refusalCount == maxValidatedReadCount {
		cause = fmt.Sprintf("PUT is refused with If-Match: %s, the object's current ETag as the store quotes it", etag)
	}
	return fmt.Errorf("%w: %s", ErrUnsupportedStore, cause)
}
