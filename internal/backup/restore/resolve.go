package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// ErrTenantExpired is the cause of failure.PointExpired if the tenant has no point left.
var ErrTenantExpired = errors.New("the tenant was deleted and its backup expired")

func (v *view) resolvePoint(ctx context.Context, point chain.Point, ignoreRetention bool) (chain.Position, error) {
	if err := checkPoint(v.manifest, point, ignoreRetention); err != nil {
		return chain.Position{}, v.refineExpiry(ctx, point, err)
	}
	position, err := v.resolveRetainedPoint(ctx, point)
	if point.Time != nil && failure.IsDamage(err) {
		if refusal := v.findUncertaintyInGap(ctx, *point.Time); refusal != nil {
			return chain.Position{}, refusal
		}
		position, err = v.resolveBeforeLoss(ctx, *point.Time, err)
	}
	if point.Time != nil && err == nil {
		err = v.checkCaptured(ctx, *point.Time, position)
	}
	if point.Time != nil && err == nil {
		err = v.checkCertain(ctx, *point.Time, position)
	}
	return position, err
}

// resolveBeforeLoss returns the commit before a recorded lost range if limit lies between the two, or else damageErr.
func (v *view) resolveBeforeLoss(ctx context.Context, limit chain.Time, damageErr error) (chain.Position, error) {
	m := v.manifest
	index := slices.IndexFunc(m.Lost, func(lost manifest.LostRange) bool {
		// A fork's base precedes its creation, but none of its own commits does.
		return lost.FromTxid > m.OldestBase().Txid && (limit < lost.FromTime || limit <= m.CreatedAt)
	})
	if index < 0 {
		return chain.Position{}, damageErr
	}
	position, err := v.resolveRetainedPoint(ctx, chain.AtTxid(m.Lost[index].FromTxid-1))
	if failure.IsDamage(err) || err == nil && position.Time > limit {
		return chain.Position{}, damageErr
	}
	return position, err
}

func (v *view) resolveRetainedPoint(ctx context.Context, point chain.Point) (chain.Position, error) {
	point, err := v.manifest.ResolveMark(point)
	if err != nil {
		return chain.Position{}, err
	}
	if position, isDecided, err := resolveAtGap(v.manifest, point); isDecided {
		return position, err
	}
	switch {
	case point.Txid != nil:
		return v.resolveTxid(ctx, *point.Txid)
	case point.Time != nil:
		return v.resolveTime(ctx, *point.Time)
	}
	loaded, err := v.loadTail(ctx)
	if err != nil {
		return chain.Position{}, err
	}
	if loaded.damageErr != nil {
		return chain.Position{}, v.describeUnpublished(loaded, point)
	}
	return loaded.head, nil
}

// CheckRetained returns failure.PointExpired if m no longer retains point.
func CheckRetained(m *manifest.Manifest, point chain.Point) error { return checkPoint(m, point, false) }

// checkPoint refuses a point that is ambiguous or no longer retained.
func checkPoint(m *manifest.Manifest, point chain.Point, ignoreRetention bool) error {
	if point.Txid != nil && point.Time != nil {
		return failure.Errorf(failure.InvalidRequest, "a point has either a txid or a timestamp, not both")
	}
	if m.Mirror != nil && m.GetState() == manifest.Fence {
		return failure.Errorf(failure.NotBackedUp, "the mirror has no state of the tenant yet")
	}
	if m.IsTombstone() {
		return failure.Errorf(failure.PointExpired, "%w at %s", ErrTenantExpired, m.ExpiredAt)
	}
	point, err := m.ResolveMark(point)
	if err != nil || point.Txid != nil && m.IsHeldForMark(*point.Txid) {
		return err
	}
	oldest := m.OldestBase()
	isPinned := point.Txid != nil && slices.ContainsFunc(m.Pins, func(pin manifest.Pin) bool { return pin.Txid == *point.Txid })
	if !ignoreRetention && !isPinned {
		oldest.Txid, oldest.Time = max(oldest.Txid, m.Horizon.Txid), max(oldest.Time, m.Horizon.Time)
	}
	if point.Txid != nil && *point.Txid < oldest.Txid || point.Time != nil && *point.Time < oldest.Time {
		return failure.Errorf(failure.PointExpired, "%s precedes the oldest restorable point, txid %d at %s", point, oldest.Txid, oldest.Time)
	}
	return nil
}

