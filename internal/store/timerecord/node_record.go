package timerecord

import (
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// HealNodeRecord repairs the record of r.Node, and reports whether that has ranges. Only readers of an unsealed
// log need the record, so the ranges of this process can replace it. The logs of earlier processes must be sealed.
func (r *Recorder) HealNodeRecord(ctx context.Context) (hasRanges bool, err error) {
	id := GetNodeRecordID(r.Node)
	ranges, _, err := HealRecord(ctx, r.store, id, r.ListUncertainRanges()...)
	if !failure.IsDamage(err) {
		return len(ranges) > 0, err
	}
	data := encodeRanges(mergeRanges([]clock.UncertainRange{}, r.ListUncertainRanges()))
	for _, key := range []string{GetKey(id), getFallbackKey(id)} {
		// An absent register cannot replace a damaged witness.
		if _, err := register.Read(ctx, r.store, key); failure.IsDamage(err) || key == GetKey(id) && errors.Is(err, objectstore.ErrNotFound) {
			if _, err := register.Recreate(ctx, r.store, key, register.Value{}, data); err != nil {
				return false, err
			}
		}
	}
	r.mutex.Lock()
	if times := r.tenants[id]; times != nil {
		times.unreadableAt = time.Time{}
	}
	r.mutex.Unlock()
	ranges, _, err = HealRecord(ctx, r.store, id, r.ListUncertainRanges()...)
	return len(ranges) > 0, err
}
