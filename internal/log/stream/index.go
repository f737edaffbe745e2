package stream

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// storage is one stream's objects.
type storage struct {
	store objectstore.Store
	id    chain.StreamID
}

// storedIndex is an index and the register value that holds it.
type storedIndex struct {
	pack.Index
	value register.Value
}

// ReadIndex returns the stored index of the stream, without the packs above its
// mark. It needs only read access. A stream that does not exist gives objectstore.ErrNotFound.
func ReadIndex(ctx context.Context, store objectstore.Store, id chain.StreamID) (pack.Index, error) {
	stored, err := storage{store, id}.decodeIndex(register.Read(ctx, store, pack.IndexKey(id)))
	return stored.Index, err
}

// IsIndexLost reports whether err, from ReadIndex, means that the index has no valid copy.
func IsIndexLost(err error) bool {
	return errors.Is(err, objectstore.ErrNotFound) || failure.IsDamage(err)
}

// healIndex returns an index that both copies hold.
func (s storage) healIndex(ctx context.Context) (storedIndex, error) {
	return s.decodeIndex(register.Heal(ctx, s.store, pack.IndexKey(s.id)))
}

func (s storage) decodeIndex(value register.Value, err error) (storedIndex, error) {
	if err != nil {
		return storedIndex{}, fmt.Errorf("index of stream %s: %w", s.id, err)
	}
	index, err := pack.DecodeIndex(value.Data)
	if err != nil && !errors.Is(err, chain.ErrUnsupportedVersion) {
		err = failure.NewCorrupt(s.getIndexKeys()[0], err)
	}
	return storedIndex{Index: index, value: value}, err
}

func (s storage) getIndexKeys() []string { return register.CopyKeys(pack.IndexKey(s.id)) }

func (s storage) swapIndex(ctx context.Context, previous register.Value, next pack.Index) (storedIndex, error) {
	value, err := register.Swap(ctx, s.store, pack.IndexKey(s.id), previous, next.Encode())
	return storedIndex{Index: next, value: value}, err
}

// changeIndex is updateIndex for a change that does not wait, which saves a read.
func (s storage) changeIndex(ctx context.Context, change func(*pack.Index) (changed bool, err error)) (storedIndex, error) {
	for {
		var stored storedIndex
		var changeErr error
		value, err := register.Update(ctx, s.store, pack.IndexKey(s.id), func(current register.Value) ([]byte, error) {
			changed := false
			if stored, changeErr = s.decodeIndex(current, nil); changeErr == nil {
				changed, changeErr = change(&stored.Index)
			}
			if changeErr != nil || !changed {
				return nil, nil
			}
			return stored.Encode(), nil
		})
		if err == nil {
			stored.value = value
			return stored, changeErr
		} else if !errors.Is(err, register.ErrConflict) {
			return s.decodeIndex(value, err)
		}
	}
}

// updateIndex applies change to the stored index, again after each conflict.
func (s storage) updateIndex(ctx context.Context, change func(*pack.Index) (changed bool, err error)) (storedIndex, error) {
	for {
		stored, err := s.healIndex(ctx)
		if err != nil {
			return storedIndex{}, err
		}
		if changed, err := change(&stored.Index); err != nil || !changed {
			return stored, err
		}
		if stored, err = s.swapIndex(ctx, stored.value, stored.Index); !errors.Is(err, register.ErrConflict) {
			return stored, err
		}
	}
}

func (s storage) newStateError(cause error, index *pack.Index) error {
	return fmt.Errorf("%w: stream %s is %s in epoch %d", cause, s.id, index.State, index.Epoch)
}

// OpenEpoch creates the stream, or starts epoch after the seal of the previous one, and returns its writer.
// The caller has created the log copies of that epoch only, so any other state gives ErrAbandoned or ErrNotSealed.
// It waits for an unavailable store until ctx ends, because an epoch
// that was opened unknowingly would have no log to recover.
func OpenEpoch(
	ctx context.Context, store objectstore.Store, id chain.StreamID, epoch uint64, replicas []string,
) (*Writer, error) {
	objects, writerID := storage{store, id}, rand.Uint64()
	stored, err := retryForever(ctx, pack.IndexKey(id), func() (storedIndex, error) {
		stored, err := objects.openEpoch(ctx, epoch, writerID, replicas)
		if failure.IsDamage(err) || errors.Is(err, ErrAbandoned) || errors.Is(err, ErrNotSealed) || errors.Is(err, chain.ErrUnsupportedVersion) {
			return stored, backoff.Permanent(err)
		}
		return stored, err
	})
	if err != nil {
		return nil, err
	}
	return newWriter(objects, stored), nil
}

