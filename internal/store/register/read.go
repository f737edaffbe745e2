// Package register is a compare-and-swap record in the object store that
// survives one torn or lost object.
//
// A register has two copies. A change is written to copy 0 and then to copy 1,
// each conditionally on its ETag, and only from a state in which both copies are
// equal. The write to copy 1 is the commit point. So:
//
//   - while one copy is being overwritten, the other holds the last committed
//     value or its successor;
//   - the highest valid revision is never older than a committed change;
//   - copies can differ at one revision only after copy 0 was lost, and then
//     copy 1 holds the committed one.
//
// Never delete a register that fences a writer: some stores accept If-Match on
// an absent key, so the fenced writer could create it again.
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
	// Degraded lists the keys of missing, corrupt or outdated copies. Heal repairs them.
	Degraded []string

	id     changeID
	copies [copyCount]copyState
	// repairContent is the encoded record if a copy lacks it.
	repairContent []byte
}

// MayBeUnfinishedCreation reports whether only copy 1 of the first revision is absent.
func (v Value) MayBeUnfinishedCreation() bool { return v.Revision == 1 && v.copies[1].etag == "" }

// copyState is a copy as last seen. etag is empty if it is absent, and id is zero unless it is valid.
type copyState struct {
	etag string
	id   changeID
}

type observedCopy struct {
	copyState
	data      []byte
	decodeErr error
}

type observation [copyCount]observedCopy

// CopyKeys returns the object keys of the register at key, in write order.
func CopyKeys(key string) []string {
	return []string{formatCopyKey(key, 0), formatCopyKey(key, 1)}
}

func formatCopyKey(key string, index int) string { return key + "." + strconv.Itoa(index) }

// Read returns the highest valid revision, and needs only read access. The result
// is at least as new as every completed Swap, but may be a change that only one copy
// holds yet; use Heal before an irreversible action. Read returns objectstore.ErrNotFound
// if the register was never created, and failure.ObjectCorrupt if no copy is valid.
func Read(ctx context.Context, store objectstore.Store, key string) (Value, error) {
	value, err := readValue(ctx, store, key)
	return requireCreated(key, value, err)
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

// readValue is Read, with revision 0 for a register that was never created.
// Two parallel reads are not a snapshot, so an irregular state must be seen twice.
// Separate torn writes can leave equal bytes, so a state with no valid copy must
// be seen in every round before it counts as damage.
func readValue(ctx context.Context, store objectstore.Store, key string) (Value, error) {
	var previous observation
	repeatCount := 0
	for range maxReadRoundCount {
		current, err := readCopies(ctx, store, key)
		if err != nil {
			return Value{}, err
		}
		if current.isRegular() || current.getStates() == previous.getStates() {
			repeatCount++
			if value, err := current.resolveValue(key); err == nil || repeatCount == maxReadRoundCount-1 {
				return value, err
			}
		}
		previous = current
	}
	if value, err := previous.resolveValue(key); err == nil && value.Revision > 0 {
		value.Degraded = nil // Concurrent changes explain a state that was seen once.
		return value, nil
	}
	return Value{}, failure.Errorf(failure.Unavailable, "register %s changed during each of %d reads", key, maxReadRoundCount)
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
	case failure.CodeOf(err) == failure.ObjectMissing:
		return observedCopy{}, nil
	case err != nil && !failure.IsDamage(err):
		return observedCopy{}, err
	}
	return observedCopy{copyState: copyState{etag: object.ETag, id: decoded.changeID}, data: decoded.data, decodeErr: decodeErr}, nil
}

func (o observation) getStates() [copyCount]copyState {
	return [copyCount]copyState{o[0].copyState, o[1].copyState}
}

// isRegular reports whether both copies are valid, and equal or between the two writes of a change.
func (o observation) isRegular() bool {
	return o[1].id.revision > 0 && (o[0].id == o[1].id || o[0].id.revision == o[1].id.revision+1)
}

func (o observation) resolveValue(key string) (Value, error) {
	newestIndex := 1
	if o[0].id.revision > o[1].id.revision {
		newestIndex = 0
	}
	newest := o[newestIndex]
	value := Value{Revision: newest.id.revision, Data: newest.data, id: newest.id, copies: o.getStates()}
	if value.Revision == 0 {
		return value, o.checkNeverCreated(key)
	}
	if o[0].id != o[1].id {
		value.repairContent = record{changeID: newest.id, data: newest.data}.encode()
	}
	if !o.isRegular() {
		value.Degraded = []string{formatCopyKey(key, 1-newestIndex)}
	}
	return value, nil
}

// checkNeverCreated accepts the states that an interrupted creation can leave:
// no copy 1, and no copy 0 or a torn one.
func (o observation) checkNeverCreated(key string) error {
	if o[1].decodeErr != nil {
		return failure.NewCorrupt(formatCopyKey(key, 1), o[1].decodeErr)
	}
	if o[0].decodeErr != nil && !errors.Is(o[0].decodeErr, errTruncated) {
		return failure.NewCorrupt(formatCopyKey(key, 0), o[0].decodeErr)
	}
	return nil
}
