package tenant

import (
	"context"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
)

const (
	// databaseDescriptors covers an open database's page file and one spill or snapshot file, each with its hashes.
	databaseDescriptors = 4
	// databaseOwner gives all open databases one share, which leaves the rest to the log, the store and the peers.
	databaseOwner resource.Owner = "/databases"
	// shortIdleTimeout replaces idle_timeout while the open databases use most of their share.
	shortIdleTimeout       = 200 * time.Millisecond
	descriptorWaitTimeout  = 10 * time.Second
	reservationRetryPeriod = 20 * time.Millisecond
)

// openDatabases divides the databases that a node can keep open among their owners.
type openDatabases struct {
	pool *resource.Pool
	// waitingCount is the number of openings that wait for their owner's share of pool.
	waitingCount atomic.Int64
}

// newOpenDatabases returns the account of the databases that fit databaseOwner's half of descriptors.
func newOpenDatabases(descriptors *resource.Pool) *openDatabases {
	if descriptors == nil {
		return &openDatabases{}
	}
	kind := resource.Kind{Name: "open databases", Unit: "databases", Code: failure.Unavailable, ShareRatio: 1}
	return &openDatabases{pool: resource.NewPool(kind, max(1, descriptors.GetUsage().Capacity/2/databaseDescriptors))}
}

// reserveDatabase waits until owner may open one more database.
func (o *openDatabases) reserveDatabase(ctx context.Context, owner resource.Owner) (*resource.Reservation, error) {
	if reservation, err := o.pool.Reserve(owner, 1); err == nil {
		return reservation, nil
	}
	o.waitingCount.Add(1)
	defer o.waitingCount.Add(-1)
	return waitForReservation(ctx, o.pool, owner, 1)
}

// databaseReservation is what one open database holds. The zero value holds nothing.
type databaseReservation struct{ database, descriptors *resource.Reservation }

// Release returns both reservations to their pools.
func (r databaseReservation) Release() {
	r.descriptors.Release()
	r.database.Release()
}

// reserveDescriptors waits for idle databases to close if the open ones, or those of owner, have used their share.
func (h *host) reserveDescriptors(ctx context.Context, owner resource.Owner) (reserved databaseReservation, err error) {
	ctx, cancel := context.WithTimeout(ctx, descriptorWaitTimeout)
	defer cancel()
	if reserved.database, err = h.openDatabases.reserveDatabase(ctx, owner); err == nil {
		reserved.descriptors, err = waitForReservation(ctx, h.Resources.Descriptors, databaseOwner, databaseDescriptors)
	}
	if err != nil {
		reserved.Release()
		err = failure.Errorf(failure.Unavailable, "too many databases are in use for the node's RLIMIT_NOFILE: %s", err.Error())
	}
	return reserved, err
}

// selectIdleTimeout returns how long an unused database stays open.
func (h *host) selectIdleTimeout() time.Duration {
	// An owner's share grows with each database that closes, whoever owns it.
	if usage := h.Resources.Descriptors.GetUsage(); usage.Reserved > usage.Capacity*3/8 || h.openDatabases.waitingCount.Load() > 0 {
		return min(shortIdleTimeout, h.Config.IdleTimeout)
	}
	return h.Config.IdleTimeout
}

// waitForReservation returns the last refusal if ctx ends first.
func waitForReservation(ctx context.Context, pool *resource.Pool, owner resource.Owner, amount int64) (*resource.Reservation, error) {
	for {
		reservation, err := pool.Reserve(owner, amount)
		if err == nil || !contextutil.Sleep(ctx, reservationRetryPeriod) {
			return reservation, err
		}
	}
}
