package restore

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

// maxTransposedBytes bounds the txid-major history that a page source reads before its first page.
const maxTransposedBytes = 256 << 20

// transposedSteps is txid-major history, usually the pack tail, as runs in memory.
type transposedSteps struct {
	runs []layer.Run
	// baseChecksum is the low half of the database checksum that the first transaction started from.
	baseChecksum uint64
	last         chain.Position
}

// groupSteps gives each layer its own group, and joins the other steps while their txids are contiguous.
func groupSteps(steps []step) (groups []stepGroup) {
	for index, current := range steps {
		if index > 0 && !current.isLayer() && !steps[index-1].isLayer() &&
			current.tenant == steps[index-1].tenant && current.firstTxid == steps[index-1].lastTxid+1 {
			last := &groups[len(groups)-1]
			last.steps, last.lastTxid = last.steps[:len(last.steps)+1], current.lastTxid
		} else {
			groups = append(groups, stepGroup{step: current, steps: steps[index : index+1]})
		}
	}
	return groups
}

// stepGroup is consecutive steps. Its own step is the first of them, extended to the last txid of all.
type stepGroup struct {
	step
	steps []step
}

// getIndexKey identifies what openHistory loads. A txid never changes its meaning, so it identifies a tail.
func (g *stepGroup) getIndexKey() blockcache.Key {
	if g.isLayer() {
		return blockcache.Key{Kind: blockcache.Index, Object: g.segment.Objects[0].Key}
	}
	return blockcache.Key{Kind: blockcache.Index, Object: fmt.Sprint(g.tenant, g.firstTxid), Part: int64(g.lastTxid)}
}

// openHistory reads the index of a layer, or else the whole of the steps.
func (g *stepGroup) openHistory(
	ctx context.Context, reader blockReader, limitBytes int64,
) (historyContent, error) {
	if g.isLayer() {
		opened, err := g.openLayer(ctx, reader.store)
		if err != nil {
			return historyContent{}, err
		}
		return historyContent{layer: opened, sizeBytes: int64(opened.MemorySize())}, nil
	}
	tail, err := g.transposeSteps(ctx, reader, limitBytes)
	if err != nil {
		return historyContent{}, err
	}
	return historyContent{tail: tail, sizeBytes: int64(measureRuns(tail.runs))}, nil
}

func (g *stepGroup) transposeSteps(
	ctx context.Context, reader blockReader, limitBytes int64,
) (*transposedSteps, error) {
	var transposer layer.Transposer
	for record, err := range g.readRecords(ctx, reader.store, reader.throttle) {
		if err != nil {
			return nil, err
		}
		if !record.HasHashes || int64(transposer.Size()) > limitBytes {
			return nil, ErrNeedsFullRestore
		}
		if err := transposer.Add(record); err != nil {
			return nil, g.describeMismatch(err)
		}
	}
	transactions := transposer.Transactions()
	return &transposedSteps{
		runs: slices.Collect(transposer.Runs()), baseChecksum: transposer.BaseChecksum(),
		last: transactions[len(transactions)-1].Position,
	}, nil
}
