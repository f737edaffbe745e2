package verify

// A damaged block of a layer is not needed by every later txid: its pages may have been truncated or replaced by then.

import (
	"cmp"
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// maxLossCount bounds the marks of one object. The last loss includes all further ones.
const maxLossCount = 16

// ListLosses divides extent, the result of MeasureSegment for segments[0], into the runs of txids
// that do not restore. The other segments are those that follow it in its generation.
func ListLosses(ctx context.Context, store objectstore.Store, extent Extent, segments []segment.Ref) ([]Extent, error) {
	if extent.damage == nil {
		return []Extent{extent}, nil
	}
	scan := newLossScan(extent.damage)
	if err := scan.scanDamagedLayer(ctx, store, extent.damage); err != nil {
		return nil, err
	}
	for _, ref := range segments[1:] {
		// A restore skips a replaced page only within consecutive layers.
		if len(scan.pages) == 0 || !ref.IsLayer() || ref.FirstTxid != scan.last.Txid+1 {
			break
		}
		if err := scan.scanLaterLayer(ctx, store, ref); failure.IsDamage(err) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	if len(scan.pages) > 0 {
		scan.addTransaction(scan.last, true) // Only a snapshot ends this loss.
	}
	if len(scan.losses) == 0 {
		return []Extent{extent}, nil
	}
	return scan.losses, nil
}

// damagedPage is a page that cannot be restored at the txids from start and before end.
type damagedPage struct {
	number     uint32
	start, end chain.Txid
}

// lossScan visits the transactions of a damaged layer, and those after it, in order.
type lossScan struct {
	// pages is in ascending order of number.
	pages []damagedPage
	// lowestPage is the first of pages that is damaged at the txids from last and before nextChange, or 0.
	lowestPage uint32
	nextChange chain.Txid
	last       chain.Position
	losses     []Extent
}

func newLossScan(damage *layerDamage) *lossScan {
	scan := &lossScan{}
	for _, blockIndex := range damage.blockIndexes {
		if index := damage.opened.Index; blockIndex < len(index.Blocks) {
			scan.pages = append(scan.pages, listDamagedPages(index, blockIndex)...)
		}
	}
	return scan
}

func listDamagedPages(index *layer.Index, blockIndex int) (pages []damagedPage) {
	entry := &index.Blocks[blockIndex]
	for number := range entry.ListPages(entry.FirstPage, entry.LastPage) {
		switch end := cmp.Or(index.FindPageReplacementTxid(blockIndex, number), noEnd); {
		case number == entry.FirstPage:
			pages = append(pages, damagedPage{number, entry.StartTxid, end})
		case end == noEnd:
			pages = append(pages, damagedPage{number, entry.MinTxid, end})
		default:
			// A restore past the layer skips a block of several pages only if later layers replace all of them.
			pages = append(pages, damagedPage{number, entry.MinTxid, end}, damagedPage{number, index.GetLast().Txid + 1, noEnd})
		}
	}
	return pages
}

func (s *lossScan) scanDamagedLayer(ctx context.Context, store objectstore.Store, damage *layerDamage) error {
	opened := damage.opened
	s.last = chain.Position{Txid: opened.Ref.FirstTxid - 1, Time: opened.Ref.FirstTime - 1}
	for _, blockIndex := range damage.blockIndexes {
		if tableIndex := blockIndex - len(opened.Index.Blocks); tableIndex >= 0 {
			entry := opened.Index.Table[tableIndex]
			if err := s.scanTable(ctx, store, opened, entry.FirstTxid-1); err != nil {
				return err
			}
			if entry.FirstTxid < entry.Last.Txid {
				s.addTransaction(chain.Position{Txid: entry.FirstTxid, Time: s.last.Time + 1}, true)
			}
			s.addTransaction(entry.Last, s.needsDamagedPage(entry.Last))
		}
	}
	return s.scanTable(ctx, store, opened, opened.Ref.Last.Txid)
}

func (s *lossScan) scanLaterLayer(ctx context.Context, store objectstore.Store, ref segment.Ref) error {
	opened, err := segmentstore.OpenLayer(ctx, store, ref)
	if err != nil {
		return err
	}
	var blockIndexes []int
	for blockIndex := range opened.Index.Blocks {
		for number, presence := range opened.Index.Blocks[blockIndex].ListPages(s.pages[0].number, s.pages[len(s.pages)-1].number) {
			if presence == layer.Replaced && slices.ContainsFunc(s.findPages(number), s.isPending) {
				blockIndexes = append(blockIndexes, blockIndex)
				break
			}
		}
	}
	for runs, err := range opened.ReadBlocks(ctx, store, blockIndexes, segmentstore.ReadOptions{}) {
		if err != nil {
			return err
		}
		for runIndex, run := range runs {
			if !layer.NeedsBase(runs[runIndex:runIndex+1], run.GetFirstTxid()) {
				pages := s.findPages(run.Page)
				for pageIndex := range pages {
					pages[pageIndex].end = min(pages[pageIndex].end, run.GetFirstTxid())
				}
			}
		}
	}
	s.nextChange = 0
	return s.scanTable(ctx, store, opened, ref.Last.Txid)
}

func (s *lossScan) isPending(page damagedPage) bool { return page.end > s.last.Txid }

// findPages returns the part of s.pages that has number. A page can fill several blocks.
func (s *lossScan) findPages(number uint32) []damagedPage {
	compare := func(page damagedPage, number uint32) int { return cmp.Compare(page.number, number) }
	start, _ := slices.BinarySearchFunc(s.pages, number, compare)
	end, _ := slices.BinarySearchFunc(s.pages, number+1, compare)
	return s.pages[start:end]
}

// scanTable adds the transactions after s.last, up to through.
func (s *lossScan) scanTable(ctx context.Context, store objectstore.Store, opened *segmentstore.Layer, through chain.Txid) error {
	for transaction, err := range opened.ReadTransactions(ctx, store, s.last.Txid, through) {
		if err != nil {
			return err
		}
		s.addTransaction(transaction.Position, s.needsDamagedPage(transaction.Position))
	}
	return nil
}

func (s *lossScan) needsDamagedPage(position chain.Position) bool {
	if position.Txid >= s.nextChange {
		s.updateLowestPage(position.Txid)
	}
	return s.lowestPage != 0 && s.lowestPage <= position.PageCount
}

func (s *lossScan) updateLowestPage(txid chain.Txid) {
	for len(s.pages) > 0 && s.pages[0].end <= txid {
		s.pages = s.pages[1:]
	}
	s.lowestPage, s.nextChange = 0, noEnd
	for _, page := range s.pages {
		if txid < page.start {
			s.nextChange = min(s.nextChange, page.start)
		} else if txid < page.end {
			s.lowestPage, s.nextChange = page.number, min(s.nextChange, page.end)
			return
		}
	}
}

// addTransaction starts, extends or ends the last loss.
func (s *lossScan) addTransaction(position chain.Position, isLost bool) {
	s.last = position
	isLossOpen := len(s.losses) > 0 && !s.losses[len(s.losses)-1].IsSkippable
	if isLost && !isLossOpen && len(s.losses) < maxLossCount {
		s.losses = append(s.losses, Extent{Range: chain.Range{FromTxid: position.Txid, FromTime: position.Time}})
	}
	if isLost || isLossOpen {
		loss := &s.losses[len(s.losses)-1]
		loss.Range.ToTxid, loss.Range.ToTime, loss.IsSkippable = position.Txid, position.Time, !isLost
	}
}
