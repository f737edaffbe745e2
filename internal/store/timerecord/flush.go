package timerecord

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// probeDelays are the start times of the requests of one ReadStoreClock. The later ones replace an unanswered request.
var probeDelays = []time.Duration{0, 300 * time.Millisecond, 900 * time.Millisecond}

// unstoredRecord is a record that lacked ranges in the call of startWrites that scanCount numbers.
type unstoredRecord struct {
	times     *tenantTimes
	ranges    []clock.UncertainRange
	scanCount uint64
	writeDone <-chan struct{}
	// graceEnd is when publications stop waiting for the record.
	graceEnd time.Time
}

// ReadStoreClock waits until the store has answered a request that was sent after the call, or ctx ends.
// The answer's Date header tells the Clock whether the machine was paused. key need not exist.
func (r *Recorder) ReadStoreClock(ctx context.Context, key string) {
	startTime, probed := time.Now(), contextutil.NewSignal()
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	for _, delay := range probeDelays {
		go func() {
			defer probed.Notify()
			for ; contextutil.Sleep(waiting, delay); delay = outageRetryDelay {
				// Another answer may end the wait first. Cancelling the request then would close its connection.
				if _, err := r.store.Head(ctx, key); !isOutage(err) {
					return
				}
			}
		}()
	}
	for answeredAt, nextAnswer := r.WatchAnswers(); answeredAt.Before(startTime); answeredAt, nextAnswer = r.WatchAnswers() {
		select {
		case <-nextAnswer:
		case <-probed:
			return
		}
	}
}

// checkClockStep lets the store's clock tell a suspension from a step of another clock.
func (r *Recorder) checkClockStep(ctx context.Context) {
	if r.HasUncheckedStep() {
		r.ReadStoreClock(ctx, GetWitnessKey(chain.TenantID{}))
	}
}

// PreparePublication stores the ranges of every commit so far, and returns the tenants whose records still lack some
// after writeGracePeriod. Their commits and closed times must not be published. Their writes continue until ctx ends.
func (r *Recorder) PreparePublication(ctx context.Context) (unrecordedTenants []chain.TenantID) {
	r.checkClockStep(ctx)
	var awaitedRecords []chain.TenantID
	for _, record := range r.waitForWrites(ctx, r.startWrites(ctx)) {
		// The node's record concerns the closed time of every tenant. A recovery also takes
		// the ranges of unrecordedTenants from it, which one of an earlier release does not do.
		if id := record.times.id; id == GetNodeRecordID(r.Node) || !r.FormatGate.Allows(formatgate.TimeCopyFormat) {
			awaitedRecords = append(awaitedRecords, id)
		} else {
			unrecordedTenants = append(unrecordedTenants, id)
		}
	}
	if len(awaitedRecords) > 0 {
		r.FlushRanges(ctx, awaitedRecords...)
	}
	return unrecordedTenants
}

// FlushRanges waits until readers find the ranges of every commit so far of tenants, or of all tenants if there
// is no such argument, or until ctx ends. It sends no request while the clocks agree.
func (r *Recorder) FlushRanges(ctx context.Context, tenants ...chain.TenantID) {
	r.checkClockStep(ctx)
	isSelected := map[chain.TenantID]bool{}
	for _, id := range tenants {
		isSelected[id] = true
	}
	records := slices.DeleteFunc(r.startWrites(ctx), func(record unstoredRecord) bool {
		return len(tenants) > 0 && !isSelected[record.times.id]
	})
	for {
		records = r.storeInFallbacks(ctx, r.waitForWrites(ctx, records))
		if len(records) == 0 || !contextutil.Sleep(ctx, outageRetryDelay) {
			return
		}
		r.startWrites(ctx)
	}
}

// waitForWrites returns those of records that are not stored at the end of their write or of their grace period.
func (r *Recorder) waitForWrites(ctx context.Context, records []unstoredRecord) []unstoredRecord {
	for _, record := range records {
		graceCtx, cancel := context.WithDeadline(ctx, record.graceEnd)
		contextutil.WaitForEvent(graceCtx, record.writeDone)
		cancel()
	}
	return r.omitStored(records)
}

func (r *Recorder) omitStored(records []unstoredRecord) []unstoredRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(records, func(record unstoredRecord) bool {
		return record.times.storedScanCount >= record.scanCount || AreCovered(record.times.inFallback, record.ranges)
	})
}

