package register

import (
	"cmp"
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
	// maxObservationAge is about the time that a PUT takes to arrive, for which every overwrite trusts its read.
	maxObservationAge = 100 * time.Millisecond
	// recreationRevisionStep exceeds the revision of an interrupted change that an unreadable copy may hold.
	recreationRevisionStep = 2
)

// ErrConflict reports that the register no longer holds the previous value.
var ErrConflict = errors.New("register was changed concurrently")

// Heal is Read, and also makes both copies hold the result, which commits it.
func Heal(ctx context.Context, store objectstore.Store, key string) (Value, error) {
	value, _, err := healCopies(ctx, store, key)
	return value, err
}

type timedObservation struct {
	copies observation
	time   time.Time
}

// HealForSwap is Heal. If a Swap of the result follows within maxObservationAge, it needs no read of its own.
func HealForSwap(ctx context.Context, store objectstore.Store, key string) (Value, error) {
	value, copies, err := healCopies(ctx, store, key)
	if err == nil && !copies.needsRepair() {
		value.fresh = &timedObservation{copies, time.Now()}
	}
	return value, err
}

// Update is Heal and then Swap, with one read for both. change returns nil to keep the value.
// It must not wait, because that read is the proof that the overwrite relies on. Errors are as for Swap.
func Update(
	ctx context.Context, store objectstore.Store, key string, change func(Value) ([]byte, error),
) (Value, error) {
	previous, copies, err := healCopies(ctx, store, key)
	if err != nil {
		return Value{}, err
	}
	data, err := change(previous)
	if data == nil || err != nil {
		return previous, err
	}
	next := newRecord(previous.id.revision+1, data)
	if !copies.needsRepair() {
		if value, err := writeChange(ctx, store, key, copies, next); !isPreempted(err) {
			return value, err
		}
	}
	return replaceRecord(ctx, store, key, previous, next)
}

// healCopies is Heal, and also returns the copies as they were before any repair.
func healCopies(ctx context.Context, store objectstore.Store, key string) (Value, observation, error) {
	for range maxWriteRoundCount {
		copies, err := observeSettledCopies(ctx, store, key)
		if err == nil {
			err = copies.findDamage(key)
		}
		if err == nil && copies.needsRepair() {
			err = repairCopy(ctx, store, key, copies)
		}
		if !isPreempted(err) {
			value, err := requireCreated(key, newValue(copies.getNewest()), err)
			return value, copies, err
		}
	}
	return Value{}, observation{}, newContentionError(key)
}

// Swap replaces previous with data; a zero previous creates the register. Of the
// calls with one previous value at most one succeeds, even if their data is equal.
// After any error, ErrConflict included, the change may have taken effect or still do so.
func Swap(ctx context.Context, store objectstore.Store, key string, previous Value, data []byte) (Value, error) {
	next := newRecord(previous.id.revision+1, data)
	if previous.id.revision == 0 {
		// Create-only writes overwrite nothing, so they need no read.
		if value, err := writeChange(ctx, store, key, observation{}, next); !isPreempted(err) {
			return value, err
		}
	} else if fresh := previous.fresh; fresh != nil && time.Since(fresh.time) < maxObservationAge {
		fresh.time = time.Time{} // This write may damage a copy.
		if value, err := writeChange(ctx, store, key, fresh.copies, next); !isPreempted(err) {
			return value, err
		}
	}
	return replaceRecord(ctx, store, key, previous, next)
}

func replaceRecord(ctx context.Context, store objectstore.Store, key string, previous Value, next record) (Value, error) {
	return commitRecord(ctx, store, key, next, func(copies observation) error {
		switch current := copies.getNewest(); {
		case current.changeID == previous.id:
			return copies.findDamage(key)
		case current.revision > 0:
			return fmt.Errorf("%w: %s is at revision %d, expected %d", ErrConflict, key, current.revision, previous.Revision)
		}
		if damage := copies.findDamage(key); damage != nil {
			return damage
		}
		return fmt.Errorf("%w: %w", failure.NewMissing(formatCopyKey(key, 1)), objectstore.ErrNotFound)
	})
}

