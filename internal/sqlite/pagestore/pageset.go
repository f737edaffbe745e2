package pagestore

import (
	"iter"
	"math"
	"math/bits"
	"slices"
)

// runBytes is the most that one read or write of consecutive pages transfers.
const runBytes = 1 << 20

// pageRun is count consecutive pages, starting at first.
type pageRun struct {
	first uint32
	count int
}

// getEnd returns the page after r.
func (r pageRun) getEnd() uint32 { return r.first + uint32(r.count) }

// pageSet is a bitmap of page numbers: 2 MB for 60 GB of 4 KiB pages.
type pageSet []uint64

// newDenseSet returns the pages from 1 to pageCount.
func newDenseSet(pageCount uint32) pageSet {
	set := pageSet(slices.Repeat([]uint64{math.MaxUint64}, int(pageCount/64)+1))
	set.removeAbove(pageCount)
	set[0] &^= 1
	return set
}

func (s pageSet) hasPage(page uint32) bool {
	return int(page/64) < len(s) && s[page/64]&(1<<(page%64)) != 0
}

func (s *pageSet) growTo(wordCount int) {
	if wordCount > len(*s) {
		*s = append(*s, make(pageSet, wordCount-len(*s))...)
	}
}

func (s *pageSet) addPage(page uint32) {
	s.growTo(int(page/64) + 1)
	(*s)[page/64] |= 1 << (page % 64)
}

func (s pageSet) removePage(page uint32) { s[page/64] &^= 1 << (page % 64) }

func (s *pageSet) addSet(other pageSet) {
	s.growTo(len(other))
	for index, word := range other {
		(*s)[index] |= word
	}
}

func (s pageSet) removeSet(other pageSet) {
	for index := range min(len(s), len(other)) {
		s[index] &^= other[index]
	}
}

func (s *pageSet) removeAbove(lastPage uint32) {
	if index := int(lastPage / 64); index < len(*s) {
		*s = (*s)[:index+1]
		(*s)[index] &= 2<<(lastPage%64) - 1
	}
}

func (s pageSet) countPages() int {
	count := 0
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s pageSet) iteratePages(yield func(uint32) bool) {
	for index, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// iterateRuns yields the pages in ascending runs of at most runBytes.
func (s pageSet) iterateRuns(pageSize int) iter.Seq[pageRun] {
	return groupRuns(s.iteratePages, runBytes/pageSize)
}

// groupRuns joins ascending pages into runs of at most maxCount.
func groupRuns(pages iter.Seq[uint32], maxCount int) iter.Seq[pageRun] {
	return func(yield func(pageRun) bool) {
		var run pageRun
		for page := range pages {
			if run.count > 0 && page == run.getEnd() && run.count < maxCount {
				run.count++
				continue
			}
			if run.count > 0 && !yield(run) {
				return
			}
			run = pageRun{first: page, count: 1}
		}
		if run.count > 0 {
			yield(run)
		}
	}
}

// iterateRange yields the pages in (afterPage, lastPage] in runs of at most runBytes.
func iterateRange(afterPage, lastPage uint32, pageSize int) iter.Seq[pageRun] {
	return func(yield func(pageRun) bool) {
		for page := afterPage; page < lastPage; {
			count := min(lastPage-page, uint32(runBytes/pageSize))
			if !yield(pageRun{first: page + 1, count: int(count)}) {
				return
			}
			page += count
		}
	}
}
