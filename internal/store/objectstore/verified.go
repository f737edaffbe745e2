package objectstore

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	// damageConfirmationCount is the number of reads that must return the same
	// invalid bytes before the stored object, not the transfer, is considered corrupt.
	damageConfirmationCount = 3
	maxValidatedReadCount   = 12
)

// GetVerified returns the content that ref identifies. A damaged or unreadable object gives
// failure.ObjectMissing or failure.ObjectCorrupt.
func GetVerified(ctx context.Context, store Store, ref chain.ObjectRef) ([]byte, error) {
	object, err := GetValidated(ctx, store, ref.Key, ref.CheckContent)
	if err != nil {
		return nil, ClassifyReadError(ref.Key, err)
	}
	return object.Data, nil
}

// GetValidated returns the object at key once validate accepts its content. A
// damaged object gives failure.ObjectMissing or failure.ObjectCorrupt. With the
// latter the invalid object is returned too, so that it can be replaced by its ETag.
// An unreadable object may be valid, so its ErrUnreadable keeps the code failure.Unavailable.
func GetValidated(ctx context.Context, store Store, key string, validate func([]byte) error) (Object, error) {
	var object Object
	err := readUntilValid(ctx, key, validate, func(ctx context.Context) (data []byte, err error) {
		object, err = store.Get(ctx, key)
		return object.Data, err
	})
	return object, err
}

// ReadRangeVerified fills buffer with bytes at offset that validate accepts. A damaged
// or unreadable object gives failure.ObjectMissing or failure.ObjectCorrupt.
func ReadRangeVerified(ctx context.Context, store Store, key string, offset int64, buffer []byte, validate func([]byte) error) error {
	return ClassifyReadError(key, readUntilValid(ctx, key, validate, func(ctx context.Context) ([]byte, error) {
		return buffer, store.ReadRange(ctx, key, offset, buffer)
	}))
}

// ReadETag returns the value of PutOptions.IfMatch that replaces the object at key, even
// if that is unreadable. It is empty for an absent object.
func ReadETag(ctx context.Context, store Store, key string) (string, error) {
	info, err := store.Head(ctx, key)
	switch {
	case errors.Is(err, ErrNotFound):
		return "", nil
	case errors.Is(err, ErrUnreadable):
		return UnknownETag, nil
	}
	return info.ETag, err
}

// readUntilValid separates stored damage, which repeats exactly, from
// corruption in transit, which is failure.Unavailable if it persists.
func readUntilValid(ctx context.Context, key string, validate func([]byte) error, read func(context.Context) ([]byte, error)) error {
	invalidCounts := map[chain.Checksum]int{}
	var validationErr error
	readCtx := ctx
	for range maxValidatedReadCount {
		data, err := read(readCtx)
		if errors.Is(err, ErrUnreadable) {
			return err
		}
		if err != nil {
			return ClassifyReadError(key, err)
		}
		if validationErr = validate(data); validationErr == nil {
			return nil
		}
		readCtx = withCompleteBodies(ctx) //nolint:fatcontext // It derives from ctx, so contexts do not nest.
		checksum := chain.HashBytes(data)
		if invalidCounts[checksum]++; invalidCounts[checksum] == damageConfirmationCount {
			return failure.NewCorrupt(key, validationErr)
		}
	}
	return failure.Errorf(failure.Unavailable, "object %s was corrupted in transit in %d consecutive reads: %s",
		key, maxValidatedReadCount, validationErr.Error()).WithKey(key)
}