// describeUnpublished returns the error for a point beyond what loaded proves.
func (v *view) describeUnpublished(loaded *tail, point chain.Point) error {
	if loaded.damageErr != nil {
		first := max(loaded.streamTxid, v.manifest.Compacted.Txid, v.manifest.Owner.Start.Txid) + 1
		return fmt.Errorf("generation %s: txids from %d: %w", v.findGenerationID(first), first, loaded.damageErr)
	}
	if loaded.loss != nil {
		return v.describePendingLoss(loaded)
	}
	err := failure.Errorf(failure.NotBackedUp, "%s is not backed up: the backup reaches txid %d and is complete through %s", point, loaded.head.Txid, loaded.closedTime)
	if err.Key = loaded.nextKey; loaded.unconfirmedErr != nil {
		err.Message += "; the next pack is unfinished or damaged: " + loaded.unconfirmedErr.Error()
	} else if err.Key != "" {
		err.Message += fmt.Sprintf("; the next pack, %s, is not uploaded yet or is lost", err.Key)
	}
	return err
}

func (v *view) resolveTxid(ctx context.Context, txid chain.Txid) (chain.Position, error) {
	if txid > v.manifest.Compacted.Txid {
		loaded, err := v.loadTail(ctx)
		if err != nil {
			return chain.Position{}, err
		}
		if txid > loaded.head.Txid {
			return chain.Position{}, v.describeUnpublished(loaded, chain.AtTxid(txid))
		}
	}
	if pin, isMarked := v.manifest.FindMarkAt(txid); isMarked {
		v.addPositions(pin.Mark.Position)
		return pin.Mark.Position, nil
	}
	if err := v.loadArchivesWhere(ctx, func(archive manifest.Archive) bool { return archive.Base.Txid < txid && txid < archive.Last.Txid }); err != nil {
		return chain.Position{}, err
	}
	if position, ok := v.findPosition(txid); ok {
		return position, nil
	}
	steps, err := v.listSteps(ctx, txid-1, txid)
	if err != nil {
		return chain.Position{}, err
	}
	if steps[0].isLayer() {
		return v.searchLayer(ctx, steps[0], func(opened *segmentstore.Layer) (chain.Position, error) {
			return blockReader{store: v.store, cache: v.cache}.findPosition(ctx, opened, txid)
		})
	}
	return v.searchStep(ctx, steps[0], func(candidate chain.Txid, _ chain.Time) bool { return candidate >= txid })
}

// resolveTime returns the last commit at or before limit. The answer is final,
// because either the next txid has a later time or the closed time covers limit.
func (v *view) resolveTime(ctx context.Context, limit chain.Time) (chain.Position, error) {
	if err := v.loadArchivesWhere(ctx, func(archive manifest.Archive) bool { return archive.Base.Time <= limit && limit < archive.Last.Time }); err != nil {
		return chain.Position{}, err
	}
	lowerBound := v.findLastTxid(limit)
	if lowerBound >= v.manifest.Compacted.Txid {
		loaded, err := v.loadTail(ctx)
		switch {
		case err != nil:
			return chain.Position{}, err
		case limit > loaded.closedTime:
			return chain.Position{}, v.describeUnpublished(loaded, chain.AtTime(limit))
		case limit >= loaded.head.Time:
			return loaded.head, nil
		}
		steps, err := v.listTailSteps(ctx, lowerBound, loaded.head.Txid)
		if err != nil {
			return chain.Position{}, err
		}
		for _, candidate := range steps {
			if candidate.piece.LastTime <= limit {
				lowerBound = max(lowerBound, candidate.lastTxid)
			}
		}
	}
	next, err := v.findFirstTxidAfter(ctx, lowerBound, limit)
	if err != nil {
		return chain.Position{}, err
	}
	return v.resolveTxid(ctx, next-1)
}

