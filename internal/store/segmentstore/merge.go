package segmentstore

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/patchlog"
)

const (
	mergeRangeSize   = 4 << 20
	mergeMemoryLimit = 64 << 20
	// maxMergeInputSize bounds the spill file, and maxMergedSize the compressed section held in memory.
	maxMergeInputSize = 1 << 30
	maxMergedSize     = 32 << 20
	// minMergeCost is the history replay cost below which a merged section would save under 1 ms.
	minMergeCost = 512 << 10
)

// merger builds a merged section. That section is derived data, so the merger
// omits it whenever it would exceed a resource limit.
type merger struct {
	options   UploadOptions
	patches   *patchlog.Log // nil if there will be no merged section
	inputSize int64
}

func newMerger(options UploadOptions) *merger {
	if options.Compose == nil {
		options.Compose = patch.Compose
	}
	result := &merger{options: options}
	if options.Merge {
		result.patches = patchlog.New(uint32(mergeRangeSize/options.PageSize), mergeMemoryLimit, options.FS, options.TempDirectory)
	}
	return result
}

func (m *merger) discardPatches() {
	if m.patches != nil {
		m.patches.Close()
		m.patches = nil
	}
}

func (m *merger) addPatches(patches []chain.PagePatch) {
	for _, pagePatch := range patches {
		if m.inputSize += int64(len(pagePatch.Data)); m.patches == nil || m.inputSize > maxMergeInputSize {
			m.discardPatches()
			return
		}
		if err := m.patches.Add(m.patches.RangeOf(pagePatch.Page), pagePatch); err != nil {
			slog.Warn("segment is stored without a merged section", "error", err)
			m.discardPatches()
		}
	}
}

// encodeSection returns the blocks of ref's merged section, or none unless it
// at least halves the cost of replaying ref.History.
func (m *merger) encodeSection(ctx context.Context, tenant chain.TenantID, ref segment.Ref) ([]encodedBlock, error) {
	if m.patches == nil || ref.FirstTxid == ref.Last.Txid || ref.History.ReplayCost() < minMergeCost {
		return nil, nil
	}
	var blocks []encodedBlock
	var section segment.Section
	for encoded, err := range encodeBlocks(ctx, tenant, block.Merged, m.composeRecords(ctx, ref.Last), m.options.Throttle) {
		if err != nil {
			return nil, err
		}
		encoded.addTo(&section)
		if section.Size > min(maxMergedSize, ref.History.Size/2) || section.ReplayCost() > ref.History.ReplayCost()/2 {
			return nil, nil
		}
		blocks = append(blocks, encoded)
	}
	return blocks, nil
}

// composeRecords yields the composed patches as the parts of one transaction at last.
func (m *merger) composeRecords(ctx context.Context, last chain.Position) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		record, recordSize := chain.Record{Position: last}, 0
		for rangeIndex := range m.patches.RangeCount() {
			var composed []chain.PagePatch
			err := parallel.RunThrottled(ctx, m.options.Throttle, 0, func() (err error) {
				composed, err = m.composeRange(rangeIndex, last.PageCount)
				return err
			})
			if err != nil {
				yield(chain.Record{}, err)
				return
			}
			for _, pagePatch := range composed {
				if recordSize >= chain.RecordPatchLimit {
					if !yield(record, nil) {
						return
					}
					record.Part, record.Patches, recordSize = record.Part+1, record.Patches[:0], 0
				}
				record.Patches, recordSize = append(record.Patches, pagePatch), recordSize+len(pagePatch.Data)
			}
		}
		record.Final = true
		yield(record, nil)
	}
}

// composeRange returns one verified patch for each patched page of a range, up to pageCount.
func (m *merger) composeRange(rangeIndex int, pageCount uint32) ([]chain.PagePatch, error) {
	pages := make([]composedPage, mergeRangeSize/m.options.PageSize)
	composer := newPageComposer(m.options)
	err := m.patches.VisitRange(rangeIndex, func(next chain.PagePatch) error {
		if next.Page > pageCount {
			return nil
		}
		return composer.addPatch(&pages[int(next.Page-1)%len(pages)], next)
	})
	if err != nil {
		return nil, err
	}
	var composed []chain.PagePatch
	for _, page := range pages {
		if page.expected == nil {
			continue
		}
		if err := composer.checkPage(page); err != nil {
			return nil, err
		}
		composed = append(composed, page.patch)
	}
	return composed, nil
}

type composedPage struct {
	patch chain.PagePatch
	// expected is the probe image after each patch of the history was applied to it in turn.
	expected []byte
}

// pageComposer composes patches and checks the result without the database's
// pages: on a random probe image, a patch that copies from a wrong offset or
// writes a wrong literal gives other bytes than the history does.
type pageComposer struct {
	options                           UploadOptions
	probe, scratchImage, scratchPatch []byte
}

func newPageComposer(options UploadOptions) *pageComposer {
	composer := &pageComposer{options: options, probe: make([]byte, options.PageSize), scratchImage: make([]byte, options.PageSize)}
	for index := range composer.probe {
		composer.probe[index] = byte(1 + rand.IntN(255)) // Never zero, so that a copy differs from a zero fill.
	}
	return composer
}

func (c *pageComposer) addPatch(page *composedPage, next chain.PagePatch) (err error) {
	if page.expected == nil {
		*page = composedPage{patch: chain.PagePatch{Page: next.Page, Data: bytes.Clone(next.Data)}, expected: bytes.Clone(c.probe)}
	} else {
		if c.scratchPatch, err = c.options.Compose(c.scratchPatch[:0], page.patch.Data, next.Data, c.options.PageSize); err != nil {
			return fmt.Errorf("compose patches of page %d: %w", next.Page, err)
		}
		page.patch.Data = append(page.patch.Data[:0], c.scratchPatch...)
	}
	if err := patch.Apply(c.scratchImage, page.expected, next.Data); err != nil {
		return fmt.Errorf("apply patch of page %d: %w", next.Page, err)
	}
	page.expected, c.scratchImage = c.scratchImage, page.expected
	return nil
}

func (c *pageComposer) checkPage(page composedPage) error {
	if err := patch.Apply(c.scratchImage, c.probe, page.patch.Data); err != nil || !bytes.Equal(c.scratchImage, page.expected) {
		return fmt.Errorf("%w: merged patch of page %d differs from its history", ErrNotEquivalent, page.patch.Page)
	}
	return nil
}
