package stream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Recovery is what the store knows about the log of an epoch.
type Recovery struct {
	// AlreadySealed is set if the epoch needs no recovery. Then the other fields are zero.
	AlreadySealed bool
	// Replicas is the final replica set of the epoch.
	Replicas []string
	// ResumeOffset is the offset from which Seal reads the log.
	ResumeOffset uint64
	// ProvenOffsets is the offset that each node is known to have fsynced.
	ProvenOffsets map[string]uint64
}

// BeginRecovery moves an open epoch to the recovering state, after which its
// writer cannot change the index. It is idempotent and safe when raced.
func BeginRecovery(ctx context.Context, store objectstore.Store, id chain.StreamID, epoch uint64) (Recovery, error) {
	objects := storage{store, id}
	stored, err := objects.updateIndex(ctx, func(index *pack.Index) (bool, error) {
		if index.Epoch < epoch {
			return false, objects.newStateError(fmt.Errorf("epoch %d does not exist", epoch), index)
		}
		if index.Epoch > epoch || index.State != pack.StateOpen {
			return false, nil
		}
		index.State = pack.StateRecovering
		return true, nil
	})
	if err != nil {
		return Recovery{}, err
	}
	if stored.IsSealed(epoch) {
		return Recovery{AlreadySealed: true}, nil
	}
	found, err := objects.probeSlots(ctx, &stored.Index)
	if err != nil {
		return Recovery{}, err
	}
	found.applyIntactPrefix(&stored.Index)
	return Recovery{Replicas: stored.Replicas, ResumeOffset: stored.ShippedOffset, ProvenOffsets: found.copyOffsets}, nil
}

// Seal publishes the unshipped entries below the log offset end and ends the
// recovering epoch. read must support concurrent calls. If sealers race, the
// first seal decides the end of the epoch, and all return nil.
//
// Packs above the mark that are damaged are shipped again from the log. An end
// below what is shipped, such as 0, accepts the loss of everything else.
func Seal(ctx context.Context, store objectstore.Store, id chain.StreamID, epoch, end uint64, read func(from, to uint64) nodelog.Entries) error {
	s := sealer{storage: storage{store, id}, epoch: epoch, end: end, read: read}
	for {
		// Each lost slot went to another sealer or to the writer, whose next index write stops it.
		if err := s.sealEpoch(ctx); !errors.Is(err, errSlotTaken) && !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return err
		}
	}
}

type sealer struct {
	storage
	epoch, end uint64
	read       func(from, to uint64) nodelog.Entries
}

func (s sealer) sealEpoch(ctx context.Context) error {
	_, err := s.updateIndex(ctx, func(index *pack.Index) (bool, error) {
		if index.IsSealed(s.epoch) {
			return false, nil
		}
		if index.Epoch != s.epoch || index.State != pack.StateRecovering {
			return false, s.newStateError(fmt.Errorf("the recovery of epoch %d has not begun", s.epoch), index)
		}
		found, err := s.probeSlots(ctx, index)
		if err != nil {
			return false, err
		}
		if found.end.isSeal() && found.end.damage == nil {
			*index = *found.end.directory.SealedIndex
		} else if err := s.writeSeal(ctx, index, found); err != nil {
			return false, err
		}
		return true, nil
	})
	return err
}

// writeSeal advances index to the end of the epoch and stores it in a seal after the packs found.
func (s sealer) writeSeal(ctx context.Context, index *pack.Index, found probe) error {
	lastSequence := index.Mark + uint64(len(found.slots))
	seal := &pack.Pack{Stream: s.id, ID: pack.ID{Epoch: s.epoch, Sequence: lastSequence + 1}, ConfirmedSequence: lastSequence}
	s.applyPacks(index, found)
	tail, err := s.scanTail(ctx, index)
	if err != nil {
		return err
	}
	if err := s.uploadSegments(ctx, tail); err != nil {
		return err
	}
	body := tail.fillPack(seal)
	// What still lags is transactions without a final part, which are void.
	seal.Progress = pack.Progress{ClosedTime: found.closedTime, ScannedOffset: max(s.end, index.ScannedOffset)}
	if s.end < index.ScannedOffset && len(index.Lagging) > 0 {
		slog.Warn("sealing without the unshipped entries of lagging tenants", "stream", s.id.String(), "tenant_count", len(index.Lagging))
	}
	index.ApplySeal(seal, maxInFlight)
	for _, tenant := range index.Tenants {
		index.ClosedTime = max(index.ClosedTime, tenant.Head.Time, tenant.DetachedTime)
	}
	seal.ClosedTime, seal.SealedIndex = index.ClosedTime, index
	return s.writeSlot(ctx, seal.ID, seal.Encode(body), pack.StateRecovering, defaultHedgeAfter)
}

// applyPacks applies the packs that the seal builds on. Those from the first
// damaged one onwards count only if the log cannot replace them.
func (s sealer) applyPacks(index *pack.Index, found probe) {
	remaining := found.applyIntactPrefix(index)
	if len(remaining) == 0 {
		return
	}
	isReplaceable := s.end >= found.scannedOffset
	slog.Error("a confirmed pack is damaged", "stream", s.id.String(), "replaced_from_log", isReplaceable, "error", remaining[0].damage)
	for _, current := range remaining {
		if !isReplaceable && current.directory != nil {
			index.Apply(current.directory)
		}
	}
}

func (s sealer) scanTail(ctx context.Context, index *pack.Index) (*batcher, error) {
	tail := newBatcher(index)
	for entry, err := range readRange(s.read, index.ShippedOffset, s.end) {
		if err == nil && !index.IsShipped(entry.Tenant, entry.Offset) {
			err = tail.addEntry(&entry)
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	return tail, nil
}

func (s sealer) uploadSegments(ctx context.Context, tail *batcher) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRangeUploads)
	for tenant, queue := range tail.active {
		for _, piece := range queue.items {
			if piece.needsUpload() {
				piece.upload = &upload{}
				group.Go(func() error {
					ref, err := uploadSegment(ctx, s.store, tenant, piece.readRecords(s.read))
					piece.upload.result.Store(ref)
					return err
				})
			}
		}
	}
	return group.Wait()
}
