package restore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// tail is what the current owner's stream holds and proves.
type tail struct {
	steps      []step
	head       chain.Position
	closedTime chain.Time
	// streamTxid is the last txid in the stream. A snapshot can be ahead of it.
	streamTxid chain.Txid
	// indexErr is set if the stream's index is damaged, and damageErr if that or a
	// lost pack may hide transactions after head.
	indexErr, damageErr error
	// unconfirmedErr names a missing or invalid pack after head, of which nothing proves that it was published.
	unconfirmedErr error
	// nextKey is the absent pack that would follow head, if that is known.
	nextKey string
	// loss is set if transactions after head may be lost, and the manifest has no gap for them yet.
	loss *pack.Loss
	// isSealed is set if the stream has ended without such a loss, and nothing else can continue the tenant. See isSealFinal.
	isSealed bool
	// uncertainTimes, writerTimes and hasTimes are those of stream.Tail.
	uncertainTimes, writerTimes []clock.UncertainRange
	hasTimes                    bool
}

func (v *view) loadTail(ctx context.Context) (*tail, error) {
	v.mutex.Lock()
	loaded := v.tail
	v.mutex.Unlock()
	if loaded != nil {
		return loaded, nil
	}
	loaded, err := v.readTail(ctx)
	if err != nil {
		return nil, err
	}
	v.addPositions(loaded.head)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.tail = cmp.Or(v.tail, loaded)
	return v.tail, nil
}

func (v *view) readTail(ctx context.Context) (*tail, error) {
	m := v.manifest
	if m.Mirror != nil {
		return v.readMirrorTail(ctx)
	}
	localTime, storeTime := v.readClocks()
	var streamTail stream.Tail
	var indexErr, manifestErr error
	if v.ownerTail != nil {
		streamTail = *v.ownerTail
	} else if m.IsDormant() {
		// The manifest ends the transactions like a seal, until a claim changes it.
		streamTail = stream.Tail{Seal: &stream.SealInfo{ClosedTime: m.Owner.ClosedTime}, HasTimes: true}
	} else if streamTail, indexErr = v.readStreamTail(ctx, m.Owner); indexErr != nil && !failure.IsDamage(indexErr) {
		return nil, indexErr
	}
	if !streamTail.Found {
		// The stream also forgets a tenant that left it and was compacted after m was read.
		if err := v.checkManifestCurrent(ctx); err != nil && !failure.IsDamage(err) {
			return nil, err
		} else if v.ownerTail == nil && v.source == nil {
			manifestErr = err // An owner's manifest is the latest one, and a new fork's is not stored yet.
		}
	}
	if mayHaveSuccessor := !streamTail.Attached || streamTail.Seal != nil; mayHaveSuccessor && v.ownerTail == nil && v.source == nil {
		if err := catalog.CheckOwnershipIsLatest(ctx, v.store, m); failure.IsDamage(err) {
			manifestErr, streamTail.Seal = err, nil // The seal closes no time of the successor.
		} else if err != nil {
			return nil, err
		}
	}

	head := m.FindHead(streamTail.GetEnd())
	loaded := &tail{
		steps:          v.convertPieces(streamTail.Pieces, m.Owner.Start.Txid, math.MaxUint64),
		head:           head.Position,
		closedTime:     head.ClosedTime,
		streamTxid:     streamTail.Head.Txid,
		indexErr:       indexErr,
		damageErr:      cmp.Or(indexErr, streamTail.Damage, manifestErr),
		unconfirmedErr: streamTail.Unconfirmed,
		nextKey:        streamTail.NextKey,
		loss:           findEvidentLoss(m, streamTail),
		uncertainTimes: streamTail.UncertainTimes,
		writerTimes:    streamTail.WriterTimes,
		hasTimes:       streamTail.HasTimes,
	}
	if streamTail.Seal == nil || FindPendingLoss(m, streamTail) != nil {
		return loaded, nil
	}
	var err error
	if loaded.isSealed, err = v.isSealFinal(ctx, streamTail); loaded.isSealed && storeTime != 0 {
		var sealedTime chain.Time
		sealedTime, err = v.findSealedTime(ctx, streamTail.Seal, localTime, storeTime)
		loaded.closedTime = max(loaded.closedTime, sealedTime)
	}
	return loaded, err
}

func (v *view) readStreamTail(ctx context.Context, owner manifest.Ownership) (stream.Tail, error) {
	streamTail, err := stream.ReadTail(ctx, v.store, owner.Stream, v.manifest.Tenant, owner.Epoch)
	if err != nil {
		return stream.Tail{}, fmt.Errorf("read stream %s: %w", owner.Stream, err)
	}
	return streamTail, nil
}

func getIndexKey(owner manifest.Ownership) string {
	return register.CopyKeys(pack.IndexKey(owner.Stream))[0]
}

// listTailSteps returns the steps that streams hold of the txids after after, up to through.
func (v *view) listTailSteps(ctx context.Context, after, through chain.Txid) ([]step, error) {
	var steps []step
	owners := append(slices.Clone(v.manifest.FormerOwners), v.manifest.Owner)
	for index, owner := range v.manifest.FormerOwners {
		start, end := max(after, owner.Start.Txid), owners[index+1].Start.Txid
		if start >= min(end, through) {
			continue
		}
		streamTail, err := v.readStreamTail(ctx, owner)
		if err == nil && streamTail.Head.Txid < min(end, through) {
			err = streamTail.Damage
		}
		if err != nil {
			return nil, fmt.Errorf("generation %s: txids %d to %d: %w", v.findGenerationID(start+1), start+1, end, err)
		}
		if streamTail.Found {
			steps = append(steps, v.convertPieces(streamTail.Pieces, start, end)...)
		}
	}
	if through > v.manifest.Owner.Start.Txid {
		loaded, err := v.loadTail(ctx)
		if err != nil {
			return nil, err
		}
		steps = append(steps, loaded.steps...)
	}
	return steps, nil
}

// convertPieces returns the parts of pieces that hold the txids after after, up to through.
func (v *view) convertPieces(pieces []stream.Piece, after, through chain.Txid) []step {
	var steps []step
	for _, piece := range pieces {
		next := step{tenant: v.manifest.Tenant, firstTxid: max(piece.FirstTxid, after+1), lastTxid: min(piece.LastTxid, through), segment: piece.Segment}
		next.generation = v.findGenerationID(next.firstTxid)
		next.piece = segmentstore.Span{
			Entry: segment.Entry{Size: piece.Length, FirstTxid: piece.FirstTxid, LastTxid: piece.LastTxid, LastTime: piece.LastTime},
			Kind:  block.History, Tenant: next.tenant, Key: piece.Key, Offset: piece.Offset,
		}
		if next.firstTxid <= next.lastTxid {
			steps = append(steps, next)
		}
	}
	return steps
}
