package stream

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReadPack returns the directory and the bytes of a slot of the stream id. The directory is nil unless
// the slot has an intact pack, which a seal is not. The bytes of a damaged pack may still have intact pieces.
func ReadPack(ctx context.Context, store objectstore.Store, id chain.StreamID, slotID pack.ID) (*pack.Pack, []byte, error) {
	content, object, err := storage{store, id}.readSlot(ctx, slotID)
	if content.damage != nil || content.isSeal() {
		return nil, object.Data, err
	}
	return content.directory, object.Data, err
}
