package resource

const (
	// Bulk work leaves 1/bulkFloorDivisor of a pool free, whoever owns it.
	// Many small owners with large requests would otherwise fill the headroom.
	bulkFloorDivisor = 16
	// Other work gets up to 1/minimumShareDivisor of a pool for each owner, even beyond
	// its share, if that is at most 1/freeShareDivisor of what is free.
	minimumShareDivisor = 64
	freeShareDivisor    = 4
	// The last advancedShare of an owner's share opens in proportion to the size of the work, up to maxAdvancedBytes.
	advancedShare    = 0.375
	maxAdvancedBytes = 32 << 20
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
func SelectOwner(tenant string, isReadOnly bool) Owner {
	if isReadOnly {
		return Owner(tenant + "/read-only")
	}
	return Owner(tenant)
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
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	total, growth := pool.totals[a.reservation.owner], reservedBytes-a.reservedBytes
	if limit := a.computeLimit(reservedBytes); total+growth > limit {
		return pool.recordRefusal(growth, total, limit)
	}
	a.reservation.set(reservedBytes, 0)
	a.reservedBytes = reservedBytes
	return nil
}

// computeLimit returns the highest total of the owner at which the Allowance may have
// reservedBytes. The caller holds the pool's mutex.
func (a *Allowance) computeLimit(reservedBytes int64) int64 {
	pool := a.reservation.pool
	free, share := pool.capacity-pool.reserved, pool.computeLimit(&a.reservation, Normal)
	// New work is refused before advanced work, which would otherwise all be refused just before it ends.
	advancedBytes := max(1, min(maxAdvancedBytes, share/2))
	share -= int64(float64(share) * advancedShare * max(0, 1-float64(reservedBytes)/float64(advancedBytes)))
	if reservedBytes > a.bulkBytes {
		return max(0, min(share, pool.totals[a.reservation.owner]+free-pool.capacity/bulkFloorDivisor))
	}
	return max(share, min(pool.capacity/minimumShareDivisor, free/freeShareDivisor))
}

func roundUpToStep(byteCount int64) int64 {
	return (byteCount + allowanceStepBytes - 1) / allowanceStepBytes * allowanceStepBytes
}
