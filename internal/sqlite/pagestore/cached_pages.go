package pagestore

import (
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
)

// A scan finds its absent pages in the cache of the base. It takes them without waiting,
// and a goroutine keeps them in runs, because one write for each page would be most of its time.

// maxQueuedBytes bounds the pages that wait to be kept. Beyond it, a reader keeps its own pages.
const maxQueuedBytes = 4 << 20

type keepQueue struct {
	isFull atomic.Bool

	mutex  sync.Mutex
	runs   []pageRun
	buffer *block // its data has the pages of runs; nil unless the goroutine runs
	// pacer belongs to the goroutine.
	pacer writebackPacer
}

// ReadCachedPage fills buffer if page is absent and the base has it in memory. It never waits for I/O.
func (v *View) ReadCachedPage(page uint32, buffer []byte) bool {
	return !v.isClosed.Load() && v.state.store.readCachedPage(page, v.Position().PageCount, buffer)
}

// ReadCachedPage is View.ReadCachedPage for a page that t has not changed.
func (t *Transaction) ReadCachedPage(page uint32, buffer []byte) bool {
	return t.work != nil && t.work.overlay.pages[page] == nil && !t.work.overlay.spilledPages.hasPage(page) &&
		t.store.readCachedPage(page, t.retainedCount, buffer)
}

// readCachedPage needs no position, because every view reads the base's image of an absent page.
func (s *Store) readCachedPage(page, lastPage uint32, buffer []byte) bool {
	if page == 0 || page > lastPage || len(buffer) != s.pageSize || !s.IsAbsent(page) || s.getFatalError() != nil {
		return false
	}
	if s.keepQueue.isFull.Load() || !s.base.readCachedPage(page, buffer) {
		return false
	}
	return s.options.DiscardsFetchedPages || s.queueForKeeping(page, buffer)
}

// queueForKeeping copies buffer. It returns false if the Store has failed or is closed.
func (s *Store) queueForKeeping(page uint32, buffer []byte) bool {
	queue := &s.keepQueue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.buffer == nil {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		if s.fatalErr != nil {
			return false // Close may be waiting for its goroutines.
		}
		queue.buffer = takeEmptyBlock()
		s.background.Go(s.keepQueuedPages)
	}
	if last := len(queue.runs) - 1; last >= 0 && queue.runs[last].getEnd() == page &&
		s.findFetchRange(queue.runs[last].first) == s.findFetchRange(page) {
		queue.runs[last].count++
	} else {
		queue.runs = append(queue.runs, pageRun{first: page, count: 1})
	}
	queue.buffer.data = append(queue.buffer.data, buffer...)
	queue.isFull.Store(len(queue.buffer.data) >= maxQueuedBytes)
	return true
}

func takeEmptyBlock() *block {
	buffer := blockPool.Get().(*block)
	buffer.data = buffer.data[:0]
	return buffer
}

// takeRuns empties the queue. If it was empty, the caller must end.
func (q *keepQueue) takeRuns() (runs []pageRun, buffer *block) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	runs, buffer, q.runs, q.buffer = q.runs, q.buffer, nil, nil
	q.isFull.Store(false)
	if len(runs) > 0 {
		q.buffer = takeEmptyBlock()
	}
	return runs, buffer
}

func (s *Store) keepQueuedPages() {
	for hasRuns := true; hasRuns; {
		runs, buffer := s.keepQueue.takeRuns()
		data := buffer.data
		for _, run := range runs {
			buffer.hashes = resizeBuffer(buffer.hashes, run.count*chain.ChecksumSize)
			pages := block{pageRun: run, pageSize: s.pageSize, data: data[:run.count*s.pageSize], hashes: buffer.hashes}
			pages.computeHashes()
			_ = s.keepIfSpace(pages, resource.Normal, &s.keepQueue.pacer) // Reads go on when the disk is full.
			data = data[len(pages.data):]
		}
		blockPool.Put(buffer)
		hasRuns = len(runs) > 0
	}
}

func (b *remoteBase) readCachedPage(page uint32, buffer []byte) bool {
	if !b.sourceLock.TryAcquire(1) {
		return false
	}
	cache, ok := b.source.(chain.PageCache)
	b.sourceLock.Release(1)
	return ok && cache.ReadCachedPage(page, buffer)
}
