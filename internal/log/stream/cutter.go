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

// cutter scans the durable log and decides when a pack is cut. One goroutine runs it.
type cutter struct {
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

func (c *cutter) run(ctx context.Context) error {
	for {
		if err := waitUntilDue(ctx, c.writer.cutterSignal, c.getDeadline); err != nil {
			return err
		}
		if err := c.cutPack(ctx); err != nil {
			return err
		}
	}
}

// watchLog wakes the cutter for the first durable entry after each scan.
func (c *cutter) watchLog(ctx context.Context) error {
	for {
		if err := c.log.WaitDurable(ctx, c.scannedOffset.Load()+1); err != nil {
			return err
		}
		c.writer.cutterSignal.Notify()
		select {
		case <-c.scanFinished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *cutter) hasEntries() bool {
	return c.log.DurableOffset() > c.scannedOffset.Load() || c.batcher.hasReadyItem()
}

// getDeadline returns when the next pack is due, or the zero time.
func (c *cutter) getDeadline() time.Time {
	input := c.writer.getCutterInput()
	switch {
	case c.sequence-input.mark >= maxInFlight:
		return time.Time{}
	case c.hasBacklog, input.packRequestCount > c.packRequestCount:
		return c.lastCutTime
	case input.flushCount > c.closure.flushCount:
		return c.lastCutTime.Add(c.interval / maxFlushesPerInterval)
	case c.hasEntries():
		return c.lastCutTime.Add(c.interval)
	case c.needsClosingPack && c.sequence == input.mark:
		return c.lastCutTime.Add(min(c.interval*closingIntervalCount, c.heartbeatInterval))
	}
	return c.getHeartbeatTime(input)
}

// getHeartbeatTime returns the zero time while a pack is unpublished, so a store outage queues no heartbeats.
func (c *cutter) getHeartbeatTime(input cutterInput) time.Time {
	if !input.needsHeartbeats || c.sequence != input.mark {
		return time.Time{}
	}
	retryInterval := min(clockRetryInterval, c.heartbeatInterval)
	switch {
	case !input.statesUncheckedLag:
		return c.lastPackTime.Add(c.heartbeatInterval)
	case c.heartbeatCount < maxClockRetryCount:
		return c.lastPackTime.Add(retryInterval)
	}
	// Heartbeats that are whole seconds apart could meet the same phase of the store's second for ever.
	return c.lastPackTime.Add(max(retryInterval, c.heartbeatInterval-retryInterval))
}

func (c *cutter) cutPack(ctx context.Context) error {
	input := c.writer.getCutterInput()
	servedFlushCount, isRequested := c.closure.flushCount, input.packRequestCount > c.packRequestCount
	c.packRequestCount = input.packRequestCount
	isIdle := !c.hasBacklog && input.flushCount == servedFlushCount && !c.hasEntries()
	startTime, startOffset := time.Now(), c.scannedOffset.Load()
	c.closeTime(ctx, input.flushCount)
	if err := c.scanLog(); err != nil {
		return err
	}
	directory := &pack.Pack{Progress: pack.Progress{ClosedTime: c.closure.closedTime, ScannedOffset: c.scannedOffset.Load()}}
	body := c.batcher.fillPack(directory)
	c.bulk.startUploads(ctx, c.batcher.active)
	next := &pendingPack{directory: directory, bodySize: len(body)}
	if err := c.addTimes(ctx, next); err != nil {
		return err
	}

	// A pack of an idle log does not count as a cut, so the next commit ships at once.
	hasProgress := len(directory.Events) > 0 || directory.ScannedOffset > startOffset
	if isIdle = isIdle && !hasProgress; !isIdle {
		c.lastCutTime, c.heartbeatCount = startTime, 0
	}
	isClosing := isIdle && c.needsClosingPack
	c.needsClosingPack = hasProgress || c.needsClosingPack && !isClosing
	switch heartbeatTime := c.getHeartbeatTime(input); {
	case len(directory.Events) > 0 || c.closure.flushCount > servedFlushCount || isRequested || len(next.addedRanges) > 0:
		c.submitPack(ctx, packRegular, next, body)
	case isClosing:
		c.submitPack(ctx, packClosing, next, body)
	case !heartbeatTime.IsZero() && !heartbeatTime.After(time.Now()):
		c.heartbeatCount++
		c.submitPack(ctx, packHeartbeat, next, body)
	}
	return nil
}

func (c *cutter) submitPack(ctx context.Context, kind packKind, next *pendingPack, body []byte) {
	c.sequence++
	if next.deadline != nil {
		c.check.last = next.deadline.verdict
	}
	c.lastPackTime = time.Now()
	directory := next.directory
	directory.Stream, directory.ID = c.writer.id, pack.ID{Epoch: c.writer.epoch, Sequence: c.sequence}
	directory.ConfirmedSequence, directory.CopyOffsets = c.writer.getCutterInput().mark, c.writer.selectPackOffsets(c.log.CopyOffsets())
	c.writer.addAnnouncements(directory)
	next.kind, next.encoded, next.flushCount, next.packRequestCount = kind, directory.Encode(body), c.closure.flushCount, c.packRequestCount
	c.publisher.submitPack(ctx, next)
}

// closeTime asks the log for a closed time. If its entries are not durable
// soon, the pack ships those that are and a later pack states the time.
func (c *cutter) closeTime(ctx context.Context, flushCount uint64) {
	closedTime, end := c.log.CloseTime()
	c.pendingClosures = c.pendingClosures[:min(1, len(c.pendingClosures))]
	c.pendingClosures = append(c.pendingClosures, timeClosure{closedTime: closedTime, end: end, flushCount: flushCount})
	if !c.hasBacklog {
		ctx, cancel := context.WithTimeout(ctx, durabilityTimeout)
		defer cancel()
		_ = c.log.WaitDurable(ctx, end) // watchLog reports a failed log.
	}
}

// scanLog adds durable entries to the batcher until there are no more or a pack is full.
func (c *cutter) scanLog() error {
	offset, durableOffset := c.scannedOffset.Load(), c.log.DurableOffset()
	byteLimit := c.batcher.inlineBytes + targetPackBytes
	for entry, err := range readRange(c.log.ReadEntries, offset, durableOffset) {
		if err != nil {
			return err
		}
		if record := &entry.Record; entry.Kind == nodelog.KindRecord && record.Final && !entry.IsCaptured && record.Time <= c.closure.closedTime {
			return newEntryError(&entry, fmt.Errorf("commit time %s does not exceed the closed time %s", record.Time, c.closure.closedTime))
		}
		if err := c.batcher.addEntry(&entry); err != nil {
			return err
		}
		if offset = entry.End; c.batcher.inlineBytes >= byteLimit {
			break
		}
	}
	c.hasBacklog = offset < durableOffset
	c.scannedOffset.Store(offset)
	c.scanFinished.Notify()
	for len(c.pendingClosures) > 0 && c.pendingClosures[0].end <= offset {
		next := c.pendingClosures[0]
		next.closedTime = max(next.closedTime, c.closure.closedTime)
		c.closure, c.pendingClosures = next, c.pendingClosures[1:]
	}
	return nil
}
