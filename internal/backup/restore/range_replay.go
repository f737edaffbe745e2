package restore

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

const (
	// fromBase is the origin of a page that no history replaces.
	fromBase = -1
	// maxBatchBytes is the uncompressed size at which the next block of a layer starts another batch.
	maxBatchBytes = 2800 << 10
)

// rangeReplay advances consecutive pages through histories. It serves single pages, hydration and full restores.
type rangeReplay struct {
	blockReader
	histories []pageHistory
	interval  pageInterval
	// checksTags is unset if the caller checks the database checksum instead.
	checksTags bool
	// origins holds, for each page, the index of the last history that replaces it, or fromBase.
	origins []int
}

// runBatch is blocks of one history that are read together.
type runBatch struct {
	historyIndex int
	blockIndexes []int
	rawBytes     int
	// isOptional is set if the blocks follow the history's last txid.
	// They only add a check, so their damage is ignored.
	isOptional bool
	// blocks is nil until the batch is read, and after ignored damage.
	blocks [][]layer.Run
	// laterOrigins has the origin of each page of a damaged block that blocks lacks.
	laterOrigins map[uint32]int
}

func newRangeReplay(reader blockReader, histories []pageHistory, interval pageInterval, checksTags bool) *rangeReplay {
	origins := slices.Repeat([]int{fromBase}, interval.countPages())
	for index, openCount := len(histories)-1, len(origins); index >= 0 && openCount > 0; index-- {
		for page := range histories[index].listReplacedPages(interval) {
			if origins[page-interval.first] == fromBase {
				origins[page-interval.first], openCount = index, openCount-1
			}
		}
	}
	return &rangeReplay{
		blockReader: reader, histories: histories, interval: interval, checksTags: checksTags, origins: origins,
	}
}

func (r *rangeReplay) getOrigin(page uint32) int { return r.origins[page-r.interval.first] }

// listBaseBlocks returns the blocks of a snapshot that hold the pages which no history replaces.
func (r *rangeReplay) listBaseBlocks(base *snapshot.Index) (blockIndexes []int) {
	for page := r.interval.first; page <= min(r.interval.last, base.Base.PageCount); page++ {
		if r.getOrigin(page) == fromBase {
			blockIndexes = append(blockIndexes, base.FindBlock(page))
			_, page = base.GetBlockPages(base.FindBlock(page))
		}
	}
	return blockIndexes
}

// listBatches yields the batches in the order of their application. It does no I/O.
func (r *rangeReplay) listBatches(yield func(runBatch, error) bool) {
	for index, history := range r.histories {
		if history.layer == nil && len(selectRuns(history.tail.runs, r.interval)) > 0 &&
			!yield(runBatch{historyIndex: index, blocks: [][]layer.Run{history.tail.runs}}, nil) {
			return
		}
		if history.layer != nil && !r.listLayerBatches(index, yield) {
			return
		}
	}
}

func (r *rangeReplay) listLayerBatches(historyIndex int, yield func(runBatch, error) bool) bool {
	history := r.histories[historyIndex]
	required := history.layer.Index.SelectBlocks(r.interval.first, r.interval.last, history.lastTxid)
	selected := required
	if r.checksTags && !history.isWholeSegment() {
		selected = history.layer.Index.SelectReplayBlocks(r.interval.first, r.interval.last, history.lastTxid)
	}
	batch := runBatch{historyIndex: historyIndex}
	for _, blockIndex := range selected {
		entry := &history.layer.Index.Blocks[blockIndex]
		if !r.needsBlock(historyIndex, entry) {
			continue
		}
		_, isRequired := slices.BinarySearch(required, blockIndex)
		if batch.rawBytes >= maxBatchBytes || (batch.rawBytes > 0 && batch.isOptional == isRequired) {
			if !yield(batch, nil) {
				return false
			}
			batch = runBatch{historyIndex: historyIndex}
		}
		batch.blockIndexes, batch.isOptional = append(batch.blockIndexes, blockIndex), !isRequired
		batch.rawBytes += int(entry.RawSize)
	}
	return batch.rawBytes == 0 || yield(batch, nil)
}

func (r *rangeReplay) needsBlock(historyIndex int, entry *layer.BlockEntry) bool {
	for page := range entry.ListPages(r.interval.first, r.interval.last) {
		if r.getOrigin(page) <= historyIndex {
			return true
		}
	}
	return false
}

