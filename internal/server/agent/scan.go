package agent

import (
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
	c.scan, c.state.Cursor = &scan{nextPage: 1}, walreader.Cursor{}
	c.appendEntry(spool.Entry{Header: spool.Header{Kind: spool.StateOnly, Base: c.state.Base}})
	c.updateStatus(func() { c.isResyncing = true })
}

// startAudit replaces a running audit. result needs a buffer.
func (c *capture) startAudit(result chan<- auditResult) {
	if c.isScanningForResync() || c.state.Cursor.PageCount == 0 {
		result <- auditResult{err: errScanInterrupted}
		return
	}
	c.endScan(errScanInterrupted)
	c.scan = &scan{nextPage: 1, differences: map[uint32]struct{}{}, result: result}
}

func (c *capture) getAuditDelay() time.Duration {
	return time.Duration(c.state.ScanTime.Add(c.agent.options.AuditInterval) - c.agent.clock.Convert(time.Now()))
}

// advanceScan reads one chunk. The reader has just been refreshed, and is caught up.
func (c *capture) advanceScan() (delay time.Duration, _ error) {
	if c.scan == nil {
		if c.getAuditDelay() > 0 {
			return untilWoken, nil
		}
		c.scan = &scan{nextPage: 1, differences: map[uint32]struct{}{}}
	}
	switch isResync := c.isScanningForResync(); {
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
	if isCopy := c.state.Base == (sourceapi.Base{}); !isCopy && c.hashes.sum != c.state.Base.Checksum {
		c.state.Base.Txid++
	} else if !isCopy && cursor.IsFenced {
		// A file is fenced only at a delivered state. One that differs has another tenant, or one that was recovered.
		if err := c.adoptFence(); err != nil {
			return err
		}
	}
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
		c.reader.Rescan(err.Error())
		c.endScan(err)
		return nil
	}
	c.state.ScanTime = c.agent.clock.Convert(time.Now())
	c.appendEntry(spool.Entry{Header: spool.Header{Kind: spool.StateOnly, Base: c.state.Base}})
	c.endScan(nil)
	return c.flushSpool()
}
