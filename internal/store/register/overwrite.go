package register

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// IgnoreLoss takes the results of Read or Heal, and returns the zero Value for a register whose copies are absent or corrupt.
func IgnoreLoss(value Value, err error) (Value, error) {
	if errors.Is(err, objectstore.ErrNotFound) || failure.IsDamage(err) && !errors.Is(err, objectstore.ErrUnreadable) {
		return Value{}, nil
	}
	return value, err
}

// Overwrite replaces stored, a result of IgnoreLoss, with data at a revision above minRevision. Errors are as for Swap.
func Overwrite(ctx context.Context, store objectstore.Store, key string, stored Value, minRevision uint64, data []byte) (Value, error) {
	if stored.Revision == 0 {
		return Recreate(ctx, store, key, Value{id: changeID{revision: minRevision}}, data)
	}
	return Supersede(ctx, store, key, stored, Value{Revision: minRevision, Data: data})
}
