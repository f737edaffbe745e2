package agent

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/server/agent/spool"
	"bilberry.dev/bilberry/internal/sqlite/walreader"
)

const (
	scanChunkBytes = 1 << 20
	// maxScanBacklogBytes bounds how far a scan runs ahead of its upload, so that a copy never fills the spool.
	maxScanBacklogBytes = 32 << 20
	// auditChunkDelay limits a scheduled audit to about 50 MB/s.
	auditChunkDelay = 20 * time.Millisecond
	// After an audit, one that a closed descriptor requests waits for auditPauseFactor times its duration, and minAuditPause.
	auditPauseFactor = 20
	minAuditPause    = 10 * time.Second
)

var scanBuffers = sync.Pool{New: func() any { return new([scanChunkBytes]byte) }}

// scan compares every page of the file with the page hashes, in chunks between the commits that are captured meanwhile.
// It pins no snapshot: a page that changes under it belongs to a later commit, which corrects the result.
type scan struct {
	nextPage uint32
	// isComplete is set once every page is read. The scan ends after the next Refresh.
	isComplete bool
	// differences is nil in a resync, which stages the pages that differ. An audit only lists them.
	differences map[uint32]struct{}
	// result, if not nil, receives the outcome of an audit that runs at full speed.
	result       chan<- auditResult
	nextReadTime time.Time
	// start is the state at which an audit began.
	start     sourceapi.VerifiedState
	startTime time.Time
}

type auditResult struct {
	base sourceapi.Base
	err  error
}

func (s *scan) excludePages(pages []uint32) {
	for _, page := range pages {
		delete(s.differences, page)
	}
}

func (c *capture) isScanningForResync() bool { return c.scan != nil && c.scan.differences == nil }

func (c *capture) endScan(err error) {
	if c.scan != nil && c.scan.result != nil {
		c.scan.result <- auditResult{c.state.Base, err}
	}
	c.scan = nil
}

// errScanInterrupted ends an audit that may be repeated.
var errScanInterrupted = errors.New("a resync has interrupted the audit")

func (c *capture) startResync(cause string) {
	if c.state.Base != (sourceapi.Base{}) {
		c.agent.resyncCount.Add(1)
		c.logger.Warn("commits may have been missed; resyncing", "cause", cause)
	}
	if c.state.Cursor.PageCount != 0 {
		c.state.Watermark = max(c.state.Watermark, c.agent.clock.Convert(c.reader.GetWatermark()))
	}
	c.endScan(errScanInterrupted)
	c.scan, c.state.Cursor, c.isAuditRequested = &scan{nextPage: 1}, walreader.Cursor{}, false
	c.appendEntry(spool.Entry{Header: spool.Header{Kind: spool.StateOnly, Base: c.state.Base}})
	c.updateStatus(func() { c.isResyncing = true })
}

// startAudit replaces a running audit, but no resync. result needs a buffer.
func (c *capture) startAudit(result chan<- auditResult) {
	c.endScan(errScanInterrupted)
	c.beginAudit(result)
}

func (c *capture) beginAudit(result chan<- auditResult) {
	start := sourceapi.VerifiedState{Txid: c.convertBase(c.state.Base).Txid, Time: c.agent.clock.Convert(c.reader.GetWatermark())}
	c.scan, c.isAuditRequested = &scan{nextPage: 1, differences: map[uint32]struct{}{}, result: result, start: start, startTime: time.Now()}, false
}

func (c *capture) getAuditDelay() time.Duration {
	delay := time.Duration(c.state.ScanTime.Add(c.agent.options.AuditInterval) - c.agent.clock.Convert(time.Now()))
	if c.isAuditRequested = c.reader.TakeAuditRequest() || c.isAuditRequested; c.isAuditRequested {
		return min(delay, max(time.Until(c.nextRequestedAuditTime), 0))
	}
	return delay
}

// advanceScan reads one chunk. The reader has just been refreshed, and is caught up.
func (c *capture) advanceScan() (delay time.Duration, _ error) {
	if c.scan == nil {
		if c.getAuditDelay() > 0 {
			return untilWoken, nil
		}
		c.beginAudit(nil)
	}
	switch isResync := c.isScanningForResync(); {
	case c.scan.isComplete && !c.reader.IsAtPresent():
		return 0, nil // A commit that is still unknown may have written pages under the scan.
	case c.scan.isComplete && isResync:
		return untilWoken, c.finishResync()
	case c.scan.isComplete:
		return 0, c.finishAudit()
	case isResync && (c.spool.IsFull() || c.countUndeliveredBytes() > maxScanBacklogBytes):
		return spoolRetryDelay, nil
	case time.Now().Before(c.scan.nextReadTime):
		return time.Until(c.scan.nextReadTime), nil
	case !isResync && c.scan.result == nil:
		c.scan.nextReadTime = time.Now().Add(auditChunkDelay)
	}
	return 0, c.scanChunk()
}

