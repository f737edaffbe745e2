package layer

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/commitlog"
)

// BlockEntry describes a run block in an Index. All of it can be derived from the block.
type BlockEntry struct {
	BlockFields
	// pages is the block's page set: a varint for each page, of its distance from the
	// previous one or from FirstPage, times 2, plus 1 if the block has an image of it.
	pages []byte
}

// BlockFields is a BlockEntry without its page set.
type BlockFields struct {
	// Size is the stored size and RawSize the uncompressed one, in bytes.
	Size, RawSize       uint32
	FirstPage, LastPage uint32
	MinTxid, MaxTxid    chain.Txid
	// StartTxid is that of the first patch of FirstPage, and ImageTxid that of its first image or 0.
	// They select among the blocks of a page that fills several.
	StartTxid, ImageTxid chain.Txid
	// Tag is the sum of the runs' tags.
	Tag uint64
}

// DescribeRuns returns the entry of encoded, which holds runs.
func DescribeRuns(encoded block.Block, runs []Run) BlockEntry {
	entry := BlockEntry{pages: make([]byte, 0, len(runs)), BlockFields: BlockFields{
		Size: uint32(encoded.Size), RawSize: uint32(encoded.RawSize), FirstPage: runs[0].Page, LastPage: runs[0].Page,
		MinTxid: runs[0].GetFirstTxid(), StartTxid: runs[0].GetFirstTxid(),
	}}
	for pageRuns := range SplitByPage(runs) {
		page := pageRuns[0].Page
		distanceAndFlag := uint64(page-entry.LastPage) << 1
		if imageIndex := slices.IndexFunc(pageRuns, Run.startsWithImage); imageIndex >= 0 {
			if distanceAndFlag |= 1; page == entry.FirstPage {
				entry.ImageTxid = pageRuns[imageIndex].GetFirstTxid()
			}
		}
		entry.pages, entry.LastPage = binary.AppendUvarint(entry.pages, distanceAndFlag), page
	}
	for _, run := range runs {
		entry.MinTxid, entry.MaxTxid = min(entry.MinTxid, run.GetFirstTxid()), max(entry.MaxTxid, run.GetLastTxid())
		entry.Tag += run.Tag
	}
	return entry
}

// Equal reports whether e and other have the same fields and page set.
func (e *BlockEntry) Equal(other BlockEntry) bool {
	return e.BlockFields == other.BlockFields && bytes.Equal(e.pages, other.pages)
}

// ListPages yields the block's pages from firstPage to lastPage in ascending order.
func (e *BlockEntry) ListPages(firstPage, lastPage uint32) iter.Seq2[uint32, Presence] {
	return func(yield func(uint32, Presence) bool) {
		for page, pages := e.FirstPage, chain.NewDecoder(e.pages); pages.Len() > 0; {
			distanceAndFlag := pages.ReadUvarint()
			page += uint32(distanceAndFlag >> 1)
			if page > lastPage || (page >= firstPage && !yield(page, Patched+Presence(distanceAndFlag&1))) {
				return
			}
		}
	}
}

// TableEntry describes a block of the transaction table in an Index. All of it can be derived from the block.
type TableEntry struct {
	// Size is the stored size in bytes.
	Size      uint32
	FirstTxid chain.Txid
	Last      chain.Position
	// BaseChecksum is the database checksum before FirstTxid.
	BaseChecksum uint64
	// Tag is what the patches of these transactions add to the tags of the layer's runs.
	Tag uint64
	// Bounds lets a search of the commit log skip the block.
	Bounds commitlog.Bounds
}

// DescribeTransactions returns the entry of encoded, which holds transactions.
func DescribeTransactions(encoded block.Block, transactions []Transaction) TableEntry {
	entry := TableEntry{
		Size: uint32(encoded.Size), FirstTxid: transactions[0].Txid, BaseChecksum: transactions[0].PreviousChecksum,
		Last: transactions[len(transactions)-1].Position,
	}
	var bounds commitlog.BoundsBuilder
	for _, transaction := range transactions {
		entry.Tag += computeTag(transaction.Txid, transaction.getHashChange())
		bounds.AddChanges(transaction.Summary.Changes)
	}
	entry.Bounds = bounds.Encode(commitlog.BlockTableLimit)
	return entry
}

// Continues reports whether the block's first transaction follows previous.
func (e TableEntry) Continues(previous chain.Position) bool {
	return e.FirstTxid == previous.Txid+1 && e.BaseChecksum == previous.Checksum.Lo
}
