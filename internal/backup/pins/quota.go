package pins

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// slotTimeout is how long a slot counts while its fork has no manifest.
const slotTimeout = 10 * time.Minute

// forkQuota decides in memory which forks may be created. The next pin stores its slots, so a quota costs no write.
// A slot is released only when the quota is full, so a deletion needs no call. See journal/tenant-limits.md.
type forkQuota struct {
	mutex sync.Mutex
	// slots replaces those of the manifest once isLoaded is set.
	slots    []manifest.ForkSlot
	isLoaded bool
	// sweepCount is the number of sweeps that have begun, and lastSweep the number of the last one that succeeded.
	sweepCount, lastSweep int
	sweepLock             contextutil.Mutex
}

func (q *forkQuota) storeSlots(next *manifest.Manifest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isLoaded {
		next.ForkSlots = slices.Clone(q.slots)
	}
}

func (r *Registry) editQuota(edit func(*forkQuota)) {
	r.quota.mutex.Lock()
	defer r.quota.mutex.Unlock()
	if !r.quota.isLoaded {
		r.quota.slots, r.quota.isLoaded = slices.Clone(r.Committer.Manifest().ForkSlots), true
	}
	edit(&r.quota)
}

// ReserveSlot counts fork against the tenant's quota, or fails with failure.QuotaExceeded. It is idempotent.
func (r *Registry) ReserveSlot(ctx context.Context, fork chain.TenantID) error {
	current, maxCount := r.Committer.Manifest(), manifest.DefaultMaxForkCount
	if current.Limits.MaxForkCount != nil {
		maxCount = *current.Limits.MaxForkCount
	}
	var isReserved bool
	var slotCount, sweepCount int
	reserve := func(q *forkQuota) {
		if !manifest.HasForkSlot(q.slots, fork) && len(q.slots) < maxCount {
			q.slots = append(q.slots, manifest.ForkSlot{Fork: fork, ReservedAt: r.Tenant.Clock.Now()})
		}
		isReserved, slotCount, sweepCount = manifest.HasForkSlot(q.slots, fork), len(q.slots), q.sweepCount
	}
	if r.editQuota(reserve); isReserved {
		return nil
	}
	if err := r.sweepSlots(ctx, sweepCount); err != nil {
		return failure.Errorf(failure.Unavailable, "count the forks of tenant %q: %s", current.Name, err.Error())
	}
	if r.editQuota(reserve); isReserved {
		return nil
	}
	return failure.Errorf(failure.QuotaExceeded,
		"tenant %q has %d live forks, forks of forks included, and its max_fork_count is %d", current.Name, slotCount, maxCount)
}

// sweepSlots releases the slots of deleted forks, unless a sweep with a number above previousSweep has done so.
func (r *Registry) sweepSlots(ctx context.Context, previousSweep int) error {
	if !r.quota.sweepLock.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer r.quota.sweepLock.Unlock()
	var forks []chain.TenantID
	// RenewSlots changes the slot of a fork that is undeleted during the sweep.
	isSwept := map[manifest.ForkSlot]bool{}
	r.editQuota(func(q *forkQuota) {
		if q.lastSweep <= previousSweep {
			q.sweepCount++
			for _, slot := range q.slots {
				forks, isSwept[slot] = append(forks, slot.Fork), true
			}
		}
	})
	if len(forks) == 0 {
		return nil
	}
	isDeleted, err := catalog.ReadDeletionStates(ctx, r.Tenant.Store, forks)
	if err != nil {
		return err
	}
	cutoff := r.Tenant.FindCutoff(slotTimeout)
	r.editQuota(func(q *forkQuota) {
		q.lastSweep = q.sweepCount
		q.slots = slices.DeleteFunc(q.slots, func(slot manifest.ForkSlot) bool {
			isForkDeleted, hasManifest := isDeleted[slot.Fork]
			return isSwept[slot] && (isForkDeleted || !hasManifest && slot.ReservedAt < cutoff)
		})
	})
	return nil
}

// StoreSlot returns once the manifest has the reserved slot of fork. It may call onCommit before the witness has it.
func (r *Registry) StoreSlot(ctx context.Context, fork chain.TenantID, onCommit func()) error {
	err := r.Committer.UpdateAndReport(ctx, func(m *manifest.Manifest) error {
		if manifest.HasForkSlot(m.ForkSlots, fork) {
			return errPinned
		}
		r.quota.storeSlots(m)
		return nil
	}, func(*manifest.Manifest) { onCommit() })
	if errors.Is(err, errPinned) {
		return nil
	}
	return err
}

// AddSlots counts forks that already exist, whatever the quota, and puts all slots into next.
func (r *Registry) AddSlots(next *manifest.Manifest, forks []chain.TenantID) {
	r.RenewSlots(forks...)
	r.quota.storeSlots(next)
}

// RenewSlots counts forks that are live now, whatever the quota, in memory.
func (r *Registry) RenewSlots(forks ...chain.TenantID) {
	r.editQuota(func(q *forkQuota) {
		for _, fork := range forks {
			index := slices.IndexFunc(q.slots, func(slot manifest.ForkSlot) bool { return slot.Fork == fork })
			if index < 0 {
				index, q.slots = len(q.slots), append(q.slots, manifest.ForkSlot{Fork: fork})
			}
			q.slots[index].ReservedAt = max(r.Tenant.Clock.Now(), q.slots[index].ReservedAt+1)
		}
	})
}
