package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/agent/spool"
	"bilberry.dev/bilberry/internal/sqlite/walreader"
)

const (
	// idleDelay is the time without a change after which the cursor is stored and the buffers are freed.
	idleDelay = 5 * walreader.StampGranularity
	// A file that SQLite is changing is read again after a delay that doubles between these bounds.
	minBusyDelay = 100 * time.Microsecond
	maxBusyDelay = 100 * time.Millisecond
	// spoolRetryDelay is the time between two tests of a spool that is full.
	spoolRetryDelay = 20 * time.Millisecond
	// lockedCheckpointTimeout bounds the wait for the application's checkpoint under the write lock.
	lockedCheckpointTimeout = time.Second
	// untilWoken is the delay of a capture that has nothing to do.
	untilWoken time.Duration = -1
)

// errSpoolFull means that the spool cannot take another entry now.
var errSpoolFull = errors.New("the spool is full")

// capture moves the commits of one open file into its spool. Only the goroutine of run uses it.
type capture struct {
	*follower
	reader  *walreader.Reader
	polled  *polledFile
	encoder pageEncoder
	// state is that of the last spool entry.
	state spool.State
	// scan is nil unless a resync or an audit is running.
	scan *scan
	// isWritingFence is set while the only possible commit is the agent's own.
	isWritingFence bool
	// isAuditRequested moves the next audit to nextRequestedAuditTime.
	isAuditRequested       bool
	nextRequestedAuditTime time.Time
	busyDelay              time.Duration
	// missedRestartWALBytes is the size of the WAL with missedRestartSalt when the agent first kept it from restarting, or 0.
	missedRestartWALBytes int64
	missedRestartSalt     uint64
}

// runCapture opens the file and follows it until ctx ends or the file has to be opened again.
func (f *follower) runCapture(ctx context.Context) (err error) {
	c := &capture{follower: f, encoder: pageEncoder{hashes: &f.hashes}}
	c.state, _ = f.spool.GetState()
	now := time.Now()
	watermark := now.Add(time.Duration(c.state.Watermark - f.agent.clock.Convert(now)))
	if c.reader, err = f.openReader(c.state.Cursor, watermark); err != nil {
		return err
	}
	c.reader.SetPageCheck(c.isPageExpected)
	c.polled = &polledFile{reader: c.reader, wake: f.captureWake}
	f.updateStatus(func() { f.reader = c.reader })
	defer func() {
		f.updateStatus(func() { f.reader, f.walBytes, f.blocksWrites, f.isResyncing = nil, 0, false, false })
		f.agent.poller.remove(c.polled)
		c.endScan(fmt.Errorf("the file was closed: %w", cmp.Or(err, ctx.Err())))
		c.releaseWAL()
		err = errors.Join(err, c.storeCursor(true), c.reader.Close())
	}()
	return c.run(ctx)
}

func (c *capture) run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for isQuiet := false; ; {
		c.agent.poller.add(c.polled)
		delay, err := c.runStep()
		isIdle := delay == untilWoken
		if err == nil && isIdle {
			delay, err = c.enterIdle(isQuiet)
		}
		if err != nil {
			return err
		}
		timer.Reset(delay)
		isQuiet = false
		select {
		case <-ctx.Done():
			return ignoreRetryable(c.readCommits()) // A stop loses no commit that precedes it.
		case request := <-c.captureRequests:
			c.agent.poller.add(c.polled)
			request(c)
		case <-c.captureWake:
		case <-timer.C:
			isQuiet = isIdle
		}
	}
}

// enterIdle returns the delay before the next step. Once the file has been quiet for idleDelay, it costs nothing until an event.
func (c *capture) enterIdle(isQuiet bool) (time.Duration, error) {
	if !isQuiet {
		return idleDelay, nil
	}
	if err := ignoreRetryable(c.storeCursor(false)); err != nil {
		return 0, err
	}
	if isSuspended, err := c.reader.SuspendPolling(); !isSuspended {
		return idleDelay, err
	}
	c.agent.poller.remove(c.polled)
	c.encoder = pageEncoder{hashes: &c.hashes}
	c.reader.ReleaseBuffers()
	c.spool.ReleaseBuffer()
	return max(c.getAuditDelay(), 0), nil
}

// releaseWAL leaves the WAL to the application's next last close if it fails.
func (c *capture) releaseWAL() {
	if err := c.reader.ReleaseWAL(); err != nil {
		c.logger.Warn("cannot checkpoint the WAL that a cutover has retained", "cause", err)
	}
}

func (c *capture) isPageExpected(page uint32, image []byte) bool {
	isUnscanned := c.isScanningForResync() && !c.scan.isComplete && page >= c.scan.nextPage
	return isUnscanned || chain.HashPage(page, image) == c.hashes.get(page)
}

