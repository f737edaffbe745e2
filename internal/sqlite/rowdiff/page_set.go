package rowdiff

import "math/bits"

// pageSet is a set of page numbers that takes one bit for each page of the database.
type pageSet struct {
	words []uint64
	count int
}

func newPageSet(pageCount uint32) *pageSet { return &pageSet{words: make([]uint64, pageCount/64+1)} }

func (s *pageSet) contains(page uint32) bool {
	return int(page/64) < len(s.words) && s.words[page/64]&(1<<(page%64)) != 0
}

// add requires a page of the database.
func (s *pageSet) add(page uint32) {
	if !s.contains(page) {
		s.words[page/64] |= 1 << (page % 64)
		s.count++
	}
}

func (s *pageSet) remove(page uint32) {
	if s.contains(page) {
		s.words[page/64] &^= 1 << (page % 64)
		s.count--
	}
}

// visitPages yields the pages in ascending order.
func (s *pageSet) visitPages(visit func(uint32) bool) {
	for index, word := range s.words {
		for ; word != 0; word &= word - 1 {
			if !visit(uint32(index*64 + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// splitIntoBatches yields the ascending pages in slices of at most batchSize.
func (s *pageSet) splitIntoBatches(batchSize int) func(func([]uint32) bool) {
	return func(yield func([]uint32) bool) {
		var batch []uint32
		for page := range s.visitPages {
			if batch = append(batch, page); len(batch) == batchSize {
				if !yield(batch) {
					return
				}
				batch = nil
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
