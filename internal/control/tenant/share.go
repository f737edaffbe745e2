package tenant

import (
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/lifecycle"
)

// creationShare owns the files that the administrator's creations, imports and forks write before their tenants exist.
const creationShare resource.Owner = "creation"

// storedSpace counts each loaded tenant's database file and log records against its share of the disk.
// The pool measures the free space itself, so a late update shifts the shares but never overcommits the disk.
type storedSpace struct {
	disk *resource.Pool

	mutex sync.Mutex
	// entries is nil after releaseAll.
	entries map[chain.TenantID]*storedEntry
}

type storedEntry struct {
	tenant      *Tenant
	reservation *resource.Reservation
	fileBytes   int64
}

func newStoredSpace(disk *resource.Pool) *storedSpace {
	return &storedSpace{disk: disk, entries: map[chain.TenantID]*storedEntry{}}
}

// recordTenant updates what tenant holds.
func (s *storedSpace) recordTenant(tenant *Tenant) {
	fileBytes, isKnown := s.measureFile(tenant)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries == nil {
		return
	}
	entry := s.entries[tenant.id]
	if entry == nil {
		entry = &storedEntry{tenant: tenant, reservation: s.disk.NewReservation(tenant.share)}
		s.entries[tenant.id] = entry
	}
	if isKnown {
		entry.fileBytes = fileBytes
	}
	storedBytes := entry.fileBytes + tenant.log.Size()
	entry.reservation.Record(storedBytes, storedBytes)
}

// measureFile returns the size of tenant's database file, unless it is closed and was measured before.
func (s *storedSpace) measureFile(tenant *Tenant) (fileBytes int64, isKnown bool) {
	if pages := tenant.database.getOpenPages(); pages != nil {
		return pages.MeasureFileSize(), true
	}
	if tenant.executor.GetState().Copy == lifecycle.CopyAbsent {
		return 0, true
	}
	s.mutex.Lock()
	_, wasMeasured := s.entries[tenant.id]
	s.mutex.Unlock()
	if wasMeasured {
		return 0, false
	}
	fileBytes, err := tenant.executor.local.MeasureDatabase(tenant.getBackup().Manifest().PageSize)
	return fileBytes, err == nil
}

// releaseIfUnloaded forgets the tenant id if it has been closed.
func (s *storedSpace) releaseIfUnloaded(id chain.TenantID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.entries[id]; entry != nil && entry.tenant.requests.getClosedError() != nil {
		entry.reservation.Release()
		delete(s.entries, id)
	}
}

func (s *storedSpace) releaseAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.entries {
		entry.reservation.Release()
	}
	s.entries = nil
}
