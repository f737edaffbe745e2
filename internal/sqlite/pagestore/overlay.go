package pagestore

import (
	"fmt"
	"slices"
)

// unpacedSpillBytes of a spill file stay in the kernel's cache: a smaller file
// is usually deleted before it would reach the disk.
const unpacedSpillBytes = 128 << 20

// overlay holds the pages that a transaction has written. A page in memory
// takes precedence over the same page in the spill file.
type overlay struct {
	pages        map[uint32]*version
	sortedPages  []uint32 // buffer of sortPages
	spill        *pageFile
	spilledPages pageSet
	spilledBytes int64
	// spilledCount is the number of pages that the spill file holds, including truncated ones.
	spilledCount int
}

// sortPages returns the numbers of the pages in memory, valid until the next call.
func (o *overlay) sortPages() []uint32 {
	o.sortedPages = o.sortedPages[:0]
	for page := range o.pages {
		o.sortedPages = append(o.sortedPages, page)
	}
	slices.Sort(o.sortedPages)
	return o.sortedPages
}

// spillPages moves the pages in memory to the spill file. An error leaves them in memory.
func (o *overlay) spillPages(location directory, pageSize int) error {
	if o.spill == nil {
		created, err := createTemporaryPageFile(location)
		if err != nil {
			return fmt.Errorf("create the transaction's spill file: %w", err)
		}
		o.spill = created
	}
	var numbers pageSet
	for page := range o.pages {
		numbers.addPage(page)
	}
	var pacer *writebackPacer
	if o.spilledBytes >= unpacedSpillBytes {
		pacer = new(writebackPacer)
	}
	err := o.spill.rewritePages(numbers, pacer, func(writeBlock func(block) error) error {
		return o.copyMemoryPages(numbers, pageSize, writeBlock)
	})
	if err != nil {
		return fmt.Errorf("write the transaction's spill file: %w", err)
	}
	o.spilledBytes += int64(len(o.pages) * pageSize)
	for page := range o.pages {
		if !o.spilledPages.hasPage(page) {
			o.spilledCount++
		}
	}
	o.spilledPages.addSet(numbers)
	o.dropMemoryAbove(0)
	return nil
}

func (o *overlay) copyMemoryPages(numbers pageSet, pageSize int, write func(block) error) error {
	buffer := blockPool.Get().(*block)
	defer blockPool.Put(buffer)
	for run := range numbers.iterateRuns(pageSize) {
		buffer.resetRun(run, pageSize)
		for index := range run.count {
			written := o.pages[buffer.getNumber(index)]
			copy(buffer.getPage(index), written.data)
			buffer.setHash(index, written.hash)
		}
		if err := write(*buffer); err != nil {
			return err
		}
	}
	return nil
}

func (o *overlay) dropMemoryAbove(lastPage uint32) {
	for page := range o.pages {
		if page > lastPage {
			o.dropMemoryPage(page)
		}
	}
}

func (o *overlay) dropMemoryPage(page uint32) {
	recycleVersion(o.pages[page])
	delete(o.pages, page)
}

// dropAllPages empties o and keeps its buffers.
func (o *overlay) dropAllPages() {
	o.dropMemoryAbove(0)
	o.spill.closeFiles()
	*o = overlay{pages: o.pages, sortedPages: o.sortedPages}
}
