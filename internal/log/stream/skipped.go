package stream

import (
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReadSkippedTails returns each run of the tenant's pieces that the stored index keeps after Writer.SetCompacted skipped it.
func ReadSkippedTails(ctx context.Context, store objectstore.Store, id chain.StreamID, tenant chain.TenantID) ([]Tail, error) {
	return readAttachments(ctx, store, id, tenant, func(a *pack.Attachment) bool { return a.OwnershipEpoch == pack.SkippedEpoch })
}

// ReadRetiredTails returns the runs of the tenant's pieces that may hold the txids of needed, which a gap has retired.
// It also reads the packs' directories, since the index lacks the pieces of one that was missing at the seal.
func ReadRetiredTails(
	ctx context.Context, store objectstore.Store, id chain.StreamID, tenant chain.TenantID, needed chain.Range,
) ([]Tail, error) {
	indexed, err := readAttachments(ctx, store, id, tenant, func(a *pack.Attachment) bool { return a.Head.Txid >= needed.FromTxid })
	if err != nil {
		return nil, err
	}
	listed, err := ReadCompactedTails(ctx, store, id, tenant, needed)
	return append(indexed, listed...), err
}

// readAttachments returns the tenant's attachments in the stored index that have pieces and satisfy isSelected.
func readAttachments(
	ctx context.Context, store objectstore.Store, id chain.StreamID, tenant chain.TenantID, isSelected func(*pack.Attachment) bool,
) ([]Tail, error) {
	index, err := ReadIndex(ctx, store, id)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var tails []Tail
	for _, attachment := range append(slices.Clip(index.Tenants[tenant].Former), index.Tenants[tenant].Attachment) {
		if len(attachment.Pieces) > 0 && isSelected(&attachment) {
			tails = append(tails, storage{store, id}.buildTail(&attachment, 0, nil))
		}
	}
	return tails, nil
}
