package stream

import (
	"context"
	"errors"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Tail is a tenant's published, uncompacted transactions under one ownership epoch.
type Tail struct {
	// Found is false if the stream has no such attachment. Then only Damage and Torn may be set.
	Found          bool
	OwnershipEpoch uint64
	Attached       bool
	// Pieces are contiguous and end at Head.
	Pieces []Piece
	Head   chain.Position
	// ClosedTime is exceeded by the commit time of every transaction after Head.
	ClosedTime chain.Time
	// Damage names a lost pack that was confirmed, and may have held transactions after Head.
	Damage error
	// Torn names an invalid object after the last pack. Nothing proves that it
	// was ever confirmed, so it is most likely an interrupted upload.
	Torn error
}

// Piece is a run of whole transactions: an inline segment in the byte range of
// the pack at Key, or else Segment.
type Piece struct {
	FirstTxid, LastTxid chain.Txid
	LastTime            chain.Time
	Key                 string
	Offset, Length      int64
	Segment             *segment.Ref
}

// ReadTail returns the tenant's tail from the store alone, usually in two
// round trips. It includes everything that was published before the call.
func ReadTail(ctx context.Context, store objectstore.Store, id chain.StreamID, tenant chain.TenantID, ownershipEpoch uint64) (Tail, error) {
	objects := storage{store, id}
	index, found, err := objects.readState(ctx)
	if errors.Is(err, objectstore.ErrNotFound) {
		return Tail{}, failure.NewMissing(objects.getIndexKeys()[0])
	} else if err != nil {
		return Tail{}, err
	}
	var damage error
	for slotIndex, current := range found.slots {
		if current.directory != nil {
			index.Apply(current.directory)
		} else if !isContinued(found.slots[slotIndex:], tenant, index.Tenants[tenant].Attachment) {
			damage = current.damage
			break
		}
	}
	tail := objects.buildTail(findAttachment(&index, tenant, ownershipEpoch))
	// An attachment that a later one replaced is complete whatever follows.
	if index.Tenants[tenant].OwnershipEpoch <= ownershipEpoch {
		tail.Damage = damage
		if found.end.exists() {
			tail.Torn = found.end.damage
		}
	}
	return tail, nil
}

// ReadPublishedIndex is ReadIndex, with the readable packs above the index's mark applied.
// Its CopyOffsets are those that BeginRecovery would return.
func ReadPublishedIndex(ctx context.Context, store objectstore.Store, id chain.StreamID) (pack.Index, error) {
	index, found, err := storage{store, id}.readState(ctx)
	if found.applyIntactPrefix(&index); found.copyOffsets != nil {
		index.CopyOffsets = found.copyOffsets
	}
	return index, err
}

// readState returns the index and the packs above its mark.
func (s storage) readState(ctx context.Context) (pack.Index, probe, error) {
	startTime := time.Now()
	index, err := ReadIndex(ctx, s.store, s.id)
	for err == nil && !index.IsSealed(index.Epoch) {
		found, probeErr := s.probeSlots(ctx, &index)
		if probeErr != nil || time.Since(startTime) < minGrace {
			return index, found, probeErr
		}
		// The probe was slow enough for collected packs to look like the end of the stream.
		probed := index
		startTime = time.Now()
		if index, err = ReadIndex(ctx, s.store, s.id); err == nil && !isOutdated(&probed, found, &index) {
			return probed, found, nil
		}
	}
	return index, probe{}, err
}

// isOutdated reports whether current covers the first slot in which the probe found no pack.
func isOutdated(probed *pack.Index, found probe, current *pack.Index) bool {
	packCount := slices.IndexFunc(found.slots, func(candidate slot) bool { return candidate.directory == nil })
	if packCount < 0 {
		packCount = len(found.slots)
	}
	return current.IsSealed(probed.Epoch) || current.Mark > probed.Mark+uint64(packCount)
}

// isContinued reports whether the tenant's first event in slots follows
// attachment directly, which shows that no lost pack before it concerned the tenant.
func isContinued(slots []slot, tenant chain.TenantID, attachment pack.Attachment) bool {
	for _, current := range slots {
		if current.directory == nil {
			continue
		}
		for _, event := range current.directory.Events {
			if event.Tenant == tenant {
				return event.Kind == pack.EventPiece && event.OwnershipEpoch == attachment.OwnershipEpoch &&
					event.FirstTxid == attachment.Head.Txid+1
			}
		}
	}
	return false
}

// findAttachment returns the tenant's latest attachment under ownershipEpoch, or nil, and its closed time.
func findAttachment(index *pack.Index, id chain.TenantID, ownershipEpoch uint64) (*pack.Attachment, chain.Time) {
	tenant, ok := index.Tenants[id]
	if ok && tenant.OwnershipEpoch == ownershipEpoch {
		return &tenant.Attachment, index.GetClosedTime(id)
	}
	for _, former := range slices.Backward(tenant.Former) {
		if former.OwnershipEpoch == ownershipEpoch {
			return &former, former.DetachedTime
		}
	}
	return nil, 0
}

func (s storage) buildTail(attachment *pack.Attachment, closedTime chain.Time) Tail {
	if attachment == nil {
		return Tail{}
	}
	tail := Tail{
		Found: true, OwnershipEpoch: attachment.OwnershipEpoch, Attached: attachment.Attached,
		Head: attachment.Head, ClosedTime: closedTime, Pieces: make([]Piece, len(attachment.Pieces)),
	}
	for pieceIndex, piece := range attachment.Pieces {
		tail.Pieces[pieceIndex] = Piece{
			FirstTxid: piece.FirstTxid, LastTxid: piece.LastTxid, LastTime: piece.LastTime,
			Offset: piece.Offset, Length: piece.Length, Segment: piece.Segment,
		}
		if piece.Segment == nil {
			tail.Pieces[pieceIndex].Key = piece.Pack.Key(s.id)
		}
	}
	return tail
}
