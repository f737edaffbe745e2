package resource

import (
	"errors"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
)

// ErrExhausted is the cause of every refusal.
var ErrExhausted = errors.New("resource limit reached")

// RefusalWindow is the time for which a refusal counts as recent.
const RefusalWindow = 10 * time.Minute

// Owner identifies whose share a reservation counts against, such as a tenant.
type Owner string

// Node owns the node's own work. It has no share, and may use the whole capacity.
const Node Owner = ""

// Pool is the capacity of one resource. It is safe for concurrent use. A nil Pool grants everything.
type Pool struct {
	kind  Kind
	meter Meter

	mutex        sync.Mutex
	capacity     int64
	reserved     int64
	totals       map[Owner]int64
	refusedCount uint64
	// minShortfall is the least that a recent refusal has lacked, and shortfallTime is when that was.
	minShortfall  int64
	shortfallTime time.Time
	// written is the part of reserved that the meter sees. settled is the sum of all decreases of the other part.
	written, settled int64
}

// Meter measures a resource that is also used without reservations, such as a file system's space.
type Meter struct {
	// ReadFree returns the amount that is not in use.
	ReadFree func() (int64, error)
	// Floor is the free amount that is not part of the capacity.
	Floor int64
}

// Usage is the state of a Pool.
type Usage struct {
	Name               string
	Capacity, Reserved int64
	RefusedCount       uint64
}

// NewPool returns a pool without reservations.
func NewPool(kind Kind, capacity int64) *Pool {
	return &Pool{kind: kind, capacity: capacity, totals: map[Owner]int64{}}
}

// SetCapacity changes the capacity of a pool without a Meter. Existing reservations stay valid, even if they exceed it.
func (p *Pool) SetCapacity(capacity int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.capacity = capacity
}

// NewMeteredPool returns a pool whose capacity is what meter finds free above its floor, plus
// what the reservations have written. It measures before each growth.
func NewMeteredPool(kind Kind, meter Meter) *Pool {
	pool := NewPool(kind, 0)
	pool.meter = meter
	return pool
}

// lockAndMeasure locks the mutex and updates the capacity. If the meter fails, the capacity stays.
func (p *Pool) lockAndMeasure() {
	p.mutex.Lock()
	if p.meter.ReadFree == nil {
		return
	}
	settled := p.settled
	p.mutex.Unlock()
	free, err := p.meter.ReadFree()
	p.mutex.Lock()
	if err == nil {
		// The measurement may have missed what was written meanwhile.
		p.capacity = free - (p.settled - settled) - p.meter.Floor + p.written
	}
}

// GetUsage returns the current state.
func (p *Pool) GetUsage() Usage {
	if p == nil {
		return Usage{}
	}
	p.lockAndMeasure()
	defer p.mutex.Unlock()
	return Usage{Name: p.kind.Name, Capacity: max(0, p.capacity), Reserved: p.reserved, RefusedCount: p.refusedCount}
}

// GetMinShortfall returns the least additional capacity that a recent refusal needed. It is valid only if there was one.
func (p *Pool) GetMinShortfall() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.minShortfall
}

// NewReservation returns an empty reservation of owner.
func (p *Pool) NewReservation(owner Owner) *Reservation {
	return &Reservation{pool: p, owner: owner}
}

// Reserve returns a reservation of amount, or a refusal. It never waits.
func (p *Pool) Reserve(owner Owner, amount int64) (*Reservation, error) {
	reservation := p.NewReservation(owner)
	if err := reservation.Grow(amount); err != nil {
		return nil, err
	}
	return reservation, nil
}

// checkGrowth refuses an amount that would take the owner of growing above its limit. The caller holds the mutex.
func (p *Pool) checkGrowth(growing *Reservation, priority Priority, amount int64) error {
	total, limit := p.totals[growing.owner], p.computeLimit(growing, priority)
	if amount <= limit-total {
		return nil
	}
	return p.recordRefusal(amount, total, limit)
}

// recordRefusal returns the error for an owner that has total and may have limit. The caller holds the mutex.
func (p *Pool) recordRefusal(amount, total, limit int64) error {
	p.refusedCount++
	if shortfall := amount - (limit - total); shortfall <= p.minShortfall || time.Since(p.shortfallTime) >= RefusalWindow {
		p.minShortfall, p.shortfallTime = shortfall, time.Now()
	}
	return failure.Errorf(p.kind.Code,
		"%w: %s: %d more %s are needed, but %d of a share of %d are in use (the node has reserved %d of %d)",
		ErrExhausted, p.kind.Name, amount, p.kind.Unit, total, limit, p.reserved, max(0, p.capacity))
}

// add changes the total of owner. The caller holds the mutex.
func (p *Pool) add(owner Owner, amount, written int64) {
	p.reserved += amount
	p.written += written
	p.settled += max(0, written-amount)
	if total := p.totals[owner] + amount; total == 0 {
		delete(p.totals, owner)
	} else {
		p.totals[owner] = total
	}
}
