package tenant

import (
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/listing"
)

// registry finds a node's executors and tenants. Its indexes follow the lifecycle states and decide nothing.
// Its mutex is taken after an executor's.
type registry struct {
	mutex     sync.RWMutex
	executors map[chain.TenantID]*registeredExecutor
	served    map[chain.TenantID]*Tenant
	named     map[string]*Tenant
	arriving  map[chain.TenantID]struct{}
	// departed holds each tenant that held its name here until less than listing.DepartureTime ago.
	departed map[*Tenant]struct{}
	changes  changeSets
}

type registeredExecutor struct {
	executor  *executor
	userCount int
}

func newRegistry() *registry {
	return &registry{
		executors: map[chain.TenantID]*registeredExecutor{},
		served:    map[chain.TenantID]*Tenant{},
		named:     map[string]*Tenant{},
		arriving:  map[chain.TenantID]struct{}{},
		departed:  map[*Tenant]struct{}{},
	}
}

// acquireExecutor returns the executor of id, which stays registered at least until releaseExecutor.
func (r *registry) acquireExecutor(id chain.TenantID, create func() *executor) *executor {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.executors[id] == nil {
		r.executors[id] = &registeredExecutor{executor: create()}
		r.changes.versions.addTenant(id)
	}
	r.executors[id].userCount++
	return r.executors[id].executor
}

// releaseExecutor removes an executor that has no other user and, as isUnused states, nothing to remember.
func (r *registry) releaseExecutor(id chain.TenantID, isUnused bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.executors[id].userCount--; r.executors[id].userCount == 0 && isUnused {
		delete(r.executors, id)
		r.changes.recordChange(id)
	}
}

// indexState records a change of the state of id. tenant is nil unless it is loaded.
func (r *registry) indexState(id chain.TenantID, previous, state lifecycle.State, tenant *Tenant) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case state.HoldsName() == previous.HoldsName():
	case state.HoldsName():
		r.named[tenant.name] = tenant
	case r.named[tenant.name] == tenant:
		delete(r.named, tenant.name)
		if !state.IsServed() {
			r.recordDepartureLocked(tenant)
		}
	}
	delete(r.served, id)
	delete(r.arriving, id)
	if state.IsServed() {
		r.served[id] = tenant
	} else if state.IsArriving() {
		r.arriving[id] = struct{}{}
	}
	r.changes.recordChange(id)
}

func (r *registry) recordDepartureLocked(tenant *Tenant) {
	r.departed[tenant] = struct{}{}
	time.AfterFunc(listing.DepartureTime, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.departed, tenant)
	})
}

// listNamedTenants returns the tenants that hold a name, and the departed ones whose name none of those holds.
func (r *registry) listNamedTenants() (named, departed []*Tenant) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for tenant := range r.departed {
		if r.named[tenant.name] == nil {
			departed = append(departed, tenant)
		}
	}
	return slices.Collect(maps.Values(r.named)), departed
}

func (r *registry) findByName(name string) *Tenant {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.named[name]
}

func (r *registry) findByID(id chain.TenantID) *Tenant {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.served[id]
}

func (r *registry) findExecutor(id chain.TenantID) *executor {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if registered := r.executors[id]; registered != nil {
		return registered.executor
	}
	return nil
}

func (r *registry) listTenants() []*Tenant {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.AppendSeq(make([]*Tenant, 0, len(r.served)), maps.Values(r.served))
}

func (r *registry) listExecutors() []*executor {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	executors := make([]*executor, 0, len(r.executors))
	for _, registered := range r.executors {
		executors = append(executors, registered.executor)
	}
	return executors
}

// countTenants returns the number of served and arriving tenants, and of those that hold a name.
func (r *registry) countTenants() (hostedCount, namedCount int) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return len(r.served) + len(r.arriving), len(r.named)
}