func (c *capture) scanChunk() error {
	pageSize, pageCount, first := c.reader.PageSize(), c.reader.GetCursor().PageCount, c.scan.nextPage
	buffer := scanBuffers.Get().(*[scanChunkBytes]byte)
	defer scanBuffers.Put(buffer)
	chunkCount := min(max(int(pageCount)-int(first)+1, 0), scanChunkBytes/pageSize)
	if err := c.encoder.reserve(pageSize, pageCount); err != nil {
		return err
	}
	if chunkCount > 0 {
		if err := c.reader.ReadPages(first, buffer[:chunkCount*pageSize]); err != nil {
			return err
		}
	}
	for index := range chunkCount {
		if page, image := first+uint32(index), buffer[index*pageSize:][:pageSize]; c.scan.differences == nil {
			c.encoder.addImage(page, image)
		} else if chain.HashPage(page, image) != c.hashes.get(page) {
			c.scan.differences[page] = struct{}{}
		}
	}
	c.scan.nextPage += uint32(chunkCount)
	c.scan.isComplete = c.scan.nextPage > pageCount
	if !c.isScanningForResync() {
		return nil
	}
	c.agent.reportProgress(int64(min(c.scan.nextPage-1, pageCount))*int64(pageSize), int64(pageCount)*int64(pageSize))
	c.stagePatches()
	return c.flushSpool()
}

func (c *capture) stagePatches() (isLarge bool) {
	entry := spool.Entry{
		Header: spool.Header{Kind: spool.ScannedPages, Base: c.state.Base, FollowsStaged: c.state.IsStaging},
		Pages:  c.encoder.takePatches(),
	}
	if len(entry.Pages) == 0 {
		return false
	}
	c.state.IsStaging = true
	return c.appendEntry(entry)
}

// stageCommit adds a commit to the resync. The scan reads the pages that it has not reached.
func (c *capture) stageCommit(transaction *walreader.Transaction) (err error) {
	err = c.encoder.reserve(c.reader.PageSize(), transaction.Cursor.PageCount)
	for _, page := range transaction.Pages {
		if err != nil || !c.scan.isComplete && page >= c.scan.nextPage {
			break
		}
		if err = c.reader.ReadNewPage(transaction, page, c.encoder.image); err == nil {
			c.encoder.addImage(page, c.encoder.image)
		}
		if err == nil && c.encoder.isFull() && c.stagePatches() {
			err = c.flushSpool()
		}
	}
	if isLarge := c.stagePatches(); err == nil {
		if c.reader.Advance(transaction); isLarge {
			return c.flushSpool()
		}
	}
	return err
}

func (c *capture) finishResync() error {
	cursor, now := c.reader.GetCursor(), c.agent.clock.Convert(c.reader.GetHeadTime())
	c.hashes.truncate(cursor.PageCount)
	entry := spool.Entry{Header: spool.Header{
		Kind: spool.Resync, Base: c.state.Base, FollowsStaged: c.state.IsStaging, NotBefore: min(c.state.Watermark, now), NotAfter: now,
	}}
	txid, isCopy := c.state.Base.Txid, c.state.Base == sourceapi.Base{}
	if !isCopy && c.hashes.sum != c.state.Base.Checksum {
		txid++
	} else if !isCopy && cursor.IsFenced {
		// A file is fenced only at a delivered state. One that differs has another tenant, or one that was recovered.
		if err := c.adoptFence(); err != nil {
			return err
		}
	}
	if err := c.storeVerifiedState(sourceapi.VerifiedState{Txid: txid + c.getBinding().TxidOffset, Time: now}); err != nil {
		return err
	}
	c.state.Base.Txid = txid
	c.state.Base.Checksum, c.state.IsStaging, c.state.Cursor, c.state.Watermark, c.state.ScanTime = c.hashes.sum, false, cursor, now, now
	c.appendEntry(entry)
	c.endScan(nil)
	c.reader.EndResync()
	c.updateStatus(func() { c.isResyncing = false })
	return c.flushSpool()
}

func (c *capture) finishAudit() error {
	maps.DeleteFunc(c.scan.differences, func(page uint32, _ struct{}) bool { return page > c.hashes.count })
	if count := len(c.scan.differences); count > 0 {
		err := fmt.Errorf("an audit found %d pages that were changed without a commit", count)
		if err := c.resyncAfterBypassedChange(err); err != nil {
			return err
		}
		c.endScan(err)
		return nil
	}
	if err := c.storeVerifiedState(c.scan.start); err != nil {
		return err
	}
	c.nextRequestedAuditTime = time.Now().Add(max(auditPauseFactor*time.Since(c.scan.startTime), minAuditPause))
	c.state.ScanTime = c.agent.clock.Convert(time.Now())
	c.appendEntry(spool.Entry{Header: spool.Header{Kind: spool.StateOnly, Base: c.state.Base}})
	c.endScan(nil)
	return c.flushSpool()
}

func (c *capture) storeVerifiedState(verified sourceapi.VerifiedState) error {
	return markSpoolFull(c.updateBinding(func(next *binding) { next.Verified = verified }))
}

// resyncAfterBypassedChange starts a resync whose uncaptured period begins at the last verified state,
// because nothing shows when the file was changed.
func (c *capture) resyncAfterBypassedChange(cause error) error {
	if err := c.updateBinding(func(next *binding) {
		next.Unreported = bypassedChange{cmp.Or(next.Unreported.Verified, next.Verified), c.agent.clock.Convert(time.Now())}
	}); err != nil {
		return markSpoolFull(err)
	}
	c.reader.Rescan(cause.Error())
	return nil
}
