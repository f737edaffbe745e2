package stream

import (
	"context"
	"errors"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Tail is a tenant's published, uncompacted transactions under one ownership epoch.
type Tail struct {
	// Found is false if the stream has no such attachment. Then the next five fields are zero.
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
	// Unconfirmed names an invalid object after the last pack, or an absent one before later packs.
	// Nothing proves that it was ever published, so it is most likely an unfinished upload.
	Unconfirmed error
	// NextKey is the slot after the last pack. It is empty if the epoch is sealed, or if a Writer returned the Tail.
	NextKey string
	// Seal is set if the stream has no writer.
	Seal *SealInfo
	// Loss, if not nil, may have destroyed the attachment, or transactions after Head.
	Loss *pack.Loss
	// UncertainTimes has the tenant's ranges that its manifest may lack, under any ownership epoch.
	UncertainTimes []clock.UncertainRange `json:",omitempty"`
	// WriterTimes is pack.Times.Writer. Unless HasTimes is set, the time record of the stream's node has those ranges.
	WriterTimes []clock.UncertainRange `json:",omitempty"`
	HasTimes    bool                   `json:",omitempty"`
}

func (t *Tail) setTimes(times *pack.Times, tenantRanges []clock.UncertainRange) {
	if t.UncertainTimes, t.HasTimes = tenantRanges, times != nil; t.HasTimes {
		t.WriterTimes = times.Writer
	}
}

// GetEnd returns the argument of manifest.Manifest.FindHead.
func (t *Tail) GetEnd() manifest.StreamEnd {
	return manifest.StreamEnd{OwnershipEpoch: t.OwnershipEpoch, Head: t.Head, ClosedTime: t.ClosedTime}
}

// SealInfo identifies the seal of a stream's last epoch.
type SealInfo struct {
	Key        string
	Epoch      uint64
	ClosedTime chain.Time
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
	if err == nil && (index.State == pack.StateSealed || found.endsWithSeal()) {
		var isAdvanced bool
		if isAdvanced, err = objects.advanceToLastEpoch(ctx, &index); isAdvanced {
			found = unindexedSlots{}
		}
		if isAdvanced && err == nil && !index.IsSealed(index.Epoch) {
			found, err = objects.readCurrentSlots(ctx, &index)
		}
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return Tail{}, failure.NewMissing(objects.getIndexKeys()[0])
	} else if err != nil {
		return Tail{}, err
	}
	nextKey := pack.ID{Epoch: index.Epoch, Sequence: index.Mark + uint64(found.publishedCount) + 1}.Key(id)
	damage := applyTenantPacks(&index, found.getPublished(), tenant)
	tail := FindTail(id, &index, tenant, ownershipEpoch)
	// An attachment that a later one replaced is complete whatever follows.
	if tail.Seal != nil || index.Tenants[tenant].OwnershipEpoch > ownershipEpoch {
		return tail, nil
	}
	tail.Damage, tail.NextKey = damage, nextKey
	if end := found.getEnd(); end.exists() || found.countThroughLastPack() > found.publishedCount {
		tail.Unconfirmed = end.damage
	}
	return tail, nil
}

// FindTail is ReadTail for the sealed index of the stream id.
func FindTail(id chain.StreamID, index *pack.Index, tenant chain.TenantID, ownershipEpoch uint64) Tail {
	tail := storage{id: id}.buildTail(findAttachment(index, tenant, ownershipEpoch))
	tail.setTimes(index.Times, index.Times.GetTenants()[tenant])
	if index.IsSealed(index.Epoch) && index.Tenants[tenant].OwnershipEpoch <= ownershipEpoch {
		tail.Seal = &SealInfo{Key: pack.ID{Epoch: index.Epoch, Sequence: index.Mark}.Key(id), Epoch: index.Epoch, ClosedTime: index.ClosedTime}
	}
	return tail
}

// applyTenantPacks applies slots to index, up to the first lost pack that may concern tenant, whose damage it returns.
func applyTenantPacks(index *pack.Index, slots []slot, tenant chain.TenantID) error {
	for slotIndex, current := range slots {
		if current.directory != nil {
			index.Apply(current.directory)
		} else if rest := slots[slotIndex:]; !wasEmpty(rest, index) && !isContinued(rest, tenant, index.Tenants[tenant].Attachment) {
			mergeRepeatedRanges(index, rest)
			return current.damage
		}
	}
	return nil
}

// mergeRepeatedRanges adds the ranges of slots to index. They may concern commits before a lost pack.
func mergeRepeatedRanges(index *pack.Index, slots []slot) {
	for _, current := range slots {
		if current.directory != nil && current.directory.Times != nil {
			index.Times = index.Times.WithTenants(index.Times.GetTenants().Merge(current.directory.Times.Tenants))
		}
	}
}

// ReadPublishedIndex is ReadIndex, with the readable packs above the index's mark applied.
// Its CopyOffsets are those that BeginRecovery would return.
func ReadPublishedIndex(ctx context.Context, store objectstore.Store, id chain.StreamID) (pack.Index, error) {
	index, found, err := storage{store, id}.readState(ctx)
	index.Replicas = found.listReplicas(&index, id.Node) // as a recovery counts them
	if found.applyIntactPrefix(&index); found.copyOffsets != nil {
		index.CopyOffsets = found.copyOffsets
	}
	return index, err
}

// ReadPublishedOffset returns an offset below which every commit in the log of epoch was published.
// It is zero if the index or the epoch's seal is damaged, or if that seal has been emptied.
func ReadPublishedOffset(ctx context.Context, store objectstore.Store, id chain.StreamID, epoch uint64) (uint64, error) {
	index, err := ReadIndex(ctx, store, id)
	switch loss := index.FindLoss(epoch); {
	case IsIndexLost(err):
		return 0, nil
	case err != nil:
		return 0, err
	case loss != nil:
		return loss.EndOffset, nil
	case index.Epoch == epoch:
		return index.ShippedOffset, nil
	}
	sealIndex := slices.IndexFunc(index.Seals, func(seal pack.ID) bool { return seal.Epoch == epoch })
	if sealIndex < 0 {
		return 0, nil
	}
	seal, _, err := storage{store, id}.readSlot(ctx, index.Seals[sealIndex])
	if !seal.isSeal() {
		return 0, err
	}
	return seal.directory.ScannedOffset, nil
}

// readState returns the index and the slots above its mark.
func (s storage) readState(ctx context.Context) (pack.Index, unindexedSlots, error) {
	startTime := time.Now()
	index, err := ReadIndex(ctx, s.store, s.id)
	for err == nil && !index.IsSealed(index.Epoch) {
		found, slotErr := s.readCurrentSlots(ctx, &index)
		if slotErr != nil || time.Since(startTime) < minGrace {
			return index, found, slotErr
		}
		// The read was slow enough for collected packs to look like the end of the stream.
		previous := index
		startTime = time.Now()
		if index, err = ReadIndex(ctx, s.store, s.id); err == nil && !isOutdated(&previous, found, &index) {
			return previous, found, nil
		}
	}
	return index, unindexedSlots{}, err
}

// isOutdated reports whether current covers the first slot above previous in which no pack was found.
func isOutdated(previous *pack.Index, found unindexedSlots, current *pack.Index) bool {
	packCount := slices.IndexFunc(found.getPublished(), func(candidate slot) bool { return candidate.directory == nil })
	if packCount < 0 {
		packCount = found.publishedCount
	}
	return current.IsSealed(previous.Epoch) || current.Mark > previous.Mark+uint64(packCount)
}

// wasEmpty reports whether the lost packs with which slots start had no event:
// index has shipped the log as far as the next pack has scanned it.
func wasEmpty(slots []slot, index *pack.Index) bool {
	nextIndex := slices.IndexFunc(slots, func(candidate slot) bool { return candidate.directory != nil })
	return nextIndex >= 0 && slots[nextIndex].directory.ScannedOffset == index.ShippedOffset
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

// findAttachment returns the tenant's latest attachment under ownershipEpoch, or nil,
// its closed time, and the stream's latest loss.
func findAttachment(index *pack.Index, id chain.TenantID, ownershipEpoch uint64) (*pack.Attachment, chain.Time, *pack.Loss) {
	tenant, ok := index.Tenants[id]
	if ok && tenant.OwnershipEpoch == ownershipEpoch {
		return &tenant.Attachment, index.GetClosedTime(id), index.FindLatestLoss()
	}
	for _, former := range slices.Backward(tenant.Former) {
		if former.OwnershipEpoch == ownershipEpoch {
			return &former, former.DetachedTime, index.FindLatestLoss()
		}
	}
	return nil, 0, index.FindLatestLoss()
}

func (s storage) buildTail(attachment *pack.Attachment, closedTime chain.Time, loss *pack.Loss) Tail {
	if attachment == nil {
		return Tail{Loss: loss}
	}
	tail := Tail{
		Found: true, OwnershipEpoch: attachment.OwnershipEpoch, Attached: attachment.Attached,
		Head: attachment.Head, ClosedTime: closedTime, Pieces: make([]Piece, len(attachment.Pieces)),
	}
	if attachment.IsInterrupted {
		tail.Loss = loss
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
