package resource

// Reservation is an amount of a Pool that one piece of work may use. It is safe for concurrent use,
// and may grow again after Release. A nil Reservation, or one of a nil Pool, grants everything and stays empty.
type Reservation struct {
	pool  *Pool
	owner Owner
	// amount and written are guarded by the pool's mutex. written is the part of amount that the pool's Meter sees.
	amount, written int64
}

// Grow adds amount, or returns a refusal and changes nothing.
func (r *Reservation) Grow(amount int64) error { return r.GrowWithPriority(Normal, amount) }

// GrowWithPriority is Grow with the limit of priority.
func (r *Reservation) GrowWithPriority(priority Priority, amount int64) error {
	return r.resizeWithinLimit(priority, func() int64 { return r.amount + amount })
}

// Resize sets the amount. Only growth can be refused, which changes nothing.
func (r *Reservation) Resize(amount int64) error { return r.ResizeWithPriority(Normal, amount) }

// ResizeWithPriority is Resize with the limit of priority.
func (r *Reservation) ResizeWithPriority(priority Priority, amount int64) error {
	return r.resizeWithinLimit(priority, func() int64 { return amount })
}

// ForceResize sets the amount without a limit. It records use that already exists or that must not be refused.
func (r *Reservation) ForceResize(amount int64) { r.update(func() { r.set(amount, r.written) }) }

// Shrink returns amount to the pool, or all of the reservation if that is less.
func (r *Reservation) Shrink(amount int64) { r.update(func() { r.set(r.amount-amount, r.written) }) }

// Release returns all of the reservation to the pool.
func (r *Reservation) Release() { r.ForceResize(0) }

// AddWritten records that the pool's Meter now sees amount more of the reservation, which would otherwise count twice.
func (r *Reservation) AddWritten(amount int64) {
	r.update(func() { r.set(r.amount, r.written+amount) })
}

// Record is ForceResize that also sets the written part.
func (r *Reservation) Record(amount, written int64) { r.update(func() { r.set(amount, written) }) }

// GetAmount returns the reserved amount.
func (r *Reservation) GetAmount() (amount int64) {
	r.update(func() { amount = r.amount })
	return amount
}

func (r *Reservation) resizeWithinLimit(priority Priority, computeAmount func() int64) (err error) {
	if r == nil || r.pool == nil {
		return nil
	}
	r.pool.lockAndMeasure()
	defer r.pool.mutex.Unlock()
	amount := computeAmount()
	if amount > r.amount {
		err = r.pool.checkGrowth(r, priority, amount-r.amount)
	}
	if err == nil {
		r.set(amount, r.written)
	}
	return err
}

// update calls change with the pool's mutex held.
func (r *Reservation) update(change func()) {
	if r != nil && r.pool != nil {
		r.pool.mutex.Lock()
		defer r.pool.mutex.Unlock()
		change()
	}
}

func (r *Reservation) set(amount, written int64) {
	amount = max(0, amount)
	written = min(written, amount)
	r.pool.add(r.owner, amount-r.amount, written-r.written)
	r.amount, r.written = amount, written
}
