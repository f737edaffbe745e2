package admission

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

// OpenDatabases divides the databases that a node can keep open among their owners.
type OpenDatabases struct {
	descriptors, pool *resource.Pool
	// waitingCount is the number of openings that wait for their owner's share of pool.
	waitingCount atomic.Int64
}

// NewOpenDatabases returns the account of the databases that fit databaseOwner's half of descriptors.
func NewOpenDatabases(descriptors *resource.Pool) *OpenDatabases {
	if descriptors == nil {
		return &OpenDatabases{}
	}
	kind := resource.Kind{Name: "open databases", Unit: "databases", Code: failure.Unavailable, ShareRatio: 1}
	return &OpenDatabases{
		descriptors: descriptors, pool: resource.NewPool(kind, max(1, descriptors.GetUsage().Capacity/2/databaseDescriptors)),
	}
}

// reserveDatabase waits until owner may open one more database.
func (o *OpenDatabases) reserveDatabase(ctx context.Context, owner resource.Owner) (*resource.Reservation, error) {
	if reservation, err := o.pool.Reserve(owner, 1); err == nil {
		return reservation, nil
	}
	o.waitingCount.Add(1)
	defer o.waitingCount.Add(-1)
	return WaitForReservation(ctx, o.pool, owner, 1)
}

// DatabaseReservation is what one open database holds. The zero value holds nothing.
type DatabaseReservation struct{ database, descriptors *resource.Reservation }

// Release returns both reservations to their pools.
func (r DatabaseReservation) Release() {
	r.descriptors.Release()
	r.database.Release()
}

// ReserveDescriptors waits for idle databases to close if the open ones, or those of owner, have used their share.
func (o *OpenDatabases) ReserveDescriptors(ctx context.Context, owner resource.Owner) (reserved DatabaseReservation, err error) {
	ctx, cancel := context.WithTimeout(ctx, descriptorWaitTimeout)
	defer cancel()
	if reserved.database, err = o.reserveDatabase(ctx, owner); err == nil {
		reserved.descriptors, err = WaitForReservation(ctx, o.descriptors, databaseOwner, databaseDescriptors)
	}
	if err != nil {
		reserved.Release()
		err = failure.Errorf(failure.Unavailable, "too many databases are in use for the node's RLIMIT_NOFILE: %s", err.Error())
	}
	return reserved, err
}

// SelectIdleTimeout returns how long an unused database stays open.
func (o *OpenDatabases) SelectIdleTimeout(configured time.Duration) time.Duration {
	// An owner's share grows with each database that closes, whoever owns it.
	if usage := o.descriptors.GetUsage(); usage.Reserved > usage.Capacity*3/8 || o.waitingCount.Load() > 0 {
		return min(shortIdleTimeout, configured)
	}
	return configured
}

// WaitForReservation returns the last refusal if ctx ends first.
func WaitForReservation(ctx context.Context, pool *resource.Pool, owner resource.Owner, amount int64) (*resource.Reservation, error) {
	for {
		reservation, err := pool.Reserve(owner, amount)
		if err == nil || !contextutil.Sleep(ctx, reservationRetryPeriod) {
			return reservation, err
		}
	}
}
