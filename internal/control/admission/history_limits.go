package admission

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
	// A share reads at most maxDiffReadCount runs of pages at once for diffs, and one for each diffReadDescriptors.
	maxDiffReadCount    = 512
	diffReadDescriptors = 16
	// forkDescriptors is a multiple of the store connections and files that the creation of a fork uses at once.
	forkDescriptors = 32
)

// HistoryLimits bounds what the requests of one share read of their history from the store.
type HistoryLimits struct {
	PointStore, PastSQLStore objectstore.Store
	largeRestores            *semaphore.Weighted
	// ForkCreations, DiffReads and ListingStore bound store connections, which no descriptor share covers.
	ForkCreations *semaphore.Weighted
	DiffReads     *semaphore.Weighted
	ListingStore  objectstore.Store
	// runningListings maps a token id to a channel that the end of its listing of forks closes.
	runningListings sync.Map
}

// History holds the HistoryLimits of each share.
type History struct {
	store       objectstore.Store
	descriptors *resource.Pool
	// limits maps a resource.Owner to its *HistoryLimits.
	limits sync.Map
}

// NewHistory returns the limits on reads of store, for a node that has descriptors.
func NewHistory(store objectstore.Store, descriptors *resource.Pool) *History {
	return &History{store: store, descriptors: descriptors}
}

// GetLimits returns the same HistoryLimits for each call with share.
func (h *History) GetLimits(share resource.Owner) *HistoryLimits {
	limits, found := h.limits.Load(share)
	if !found {
		limits, _ = h.limits.LoadOrStore(share, &HistoryLimits{
			PointStore:    limitReadRate(h.store, pointBytesPerSecond),
			PastSQLStore:  limitReadRate(h.store, pastSQLBytesPerSecond),
			largeRestores: semaphore.NewWeighted(1),
			ForkCreations: semaphore.NewWeighted(max(1, h.descriptors.GetUsage().Capacity/forkDescriptors)),
			DiffReads:     semaphore.NewWeighted(min(max(1, h.descriptors.GetUsage().Capacity/diffReadDescriptors), maxDiffReadCount)),
			ListingStore:  objectstore.LimitReads(h.store, maxListingReadCount, math.MaxInt64),
		})
	}
	return limits.(*HistoryLimits)
}

// BeginListing admits one listing of tokenID at a time, so that one token's stalled reads do not fill ListingStore.
func (l *HistoryLimits) BeginListing(ctx context.Context, tokenID string) (end func(), err error) {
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

// SelectRestoreSlots returns the restore.Options.Slots of a database of sizeBytes.
func (l *HistoryLimits) SelectRestoreSlots(sizeBytes int64) *semaphore.Weighted {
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
