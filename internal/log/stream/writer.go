package stream

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/pack"
)

// maxExpectedPackLatency keeps a pack that waited out an outage from lengthening the next timeouts by as much.
const maxExpectedPackLatency = 5 * time.Second

// Writer ships one epoch's log and knows what is published. It is safe for
// concurrent use. Methods that take a context make progress only during Run,
// and return ErrStopped, wrapping the error of Run, afterwards.
type Writer struct {
	// packHolders has a chain.TenantID key for each hold of HoldPacks.
	packHolders sync.Map
	// mayHaveSegments is unset while the collector knows of no segment under the stream's prefix.
	mayHaveSegments atomic.Bool
	// collectionLock is held while packs are deleted.
	collectionLock contextutil.Mutex

	storage
	epoch uint64

	builderSignal, indexSignal, collectorSignal, forwarderSignal contextutil.Signal

	mutex sync.Mutex
	// index is the published state: stored, the confirmed prefix of packs, and local changes.
	index pack.Index
	// pendingRanges has the published ranges that manifests may lack. From format 5, index has them too.
	pendingRanges pack.TenantRanges
	// announcements waits for the next pack.
	announcements pack.Announcements
	// confirmedSequence is the ConfirmedSequence of the pack at index.Mark.
	confirmedSequence uint64
	// packStarts covers the published packs that may have uncompacted pieces.
	packStarts []packStart
	// lastPieceSequences has the last pack of this epoch with a piece of each tenant, until that pack is collected.
	lastPieceSequences map[chain.TenantID]uint64
	// compactedSpans has the compactions of attached tenants, until the first of their packs is collected.
	compactedSpans []compactedSpan
	// stored is the last index that is known to be written. It is replaced, never modified.
	stored  storedIndex
	changes indexChanges
	// version counts the changes to index, and storedVersion those that stored includes.
	version, storedVersion uint64
	// replicasVersion is the version of the last SetReplicas.
	replicasVersion uint64
	// proposedReplicas is the argument of the last SetReplicas, and knownReplicas has the nodes of every replica set so far.
	proposedReplicas, knownReplicas []string
	flushCount, servedFlushCount    uint64
	// packRequestCount counts the calls of requestPack.
	packRequestCount, servedPackRequestCount uint64
	// isRecreated is set once the writer has begun to replace a lost index.
	isRecreated bool
	// beforeFence is Options.BeforeFence of Run.
	beforeFence func(context.Context)
	stats       Stats
	// segmentStepCount counts the steps of segment uploads.
	segmentStepCount uint64
	// packLatency is the time from the cut of the last published pack to its publication.
	packLatency         time.Duration
	lastPublicationTime time.Time
	stopErr             error
	// changed is notified when a waiter's condition may have changed.
	changed contextutil.Broadcast
}

func newWriter(objects storage, stored storedIndex) *Writer {
	return &Writer{
		storage: objects, epoch: stored.Epoch, index: stored.Clone(), stored: stored,
		builderSignal: contextutil.NewSignal(), indexSignal: contextutil.NewSignal(), collectorSignal: contextutil.NewSignal(),
		forwarderSignal: contextutil.NewSignal(), pendingRanges: stored.Times.GetTenants(),
		lastPieceSequences: map[chain.TenantID]uint64{},
	}
}