func ignoreRetryable(err error) error {
	if errors.Is(err, walreader.ErrBusy) || errors.Is(err, errSpoolFull) {
		return nil
	}
	return err
}

// runStep does a bounded amount of work, and returns the delay before the next step.
func (c *capture) runStep() (delay time.Duration, err error) {
	delay, startTime := untilWoken, time.Now()
	if err = c.readCommits(); err == nil {
		delay, err = c.advanceScan()
	}
	if err == nil {
		delay, err = c.handleCheckpoint(delay)
	}
	switch {
	case errors.Is(err, errSpoolFull):
		// An attempt may have written most of a large transaction.
		return min(max(spoolRetryDelay, 10*time.Since(startTime)), maxCallRetryDelay), c.limitWAL(err)
	case errors.Is(err, walreader.ErrBusy):
		c.busyDelay = min(max(2*c.busyDelay, minBusyDelay), maxBusyDelay)
		return c.busyDelay, nil
	case err != nil:
		return 0, err
	}
	c.busyDelay = 0
	c.updateStatus(func() { c.walBytes, c.blocksWrites = c.reader.GetWALBytes(), false })
	c.setProblem(&c.captureProblem, nil)
	_, err = c.reader.SetWritesBlocked(false)
	return delay, err
}

// readCommits spools every commit that the wal-index has now.
func (c *capture) readCommits() error {
	var isCuttingOver bool
	if c.updateStatus(func() { isCuttingOver = c.isCuttingOver }); !isCuttingOver {
		c.releaseWAL()
	} else if err := c.reader.RetainWAL(); err != nil {
		return err
	}
	cause, err := c.reader.Refresh()
	if err != nil {
		return err
	} else if cause != "" {
		c.startResync(cause)
	}
	if err = c.flushSpool(); err != nil {
		return err
	}
	for err == nil && !c.reader.IsCaughtUp() {
		if c.spool.IsFull() {
			err = fmt.Errorf("%w at --max-spool-bytes %d, or its disk is short of space", errSpoolFull, c.agent.budget.LimitBytes)
		} else {
			err = c.readCommit()
		}
	}
	if flushErr := c.flushSpool(); flushErr != nil {
		return flushErr
	}
	return err
}

func (c *capture) readCommit() error {
	transaction, err := c.reader.ReadTransaction()
	if err != nil {
		return err
	}
	if c.isScanningForResync() {
		return c.stageCommit(transaction)
	}
	entry := spool.Entry{Header: spool.Header{Kind: spool.Part, Base: c.state.Base}}
	if err = c.encoder.encodeTransaction(c.reader, transaction, func(pages []chain.PagePatch) error {
		if err := c.flushSpool(); err != nil {
			return err
		}
		entry.Pages = pages
		c.spool.Append(entry)
		entry.FollowsStaged = true
		return nil
	}); errors.Is(err, errChangedWithoutCommit) {
		return errors.Join(c.spool.DiscardParts(), c.resyncAfterBypassedChange(err), walreader.ErrBusy)
	} else if err != nil {
		if entry.FollowsStaged && errors.Is(err, errSpoolFull) {
			err = fmt.Errorf("%w; a transaction of %d pages must fit on that disk, so enlarge it or pass --on-spool-full resync",
				err, len(transaction.Pages))
		}
		return errors.Join(err, c.spool.DiscardParts())
	}
	if c.scan != nil {
		c.scan.excludePages(transaction.Pages)
	}
	entry.Kind, entry.Pages = spool.Commit, c.encoder.takePatches()
	entry.NotBefore, entry.NotAfter = max(c.agent.clock.Convert(transaction.NotBefore), 0), c.agent.clock.Convert(transaction.NotAfter)
	isFence := c.isWritingFence || transaction.Cursor.IsFenced != c.state.Cursor.IsFenced
	switch isChanged := c.hashes.sum != c.state.Base.Checksum; {
	case transaction.IsMerged:
		c.logger.Warn("commits are uncaptured, because a descriptor that never opened the WAL overlapped their checkpoint")
		if entry.Kind = spool.Resync; isChanged {
			c.state.Base.Txid++
		}
	case isFence && !isChanged:
		entry.Kind = spool.StateOnly
	default:
		c.state.Base.Txid++
		c.agent.commitCount.Add(1)
	}
	c.state.Base.Checksum, c.state.Cursor, c.state.Watermark = c.hashes.sum, transaction.Cursor, entry.NotBefore
	isLarge := c.appendEntry(entry)
	c.reader.Advance(transaction)
	if isLarge {
		return c.flushSpool()
	}
	return nil
}

