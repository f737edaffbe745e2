package resource

import "bilberry.dev/bilberry/internal/base/failure"

const (
	// Bulk work leaves 1/bulkFloorDivisor of a pool free, whoever owns it.
	// Many small owners with large requests would otherwise fill the headroom.
	bulkFloorDivisor = 16
	// Other work gets up to 1/minimumShareDivisor of a pool for each owner, even beyond
	// its share, if that is at most 1/freeShareDivisor of what is free.
	minimumShareDivisor = 64
	freeShareDivisor    = 4
)

// allowanceStepBytes is the unit in which an Allowance reserves.
const allowanceStepBytes = 64 << 10

// Allowance counts the memory of one piece of work, and reserves it in steps so that most charges take no lock.
// It is not safe for concurrent use. The zero Allowance grants everything.
type Allowance struct {
	reservation              Reservation
	bulkBytes                int64
	usedBytes, reservedBytes int64
}

// NewAllowance returns an empty Allowance of owner. Beyond bulkBytes, its work counts as bulk work.
func (p *Pool) NewAllowance(owner Owner, bulkBytes int64) Allowance {
	return Allowance{reservation: Reservation{pool: p, owner: owner}, bulkBytes: bulkBytes}
}

// SelectOwner returns the owner of the memory and connections of a tenant's requests. Read-only access has
// its own share, so that it cannot take what the tenant's writes need.
func SelectOwner(tenantName string, isReadOnly bool) Owner {
	if isReadOnly {
		return Owner(tenantName + "/read-only")
	}
	return Owner(tenantName)
}

// GetUsedBytes returns the sum of the charges.
func (a *Allowance) GetUsedBytes() int64 { return a.usedBytes }

// Charge adds byteCount, or returns a refusal and changes nothing.
func (a *Allowance) Charge(byteCount int64) error { return a.Resize(a.usedBytes + byteCount) }

// Resize sets the sum of the charges. Only growth can be refused, which changes nothing.
func (a *Allowance) Resize(usedBytes int64) error {
	if reservedBytes := roundUpToStep(usedBytes); reservedBytes > a.reservedBytes {
		if err := a.growReservation(reservedBytes); err != nil {
			return err
		}
		a.reservedBytes = reservedBytes
	}
	a.ForceResize(usedBytes)
	return nil
}

// ForceResize is Resize without a limit, for memory that is already in use.
func (a *Allowance) ForceResize(usedBytes int64) {
	a.usedBytes = usedBytes
	if reservedBytes := roundUpToStep(usedBytes); reservedBytes != a.reservedBytes {
		a.reservedBytes = reservedBytes
		a.reservation.ForceResize(reservedBytes)
	}
}

// Release returns all of the memory to the pool.
func (a *Allowance) Release() { a.ForceResize(0) }

func (a *Allowance) growReservation(reservedBytes int64) error {
	pool := a.reservation.pool
	if pool == nil {
		return nil
	}
	growth, isBulk := reservedBytes-a.reservedBytes, reservedBytes > a.bulkBytes
	pool.mutex.Lock()
	free, floor := pool.capacity-pool.reserved, pool.capacity/bulkFloorDivisor
	isWithinMinimum := pool.totals[a.reservation.owner]+growth <= min(pool.capacity/minimumShareDivisor, free/freeShareDivisor)
	isBelowFloor := isBulk && free-growth < floor
	if isBelowFloor {
		pool.refusedCount++
	}
	pool.mutex.Unlock()
	switch {
	case isBelowFloor:
		return failure.Errorf(pool.kind.Code, "%w: %s: %d more bytes are needed, but %d are free and %d are kept for small requests",
			ErrExhausted, pool.kind.Name, growth, max(0, free), floor)
	case !isBulk && isWithinMinimum:
		a.reservation.ForceResize(reservedBytes)
		return nil
	}
	return a.reservation.Resize(reservedBytes)
}

func roundUpToStep(byteCount int64) int64 {
	return (byteCount + allowanceStepBytes - 1) / allowanceStepBytes * allowanceStepBytes
}
