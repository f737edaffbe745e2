package stream

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

const (
	// targetPackBytes is the volume of uncompressed records at which a pack is cut early.
	targetPackBytes = 8 << 20
	// closingIntervalCount is the number of pack intervals without entries before the closing pack.
	// Until then nothing confirms the last pack. With 1, sparse commits would cost more PUTs than dense ones.
	closingIntervalCount = 2
	// maxFlushesPerInterval limits the packs that Flush adds.
	maxFlushesPerInterval = 4
	// durabilityTimeout bounds a pack's wait for the fsync that lets it close time.
	durabilityTimeout = 25 * time.Millisecond
)

// packKind is the reason for which a pack was cut.
type packKind int

const (
	// packRegular has events or serves a flush.
	packRegular packKind = iota
	// packClosing confirms the last regular pack.
	packClosing
	// packHeartbeat only closes time.
	packHeartbeat
)

// timeClosure is a result of Log.CloseTime. It holds once the log is scanned up to end.
type timeClosure struct {
	closedTime chain.Time
	end        uint64
	// flushCount is the number of flush requests that preceded it.
	flushCount uint64
}

// packBuilder scans the durable log and decides when a pack is cut. One goroutine runs it.
type packBuilder struct {
	writer    *Writer
	log       Log
	interval  time.Duration
	batcher   *batcher
	bulk      *bulkUploader
	publisher *publisher

	heartbeatInterval time.Duration

	sequence      uint64
	scannedOffset atomic.Uint64
	scanFinished  contextutil.Signal
	closure       timeClosure
	// pendingClosures wait for the scan: at most the oldest and the newest.
	pendingClosures []timeClosure
	// lastCutTime is that of the last scan for entries, and lastPackTime that of the last pack of any kind.
	lastCutTime, lastPackTime time.Time
	// heartbeatCount counts the heartbeats since lastCutTime.
	heartbeatCount int
	// hasBacklog is set if the last scan ended because its pack was full.
	hasBacklog       bool
	needsClosingPack bool
	// packRequestCount is the number of calls of PublishPack that preceded the last cut.
	packRequestCount uint64
	check            clockCheck
}

func (b *packBuilder) run(ctx context.Context) error {
	for {
		if err := waitUntilDue(ctx, b.writer.builderSignal, b.getDeadline); err != nil {
			return err
		}
		if err := b.cutPack(ctx); err != nil {
			return err
		}
	}
}