// appendEntry completes entry with the present state, and reports whether the spool's buffer should be flushed.
func (c *capture) appendEntry(entry spool.Entry) (isLarge bool) {
	c.state.HashCount, c.state.HashSum = c.hashes.count, c.hashes.sum
	entry.State = c.state
	return c.spool.Append(entry) >= spool.EntryBytes
}

// flushSpool treats any failure of the disk like a full spool: the frames stay in the WAL.
func (c *capture) flushSpool() error {
	hasAdded, err := c.spool.Flush()
	// After an error the uploader may be able to release space.
	if hasAdded || err != nil {
		c.uploadWake.Notify()
	}
	return markSpoolFull(err)
}

// markSpoolFull wraps err, an error of the spool's disk or nil.
func markSpoolFull(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", errSpoolFull, err)
	}
	return nil
}

// storeCursor records what proves after a restart that the file has not changed.
func (c *capture) storeCursor(isClosing bool) error {
	if c.state.Cursor.PageCount == 0 {
		return c.flushSpool()
	}
	cursor, err := c.reader.ReadStampedCursor()
	if err != nil || cursor == c.state.Cursor && !isClosing {
		return err
	}
	c.state.Cursor, c.state.Watermark = cursor, max(c.state.Watermark, c.agent.clock.Convert(c.reader.GetWatermark()))
	c.appendEntry(spool.Entry{Header: spool.Header{Kind: spool.StateOnly, Base: c.state.Base}})
	return c.flushSpool()
}

// handleCheckpoint lets the WAL restart after the application has checkpointed it. It may shorten delay.
func (c *capture) handleCheckpoint(delay time.Duration) (time.Duration, error) {
	walBytes := c.reader.GetWALBytes()
	if salt := c.reader.GetCursor().Salt; salt != c.missedRestartSalt {
		c.missedRestartSalt, c.missedRestartWALBytes = salt, 0
	}
	if err := c.allowRestart(); err != nil || !c.reader.TakeMissedRestart() {
		return delay, err
	}
	// The write lock fails a deferred transaction at once, so only growth that the agent has caused justifies it.
	if c.missedRestartWALBytes = cmp.Or(c.missedRestartWALBytes, walBytes); walBytes-c.missedRestartWALBytes < c.agent.options.WriteLockWALBytes {
		c.reader.WaitForCheckpoint()
		return 0, nil
	}
	if isLocked, err := c.reader.SetWritesBlocked(true); !isLocked {
		return 0, err
	}
	c.agent.writeLockCount.Add(1)
	err := c.readCommits()
	if err == nil {
		c.reader.WaitForCheckpoint()
		err = c.allowRestart()
	}
	for start := time.Now(); errors.Is(err, walreader.ErrBusy) && time.Since(start) < lockedCheckpointTimeout && c.reader.IsBlockingRestart(); {
		err = c.allowRestart()
	}
	_, unlockErr := c.reader.SetWritesBlocked(false)
	return 0, errors.Join(err, unlockErr)
}

func (c *capture) allowRestart() error {
	if !c.reader.IsBlockingRestart() {
		return nil
	}
	// A resync starts again after a crash, so its pages need not be durable.
	if !c.isScanningForResync() {
		if err := c.spool.Sync(); err != nil {
			return markSpoolFull(err)
		}
	}
	return c.reader.AllowRestart()
}

// limitWAL applies Options.OnSpoolFull to a WAL that cannot be spooled because of cause.
func (c *capture) limitWAL(cause error) error {
	walBytes, options := c.reader.GetWALBytes(), c.agent.options
	c.updateStatus(func() { c.walBytes = walBytes })
	limitBytes, limitName := options.MaxWALBytes, fmt.Sprintf("--max-wal-bytes %d", options.MaxWALBytes)
	if freeBytes, err := options.FS.ReadFreeBytes(c.path); err == nil && freeBytes < limitBytes {
		limitBytes, limitName = freeBytes, "the free space of its disk"
	}
	switch {
	case walBytes < limitBytes:
		c.setProblem(&c.captureProblem, fmt.Errorf("%w, so commits wait in the WAL", cause))
		return nil
	case options.OnSpoolFull == Resync || c.isScanningForResync():
		return fmt.Errorf("%w, and the WAL has reached %s, so commits are not captured", cause, limitName)
	}
	c.setProblem(&c.captureProblem, fmt.Errorf("%w, and the WAL has reached %s, so writes are refused", cause, limitName))
	isBlocked, err := c.reader.SetWritesBlocked(true)
	if c.updateStatus(func() { c.blocksWrites = isBlocked }); !isBlocked {
		c.captureWake.Notify()
	}
	return err
}
