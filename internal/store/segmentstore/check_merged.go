package segmentstore

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/patchlog"
)

// checkRangeSize is the size in bytes of the pages that CheckMerged holds at a time.
const checkRangeSize = 4 << 20

// CheckOptions configures CheckMerged.
type CheckOptions struct {
	PageSize int
	Throttle parallel.Throttle
	// TempDirectory, in FS, receives the spill file of a large section.
	TempDirectory string
	FS            vfs.FS
}

// CheckMerged returns failure.ObjectCorrupt unless the merged section of ref has the same effect as its history.
// It needs no page of the database: on a random probe image, a patch that copies from a wrong offset
// or writes a wrong literal gives other bytes than the history does.
func CheckMerged(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref, options CheckOptions,
) error {
	hasher := sectionHasher{
		store: store, options: options, pageCount: ref.Last.PageCount, probe: make([]byte, options.PageSize),
	}
	for index := range hasher.probe {
		hasher.probe[index] = byte(1 + rand.IntN(255)) // Never zero, so that a copy differs from a zero fill.
	}
	var sums []chain.Checksum
	for _, kind := range []block.Kind{block.History, block.Merged} {
		spans, err := ListSpans(ctx, store, tenant, ref, kind)
		if err != nil {
			return err
		}
		sum, err := hasher.hashSection(ctx, CoalesceSpans(spans))
		if err != nil {
			return err
		}
		if sums = append(sums, sum); sum != sums[0] {
			return failure.NewCorrupt(spans[0].Key, errors.New("the merged section differs from its history"))
		}
	}
	return nil
}

// sectionHasher sums the pages, up to pageCount, that a section's patches make of probe.
type sectionHasher struct {
	store     objectstore.Store
	options   CheckOptions
	pageCount uint32
	probe     []byte
}

func (h sectionHasher) hashSection(ctx context.Context, spans []Span) (sum chain.Checksum, err error) {
	rangePageCount := uint32(checkRangeSize / h.options.PageSize)
	patches := patchlog.New(rangePageCount, maxTransposeBytes, h.options.FS, h.options.TempDirectory)
	defer patches.Close()
	options := ReadOptions{Throttle: h.options.Throttle}
	for batch, err := range ReadSpans(ctx, h.store, parallel.FromSlice(spans), options) {
		for _, record := range batch.Records {
			for _, change := range record.Patches {
				if err == nil && 0 < change.Page && change.Page <= h.pageCount {
					err = patches.Add(patches.RangeOf(change.Page), change)
				}
			}
		}
		if err != nil {
			return sum, err
		}
	}
	for rangeIndex := 0; rangeIndex < patches.RangeCount() && err == nil; rangeIndex++ {
		err = parallel.RunThrottled(ctx, h.options.Throttle, checkRangeSize, func() error {
			rangeSum, err := h.hashRange(patches, rangeIndex)
			sum = sum.Add(rangeSum)
			return err
		})
	}
	return sum, err
}

func (h sectionHasher) hashRange(patches *patchlog.Log, rangeIndex int) (sum chain.Checksum, err error) {
	pages := map[uint32][]byte{}
	err = patches.VisitRange(rangeIndex, func(change chain.PagePatch) error {
		if pages[change.Page] == nil {
			pages[change.Page] = bytes.Clone(h.probe)
		}
		if page := pages[change.Page]; patch.Apply(page, page, change.Data) != nil {
			delete(pages, change.Page) // An invalid patch makes the sums differ.
		}
		return nil
	})
	for number, page := range pages {
		sum = sum.Add(chain.HashPage(number, page))
	}
	return sum, err
}