// watchLog wakes the pack builder for the first durable entry after each scan.
func (b *packBuilder) watchLog(ctx context.Context) error {
	for {
		if err := b.log.WaitDurable(ctx, b.scannedOffset.Load()+1); err != nil {
			return err
		}
		b.writer.builderSignal.Notify()
		select {
		case <-b.scanFinished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (b *packBuilder) hasEntries() bool {
	return b.log.DurableOffset() > b.scannedOffset.Load() || b.batcher.hasReadyItem()
}

// getDeadline returns when the next pack is due, or the zero time.
func (b *packBuilder) getDeadline() time.Time {
	input := b.writer.getBuilderInput()
	switch {
	case b.sequence-input.mark >= maxInFlight:
		return time.Time{}
	case b.hasBacklog, input.packRequestCount > b.packRequestCount:
		return b.lastCutTime
	case input.flushCount > b.closure.flushCount:
		return b.lastCutTime.Add(b.interval / maxFlushesPerInterval)
	case b.hasEntries():
		return b.lastCutTime.Add(b.interval)
	case b.needsClosingPack && b.sequence == input.mark:
		return b.lastCutTime.Add(min(b.interval*closingIntervalCount, b.heartbeatInterval))
	}
	return b.getHeartbeatTime(input)
}

// getHeartbeatTime returns the zero time while a pack is unpublished, so a store outage queues no heartbeats.
func (b *packBuilder) getHeartbeatTime(input builderInput) time.Time {
	if !input.needsHeartbeats || b.sequence != input.mark {
		return time.Time{}
	}
	retryInterval := min(clockRetryInterval, b.heartbeatInterval)
	switch {
	case !input.statesUncheckedLag:
		return b.lastPackTime.Add(b.heartbeatInterval)
	case b.heartbeatCount < maxClockRetryCount:
		return b.lastPackTime.Add(retryInterval)
	}
	// Heartbeats that are whole seconds apart could meet the same phase of the store's second for ever.
	return b.lastPackTime.Add(max(retryInterval, b.heartbeatInterval-retryInterval))
}

func (b *packBuilder) cutPack(ctx context.Context) error {
	input := b.writer.getBuilderInput()
	servedFlushCount, isRequested := b.closure.flushCount, input.packRequestCount > b.packRequestCount
	b.packRequestCount = input.packRequestCount
	isIdle := !b.hasBacklog && input.flushCount == servedFlushCount && !b.hasEntries()
	startTime, startOffset := time.Now(), b.scannedOffset.Load()
	b.closeTime(ctx, input.flushCount)
	if err := b.scanLog(); err != nil {
		return err
	}
	directory := &pack.Pack{Progress: pack.Progress{ClosedTime: b.closure.closedTime, ScannedOffset: b.scannedOffset.Load()}}
	body := b.batcher.fillPack(directory)
	b.bulk.startUploads(ctx, b.batcher.active)
	next := &pendingPack{directory: directory, bodySize: len(body)}
	if err := b.addTimes(ctx, next); err != nil {
		return err
	}

	// A pack of an idle log does not count as a cut, so the next commit ships at once.
	hasProgress := len(directory.Events) > 0 || directory.ScannedOffset > startOffset
	if isIdle = isIdle && !hasProgress; !isIdle {
		b.lastCutTime, b.heartbeatCount = startTime, 0
	}
	isClosing := isIdle && b.needsClosingPack
	b.needsClosingPack = hasProgress || b.needsClosingPack && !isClosing
	switch heartbeatTime := b.getHeartbeatTime(input); {
	case len(directory.Events) > 0 || b.closure.flushCount > servedFlushCount || isRequested || len(next.addedRanges) > 0:
		b.submitPack(ctx, packRegular, next, body)
	case isClosing:
		b.submitPack(ctx, packClosing, next, body)
	case !heartbeatTime.IsZero() && !heartbeatTime.After(time.Now()):
		b.heartbeatCount++
		b.submitPack(ctx, packHeartbeat, next, body)
	}
	return nil
}

func (b *packBuilder) submitPack(ctx context.Context, kind packKind, next *pendingPack, body []byte) {
	b.sequence++
	if next.deadline != nil {
		b.check.last = next.deadline.verdict
	}
	b.lastPackTime = time.Now()
	directory := next.directory
	directory.Stream, directory.ID = b.writer.id, pack.ID{Epoch: b.writer.epoch, Sequence: b.sequence}
	directory.ConfirmedSequence, directory.CopyOffsets = b.writer.getBuilderInput().mark, b.writer.selectPackOffsets(b.log.CopyOffsets())
	b.writer.addAnnouncements(directory)
	next.kind, next.encoded, next.flushCount, next.packRequestCount = kind, directory.Encode(body), b.closure.flushCount, b.packRequestCount
	b.publisher.submitPack(ctx, next)
}

// closeTime asks the log for a closed time. If its entries are not durable
// soon, the pack ships those that are and a later pack states the time.
func (b *packBuilder) closeTime(ctx context.Context, flushCount uint64) {
	closedTime, end := b.log.CloseTime()
	b.pendingClosures = b.pendingClosures[:min(1, len(b.pendingClosures))]
	b.pendingClosures = append(b.pendingClosures, timeClosure{closedTime: closedTime, end: end, flushCount: flushCount})
	if !b.hasBacklog {
		ctx, cancel := context.WithTimeout(ctx, durabilityTimeout)
		defer cancel()
		_ = b.log.WaitDurable(ctx, end) // watchLog reports a failed log.
	}
}

// scanLog adds durable entries to the batcher until there are no more or a pack is full.
func (b *packBuilder) scanLog() error {
	offset, durableOffset := b.scannedOffset.Load(), b.log.DurableOffset()
	byteLimit := b.batcher.inlineBytes + targetPackBytes
	for entry, err := range readRange(b.log.ReadEntries, offset, durableOffset) {
		if err != nil {
			return err
		}
		if record := &entry.Record; entry.Kind == nodelog.KindRecord && record.Final && !entry.IsCaptured && record.Time <= b.closure.closedTime {
			return newEntryError(&entry, fmt.Errorf("commit time %s does not exceed the closed time %s", record.Time, b.closure.closedTime))
		}
		if err := b.batcher.addEntry(&entry); err != nil {
			return err
		}
		if offset = entry.End; b.batcher.inlineBytes >= byteLimit {
			break
		}
	}
	b.hasBacklog = offset < durableOffset
	b.scannedOffset.Store(offset)
	b.scanFinished.Notify()
	for len(b.pendingClosures) > 0 && b.pendingClosures[0].end <= offset {
		next := b.pendingClosures[0]
		next.closedTime = max(next.closedTime, b.closure.closedTime)
		b.closure, b.pendingClosures = next, b.pendingClosures[1:]
	}
	return nil
}
