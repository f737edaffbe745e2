package register

import (
	"context"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// EncodeCopy returns the bytes of a copy that holds v.
func (v Value) EncodeCopy() []byte { return record{changeID: v.id, data: v.Data}.encode() }

// DecodeCopy parses the bytes of one copy.
func DecodeCopy(encoded []byte) (Value, error) {
	decoded, err := decodeRecord(encoded)
	return newValue(decoded), err
}

// Reinstate replaces stored, to which the store has rolled the register back, with the committed value later.
// If its revision allows, that keeps its identity, so that a Swap of later still succeeds. Errors are as for Swap.
func Reinstate(ctx context.Context, store objectstore.Store, key string, stored, later Value) (Value, error) {
	next := record{changeID: later.id, data: later.Data}.withNewSalt()
	if later.Revision <= stored.Revision {
		next = newRecord(stored.Revision+1, later.Data)
	}
	return replaceRecord(ctx, store, key, stored, next)
}

// Supersede is Recreate for a register that holds the outdated value stored. It writes the data of known again.
func Supersede(ctx context.Context, store objectstore.Store, key string, stored, known Value) (Value, error) {
	revision := max(stored.Revision+1, known.Revision+recreationRevisionStep)
	return replaceRecord(ctx, store, key, stored, newRecord(revision, known.Data))
}
