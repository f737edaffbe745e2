package tenant

import (
	"context"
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

// reserveDescriptors waits for idle databases to close if the open ones have used their share.
func (h *host) reserveDescriptors(ctx context.Context) (*resource.Reservation, error) {
	ctx, cancel := context.WithTimeout(ctx, descriptorWaitTimeout)
	defer cancel()
	reservation, err := waitForReservation(ctx, h.Resources.Descriptors, databaseOwner, databaseDescriptors)
	if err != nil {
		return nil, failure.Errorf(failure.Unavailable, "too many databases are in use for the node's RLIMIT_NOFILE: %s", err.Error())
	}
	return reservation, nil
}

// selectIdleTimeout returns how long an unused database stays open.
func (h *host) selectIdleTimeout() time.Duration {
	if usage := h.Resources.Descriptors.GetUsage(); usage.Reserved > usage.Capacity*3/8 {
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
