package chain

import (
	"context"
	"iter"
)

// RecordPatchLimit is the patch volume in bytes after which a transaction
// continues in another Record. A Record exceeds it by at most one patch.
const RecordPatchLimit = 256 << 10

// PagePatch turns the previous image of one page into its next image.
type PagePatch struct {
	Page uint32 // 1-based page number
	Data []byte // encoded by package patch
	// HashDelta is Checksum.Lo of the page's new hash minus that of its previous one, which is 0 for a new page.
	HashDelta uint64
	// PreviousHash is Checksum.Lo of the previous hash if Data ignores the previous image, and otherwise 0.
	PreviousHash uint64
}

// Record is one part of a transaction. Most transactions have a single part.
//
// The parts of a transaction are numbered from 0, and all carry its Txid and
// PageCount. Only the Final part carries Time and Checksum. Page numbers
// ascend strictly across the parts and never exceed PageCount. Every page
// beyond the previous PageCount has a patch that ignores the previous image,
// so a page's image depends only on that page's patches.
type Record struct {
	Position
	Part    uint32
	Final   bool
	Patches []PagePatch
	// HasHashes is set on every part if TruncatedHash and the patches' hashes are valid. A transaction then
	// changes Checksum.Lo by the sum of its HashDelta values minus TruncatedHash.
	HasHashes bool
	// TruncatedHash, on the Final part, is the sum of Checksum.Lo of the pages that the transaction removed.
	TruncatedHash uint64
	// Summary, on the Final part, is zero unless the commit was described. It needs format 5.
	Summary Summary
}

// Summary describes a commit for the commit log. No restore depends on it.
type Summary struct {
	// Changes is encoded by package commitlog. It is empty only in the zero Summary.
	Changes string
	// PageCount is the number of pages that the commit has changed.
	PageCount uint32
}

// Records yields whole transactions in txid order and ends after the first
// error. A Record's memory is valid only until the next iteration.
type Records = iter.Seq2[Record, error]

// PageSource reads one immutable database state. It is safe for concurrent use.
type PageSource interface {
	Position() Position
	PageSize() int
	// ReadPages fills buffer, a whole number of pages, starting at the 1-based firstPage.
	ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error
}

// PageCache is a PageSource that may have read pages ahead.
type PageCache interface {
	// ReadCachedPage fills page, and reports whether it could without waiting.
	ReadCachedPage(number uint32, page []byte) bool
}
