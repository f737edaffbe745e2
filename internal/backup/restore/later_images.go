package restore

// A layer's index shows only which pages the whole layer replaces. This file finds the images in a part of a layer,
// so that a point which restores through a damaged block still does after a merge has put it inside a layer.

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/layer"
)

// bypassDamage reads batch without its damaged blocks. It returns their damage unless later images replace their pages.
func (r *rangeReplay) bypassDamage(ctx context.Context, batch runBatch, damage error) (runBatch, error) {
	if !slices.ContainsFunc(r.histories[batch.historyIndex+1:], pageHistory.isPartialLayer) {
		return batch, damage
	}
	history := r.histories[batch.historyIndex]
	batch.blocks, batch.laterOrigins = [][]layer.Run{}, map[uint32]int{}
	for _, blockIndex := range batch.blockIndexes {
		blocks, err := r.readRunBlocks(ctx, history, []int{blockIndex})
		if failure.IsDamage(err) {
			err = r.replaceBlock(ctx, batch, &history.layer.Index.Blocks[blockIndex], err)
		}
		if err != nil {
			return batch, err
		}
		batch.blocks = append(batch.blocks, blocks...)
	}
	return batch, nil
}

// replaceBlock adds the pages of the damaged block at entry to batch.laterOrigins, or returns damage.
func (r *rangeReplay) replaceBlock(ctx context.Context, batch runBatch, entry *layer.BlockEntry, damage error) error {
	pages := pageInterval{max(entry.FirstPage, r.interval.first), min(entry.LastPage, r.interval.last)}
	origins := map[uint32]int{}
	for index := batch.historyIndex + 1; index < len(r.histories); index++ {
		history := r.histories[index]
		if !history.isPartialLayer() {
			continue
		}
		blocks, err := r.readRunBlocks(ctx, history, history.layer.Index.SelectBlocks(pages.first, pages.last, history.lastTxid))
		if err != nil {
			return err
		}
		for runs := range layer.SplitByPage(slices.Concat(blocks...)) {
			if !layer.NeedsBase(runs, history.lastTxid) {
				origins[runs[0].Page] = index
			}
		}
	}
	for page := range entry.ListPages(pages.first, pages.last) {
		if r.getOrigin(page) > batch.historyIndex {
			continue
		}
		origin, isReplaced := origins[page]
		if !isReplaced {
			return damage
		}
		batch.laterOrigins[page] = origin
	}
	return nil
}

// postponeOrigins makes s skip each page of laterOrigins until its image in that history.
func (s *replayState) postponeOrigins(laterOrigins map[uint32]int) {
	// The reads that run ahead keep the earlier origins, which select more blocks.
	replay := *s.rangeReplay
	replay.origins = slices.Clone(replay.origins)
	for page, origin := range laterOrigins {
		replay.origins[page-s.interval.first], s.isReplaced[page-s.interval.first] = origin, false
	}
	s.rangeReplay = &replay
}

func (h pageHistory) isPartialLayer() bool { return h.layer != nil && !h.isWholeSegment() }
