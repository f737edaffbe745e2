package resource

// Reservation is an amount of a Pool that one piece of work may use. It is safe for concurrent use,
// and may grow again after Release. A nil Reservation, or one of a nil Pool, grants everything and stays empty.
type Reservation struct {
	pool  *Pool
	owner Owner
	// amount is guarded by the pool's mutex.
	amount int64
}

// Grow adds amount, or returns a refusal and changes nothing.
func (r *Reservation) Grow(amount int64) error {
	return r.update(true, func(current int64) int64 { return current + amount })
}

// Resize sets the amount. Only growth can be refused, which changes nothing.
func (r *Reservation) Resize(amount int64) error {
	return r.update(true, func(int64) int64 { return amount })
}

// ForceResize sets the amount without a limit. It records use that already exists or that must not be refused.
func (r *Reservation) ForceResize(amount int64) {
	_ = r.update(false, func(int64) int64 { return amount })
}

// Shrink returns amount to the pool, or all of the reservation if that is less.
func (r *Reservation) Shrink(amount int64) {
	_ = r.update(false, func(current int64) int64 { return current - amount })
}

// Release returns all of the reservation to the pool.
func (r *Reservation) Release() { r.ForceResize(0) }

// GetAmount returns the reserved amount.
func (r *Reservation) GetAmount() int64 {
	if r == nil || r.pool == nil {
		return 0
	}
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	return r.amount
}

func (r *Reservation) update(isLimited bool, computeAmount func(current int64) int64) error {
	if r == nil || r.pool == nil {
		return nil
	}
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	change := max(0, computeAmount(r.amount)) - r.amount
	if isLimited && change > 0 {
		if err := r.pool.checkGrowth(r.owner, change); err != nil {
			return err
		}
	}
	r.pool.add(r.owner, change)
	r.amount += change
	return nil
}
