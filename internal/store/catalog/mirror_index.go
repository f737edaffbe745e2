package catalog

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// MirrorIndexKey returns the register key of a mirror's index of the stream id.
func MirrorIndexKey(id chain.StreamID) string {
	return layout.MirrorIndex.FormatKey(id.Node, id.Number)
}

// ReadMirrorIndex returns an empty index if store has none of the stream id.
func ReadMirrorIndex(ctx context.Context, store objectstore.Store, id chain.StreamID) (*mirrorindex.Index, error) {
	value, err := register.Read(ctx, store, MirrorIndexKey(id))
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return nil, fmt.Errorf("read the mirror's index of stream %s: %w", id, err)
	}
	return DecodeMirrorIndex(value)
}

// DecodeMirrorIndex returns an empty index for the zero value.
func DecodeMirrorIndex(value register.Value) (*mirrorindex.Index, error) {
	if value.Revision == 0 {
		return &mirrorindex.Index{Tenants: map[chain.TenantID]*mirrorindex.Tenant{}}, nil
	}
	return mirrorindex.Decode(value.Data)
}
