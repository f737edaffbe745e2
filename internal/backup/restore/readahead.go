package restore

import (
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/format/btree"
)

const (
	// maxTrackedScans is the number of concurrent cursors of each kind that are recognised.
	maxTrackedScans = 16
	// minScanLength is the number of steps in one direction after which reads count as a scan.
	minScanLength = 3
	// Finding one page in every layer costs about as much as finding all pages of an extent.
	extentBytes = minBulkBytes
	// maxScanGapBytes lets a table's pages be interleaved with those of its indexes.
	maxScanGapBytes    = 256 << 10
	maxReadaheadBytes  = 128 << 20
	minSiblingCount    = 16
	readaheadPerLength = 8
)

// readahead predicts the next reads from the previous ones. It does no I/O, and is safe for concurrent use.
type readahead struct {
	pageSize  int
	pageCount uint32
	// limitBytes is how far a scan in page order is read ahead.
	limitBytes int

	mutex sync.Mutex
	// Both lists start with the most recently used element.
	scans   []fileScan
	parents []siblingScan
}

// fileScan is a series of reads in ascending page order.
type fileScan struct {
	lastPage, prefetchedPage uint32
	length                   int
	// missedPage is the last page of the latest extent that was prefetched, but not in the cache.
	missedPage uint32
}

// siblingScan is a series of reads of an interior page's children, which may lie anywhere in the file.
type siblingScan struct {
	children []uint32
	// direction is the last change of lastIndex, and leadCount the prefetched children beyond it.
	lastIndex, direction, length, leadCount int
}

// predictReads records a read of the page with number, and returns what to prefetch.
func (r *readahead) predictReads(number uint32, page []byte) (extents, siblings []pageInterval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	extents, isScan := r.followFile(number)
	if !isScan {
		siblings = r.followSiblings(number)
	}
	children := slices.DeleteFunc(btree.ListChildren(number, page), func(child uint32) bool {
		return child == 0 || child > r.pageCount
	})
	if len(children) > 0 {
		r.parents = moveToFront(r.parents, -1, siblingScan{children: children})
	}
	return extents, siblings
}

// findExtent returns the aligned pages around number that a scan builds together.
func (r *readahead) findExtent(number uint32) pageInterval {
	start := (number - 1) &^ uint32(extentBytes/r.pageSize-1)
	return pageInterval{start + 1, start + min(uint32(extentBytes/r.pageSize), r.pageCount-start)}
}

// findScan returns the index of the scan that a read of the page with number continues, or -1.
func (r *readahead) findScan(number uint32) int {
	return slices.IndexFunc(r.scans, func(scan fileScan) bool {
		return number > scan.lastPage && int(number-scan.lastPage)*r.pageSize <= maxScanGapBytes
	})
}

// recordMiss precedes predictReads if the cache lacked the extent of number. A scan that
// had prefetched it competes with others for the cache, and starts again with half its window.
func (r *readahead) recordMiss(number uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := r.findScan(number); index >= 0 {
		if scan := &r.scans[index]; number <= scan.prefetchedPage && number > scan.missedPage {
			scan.length = max(min(scan.length, r.limitBytes/r.pageSize/readaheadPerLength)/2, minScanLength)
			scan.prefetchedPage, scan.missedPage = number, r.findExtent(number).last
		}
	}
}

func (r *readahead) followFile(number uint32) (extents []pageInterval, isScan bool) {
	index := r.findScan(number)
	scan := fileScan{lastPage: number}
	if index >= 0 {
		scan = r.scans[index]
		scan.lastPage, scan.prefetchedPage, scan.length = number, max(scan.prefetchedPage, number), scan.length+1
	}
	// The window grows with the pages that were really read, which bounds the waste of a wrong guess.
	window := uint32(min(maxScanGapBytes+readaheadPerLength*scan.length*r.pageSize, r.limitBytes) / r.pageSize)
	isScan = scan.length >= minScanLength
	for isScan && scan.prefetchedPage < r.pageCount && scan.prefetchedPage-number < window {
		extent := r.findExtent(scan.prefetchedPage + 1)
		extents, scan.prefetchedPage = append(extents, extent), extent.last
	}
	r.scans = moveToFront(r.scans, index, scan)
	return extents, isScan
}

func (r *readahead) followSiblings(number uint32) []pageInterval {
	for index, scan := range r.parents {
		if childIndex := slices.Index(scan.children, number); childIndex >= 0 {
			pages := scan.advanceTo(childIndex)
			r.parents = moveToFront(r.parents, index, scan)
			return listIntervals(pages)
		}
	}
	return nil
}

func (s *siblingScan) advanceTo(childIndex int) (pages []uint32) {
	direction := childIndex - s.lastIndex
	if direction != s.direction || direction*direction != 1 {
		s.length, s.leadCount = 0, 0
	}
	s.lastIndex, s.direction, s.length, s.leadCount = childIndex, direction, s.length+1, max(s.leadCount-1, 0)
	if window := max(minSiblingCount, readaheadPerLength*s.length); s.length >= minScanLength &&
		s.leadCount < window/2 {
		for ; s.leadCount < window; s.leadCount++ {
			if next := childIndex + direction*(s.leadCount+1); next >= 0 && next < len(s.children) {
				pages = append(pages, s.children[next])
			}
		}
	}
	return pages
}

// moveToFront puts element first, in place of the one at index. With a negative index it replaces the last if needed.
func moveToFront[T any](elements []T, index int, element T) []T {
	if index < 0 {
		elements = append(elements[:min(len(elements), maxTrackedScans-1)], element)
		index = len(elements) - 1
	}
	copy(elements[1:], elements[:index])
	elements[0] = element
	return elements
}