// storeInFallbacks bypasses registers that cannot be written, and returns those of records that still lack ranges.
func (r *Recorder) storeInFallbacks(ctx context.Context, records []unstoredRecord) []unstoredRecord {
	if !r.FormatGate.Allows(formatgate.TimeCopyFormat) {
		return records // An earlier release reads no fallback.
	}
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for _, record := range records {
		group.Go(func() error {
			if err := addToFallback(ctx, r.store, record.times.id, record.ranges); err != nil {
				return err
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			record.times.inFallback = mergeRanges(record.times.inFallback, record.ranges)
			return nil
		})
	}
	_ = group.Wait() // The record of a failed write stays in the result.
	return r.omitStored(records)
}

// startWrites returns the records that lack ranges, and starts a write for each that has none in progress.
func (r *Recorder) startWrites(ctx context.Context) (records []unstoredRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.scanCount++
	nodeRanges := r.ListUncertainRanges()
	for _, times := range r.takeCandidates(nodeRanges) {
		times.isChanged = false
		ranges := times.listUnstored(nodeRanges)
		if len(ranges) == 0 {
			times.storedScanCount, times.unstoredSince = r.scanCount, time.Time{}
			continue
		}
		if r.markChanged(times.id, times.last); times.isUnreadable() {
			times.storedScanCount = r.scanCount
			continue
		}
		if times.unstoredSince.IsZero() {
			times.unstoredSince = time.Now()
		}
		record := unstoredRecord{times: times, ranges: ranges, scanCount: r.scanCount, graceEnd: times.unstoredSince.Add(writeGracePeriod)}
		if times.writeDone == nil {
			times.writeDone = make(chan struct{})
			go r.runWrite(ctx, record)
		}
		record.writeDone = times.writeDone
		records = append(records, record)
	}
	return records
}

// takeCandidates returns the tenants whose records may lack ranges. It requires the mutex.
func (r *Recorder) takeCandidates(nodeRanges []clock.UncertainRange) []*tenantTimes {
	if r.Node != "" && len(nodeRanges) > 0 {
		r.markChanged(GetNodeRecordID(r.Node), r.Now()).first = 0
	}
	candidates := r.changed
	r.changed = nil
	if !slices.Equal(nodeRanges, r.scannedRanges) || time.Since(r.scannedAt) > fullScanInterval {
		r.scannedRanges, r.scannedAt, candidates = nodeRanges, time.Now(), nil
		for id, times := range r.tenants {
			if candidates = append(candidates, times); time.Since(times.changedAt) > tenantLifetime {
				delete(r.tenants, id)
			}
		}
	}
	return candidates
}

// runWrite repeats the write of record until it succeeds, no reader can use the record, or ctx ends.
func (r *Recorder) runWrite(ctx context.Context, record unstoredRecord) {
	times := record.times
	err := r.attemptWrite(ctx, record)
	if err != nil && ctx.Err() == nil {
		slog.Error("recording uncertain commit times failed", "tenant_id", times.id.String(), "error", err)
	}
	for err != nil && !failsEveryReader(err) && contextutil.Sleep(ctx, outageRetryDelay) {
		err = r.attemptWrite(ctx, record)
	}
	if err == nil {
		err = r.waitForOwnerCopy(ctx, record)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		times.stored = mergeRanges(times.stored, record.ranges)
	} else if failsEveryReader(err) {
		times.unreadableAt = time.Now()
	}
	if err == nil || failsEveryReader(err) {
		times.storedScanCount, times.unstoredSince = max(times.storedScanCount, record.scanCount), time.Time{}
	}
	close(times.writeDone)
	times.writeDone = nil
}

// waitForOwnerCopy repeats OnStored until it succeeds, because the loss of a record without that copy is silent.
func (r *Recorder) waitForOwnerCopy(ctx context.Context, record unstoredRecord) error {
	for r.OnStored.Load() != nil {
		if err := r.copyLimit.Acquire(ctx, 1); err != nil {
			return err
		}
		err := (*r.OnStored.Load())(ctx, record.times.id, record.ranges)
		if r.copyLimit.Release(1); err == nil {
			break
		}
		if !contextutil.Sleep(ctx, outageRetryDelay) {
			return ctx.Err()
		}
	}
	return nil
}

func (r *Recorder) attemptWrite(ctx context.Context, record unstoredRecord) error {
	if err := r.writeLimit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.writeLimit.Release(1)
	err := AddRanges(ctx, r.store, record.times.id, record.ranges)
	if errors.Is(err, errWitnessOutdated) {
		return nil // Readers find the ranges in the register, and an audit rewrites the witness.
	}
	if errors.Is(err, objectstore.ErrUnreadable) && r.FormatGate.Allows(formatgate.TimeCopyFormat) {
		return addToFallback(ctx, r.store, record.times.id, record.ranges)
	}
	return err
}

// failsEveryReader reports whether err also refuses every timestamp of the tenant permanently, so that
// no range is needed. An unreadable object may become readable at any time.
func failsEveryReader(err error) bool {
	return failure.IsDamage(err) && !errors.Is(err, objectstore.ErrUnreadable) || errors.Is(err, chain.ErrUnsupportedVersion)
}

func isOutage(err error) bool {
	return failure.CodeOf(err) == failure.Unavailable && !errors.Is(err, objectstore.ErrUnreadable)
}