// findFirstTxidAfter returns the first txid whose time exceeds limit. It is in
// the segment or piece that holds lowerBound+1, since that one ends after limit.
func (v *view) findFirstTxidAfter(ctx context.Context, lowerBound chain.Txid, limit chain.Time) (chain.Txid, error) {
	if next, ok := v.findPosition(lowerBound + 1); ok && next.Time > limit {
		return next.Txid, nil
	}
	steps, err := v.listSteps(ctx, lowerBound, lowerBound+1)
	if err != nil {
		return 0, err
	}
	holder := steps[0]
	if holder.segment != nil {
		if holder.segment.FirstTime > limit {
			return holder.firstTxid, nil
		}
		holder.lastTxid = holder.segment.Last.Txid
	}
	if holder.isLayer() {
		last, err := v.searchLayer(ctx, holder, func(opened *segmentstore.Layer) (chain.Position, error) {
			last, _, err := opened.FindTime(ctx, v.store, limit)
			return last, err
		})
		return max(last.Txid+1, holder.firstTxid), err
	}
	next, err := v.searchStep(ctx, holder, func(_ chain.Txid, commitTime chain.Time) bool { return commitTime > limit })
	return next.Txid, err
}

// loadLayer opens the layer of holder through the cache.
func (v *view) loadLayer(ctx context.Context, holder step) (*segmentstore.Layer, error) {
	group := stepGroup{step: holder}
	content, err := blockcache.Load(ctx, v.cache, group.getIndexKey(), func() (historyContent, int64, error) {
		content, err := group.openHistory(ctx, blockReader{store: v.store}, 0)
		return content, content.sizeBytes, err
	})
	return content.layer, err
}

// searchLayer records the position that find returns.
func (v *view) searchLayer(
	ctx context.Context, holder step, find func(*segmentstore.Layer) (chain.Position, error),
) (chain.Position, error) {
	opened, err := v.loadLayer(ctx, holder)
	if err != nil {
		return chain.Position{}, err
	}
	position, err := find(opened)
	if err != nil {
		return chain.Position{}, holder.wrapError(err)
	}
	v.addPositions(position)
	return position, nil
}

// searchStep returns the first position in holder that satisfies isReached, which
// must also hold for every later one. It records that position and its predecessor.
func (v *view) searchStep(ctx context.Context, holder step, isReached func(chain.Txid, chain.Time) bool) (chain.Position, error) {
	spans, err := holder.listSpans(ctx, v.store)
	if err != nil {
		return chain.Position{}, err
	}
	for index, span := range spans {
		lastCommit := span.LastTxid
		if index+1 < len(spans) {
			lastCommit = spans[index+1].FirstTxid - 1
		}
		if !isReached(lastCommit, span.LastTime) {
			continue
		}
		var previous chain.Position
		for batch, err := range segmentstore.ReadSpans(ctx, v.store, parallel.FromSlice([]segmentstore.Span{span}), segmentstore.ReadOptions{}) {
			if err != nil {
				return chain.Position{}, holder.wrapError(err)
			}
			for _, record := range batch.Records {
				if !record.Final || record.Txid < holder.firstTxid {
					continue
				}
				if isReached(record.Txid, record.Time) {
					v.addPositions(previous, record.Position)
					return record.Position, nil
				}
				previous = record.Position
			}
		}
	}
	return chain.Position{}, holder.describeMismatch(errors.New("they lack a commit that the metadata records"))
}
