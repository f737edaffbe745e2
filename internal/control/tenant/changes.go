package tenant

import (
	"maps"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
)

// changeSet collects the tenants that a periodic job must look at, so that the job never visits an idle one.
type changeSet struct {
	mutex sync.Mutex
	ids   map[chain.TenantID]struct{}
}

func (s *changeSet) addTenant(id chain.TenantID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ids == nil {
		s.ids = map[chain.TenantID]struct{}{}
	}
	s.ids[id] = struct{}{}
}

// takeTenants empties the set. A caller that then reads a tenant sees every change that preceded its addTenant.
func (s *changeSet) takeTenants() []chain.TenantID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids := slices.Collect(maps.Keys(s.ids))
	s.ids = nil
	return ids
}

// changeSets has a changeSet for each job.
type changeSets struct{ maintenance, standbys, versions changeSet }

// recordChange follows a change of the lifecycle state or the manifest of the tenant id, or the opening of its database.
func (s *changeSets) recordChange(id chain.TenantID) {
	s.maintenance.addTenant(id)
	s.standbys.addTenant(id)
	s.versions.addTenant(id)
}
