package stream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// An uncertain range is in every pack and index from the one that publishes its commits until the tenant's manifest has it.

const (
	forwardConcurrency = 64
	// forwardTimeout bounds how long one tenant's manifest delays the next ranges of the others.
	forwardTimeout = 15 * time.Second
)

// ForwardFunc returns nil once the tenant's manifest has ranges or needs none, wherever
// the tenant is owned. It returns objectstore.ErrNotFound if the tenant has no manifest.
type ForwardFunc = func(ctx context.Context, tenant chain.TenantID, ranges []clock.UncertainRange) error

// ListUncertainTimes returns the published ranges of tenant that its manifest may lack.
func (w *Writer) ListUncertainTimes(tenant chain.TenantID) []clock.UncertainRange {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.pendingRanges[tenant]
}

// GetUncheckedAfter returns pack.Times.UncheckedAfter of the last published pack.
func (w *Writer) GetUncheckedAfter() chain.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.index.Times == nil {
		return 0
	}
	return w.index.Times.UncheckedAfter
}

func (w *Writer) getPendingRanges() pack.TenantRanges {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.pendingRanges
}

// isInFormat5 reports whether the stream has published a pack that an earlier format cannot read.
func (w *Writer) isInFormat5() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.index.Times != nil
}

// setPendingRanges requires the mutex.
func (w *Writer) setPendingRanges(ranges pack.TenantRanges) {
	if w.pendingRanges = ranges; w.index.Times != nil {
		w.index.Times = w.index.Times.WithTenants(ranges)
	}
}

// addUnstoredRanges adds the ranges that no pack has yet to next, or else to the time records. The answer to an upload
// may have shown a pause that a slow answer before it hid, and a recovery examines no commit below the index's mark.
func (w *Writer) addUnstoredRanges(ctx context.Context, next *pack.Index, options Options) error {
	if options.TimeRecorder == nil {
		return nil
	}
	unstored := options.TimeRecorder.ListUnstored()
	if len(unstored) == 0 {
		return nil
	}
	w.requestPack()
	if next.Times == nil {
		return options.TimeRecorder.WriteRecords(ctx, &pack.Times{Tenants: unstored})
	}
	next.Times = next.Times.WithTenants(next.Times.Tenants.Merge(unstored))
	return nil
}

// publishLateRanges publishes the ranges of former tenants while the stream has no heartbeat packs.
func (w *Writer) publishLateRanges(ctx context.Context, options Options) error {
	for contextutil.Sleep(ctx, options.HeartbeatInterval) {
		if !w.getBuilderInput().needsHeartbeats && len(options.TimeRecorder.ListUnstored()) > 0 {
			if err := w.PublishPack(ctx); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// forwardRanges moves the pending ranges to the manifests until ctx ends.
func (w *Writer) forwardRanges(ctx context.Context, forward ForwardFunc) error {
	delays := backoff.NewExponentialBackOff()
	for {
		index := w.Index()
		forwarded, err := forwardEach(ctx, w.getPendingRanges(), &index, forward)
		if len(forwarded) > 0 {
			w.mutex.Lock()
			w.setPendingRanges(w.pendingRanges.OmitCovered(forwarded))
			w.recordChange(false)
			w.mutex.Unlock()
		}
		var retry <-chan time.Time
		if len(w.getPendingRanges()) > 0 {
			retry = time.After(delays.NextBackOff())
		} else {
			delays.Reset()
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("uncertain commit times stay in the stream's index", "stream", w.id.String(), "error", err)
		}
		select {
		case <-w.forwarderSignal:
		case <-retry:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// forwardEach returns those of pending that index needs no longer. The ranges of
// a tenant without a manifest stay while index lists it, since it may get one.
func forwardEach(ctx context.Context, pending pack.TenantRanges, index *pack.Index, forward ForwardFunc) (pack.TenantRanges, error) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(forwardConcurrency)
	forwarded := pack.TenantRanges{}
	for id, ranges := range pending {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
			defer cancel()
			err := forward(ctx, id, ranges)
			if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
				// The cause is not wrapped, because a lost manifest would then satisfy IsIndexLost.
				return fmt.Errorf("add ranges to the manifest of tenant %s: %s", id, err.Error())
			}
			if _, isListed := index.Tenants[id]; err == nil || !isListed {
				mutex.Lock()
				defer mutex.Unlock()
				forwarded[id] = ranges
			}
			return nil
		})
	}
	err := group.Wait()
	return forwarded, err
}

// ForwardAbandonedRanges moves the ranges in the index of an abandoned stream to the manifests. A claim has copied
// those of its tenant, but not those of a tenant that had left. Any node may call it at any time.
func ForwardAbandonedRanges(ctx context.Context, store objectstore.Store, id chain.StreamID, forward ForwardFunc) error {
	index, err := ReadIndex(ctx, store, id)
	if err != nil || index.State != pack.StateAbandoned {
		return err
	}
	forwarded, forwardErr := forwardEach(ctx, index.Times.GetTenants(), &index, forward)
	if len(forwarded) > 0 {
		_, err = storage{store, id}.updateIndex(ctx, func(index *pack.Index) (bool, error) {
			index.Times = index.Times.WithTenants(index.Times.GetTenants().OmitCovered(forwarded))
			return index.State == pack.StateAbandoned, nil
		})
	}
	return errors.Join(err, forwardErr)
}
