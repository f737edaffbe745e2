package tenant

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/base/contextutil"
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

	// maxListingReadCount is the number of concurrent reads of a single listing of forks.
	maxListingReadCount = 128
	// forkDescriptors is a multiple of the store connections and files that the creation of a fork uses at once.
	forkDescriptors = 32
)

// historyLimits bounds what the requests of one share read of their history from the store.
type historyLimits struct {
	pointStore, pastSQLStore objectstore.Store
	largeRestores            *semaphore.Weighted
	// forkCreations and listingStore bound store connections, which no descriptor share covers.
	forkCreations *semaphore.Weighted
	listingStore  objectstore.Store
	// runningListings maps a token id to a channel that the end of its listing of forks closes.
	runningListings sync.Map
}

func (h *host) getHistoryLimits(share resource.Owner) *historyLimits {
	limits, found := h.historyLimits.Load(share)
	if !found {
		limits, _ = h.historyLimits.LoadOrStore(share, &historyLimits{
			pointStore:    limitReadRate(h.Store, pointBytesPerSecond),
			pastSQLStore:  limitReadRate(h.Store, pastSQLBytesPerSecond),
			largeRestores: semaphore.NewWeighted(1),
			forkCreations: semaphore.NewWeighted(max(1, h.Resources.Descriptors.GetUsage().Capacity/forkDescriptors)),
			listingStore:  objectstore.LimitReads(h.Store, maxListingReadCount, math.MaxInt64),
		})
	}
	return limits.(*historyLimits)
}

// beginListing admits one listing of tokenID at a time, so that one token's stalled reads do not fill listingStore.
func (l *historyLimits) beginListing(ctx context.Context, tokenID string) (end func(), err error) {
	ended := make(chan struct{})
	for {
		running, isRunning := l.runningListings.LoadOrStore(tokenID, ended)
		if !isRunning {
			return func() {
				l.runningListings.Delete(tokenID)
				close(ended)
			}, nil
		}
		if !contextutil.WaitForEvent(ctx, running.(chan struct{})) {
			return nil, ctx.Err()
		}
	}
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
