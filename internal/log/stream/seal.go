package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/timerecord"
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

	state *recoveryState
}

// recoveryState is an index that both copies held, and the slots above its mark.
type recoveryState struct {
	stored storedIndex
	found  unindexedSlots
}

// BeginRecovery moves an open epoch to the recovering state, after which its
// writer cannot change the index. It is idempotent and safe when raced.
func BeginRecovery(ctx context.Context, store objectstore.Store, id chain.StreamID, epoch uint64) (Recovery, error) {
	objects := storage{store, id}
	stored, err := objects.changeIndex(ctx, func(index *pack.Index) (bool, error) {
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
	found, err := objects.readThroughListedPacks(ctx, &stored.Index)
	if err != nil {
		return Recovery{}, err
	}
	published := stored.Clone()
	found.applyIntactPrefix(&published)
	return Recovery{
		Replicas: found.listReplicas(&stored.Index, id.Node), ResumeOffset: published.ShippedOffset,
		ProvenOffsets: found.copyOffsets, state: &recoveryState{stored, found},
	}, nil
}

// SealOptions describes the recovery that calls Seal.
type SealOptions struct {
	// Clock gives the time that the seal closes.
	Clock clock.Clock
	// TimeRecorder, if set, supplies the uncertain commit times of the seal, and its format gate.
	TimeRecorder *timerecord.Recorder
	// ClockEvidence limits the commits that may have followed an unnoticed pause.
	ClockEvidence timerecord.ClockEvidence
	// LacksQuorum states that acknowledged entries may exist above the end of the log.
	LacksQuorum bool
	// RemovedNodes lists the copies that count as empty only because an operator has removed their nodes.
	RemovedNodes []string
	// Recovery, if set, is the result of BeginRecovery, whose reads the first attempt does not repeat.
	Recovery Recovery
}

// Seal publishes the unshipped entries below the log offset end and ends the
// recovering epoch. read must support concurrent calls. If sealers race, the
// first seal decides the end of the epoch, and all return nil.
//
// Packs above the mark that are damaged are shipped again from the log. Without
// a quorum, or with an end below what a pack has shipped, the seal records a pack.Loss.
func Seal(
	ctx context.Context, store objectstore.Store, id chain.StreamID, epoch, end uint64,
	read func(from, to uint64) nodelog.Entries, options SealOptions,
) error {
	s := sealer{storage: storage{store, id}, SealOptions: options, epoch: epoch, end: end, read: read}
	for state := options.Recovery.state; ; state = nil {
		// Each lost slot went to another sealer or to the writer, whose next index write stops it.
		err := s.sealEpoch(ctx, state)
		isPreempted := errors.Is(err, objectstore.ErrPreconditionFailed) || errors.Is(err, register.ErrConflict)
		if !errors.Is(err, errSlotTaken) && !isPreempted {
			return err
		}
	}
}

type sealer struct {
	storage
	SealOptions
	epoch, end uint64
	read       func(from, to uint64) nodelog.Entries
	// storedIndex is the stored index, as the current attempt read it.
	storedIndex *pack.Index
}

// sealEpoch makes one attempt. If state is outdated, the seal's slot is taken or the index has changed.
func (s sealer) sealEpoch(ctx context.Context, state *recoveryState) (err error) {
	if state == nil {
		if state, err = s.readRecoveryState(ctx); state == nil {
			return err
		}
	}
	index, found := state.stored.Clone(), state.found
	s.storedIndex = &state.stored.Index
	switch {
	case found.getEnd().isIntactSeal():
		err = s.adoptSeal(&index, found.getEnd().directory)
	case s.mayLoseEntries(&index, found):
		err = s.writeSealWithLoss(ctx, &index)
	default:
		err = s.writeSeal(ctx, &index, found)
	}
	if err == nil {
		_, err = s.swapIndex(ctx, state.stored.value, index)
	}
	return err
}

// readRecoveryState returns nil if the epoch is sealed.
func (s sealer) readRecoveryState(ctx context.Context) (*recoveryState, error) {
	stored, err := s.healIndex(ctx)
	if err != nil || stored.IsSealed(s.epoch) {
		return nil, err
	}
	if stored.Epoch != s.epoch || stored.State != pack.StateRecovering {
		return nil, s.newStateError(fmt.Errorf("the recovery of epoch %d has not begun", s.epoch), &stored.Index)
	}
	found, err := s.readThroughListedPacks(ctx, &stored.Index)
	if err != nil {
		return nil, err
	}
	return &recoveryState{stored, found}, nil
}

// adoptSeal replaces index with the one in another sealer's seal.
func (s storage) adoptSeal(index *pack.Index, seal *pack.Pack) error {
	if isEmptiedSeal(seal) {
		return failure.NewCorrupt(s.getIndexKeys()[0], fmt.Errorf("it is older than the collection of the seal %s", seal.Key(s.id)))
	}
	*index = *seal.SealedIndex
	return nil
}

// writeSeal advances index to the end of the epoch and stores it in a seal after the published packs.
func (s sealer) writeSeal(ctx context.Context, index *pack.Index, found unindexedSlots) error {
	seal := s.newSeal(index, found.publishedCount)
	if count := found.applyIntactPrefix(index); count < found.publishedCount {
		slog.Error("a confirmed pack is damaged and is replaced from the log",
			"stream", s.id.String(), "error", found.all[count].damage)
	}
	body, _, err := s.applyLogTail(ctx, index, found, seal, failSeal)
	if err != nil {
		return err
	}
	index.ClosedTime = s.computeEndTime(index, found)
	if len(s.RemovedNodes) > 0 {
		removal := pack.Removal{Epoch: s.epoch, EndOffset: s.end, Nodes: s.RemovedNodes}
		index.Removals = append(slices.Clip(index.Removals), removal)
	}
	return s.storeSeal(ctx, seal, index, body)
}

// newSeal returns the seal that follows slotCount slots above the mark of index.
func (s sealer) newSeal(index *pack.Index, slotCount int) *pack.Pack {
	lastSequence := index.Mark + uint64(slotCount)
	return &pack.Pack{Stream: s.id, ID: pack.ID{Epoch: s.epoch, Sequence: lastSequence + 1}, ConfirmedSequence: lastSequence}
}

// computeEndTime returns the time that the seal closes. Any value is safe with respect to later
// commits, whatever their node's clock says, because the next epoch and every claimer start above it.
func (s sealer) computeEndTime(index *pack.Index, found unindexedSlots) chain.Time {
	endTime := max(s.Clock.Now(), found.closedTime)
	for _, tenant := range index.Tenants {
		endTime = max(endTime, tenant.Head.Time, tenant.DetachedTime)
	}
	return endTime
}

func (s sealer) storeSeal(ctx context.Context, seal *pack.Pack, index *pack.Index, body []byte) error {
	seal.ClosedTime, seal.SealedIndex = index.ClosedTime, index
	return s.writeSlot(ctx, seal.ID, seal.Encode(body), pack.StateRecovering, objectstore.PutOptions{HedgeAfter: defaultHedgeAfter})
}

// invalidEntryPolicy is what a seal does with a log entry that does not continue its tenant's history.
type invalidEntryPolicy int

const (
	failSeal invalidEntryPolicy = iota
	// dropRestOfTenant is for a log whose earlier entries may have been in a lost pack.
	dropRestOfTenant
)

// applyLogTail adds the unshipped entries to seal, and applies it to index.
// It returns the seal's body, and the offset below which it has dropped no entry.
func (s sealer) applyLogTail(
	ctx context.Context, index *pack.Index, found unindexedSlots, seal *pack.Pack, policy invalidEntryPolicy,
) (body []byte, completeOffset uint64, err error) {
	var recovered timerecord.RecoveredCommits
	tail, err := s.scanTail(ctx, index, policy, &recovered)
	if err != nil {
		return nil, 0, err
	}
	var keyPrefix string
	if s.mayWriteFormat5(index, found) {
		keyPrefix = s.formatSegmentPrefix(s.epoch, sealOffset)
	}
	if err := s.uploadSegments(ctx, tail, keyPrefix); err != nil {
		return nil, 0, err
	}
	completeOffset = s.end
	for _, offset := range tail.dropOffsets {
		completeOffset = min(completeOffset, offset)
	}
	body = tail.fillPack(seal)
	if err := s.addTimes(ctx, index, found, seal, recovered); err != nil {
		return nil, 0, err
	}
	// What still lags after the scan is transactions without a final part, which are void. The exceptions
	// of the last pack stay if the log is incomplete, because they bound their tenants' closed times.
	seal.Progress = pack.Progress{ScannedOffset: max(s.end, index.ScannedOffset)}
	if policy == dropRestOfTenant {
		seal.Lagging = index.Lagging
	}
	index.ApplySeal(seal, maxInFlight)
	return body, completeOffset, nil
}

// CheckLogTail returns ErrInvalidLog if the entries below the offset end that index lacks can be sealed only with a loss.
func CheckLogTail(ctx context.Context, index *pack.Index, end uint64, read func(from, to uint64) nodelog.Entries) error {
	_, err := sealer{end: end, read: read}.scanTail(ctx, index, failSeal, &timerecord.RecoveredCommits{})
	return err
}

func (s sealer) scanTail(
	ctx context.Context, index *pack.Index, policy invalidEntryPolicy, recovered *timerecord.RecoveredCommits,
) (*batcher, error) {
	tail := newBatcher(index)
	for entry, err := range readRange(s.read, index.ShippedOffset, s.end) {
		if _, isDropped := tail.dropOffsets[entry.Tenant]; err == nil && !isDropped && !index.IsShipped(entry.Tenant, entry.Offset) {
			err = tail.addEntry(&entry)
			recovered.AddErrorBound(entry.Record.Time, entry.TimeError)
			if err == nil && entry.Record.Final {
				recovered.AddUncheckedCommits(entry.Tenant, entry.Record.Time, entry.Record.Time)
			}
		}
		switch {
		case !errors.Is(err, ErrInvalidLog):
		case tail.isStaleAttachment(&entry):
			slog.Error("a seal leaves out a log entry that holds no commit", "error", err)
			err = nil
		case policy == dropRestOfTenant:
			tail.dropOffsets[entry.Tenant], err = entry.Offset, nil
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	return tail, ctx.Err()
}

// A seal's uploads share maxSealUploadBytes of memory. Each counts with the size of its piece, within the
// other two limits, so that maxRangeUploads large ones run at once, or 64 small ones, which mostly wait.
const (
	maxSealUploadBytes = maxRangeUploads * maxUploadWeight
	minUploadWeight    = maxSealUploadBytes / 64
	maxUploadWeight    = 32 << 20
)

func (s sealer) uploadSegments(ctx context.Context, tail *batcher, keyPrefix string) error {
	group, ctx := errgroup.WithContext(ctx)
	limit := semaphore.NewWeighted(maxSealUploadBytes)
	for tenant, queue := range tail.active {
		for _, piece := range queue.items {
			if !piece.needsUpload() {
				continue
			}
			weight := int64(min(max(piece.extents.byteCount, minUploadWeight), maxUploadWeight))
			if err := limit.Acquire(ctx, weight); err != nil {
				return cmp.Or(group.Wait(), err)
			}
			piece.upload = &upload{}
			group.Go(func() error {
				defer limit.Release(weight)
				// Every tenant of the stream waits for this upload.
				options := segmentstore.UploadOptions{ObjectSize: segmentstore.ChooseFastestObjectSize(piece.extents.byteCount), KeyPrefix: keyPrefix}
				ref, err := uploadSegment(ctx, s.store, tenant, piece.readRecords(s.read), options)
				piece.upload.result.Store(ref)
				return err
			})
		}
	}
	return group.Wait()
}