func (s storage) openEpoch(ctx context.Context, epoch, writerID uint64, replicas []string) (storedIndex, error) {
	if epoch > 1 {
		if err := s.repeatAbandonment(ctx, epoch-1); err != nil {
			return storedIndex{}, err
		}
	}
	stored, err := s.changeIndex(ctx, func(index *pack.Index) (bool, error) {
		switch {
		case index.State == pack.StateSealed && index.Epoch+1 == epoch:
			index.OpenEpoch(writerID, replicas)
			return true, nil
		case index.State == pack.StateOpen && index.WriterID == writerID:
			return false, nil
		case index.State == pack.StateAbandoned:
			return false, s.newStateError(ErrAbandoned, index)
		}
		return false, s.newStateError(ErrNotSealed, index)
	})
	if err == nil && epoch > 1 {
		// An abandonment and its rollback may both have followed the first check.
		hasMarker, err := s.hasAbandonmentMarker(ctx)
		if hasMarker {
			err = fmt.Errorf("%w: %s exists", ErrAbandoned, pack.AbandonmentKey(s.id))
		}
		return stored, err
	}
	if !errors.Is(err, objectstore.ErrNotFound) {
		return stored, err
	}
	if epoch != 1 {
		return storedIndex{}, failure.NewMissing(s.getIndexKeys()[0])
	}
	// A pack shows that the index was lost. An empty one would hide the stream's transactions.
	for _, err := range s.listPacks(ctx, "") {
		if err != nil {
			return storedIndex{}, err
		}
		return storedIndex{}, failure.NewMissing(s.getIndexKeys()[0])
	}
	var index pack.Index
	index.OpenEpoch(writerID, replicas)
	return s.swapIndex(ctx, register.Value{}, index)
}

// ReadAbandonedIndex is ReadIndex. If the result is abandoned, tenants may be claimed:
// both copies held that state when the marker already existed, so no rollback lets the owner reopen the stream.
func ReadAbandonedIndex(ctx context.Context, store objectstore.Store, id chain.StreamID) (pack.Index, error) {
	objects := storage{store, id}
	for range 2 {
		hasMarker, err := objects.hasAbandonmentMarker(ctx)
		if err != nil {
			return pack.Index{}, err
		}
		value, isCommitted, err := register.ReadCommitted(ctx, store, pack.IndexKey(id))
		stored, err := objects.decodeIndex(value, err)
		if err == nil && hasMarker && stored.State != pack.StateAbandoned {
			stored, err = objects.restoreAbandonment(ctx)
			return stored.Index, err
		}
		if err != nil || stored.State != pack.StateAbandoned || hasMarker && isCommitted {
			return stored.Index, err
		}
		if err := Abandon(ctx, store, id, stored.Epoch); err != nil || hasMarker {
			return stored.Index, err
		}
	}
	return pack.Index{}, failure.Errorf(failure.Unavailable, "%s is absent after its PUT", pack.AbandonmentKey(id))
}

// hasAbandonmentMarker counts an unreadable marker, since only its existence matters.
func (s storage) hasAbandonmentMarker(ctx context.Context) (bool, error) {
	switch _, err := s.store.Head(ctx, pack.AbandonmentKey(s.id)); {
	case err == nil, errors.Is(err, objectstore.ErrUnreadable):
		return true, nil
	case errors.Is(err, objectstore.ErrNotFound):
		return false, nil
	default:
		return false, err
	}
}

// Abandon ends the stream permanently after its sealed epoch, so that other nodes
// may claim its tenants. It returns ErrReopened if the owner was first.
func Abandon(ctx context.Context, store objectstore.Store, id chain.StreamID, epoch uint64) error {
	objects := storage{store, id}
	isReopened, err := objects.hasLaterEpoch(ctx, epoch)
	if err != nil {
		return err
	}
	_, err = objects.changeIndex(ctx, func(index *pack.Index) (bool, error) {
		switch {
		case index.Epoch > epoch, isReopened && index.State != pack.StateAbandoned:
			return false, objects.newStateError(ErrReopened, index)
		case !index.IsSealed(epoch):
			return false, objects.newStateError(ErrNotSealed, index)
		}
		changed := index.State != pack.StateAbandoned
		index.State = pack.StateAbandoned
		return changed, nil
	})
	if err == nil {
		marker := pack.Index{State: pack.StateAbandoned, Epoch: epoch}
		_, err = store.Put(ctx, pack.AbandonmentKey(id), marker.Encode(), objectstore.PutOptions{})
	}
	return err
}

// repeatAbandonment abandons the stream again if a rollback of its index has undone that.
// Other nodes may still be claiming its tenants, so a new epoch would give them two owners.
func (s storage) repeatAbandonment(ctx context.Context, sealedEpoch uint64) error {
	if hasMarker, err := s.hasAbandonmentMarker(ctx); !hasMarker {
		return err
	}
	if err := Abandon(ctx, s.store, s.id, sealedEpoch); !errors.Is(err, ErrReopened) {
		return err
	}
	return nil
}