// Run ships log, maintains the index and collects packs until ctx ends, the
// epoch is fenced (ErrFenced), or the log fails or is invalid (ErrInvalidLog).
// Store errors never end it. It may be called once.
func (w *Writer) Run(ctx context.Context, log Log, options Options) error {
	options = options.applyDefaults()
	index := w.Index()
	w.mayHaveSegments.Store(index.Times != nil)
	group, ctx := errgroup.WithContext(ctx)
	packPublisher := &publisher{writer: w, options: options, group: group, pending: make(chan *pendingPack, maxInFlight)}
	builder := &packBuilder{
		writer: w, log: log, interval: options.PackInterval, heartbeatInterval: options.HeartbeatInterval, publisher: packPublisher,
		batcher: newBatcher(&index), bulk: newBulkUploader(w, log, group),
		scanFinished: contextutil.NewSignal(), closure: timeClosure{closedTime: index.ClosedTime},
		lastCutTime: time.Now().Add(-options.PackInterval), lastPackTime: time.Now(),
		check: clockCheck{last: newSettledVerdict(index.ClosedTime)},
	}
	packCollector := &collector{writer: w, clock: options.Clock, grace: max(options.GCGrace, minGrace), getCompactedTxid: options.CompactedTxid}
	packCollector.checkSegments = options.CheckSegments
	group.Go(func() error { return builder.run(ctx) })
	group.Go(func() error { return builder.watchLog(ctx) })
	group.Go(func() error { return packPublisher.run(ctx) })
	group.Go(func() error { return packCollector.run(ctx) })
	group.Go(func() error { return w.maintainIndex(ctx, log, options) })
	if options.TimeRecorder != nil {
		group.Go(func() error { return w.publishLateRanges(ctx, options) })
	}
	if options.ForwardRanges != nil {
		group.Go(func() error { return w.forwardRanges(ctx, options.ForwardRanges) })
	}
	err := group.Wait()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.stopErr = failure.Errorf(failure.Unavailable, "%w: %w", ErrStopped, err)
	w.changed.NotifyAll()
	return err
}

// waitUntil waits for condition, which it calls under the mutex.
func (w *Writer) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		w.mutex.Lock()
		satisfied, stopErr, changed := condition(), w.stopErr, w.changed.GetChannel()
		w.mutex.Unlock()
		if satisfied {
			return nil
		}
		if stopErr != nil {
			return stopErr
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// waitWithProgress is waitUntil, and records a step of ctx for each change of *counter, which the mutex guards.
func (w *Writer) waitWithProgress(ctx context.Context, counter *uint64, condition func() bool) error {
	progress.ExpectStepDuration(ctx, w.PackLatency())
	var lastCount uint64
	return w.waitUntil(ctx, func() bool {
		if *counter != lastCount {
			lastCount = *counter
			progress.RecordStep(ctx)
		}
		return condition()
	})
}

func (w *Writer) recordSegmentStep() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.segmentStepCount++
	w.changed.NotifyAll()
}

// PackLatency returns how long the store took to confirm the last published pack, up to maxExpectedPackLatency.
func (w *Writer) PackLatency() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return min(w.packLatency, maxExpectedPackLatency)
}

// builderInput is the part of a Writer's state on which the pack builder's schedule depends.
type builderInput struct {
	mark, flushCount, packRequestCount uint64
	needsHeartbeats                    bool
	// statesUncheckedLag is set while the last pack makes readers refuse timestamps until the store checks the clock.
	statesUncheckedLag bool
}

// needsHeartbeats reports whether a tenant's closed time follows the stream's, or
// the last commit of a detached one is unchecked. It requires the mutex.
func (w *Writer) needsHeartbeats() bool {
	for _, tenant := range w.index.Tenants {
		if tenant.Attached || w.index.Times.IsUnchecked(tenant.Head.Time) {
			return true
		}
	}
	return false
}

func (w *Writer) getBuilderInput() builderInput {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return builderInput{
		mark: w.index.Mark, flushCount: w.flushCount, packRequestCount: w.packRequestCount,
		needsHeartbeats: w.needsHeartbeats(), statesUncheckedLag: w.index.Times.StatesUncheckedLag(),
	}
}

// ID returns the identifier of the stream.
func (w *Writer) ID() chain.StreamID { return w.id }

// Epoch returns the epoch that the writer opened.
func (w *Writer) Epoch() uint64 { return w.epoch }

// Index returns a copy of the published state, which may be ahead of the stored index.
func (w *Writer) Index() pack.Index {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.index.Clone()
}

