package layer

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
)

const (
	// maxRunSize bounds the patches that a reader applies beyond its txid to check a tag.
	maxRunSize = 32 << 10
	// runOverhead and patchOverhead are the usual encoded sizes of their fields in bytes.
	runOverhead   = 10
	patchOverhead = 3
)

// ErrTagMismatch reports that a run did not produce the page versions that were committed.
var ErrTagMismatch = errors.New("the replayed page does not match its tag")

// Patch is one transaction's change to the page of a Run.
type Patch struct {
	Txid chain.Txid
	Data []byte
}

// Run is one or more consecutive patches of one page. Only the first can be an image, which is
// a patch that ignores the previous page.
type Run struct {
	Page uint32
	// Tag is the sum, over the patches, of the txid's weight times the change of the page's hash.
	Tag uint64
	// PreviousHash is the page's hash before an image. It is 0 for a new page, and without an image.
	PreviousHash uint64
	Patches      []Patch
}

// GetFirstTxid returns the txid of the first patch.
func (r Run) GetFirstTxid() chain.Txid { return r.Patches[0].Txid }

// GetLastTxid returns the txid of the last patch.
func (r Run) GetLastTxid() chain.Txid { return r.Patches[len(r.Patches)-1].Txid }

func (r Run) startsWithImage() bool { return patch.IgnoresPrevious(r.Patches[0].Data) }

func (r Run) precedes(next Run) bool {
	return r.Page < next.Page || (r.Page == next.Page && r.GetLastTxid() < next.GetFirstTxid())
}

func (r Run) estimateSize() int {
	size := runOverhead
	for _, change := range r.Patches {
		size += patchOverhead + len(change.Data)
	}
	return size
}

// computeWeight is the output function of SplitMix64, made odd so that no hash change is multiplied to zero.
func computeWeight(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return (value ^ value>>31) | 1
}

func computeTag(txid chain.Txid, hashChange uint64) uint64 {
	return computeWeight(uint64(txid)) * hashChange
}

// SplitByPage yields the runs of each page of runs, which are in page order.
func SplitByPage(runs []Run) iter.Seq[[]Run] {
	return func(yield func([]Run) bool) {
		for start, end := 0, 0; start < len(runs); start = end {
			for end < len(runs) && runs[end].Page == runs[start].Page {
				end++
			}
			if !yield(runs[start:end:end]) {
				return
			}
		}
	}
}

// findLastImage returns the index of the last run that starts with an image at or before through, or -1.
func findLastImage(runs []Run, through chain.Txid) int {
	for index, run := range slices.Backward(runs) {
		if run.GetFirstTxid() <= through && run.startsWithImage() {
			return index
		}
	}
	return -1
}

// NeedsBase reports whether the result of Apply or Replay depends on the page before runs.
func NeedsBase(runs []Run, through chain.Txid) bool { return findLastImage(runs, through) < 0 }

// Apply advances page to txid through. runs are that page's, in txid order. It checks no tag.
func Apply(page []byte, runs []Run, through chain.Txid) error {
	versions := newVersions(page)
	defer versions.release()
	for _, run := range runs[max(findLastImage(runs, through), 0):] {
		for _, change := range run.Patches {
			if change.Txid > through {
				break
			}
			if err := versions.applyPatch(run.Page, change); err != nil {
				return err
			}
		}
	}
	copy(page, versions.current)
	return nil
}

// Replay is Apply, and returns ErrTagMismatch unless the page before runs and each version
// after it are those that were committed. After an error page is undefined.
//
// It continues to the end of the first run that passes through, because a patch whose txid is
// too high shows only in the tag of its own run.
func Replay(page []byte, runs []Run, through chain.Txid) error {
	versions := newVersions(page)
	defer versions.release()
	hash, hasPassed := uint64(0), false
	for index, run := range runs[max(findLastImage(runs, through), 0):] {
		if run.startsWithImage() {
			hash = run.PreviousHash
		} else if index == 0 {
			hash = chain.HashPage(run.Page, page).Lo
		}
		tag := uint64(0)
		for _, change := range run.Patches {
			if change.Txid > through && !hasPassed {
				copy(page, versions.current)
				hasPassed = true
			}
			if err := versions.applyPatch(run.Page, change); err != nil {
				return err
			}
			nextHash := chain.HashPage(run.Page, versions.current).Lo
			tag, hash = tag+computeTag(change.Txid, nextHash-hash), nextHash
		}
		if tag != run.Tag {
			return fmt.Errorf("page %d, txids %d to %d: %w",
				run.Page, run.GetFirstTxid(), run.GetLastTxid(), ErrTagMismatch)
		}
		if hasPassed {
			return nil
		}
	}
	copy(page, versions.current)
	return nil
}
