package tenant

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// addUncertainTimes answers cluster.AddUncertainTimesMethod.
func (m *Manager) addUncertainTimes(ctx context.Context, request cluster.UncertainTimesRequest) (struct{}, error) {
	tenant, err := m.Load(ctx, request.Tenant)
	if err == nil {
		err = tenant.getBackup().AddUncertainTimes(ctx, request.Ranges)
	}
	return struct{}{}, err
}

// resolvePoint is resolvePublishedPoint that waits for the store to check the tenant's last commits. An answer leaves them
// unchecked if the store's second changes during a slow request, and a later pack then removes their range.
func (t *Tenant) resolvePoint(ctx context.Context, store objectstore.Store, point chain.Point) (chain.Position, error) {
	position, err := t.resolvePublishedPoint(ctx, store, point)
	deadline := time.Now().Add(restore.ClockCheckTimeout)
	// The first attempt may have read a pack that a checked one has followed since, so there is always a second.
	for isFinal := false; !isFinal && failure.CodeOf(err) == failure.TimestampUncertain; {
		if t.host.Stream.GetUncheckedAfter() != 0 && !contextutil.Sleep(ctx, restore.ClockCheckInterval) {
			break
		}
		isFinal = t.host.Stream.GetUncheckedAfter() == 0 || time.Now().After(deadline)
		position, err = t.resolvePublishedPoint(ctx, store, point)
	}
	return position, err
}

// publishUncertainTimes publishes the range of a pause that only the answer to the last pack's upload
// has shown, so that a reader of the store agrees with the owner. It returns the ranges that stay unpublished.
func (t *Tenant) publishUncertainTimes(ctx context.Context) ([]clock.UncertainRange, error) {
	observer := t.host.Log.TimeObserver
	if observer == nil {
		return nil, nil
	}
	if ranges, isComplete := observer.ListUnstoredOf(t.id); isComplete && len(ranges) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, publicationTimeout)
	defer cancel()
	err := t.host.Stream.PublishPack(ctx)
	ranges, isComplete := observer.ListUnstoredOf(t.id)
	if err != nil && !isComplete {
		return nil, failure.Errorf(failure.NotBackedUp, "the store has not checked the commit times of tenant %q: %w", t.name, err)
	}
	return ranges, nil
}
