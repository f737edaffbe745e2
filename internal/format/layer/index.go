package layer

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"unsafe"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/commitlog"
)

// ErrUnbalanced reports that patches do not add up to the change of the database checksum.
var ErrUnbalanced = errors.New("the hash changes of the patches differ from that of the database")

// Presence says how a layer changes a page.
type Presence int

const (
	// Patched is a page whose last version depends on the version before the layer.
	Patched Presence = iota
	// Replaced is a page with an image, so its last version depends on nothing before the layer.
	Replaced
)

// Index describes the blocks of a layer in their stored order: Blocks, then Table.
type Index struct {
	Blocks []BlockEntry
	Table  []TableEntry
}

// Check returns an error unless the blocks are in order, the table has no gap, and the tags of the runs add up to
// those of the table. The last shows that no run is missing, and so that the page sets are complete.
func (x *Index) Check() error {
	if len(x.Table) == 0 {
		return errors.New("the layer has no transaction")
	}
	tagDifference, previousPage := uint64(0), uint32(1)
	for _, entry := range x.Blocks {
		if entry.FirstPage < previousPage || entry.LastPage < entry.FirstPage {
			return fmt.Errorf("a block of pages %d to %d follows page %d",
				entry.FirstPage, entry.LastPage, previousPage)
		}
		tagDifference, previousPage = tagDifference+entry.Tag, entry.LastPage
	}
	for index, entry := range x.Table {
		if entry.Last.Txid < entry.FirstTxid || (index > 0 && !entry.Continues(x.Table[index-1].Last)) {
			return fmt.Errorf("txids %d to %d do not continue the transaction table", entry.FirstTxid, entry.Last.Txid)
		}
		tagDifference -= entry.Tag
	}
	if tagDifference != 0 {
		return fmt.Errorf("txids %d to %d: %w", x.Table[0].FirstTxid, x.GetLast().Txid, ErrUnbalanced)
	}
	return nil
}

// Equal reports whether x and other have the same entries.
func (x *Index) Equal(other *Index) bool {
	isEqual := func(a, b BlockEntry) bool { return a.Equal(b) }
	return slices.EqualFunc(x.Blocks, other.Blocks, isEqual) && slices.Equal(x.Table, other.Table)
}

// GetLast returns the position of the last transaction.
func (x *Index) GetLast() chain.Position { return x.Table[len(x.Table)-1].Last }

// MergeBounds returns the Summary.Bounds of the layer.
func (x *Index) MergeBounds() commitlog.Bounds {
	var bounds commitlog.BoundsBuilder
	for _, entry := range x.Table {
		bounds.AddBounds(entry.Bounds)
	}
	return bounds.Encode(commitlog.ReferenceTableLimit)
}

// MemorySize returns the approximate size of x in bytes.
func (x *Index) MemorySize() int {
	size := 0
	for _, entry := range x.Table {
		size += int(unsafe.Sizeof(entry)) + len(entry.Bounds)
	}
	for _, entry := range x.Blocks {
		size += int(unsafe.Sizeof(entry)) + len(entry.pages)
	}
	return size
}

// findBlocks returns the range of the blocks whose pages can lie from firstPage to lastPage.
func (x *Index) findBlocks(firstPage, lastPage uint32) (start, end int) {
	start = sort.Search(len(x.Blocks), func(index int) bool { return x.Blocks[index].LastPage >= firstPage })
	end = sort.Search(len(x.Blocks), func(index int) bool { return x.Blocks[index].FirstPage > lastPage })
	return start, max(start, end)
}

// ListReplacedPages yields the Replaced pages from firstPage to lastPage in ascending order.
func (x *Index) ListReplacedPages(firstPage, lastPage uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		previousPage := uint32(0)
		for index, end := x.findBlocks(firstPage, lastPage); index < end; index++ {
			for page, presence := range x.Blocks[index].ListPages(firstPage, lastPage) {
				if presence != Replaced || page == previousPage {
					continue
				}
				if previousPage = page; !yield(page) {
					return
				}
			}
		}
	}
}

// SelectBlocks returns the ascending indexes of the blocks that Apply needs for firstPage to lastPage at through.
func (x *Index) SelectBlocks(firstPage, lastPage uint32, through chain.Txid) []int {
	return x.selectBlocks(firstPage, lastPage, through, func(index int, page uint32) bool {
		return x.Blocks[index].MinTxid > through || x.startsAfter(index, page, through)
	})
}

// SelectReplayBlocks is SelectBlocks with the blocks of each page's first patch after through, which Replay checks.
func (x *Index) SelectReplayBlocks(firstPage, lastPage uint32, through chain.Txid) []int {
	return x.selectBlocks(firstPage, lastPage, through, func(index int, page uint32) bool {
		return index > 0 && x.startsAfter(index-1, page, through)
	})
}

func (x *Index) startsAfter(index int, page uint32, txid chain.Txid) bool {
	return x.Blocks[index].FirstPage == page && x.Blocks[index].StartTxid > txid
}

// selectBlocks returns the blocks with a page whose patches there are neither too late nor followed by an image.
func (x *Index) selectBlocks(
	firstPage, lastPage uint32, through chain.Txid, isTooLate func(index int, page uint32) bool,
) (selected []int) {
	start, end := x.findBlocks(firstPage, lastPage)
	replacedPage := uint32(0)
	for index := end - 1; index >= start; index-- {
		entry := &x.Blocks[index]
		for page := range entry.ListPages(firstPage, lastPage) {
			if page != replacedPage && !isTooLate(index, page) {
				selected = append(selected, index)
				break
			}
		}
		if entry.ImageTxid != 0 && entry.ImageTxid <= through {
			replacedPage = entry.FirstPage
		}
	}
	slices.Reverse(selected)
	return selected
}

// FindReplacementTxid returns the txid from which SelectBlocks no longer selects the block at index, or 0.
func (x *Index) FindReplacementTxid(index int) chain.Txid {
	return x.FindPageReplacementTxid(index, x.Blocks[index].FirstPage)
}

// FindPageReplacementTxid is FindReplacementTxid for one page of the block.
func (x *Index) FindPageReplacementTxid(index int, page uint32) chain.Txid {
	for _, later := range x.Blocks[index+1:] {
		if later.FirstPage != page {
			break
		}
		if later.ImageTxid != 0 {
			return later.ImageTxid
		}
	}
	return 0
}
