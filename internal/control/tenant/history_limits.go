package tenant

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// serialRestoreBytes is the size above which the full restores of one share run one at a time.
	serialRestoreBytes = 16 << 20

	pointBytesPerSecond   = 32 << 20
	pastSQLBytesPerSecond = 256 << 20
	// minReadChargeBytes also bounds the request rate, for which the store has a limit per prefix.
	minReadChargeBytes = 64 << 10
	// maxReadDelay is the wait beyond which a read is refused instead.
	maxReadDelay = 5 * time.Second
)

// historyLimits bounds what the requests of one share read of their history from the store.
type historyLimits struct {
	pointStore, pastSQLStore objectstore.Store
	largeRestores            *semaphore.Weighted
	// forkListings admits one listing at a time, since each reads many manifests concurrently.
	forkListings *semaphore.Weighted
}

func (h *host) getHistoryLimits(share resource.Owner) *historyLimits {
	limits, found := h.historyLimits.Load(share)
	if !found {
		limits, _ = h.historyLimits.LoadOrStore(share, &historyLimits{
			pointStore:    limitReadRate(h.Store, pointBytesPerSecond),
			pastSQLStore:  limitReadRate(h.Store, pastSQLBytesPerSecond),
			largeRestores: semaphore.NewWeighted(1),
			forkListings:  semaphore.NewWeighted(1),
		})
	}
	return limits.(*historyLimits)
}

// selectRestoreSlots returns the restore.Options.Slots of a database of sizeBytes.
func (l *historyLimits) selectRestoreSlots(sizeBytes int64) *semaphore.Weighted {
	if sizeBytes <= serialRestoreBytes {
		return nil
	}
	return l.largeRestores
}

// limitReadRate allows a burst of one second.
func limitReadRate(store objectstore.Store, bytesPerSecond int) objectstore.Store {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), bytesPerSecond)
	return objectstore.LimitTransfers(store, func(ctx context.Context, byteCount int) error {
		// WaitN fails immediately if the wait would pass its deadline. With that of ctx, it would hide a query timeout.
		waitContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxReadDelay)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		if limiter.WaitN(waitContext, min(max(byteCount, minReadChargeBytes), bytesPerSecond)) == nil {
			return nil
		}
		return cmp.Or[error](ctx.Err(), failure.Errorf(failure.RateLimited,
			"the tenant's requests of this kind read more than %d MiB of history a second", bytesPerSecond>>20))
	})
}
