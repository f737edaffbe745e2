package register

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	copyCount         = 2
	maxReadRoundCount = 8
)

// Value is a register's content, and the state that Swap compares against.
type Value struct {
	// Revision is 1 after creation and increases by 1 with each change.
	Revision uint64
	Data     []byte
	// Degraded lists the keys of missing, corrupt, unreadable or outdated copies. Heal repairs them.
	Degraded []string

	id             changeID
	isSecondAbsent bool
	// fresh is set by HealForSwap.
	fresh *timedObservation
}

func newValue(content record) Value {
	return Value{Revision: content.revision, Data: content.data, id: content.changeID}
}

// MayBeUnfinishedCreation reports whether only copy 1 of the first revision is absent.
func (v Value) MayBeUnfinishedCreation() bool { return v.Revision == 1 && v.isSecondAbsent }

// CopyKeys returns the object keys of the register at key, in write order.
func CopyKeys(key string) []string {
	return []string{formatCopyKey(key, 0), formatCopyKey(key, 1)}
}

func formatCopyKey(key string, index int) string { return key + "." + strconv.Itoa(index) }

// Read returns the highest valid revision, and needs only read access. The result
// is at least as new as every completed Swap, but may be a change that only one copy
// holds yet; use Heal before an irreversible action. Read returns objectstore.ErrNotFound
// if the register was never created, and failure.ObjectCorrupt if no copy is valid.
// That error wraps objectstore.ErrUnreadable if a copy could not be read.
func Read(ctx context.Context, store objectstore.Store, key string) (Value, error) {
	value, _, err := ReadCommitted(ctx, store, key)
	return value, err
}

// ReadCommitted is Read, and also reports whether both copies hold the result, so that Heal would add nothing.
func ReadCommitted(ctx context.Context, store objectstore.Store, key string) (_ Value, isCommitted bool, _ error) {
	copies, isSettled, err := observeCopies(ctx, store, key)
	if err == nil {
		err = copies.findDamage(key)
	}
	value := newValue(copies.getNewest())
	value.isSecondAbsent = copies[1].condition == copyAbsent
	// Concurrent changes explain a state that was seen once.
	if isSettled && !copies.isRegular() {
		value.Degraded = []string{formatCopyKey(key, 1-copies.getNewestIndex())}
	}
	value, err = requireCreated(key, value, err)
	return value, err == nil && !copies.needsRepair(), err
}

func requireCreated(key string, value Value, err error) (Value, error) {
	if err == nil && value.Revision == 0 {
		err = fmt.Errorf("register %s: %w", key, objectstore.ErrNotFound)
	}
	if err != nil {
		return Value{}, err
	}
	return value, nil
}

// observeCopies reads the copies until their state is settled.
// Two parallel reads are not a snapshot, so an irregular state must be seen twice.
// Separate torn writes can leave equal bytes, so a state with no valid copy must
// be seen in every round before it counts as damage.
func observeCopies(ctx context.Context, store objectstore.Store, key string) (copies observation, isSettled bool, err error) {
	repeatCount := 0
	for range maxReadRoundCount {
		previous := copies.getStates()
		if copies, err = readCopies(ctx, store, key); err != nil {
			return observation{}, false, err
		}
		if copies.isRegular() || copies.getStates() == previous {
			if repeatCount++; copies.findDamage(key) == nil || repeatCount == maxReadRoundCount-1 {
				return copies, true, nil
			}
		}
	}
	if copies.getNewest().revision > 0 {
		return copies, false, nil
	}
	return observation{}, false, failure.Errorf(failure.Unavailable, "register %s changed during each of %d reads", key, maxReadRoundCount)
}

func readCopies(ctx context.Context, store objectstore.Store, key string) (observation, error) {
	var copies observation
	group, ctx := errgroup.WithContext(ctx)
	for index := range copies {
		group.Go(func() (err error) {
			copies[index], err = readCopy(ctx, store, formatCopyKey(key, index))
			return err
		})
	}
	err := group.Wait()
	return copies, err
}

func readCopy(ctx context.Context, store objectstore.Store, copyKey string) (observedCopy, error) {
	var decoded record
	var decodeErr error
	object, err := objectstore.GetValidated(ctx, store, copyKey, func(encoded []byte) error {
		decoded, decodeErr = decodeRecord(encoded)
		return decodeErr
	})
	switch {
	case err == nil:
		return observedCopy{copyState: copyState{copyValid, object.ETag, decoded.changeID}, record: decoded}, nil
	case failure.CodeOf(err) == failure.ObjectMissing:
		return observedCopy{}, nil
	case failure.IsDamage(err):
		return observedCopy{copyState: copyState{condition: copyCorrupt, etag: object.ETag}, damage: decodeErr}, nil
	case errors.Is(err, objectstore.ErrUnreadable):
		etag, etagErr := objectstore.ReadETag(ctx, store, copyKey)
		return observedCopy{copyState: copyState{condition: copyUnreadable, etag: etag}, damage: err}, etagErr
	}
	return observedCopy{}, err
}