// Published returns the published position and closed time of the tenant's latest attachment.
func (w *Writer) Published(tenant chain.TenantID) (head chain.Position, closed chain.Time, ok bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entry, ok := w.index.Tenants[tenant]
	return entry.Head, w.index.GetClosedTime(tenant), ok
}

// Tail returns the published tail of the tenant's latest attachment.
func (w *Writer) Tail(tenant chain.TenantID) Tail {
	w.mutex.Lock()
	attachment, closedTime, loss := findAttachment(&w.index, tenant, w.index.Tenants[tenant].OwnershipEpoch)
	times, ranges := w.index.Times, w.pendingRanges[tenant]
	w.mutex.Unlock()
	tail := w.buildTail(attachment, closedTime, loss)
	tail.setTimes(times, ranges)
	return tail
}

// Loss returns the stream's latest loss, or nil.
func (w *Writer) Loss() *pack.Loss {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.index.FindLatestLoss()
}

// Uncompacted returns the stored size of the tenant's tail and the last commit
// time in its first piece, in constant time. Both are zero for an empty tail.
func (w *Writer) Uncompacted(tenant chain.TenantID) (byteCount int64, oldest chain.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	entry := w.index.Tenants[tenant]
	if len(entry.Pieces) == 0 {
		return 0, 0
	}
	return entry.PieceBytes, entry.Pieces[0].LastTime
}

// WaitPublished waits until the tenant's published position reaches txid. It causes no request.
func (w *Writer) WaitPublished(ctx context.Context, tenant chain.TenantID, txid chain.Txid) error {
	return w.waitUntil(ctx, func() bool {
		entry, ok := w.index.Tenants[tenant]
		return ok && entry.Head.Txid >= txid
	})
}

// Flush cuts a pack that closes time, and waits until the tenant's earlier log
// entries are published, except the parts of a transaction that has not
// committed. Concurrent calls share a pack, at most four per pack interval.
// Each upload that it waits for counts as a step of ctx.
func (w *Writer) Flush(ctx context.Context, tenant chain.TenantID) error {
	scannedOffset, err := w.flushPack(ctx)
	if err != nil {
		return err
	}
	return w.waitWithProgress(ctx, &w.segmentStepCount, func() bool {
		lag, ok := w.index.Lagging[tenant]
		return !ok || lag.Offset >= scannedOffset || lag.ClosedTime == pack.NoException
	})
}

// PublishPack waits for the publication of a pack that is cut after the call.
// Unlike Flush, it also returns while no replica makes the log's last entries durable.
func (w *Writer) PublishPack(ctx context.Context) error {
	requestCount := w.requestPack()
	return w.waitUntil(ctx, func() bool { return w.servedPackRequestCount >= requestCount })
}

func (w *Writer) requestPack() (requestCount uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.packRequestCount++
	w.builderSignal.Notify()
	return w.packRequestCount
}

// flushPack waits for the publication of a pack that has scanned the entries appended before the call.
func (w *Writer) flushPack(ctx context.Context) (scannedOffset uint64, err error) {
	w.mutex.Lock()
	w.flushCount++
	flushCount := w.flushCount
	w.mutex.Unlock()
	w.builderSignal.Notify()
	err = w.waitWithProgress(ctx, &w.index.Mark, func() bool {
		scannedOffset = w.index.ScannedOffset
		return w.servedFlushCount >= flushCount
	})
	return scannedOffset, err
}

// SetCompacted states that the tenant's stored manifest needs no pack through txid, except for the txids of skipped.
func (w *Writer) SetCompacted(tenant chain.TenantID, txid chain.Txid, skipped ...chain.Range) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.recordCompaction(tenant, txid); w.index.DropCompacted(tenant, txid, skipped...) {
		w.recordChange(false)
	}
}

// Stats returns the current counters.
func (w *Writer) Stats() Stats {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stats
}
