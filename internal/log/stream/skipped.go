package stream

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReadSkippedTails returns each run of the tenant's pieces that the stored index keeps after Writer.SetCompacted skipped it.
func ReadSkippedTails(ctx context.Context, store objectstore.Store, id chain.StreamID, tenant chain.TenantID) ([]Tail, error) {
	index, err := ReadIndex(ctx, store, id)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var tails []Tail
	for _, attachment := range index.Tenants[tenant].Former {
		if attachment.OwnershipEpoch == pack.SkippedEpoch {
			tails = append(tails, storage{store, id}.buildTail(&attachment, 0, nil))
		}
	}
	return tails, nil
}
