package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	defaultHedgeAfter = 150 * time.Millisecond
	// transferTimePerByte corresponds to 40 MB/s, the upload rate of one connection.
	transferTimePerByte = 25 * time.Nanosecond
)

// errSlotTaken reports that a slot holds, or may hold, another valid pack or seal.
var errSlotTaken = errors.New("slot holds another pack")

// slot is the content of one pack key.
type slot struct {
	// directory is nil unless the slot holds a pack with an intact directory.
	directory *pack.Pack
	// damage is nil if the whole pack is intact, else failure.ObjectMissing or failure.ObjectCorrupt.
	damage error
	// isUnreadable is set if the store keeps failing to return the object, whose content is therefore unknown.
	isUnreadable bool
}

func (s slot) exists() bool { return failure.CodeOf(s.damage) != failure.ObjectMissing }

func (s slot) isSeal() bool { return s.directory != nil && s.directory.SealedIndex != nil }

func (s slot) isIntactSeal() bool { return s.isSeal() && s.damage == nil }

func (s slot) hasUnknownContent() bool { return s.exists() && s.directory == nil }

func (s slot) mayHoldPack() bool { return s.isUnreadable || s.directory != nil && !s.isSeal() }

// listPacks yields the listed slots whose keys sort after startAfter.
func (s storage) listPacks(ctx context.Context, startAfter string) iter.Seq2[pack.ID, error] {
	return func(yield func(pack.ID, error) bool) {
		for object, err := range s.store.List(ctx, pack.KeyPrefix(s.id), startAfter) {
			if id, ok := pack.ParseKey(s.id, object.Key); (ok || err != nil) && !yield(id, err) {
				return
			}
		}
	}
}

func (s storage) readSlot(ctx context.Context, id pack.ID) (slot, objectstore.Object, error) {
	var directory *pack.Pack
	object, err := objectstore.GetValidated(ctx, s.store, id.Key(s.id), func(encoded []byte) error {
		decoded, err := pack.Decode(encoded)
		if decoded != nil && (decoded.Stream != s.id || decoded.ID != id) {
			decoded, err = nil, fmt.Errorf("content belongs to %s", decoded.Key(decoded.Stream))
		}
		directory = decoded
		return err
	})
	switch {
	case err == nil || errors.Is(err, pack.ErrDataChecksum):
		return slot{directory: directory, damage: err}, object, nil
	case failure.IsDamage(err):
		return slot{damage: err}, object, nil
	case errors.Is(err, objectstore.ErrUnreadable):
		return slot{damage: objectstore.ClassifyReadError(id.Key(s.id), err), isUnreadable: true}, object, nil
	}
	return slot{}, object, err
}

// writeSlot stores encoded in slot id, or returns errSlotTaken. It replaces a
// torn object, but only if the index is still in state afterwards: otherwise
// that object could be a recorded seal that was damaged.
func (s storage) writeSlot(
	ctx context.Context, id pack.ID, encoded []byte, state pack.State, options objectstore.PutOptions,
) error {
	options.IfAbsent, options.HedgeAfter = true, options.HedgeAfter+time.Duration(len(encoded))*transferTimePerByte
	_, err := s.store.Put(ctx, id.Key(s.id), encoded, options)
	if !errors.Is(err, objectstore.ErrPreconditionFailed) && !errors.Is(err, objectstore.ErrUnreadable) {
		return err
	}
	stored, object, err := s.readSlot(ctx, id)
	switch {
	case err != nil:
		return err
	case !stored.exists():
		return failure.Errorf(failure.Unavailable, "%s was deleted after it failed a create-only PUT", id.Key(s.id))
	case stored.damage == nil && bytes.Equal(object.Data, encoded):
		return nil
	case stored.damage == nil || stored.isUnreadable:
		return errSlotTaken
	}
	index, err := ReadIndex(ctx, s.store, s.id)
	switch {
	case IsIndexLost(err) && bytes.HasPrefix(encoded, object.Data):
		// The writer can recreate a lost index only after it has repaired its own torn pack.
	case err != nil:
		return err
	case index.Epoch != id.Epoch || index.State != state:
		return errSlotTaken
	}
	options.IfAbsent, options.IfMatch = false, object.ETag
	_, err = s.store.Put(ctx, id.Key(s.id), encoded, options)
	return err
}
