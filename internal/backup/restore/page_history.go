package restore

import (
	"iter"
	"sort"

	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// pageInterval is the pages from first to last.
type pageInterval struct{ first, last uint32 }

func newPageInterval(firstPage uint32, byteCount, pageSize int) pageInterval {
	return pageInterval{firstPage, firstPage + uint32(byteCount/pageSize) - 1}
}

func (i pageInterval) countPages() int { return int(i.last - i.first + 1) }

func (i pageInterval) contains(first, last uint32) bool { return i.first <= first && last <= i.last }

// pageHistory is a step whose patches can be read in page order: a layer, or else runs in memory.
type pageHistory struct {
	*step
	historyContent
}

type historyContent struct {
	layer     *segmentstore.Layer
	tail      *transposedSteps
	sizeBytes int64
}

func (c historyContent) getBaseChecksum() uint64 {
	if c.layer == nil {
		return c.tail.baseChecksum
	}
	return c.layer.Index.Table[0].BaseChecksum
}

// listReplacedPages yields the pages of interval whose version after h depends on nothing before h.
func (h pageHistory) listReplacedPages(interval pageInterval) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		switch {
		case h.layer == nil:
			for runs := range layer.SplitByPage(selectRuns(h.tail.runs, interval)) {
				if !layer.NeedsBase(runs, h.lastTxid) && !yield(runs[0].Page) {
					return
				}
			}
		case h.isWholeSegment():
			h.layer.Index.ListReplacedPages(interval.first, interval.last)(yield)
		}
	}
}

// selectRuns returns those of runs, which are in page order, that belong to interval.
func selectRuns(runs []layer.Run, interval pageInterval) []layer.Run {
	runs = runs[sort.Search(len(runs), func(index int) bool { return runs[index].Page >= interval.first }):]
	return runs[:sort.Search(len(runs), func(index int) bool { return runs[index].Page > interval.last })]
}