// readBatches yields the batches with their blocks, and reads up to windowBytes ahead.
func (r *rangeReplay) readBatches(ctx context.Context, windowBytes int) iter.Seq2[runBatch, error] {
	window := parallel.Window[runBatch]{Capacity: windowBytes, Weigh: func(batch runBatch) int {
		return batch.rawBytes
	}}
	return parallel.Map(ctx, r.listBatches, window, func(ctx context.Context, batch runBatch) (_ runBatch, err error) {
		if batch.blocks == nil {
			batch.blocks, err = r.readRunBlocks(ctx, r.histories[batch.historyIndex], batch.blockIndexes)
		}
		if batch.isOptional && failure.IsDamage(err) {
			batch.blocks, err = nil, nil
		} else if failure.IsDamage(err) {
			return r.bypassDamage(ctx, batch, err)
		}
		return batch, err
	})
}

// replayPages applies the histories to the pages that loadBase returns, and returns those. It calls loadBase once,
// while the first batches are in flight. Only the pages whose origin is fromBase need their content.
func (r *rangeReplay) replayPages(ctx context.Context, windowBytes int, loadBase func() ([]byte, error)) ([]byte,
	error) {
	loadBase = sync.OnceValues(loadBase)
	state := replayState{rangeReplay: r, isReplaced: make([]bool, len(r.origins)), uncheckedIndex: -1}
	for batch, err := range r.readBatches(ctx, windowBytes) {
		if err == nil {
			state.pages, err = loadBase()
		}
		if err == nil {
			// Decoding has already counted the bytes.
			err = parallel.RunThrottled(ctx, r.throttle, 0, func() error { return state.applyBatch(batch) })
		}
		if err != nil {
			return nil, err
		}
	}
	if err := state.checkImages(); err != nil {
		return nil, err
	}
	return loadBase()
}

// replayState is the progress of replayPages.
type replayState struct {
	*rangeReplay
	pages      []byte
	isReplaced []bool
	// passedPage has reached a patch after the last txid of the history at passedIndex.
	passedIndex int
	passedPage  uint32
	// uncheckedIndex is a history whose runs after its last txid have a gap.
	uncheckedIndex int
}

// checkImages follows the last batch. It fails unless each page that skipped the base has received an image.
func (s *replayState) checkImages() error {
	for index, origin := range s.origins {
		if origin != fromBase && !s.isReplaced[index] {
			return s.histories[origin].describeMismatch(fmt.Errorf("page %d lacks its image",
				int(s.interval.first)+index))
		}
	}
	return nil
}

func (s *replayState) applyBatch(batch runBatch) error {
	if batch.blocks == nil {
		s.uncheckedIndex = batch.historyIndex
	}
	if len(batch.laterOrigins) > 0 {
		s.postponeOrigins(batch.laterOrigins)
	}
	for _, block := range batch.blocks {
		for runs := range layer.SplitByPage(selectRuns(block, s.interval)) {
			if err := s.applyRuns(batch.historyIndex, runs); err != nil {
				return s.histories[batch.historyIndex].describeMismatch(err)
			}
		}
	}
	return nil
}

// applyRuns takes consecutive runs of one page.
func (s *replayState) applyRuns(historyIndex int, runs []layer.Run) error {
	number, through := runs[0].Page, s.histories[historyIndex].lastTxid
	index, origin, pageSize := int(number-s.interval.first), s.getOrigin(number), len(s.pages)/len(s.origins)
	if origin == historyIndex && !layer.NeedsBase(runs, through) {
		s.isReplaced[index] = true
	}
	switch page := s.pages[index*pageSize:][:pageSize:pageSize]; {
	case origin != fromBase && !s.isReplaced[index]:
	case !s.checksTags:
		return layer.Apply(page, runs, through)
	case s.passedIndex == historyIndex && s.passedPage == number:
	case s.uncheckedIndex == historyIndex && runs[0].GetFirstTxid() > through:
	default:
		if runs[len(runs)-1].GetLastTxid() > through {
			s.passedIndex, s.passedPage = historyIndex, number
		}
		return layer.Replay(page, runs, through)
	}
	return nil
}
