package register

import (
	"context"
	"errors"
	"fmt"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	maxWriteRoundCount = 32
	// hedgeAfter is above S3's 99th percentile PUT latency.
	hedgeAfter = 250 * time.Millisecond
)

// ErrConflict reports that the register no longer holds the previous value.
var ErrConflict = errors.New("register was changed concurrently")

// Heal is Read, and also makes both copies hold the result, which commits it.
func Heal(ctx context.Context, store objectstore.Store, key string) (Value, error) {
	value, err := healValue(ctx, store, key)
	return requireCreated(key, value, err)
}

func healValue(ctx context.Context, store objectstore.Store, key string) (Value, error) {
	for range maxWriteRoundCount {
		value, err := readValue(ctx, store, key)
		if err == nil {
			value, err = repairCopies(ctx, store, key, value)
		}
		if !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return value, err
		}
	}
	return Value{}, newContentionError(key)
}

// Swap replaces previous with data; a zero previous creates the register. Of the
// calls with one previous value at most one succeeds, even if their data is equal.
// After any error, ErrConflict included, the change may have taken effect or still do so.
func Swap(ctx context.Context, store objectstore.Store, key string, previous Value, data []byte) (Value, error) {
	next := newRecord(previous.id.revision+1, data)
	current := previous
	for range maxWriteRoundCount {
		result, err := writeChange(ctx, store, key, current, next)
		if !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return result, err
		}
		// The cause is another change, a damaged copy, or a Heal that completed this change.
		current, err = healValue(ctx, store, key)
		switch {
		case err != nil:
			return Value{}, err
		case current.id == next.changeID:
			return current, nil
		case current.id == previous.id:
		case current.Revision == 0:
			return Value{}, fmt.Errorf("%w: %w", failure.NewMissing(formatCopyKey(key, 1)), objectstore.ErrNotFound)
		default:
			return Value{}, fmt.Errorf("%w: %s is at revision %d, expected %d", ErrConflict, key, current.Revision, previous.Revision)
		}
	}
	return Value{}, newContentionError(key)
}

func writeChange(ctx context.Context, store objectstore.Store, key string, current Value, next record) (Value, error) {
	current, err := repairCopies(ctx, store, key, current)
	if err != nil {
		return Value{}, err
	}
	return repairCopies(ctx, store, key, Value{
		Revision: next.revision, Data: next.data, id: next.changeID, copies: current.copies, repairContent: next.encode(),
	})
}

// repairCopies writes value, in order, to each copy that lacks it.
func repairCopies(ctx context.Context, store objectstore.Store, key string, value Value) (Value, error) {
	for index, state := range value.copies {
		if state.id == value.id {
			continue
		}
		options := objectstore.PutOptions{IfAbsent: state.etag == "", IfMatch: state.etag, KeepTorn: true, HedgeAfter: hedgeAfter}
		etag, err := store.Put(ctx, formatCopyKey(key, index), value.repairContent, options)
		if err != nil {
			return Value{}, err
		}
		value.copies[index] = copyState{etag: etag, id: value.id}
	}
	value.Degraded, value.repairContent = nil, nil
	return value, nil
}

func newContentionError(key string) error {
	return failure.Errorf(failure.Unavailable, "register %s: %d consecutive writes were torn or preempted", key, maxWriteRoundCount)
}
