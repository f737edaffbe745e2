package judge

// This file holds the limit of the promises that lets a tenant stay without a database.

import (
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// MayHaveLostDatabase reports whether faults may have destroyed both the backup and the files of the tenant id:
// an object that it reads and a disk with its files were damaged, and no verification came between or has followed.
// A deleted tenant needs no disk fault, because it may change owners without its files while its backup is intact.
// Nor does a fork without a snapshot of its own, whose files may lack pages, and which reads its ancestors' objects.
func (j *Judge) MayHaveLostDatabase(id chain.TenantID) bool {
	endOfTime := time.Unix(1<<40, 0)
	return j.mayHaveLostDatabaseDuring(id, endOfTime, endOfTime)
}

// mayHaveLostDatabaseDuring is MayHaveLostDatabase for the faults up to end, and the verifications before start.
func (j *Judge) mayHaveLostDatabaseDuring(id chain.TenantID, start, end time.Time) bool {
	t := j.tenants[id]
	if t == nil {
		t = &tenant{id: id}
	}
	ancestors := j.listPossibleAncestors(t)
	return j.countDamages(end, func(damage history.Damage) bool {
		if damage.Kind != history.DataObject || damage.Time.Before(start) && t.isProtectedBetween(damage.Time, start) {
			return false
		}
		if len(ancestors) > 0 && !t.hasOwnSnapshotBefore(damage.Time) {
			return mayBelongTo(damage, append(ancestors, id)...)
		}
		return mayBelongTo(damage, id) && j.mayLackFiles(t, damage.Time, end)
	}) > 0
}

// mayLackFiles reports whether t may have had no files to repair damage at damageTime from, by faults up to end.
func (j *Judge) mayLackFiles(t *tenant, damageTime, end time.Time) bool {
	return mayTakeEffectBetween(j.listEffectiveCalls(t, history.Delete), time.Time{}, damageTime) ||
		slices.ContainsFunc(j.history.DiskFaults, func(fault history.DiskFault) bool {
			return !fault.Time.After(end) && slices.Contains(fault.Tenants, t.id) && !t.isProtectedBetween(damageTime, fault.Time)
		})
}

// mayBelongTo reports whether the damaged data object may hold data of one of tenants.
func mayBelongTo(damage history.Damage, tenants ...chain.TenantID) bool {
	return slices.ContainsFunc(tenants, func(id chain.TenantID) bool {
		if strings.HasPrefix(damage.Key, "tenants/") {
			return strings.HasPrefix(damage.Key, id.KeyPrefix())
		}
		return damage.PackTenants == nil || slices.Contains(damage.PackTenants, id)
	})
}

// listPossibleAncestors returns the tenants that t may be a fork of, directly or through other forks.
func (j *Judge) listPossibleAncestors(t *tenant) []chain.TenantID {
	ancestors := j.listPossibleSources(t)
	for index := 0; index < len(ancestors); index++ {
		next := j.tenants[ancestors[index]]
		if next == nil {
			next = &tenant{id: ancestors[index]}
		}
		for _, source := range j.listPossibleSources(next) {
			if !slices.Contains(ancestors, source) {
				ancestors = append(ancestors, source)
			}
		}
	}
	return ancestors
}

// listPossibleSources takes the source from a status of t. Without one, any unanswered fork may have created t.
func (j *Judge) listPossibleSources(t *tenant) (sources []chain.TenantID) {
	if len(t.statuses) > 0 {
		for _, call := range t.statuses {
			if origin := call.Status.ForkedFrom; origin != nil {
				return []chain.TenantID{origin.TenantID}
			}
		}
		return nil
	}
	for _, call := range j.history.Calls {
		if call.Kind != history.Fork || call.Outcome != history.Unknown || t.name != "" && call.Target != t.name {
			continue
		}
		for id, source := range j.tenants {
			if source.name == call.Name && id != t.id {
				sources = append(sources, id)
			}
		}
	}
	return sources
}

func (t *tenant) hasOwnSnapshotBefore(limit time.Time) bool {
	return slices.ContainsFunc(t.statuses, func(call *history.Call) bool {
		status := call.Status
		return call.End.Before(limit) && status.Protected && !status.Shared && status.SnapshotPendingSince == nil
	})
}

func (t *tenant) isProtectedBetween(first, second time.Time) bool {
	if second.Before(first) {
		first, second = second, first
	}
	return slices.ContainsFunc(t.calls, func(call *history.Call) bool {
		return call.Verification != nil && call.Verification.Protected && call.Start.After(first) && call.End.Before(second)
	})
}