// Recreate stores data in a register that has no valid copy, and returns ErrConflict if it has one.
// The caller must know that data supersedes whatever the copies held. previous is the last value
// that it knows, or zero; the new revision is higher. Errors are as for Swap.
func Recreate(ctx context.Context, store objectstore.Store, key string, previous Value, data []byte) (Value, error) {
	next := newRecord(previous.id.revision+recreationRevisionStep, data)
	return commitRecord(ctx, store, key, next, func(copies observation) error {
		if revision := copies.getNewest().revision; revision > 0 {
			return fmt.Errorf("%w: %s has a valid copy at revision %d", ErrConflict, key, revision)
		}
		return nil
	})
}

// commitRecord writes next if checkState accepts the healed register. Every round starts
// with a read: an overwrite can be torn, so it needs proof that the other copy is intact now.
func commitRecord(
	ctx context.Context, store objectstore.Store, key string, next record, checkState func(observation) error,
) (Value, error) {
	for range maxWriteRoundCount {
		copies, err := observeSettledCopies(ctx, store, key)
		if err != nil {
			return Value{}, err
		}
		if copies.needsRepair() {
			if err := repairCopy(ctx, store, key, copies); err != nil && !isPreempted(err) {
				return Value{}, err
			}
			continue
		}
		if copies.getNewest().changeID == next.changeID {
			return newValue(next), nil
		}
		if err := checkState(copies); err != nil {
			return Value{}, err
		}
		if value, err := writeChange(ctx, store, key, copies, next); !isPreempted(err) {
			return value, err
		}
	}
	return Value{}, newContentionError(key)
}

// observeSettledCopies returns a state that a write may rely on. In an unsettled one, the ETag
// of an unreadable copy could be newer than the content of the other copy.
func observeSettledCopies(ctx context.Context, store objectstore.Store, key string) (observation, error) {
	for range maxWriteRoundCount {
		if copies, isSettled, err := observeCopies(ctx, store, key); isSettled || err != nil {
			return copies, err
		}
	}
	return observation{}, newContentionError(key)
}

// writeChange writes next to both copies. The confirmation of the first write is the proof for the second.
func writeChange(ctx context.Context, store objectstore.Store, key string, copies observation, next record) (Value, error) {
	if err := beginSending(ctx); err != nil {
		return Value{}, err
	}
	order := [copyCount]int{0, 1}
	if copies[0].condition == copyUnreadable && copies[1].condition != copyUnreadable {
		order = [copyCount]int{1, 0} // In a recreation, the copy that may be intact goes last.
	}
	encoded := next.encode()
	for _, index := range order {
		if err := writeCopy(ctx, store, formatCopyKey(key, index), copies[index].etag, encoded); err != nil {
			return Value{}, err
		}
	}
	return newValue(next), nil
}

// repairCopy writes the newest record to the copy that lacks it.
func repairCopy(ctx context.Context, store objectstore.Store, key string, copies observation) error {
	content, index := copies.getNewest(), 1-copies.getNewestIndex()
	if !copies.isRegular() {
		// If the copy got an ETag that it had before, a late write with that condition could tear it.
		content = content.withNewSalt()
	}
	return writeCopy(ctx, store, formatCopyKey(key, index), copies[index].etag, content.encode())
}

func writeCopy(ctx context.Context, store objectstore.Store, copyKey, etag string, encoded []byte) error {
	if etag == objectstore.UnknownETag {
		// This write has no condition. If it arrives late, it must leave a copy that is invalid, not an
		// outdated record that passes for the first half of a change. A new read then selects the content.
		_, err := store.Put(ctx, copyKey, newPlaceholder(), objectstore.PutOptions{IfMatch: etag})
		return cmp.Or(err, objectstore.ErrPreconditionFailed)
	}
	options := objectstore.PutOptions{IfAbsent: etag == "", IfMatch: etag, KeepTorn: true, HedgeAfter: hedgeAfter}
	_, err := store.Put(ctx, copyKey, encoded, options)
	return err
}

// isPreempted reports whether a write met another change or a damaged copy, so that a new read must decide.
func isPreempted(err error) bool {
	return errors.Is(err, objectstore.ErrPreconditionFailed) || errors.Is(err, objectstore.ErrUnreadable) && !failure.IsDamage(err)
}

func newContentionError(key string) error {
	return failure.Errorf(failure.Unavailable, "register %s: %d consecutive writes were torn or preempted", key, maxWriteRoundCount)
}
