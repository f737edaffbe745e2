package resource

import (
	"errors"
	"sync"

	"bilberry.dev/bilberry/internal/base/failure"
)

// ErrExhausted is the cause of every refusal.
var ErrExhausted = errors.New("resource limit reached")

// Owner identifies whose share a reservation counts against, such as a tenant.
type Owner string

// Node owns the node's own work. It has no share, and may use the whole capacity.
const Node Owner = ""

// The last 1/headroomDivisor of a pool is for owners that hold at most 1/smallOwnerDivisor of it.
// Without it, each further large owner would leave only a fraction of what the previous one left.
const (
	headroomDivisor   = 8
	smallOwnerDivisor = 256
)

// Pool is the capacity of one resource. It is safe for concurrent use. A nil Pool grants everything.
type Pool struct {
	kind Kind

	mutex        sync.Mutex
	capacity     int64
	reserved     int64
	totals       map[Owner]int64
	refusedCount uint64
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

// SetCapacity changes the capacity. Existing reservations stay valid, even if they exceed it.
func (p *Pool) SetCapacity(capacity int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.capacity = capacity
}

// GetUsage returns the current state.
func (p *Pool) GetUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Usage{Name: p.kind.Name, Capacity: p.capacity, Reserved: p.reserved, RefusedCount: p.refusedCount}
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

// computeLimit returns the highest total that owner may reach now. The caller holds the mutex.
func (p *Pool) computeLimit(owner Owner) int64 {
	available := max(0, p.capacity-p.reserved+p.totals[owner])
	if owner == Node {
		return available
	}
	share := min(available-available/(p.kind.ShareRatio+1), available-p.capacity/headroomDivisor)
	return max(share, min(available, max(1, p.capacity/smallOwnerDivisor)))
}

// checkGrowth refuses an amount that would take owner above its limit. The caller holds the mutex.
func (p *Pool) checkGrowth(owner Owner, amount int64) error {
	total, limit := p.totals[owner], p.computeLimit(owner)
	if amount <= limit-total {
		return nil
	}
	p.refusedCount++
	return failure.Errorf(p.kind.Code,
		"%w: %s: %d more %s are needed, but %d of a share of %d are in use (the node has reserved %d of %d)",
		ErrExhausted, p.kind.Name, amount, p.kind.Unit, total, limit, p.reserved, p.capacity)
}

// add changes the total of owner. The caller holds the mutex.
func (p *Pool) add(owner Owner, amount int64) {
	p.reserved += amount
	if total := p.totals[owner] + amount; total == 0 {
		delete(p.totals, owner)
	} else {
		p.totals[owner] = total
	}
}
