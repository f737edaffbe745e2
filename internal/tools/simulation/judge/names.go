package judge

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// checkNames checks that a name has one live tenant, and that tenants appear and disappear only on request.
func (j *Judge) checkNames() {
	tenantsByName := map[string][]*tenant{}
	for _, t := range j.tenants {
		if len(t.heads) > 0 {
			tenantsByName[t.name] = append(tenantsByName[t.name], t)
		}
	}
	for name, tenants := range tenantsByName {
		j.checkCreations(name, tenants)
		for _, t := range tenants {
			j.checkDeletions(t)
			j.checkPresence(t)
			for _, other := range tenants {
				if other != t {
					j.checkSuccession(t, other)
				}
			}
		}
	}
}

// checkCreations checks that each tenant that was served comes from a call that was not refused.
func (j *Judge) checkCreations(name string, tenants []*tenant) {
	creationCount := 0
	for _, call := range j.history.Calls {
		createsName := call.Kind == history.Fork && call.Target == name ||
			(call.Kind == history.Create || call.Kind == history.Import) && call.Name == name
		if createsName && call.Outcome != history.Refused {
			creationCount++
		}
	}
	if len(tenants) > creationCount {
		j.report("refused_effect", "%d tenants had the name %s, but only %d creations of it were not refused",
			len(tenants), name, creationCount)
	}
}

// checkDeletions checks that only a restore revives a deleted tenant.
func (j *Judge) checkDeletions(t *tenant) {
	restores := j.listEffectiveCalls(t, history.Restore)
	for _, deletion := range j.listEffectiveCalls(t, history.Delete) {
		for _, later := range t.heads {
			if deletion.Outcome == history.Acknowledged && later.isLive && later.call.Start.After(deletion.End) &&
				!mayTakeEffectBetween(restores, deletion.Start, later.call.End) {
				j.report("deleted_tenant_served", "%s, then %s", deletion, later.call)
				return
			}
		}
	}
}

// findProofOfLife returns a call after which t was certainly live until the end of call, or nil.
func (j *Judge) findProofOfLife(t *tenant, call *history.Call) *history.Call {
	for _, earlier := range slices.Backward(t.heads) {
		if earlier.isLive && earlier.call.End.Before(call.Start) {
			if mayTakeEffectBetween(j.listEffectiveCalls(t, history.Delete), earlier.call.Start, call.End) {
				return nil
			}
			return earlier.call
		}
	}
	return nil
}

// checkPresence checks that a tenant that nobody deleted is not reported as absent or deleted.
func (j *Judge) checkPresence(t *tenant) {
	for _, call := range j.history.Calls {
		hasOtherToken := (call.Kind == history.Write || call.Kind == history.Read) && call.Tenant != t.id
		isAbsent := call.Name == t.name && !hasOtherToken && call.Err != nil &&
			call.Err.Code == failure.TenantNotFound && !j.mayLackRecord(call)
		isDeleted := call.Status != nil && call.Status.ID == t.id && call.Status.DeletedAt != nil
		if !isAbsent && !isDeleted {
			continue
		}
		if proof := j.findProofOfLife(t, call); proof != nil {
			j.report("tenant_vanished", "%s, then %s", proof, call)
			return
		}
	}
}

// checkSuccession checks that successor is served only after t was deleted, and t never again.
func (j *Judge) checkSuccession(t, successor *tenant) {
	for _, served := range successor.heads {
		if proof := j.findProofOfLife(t, served.call); proof != nil {
			j.report("split_name", "%s has two tenants: %s, then %s", t.name, proof, served.call)
			return
		}
		if !t.heads[0].call.End.Before(served.call.Start) {
			continue
		}
		for _, later := range t.heads {
			if served.isLive && later.isLive && later.call.Start.After(served.call.End) {
				j.report("split_name", "%s has two tenants: %s, then %s, then %s", t.name, t.heads[0].call, served.call,
					later.call)
				return
			}
		}
	}
}
