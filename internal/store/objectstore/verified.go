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

// GetVerified returns the content that ref identifies. A damaged object gives
// failure.ObjectMissing or failure.ObjectCorrupt.
func GetVerified(ctx context.Context, store Store, ref chain.ObjectRef) ([]byte, error) {
	object, err := GetValidated(ctx, store, ref.Key, ref.CheckContent)
	if err != nil {
		return nil, err
	}
	return object.Data, nil
}

// GetValidated returns the object at key once validate accepts its content. A
// damaged object gives failure.ObjectMissing or failure.ObjectCorrupt. With the
// latter the invalid object is returned too, so that it can be replaced by its ETag.
func GetValidated(ctx context.Context, store Store, key string, validate func([]byte) error) (Object, error) {
	var object Object
	err := readUntilValid(key, validate, func() (data []byte, err error) {
		object, err = store.Get(ctx, key)
		return object.Data, err
	})
	return object, err
}

// ReadRangeVerified fills buffer with bytes at offset that validate accepts. A
// damaged object gives failure.ObjectMissing or failure.ObjectCorrupt.
func ReadRangeVerified(ctx context.Context, store Store, key string, offset int64, buffer []byte, validate func([]byte) error) error {
	return readUntilValid(key, validate, func() ([]byte, error) {
		return buffer, store.ReadRange(ctx, key, offset, buffer)
	})
}

// readUntilValid separates stored damage, which repeats exactly, from
// corruption in transit, which is failure.Unavailable if it persists.
func readUntilValid(key string, validate func([]byte) error, read func() ([]byte, error)) error {
	invalidCounts := map[chain.Checksum]int{}
	var validationErr error
	for range maxValidatedReadCount {
		data, err := read()
		switch {
		case errors.Is(err, ErrNotFound):
			return failure.NewMissing(key)
		case errors.Is(err, ErrInvalidRange):
			return failure.NewCorrupt(key, err)
		case err != nil:
			return err
		}
		if validationErr = validate(data); validationErr == nil {
			return nil
		}
		checksum := chain.HashBytes(data)
		if invalidCounts[checksum]++; invalidCounts[checksum] == damageConfirmationCount {
			return failure.NewCorrupt(key, validationErr)
		}
	}
	return failure.Errorf(failure.Unavailable, "object %s was corrupted in transit in %d consecutive reads: %s",
		key, maxValidatedReadCount, validationErr.Error()).WithKey(key)
}
