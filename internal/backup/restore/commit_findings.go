package restore

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

const (
	// maxExtentBlockCount is the number of one layer's table blocks after which a page of commits ends.
	maxExtentBlockCount = 64
	// maxExtentRecordCount is the same limit for commits in txid order, which are read with their patches.
	maxExtentRecordCount = 100_000
	// maxBlockBatchSize bounds the table blocks of one layer that are in memory at once.
	maxBlockBatchSize = 4
	// maxDecisionCount bounds the filter's results that findings remember.
	maxDecisionCount = 256
)

// findings is the result of a query in one extent.
type findings struct {
	query   CommitQuery
	commits []Commit
	lost    []chain.Range
	// nextTxid is the first txid that was not examined.
	nextTxid     chain.Txid
	isPartial    bool
	readCount    int
	summaryBytes int
	decisions    map[string]bool
}

func newFindings(query CommitQuery) *findings {
	return &findings{query: query, decisions: map[string]bool{}}
}

// examineCommit reports whether a further commit may be examined.
func (f *findings) examineCommit(commit Commit) (hasSpace bool) {
	if f.nextTxid = commit.Txid + 1; commit.Time < f.query.FromTime || commit.Time > f.query.ToTime {
		return true
	}
	isMatch, isDecided := f.decisions[commit.Summary.Changes]
	if !isDecided {
		if isMatch = f.query.Filter.Matches(commit.Summary.Changes); len(f.decisions) < maxDecisionCount {
			f.decisions[commit.Summary.Changes] = isMatch
		}
	}
	if isMatch {
		f.commits, f.summaryBytes = append(f.commits, commit), f.summaryBytes+len(commit.Summary.Changes)
	}
	f.isPartial = f.query.isPageFull(len(f.commits), f.summaryBytes)
	return !f.isPartial
}

func (f *findings) examineRecords(records chain.Records) error {
	commitCount := 0
	for record, err := range records {
		switch {
		case err != nil:
			return err
		case !record.Final:
			continue
		case record.Time > f.query.ToTime:
			f.nextTxid = f.query.ToTxid + 1
			return nil
		case !f.examineCommit(Commit{Txid: record.Txid, Time: record.Time, Summary: record.Summary}):
			return nil
		}
		if commitCount++; commitCount == maxExtentRecordCount {
			f.isPartial = true
			return nil
		}
	}
	return nil
}

func (v *view) searchExtent(ctx context.Context, extent commitExtent, query CommitQuery) (_ *findings, err error) {
	found := newFindings(query)
	if extent.base != nil {
		found.examineCommit(*extent.base)
		return found, nil
	}
	found.nextTxid, found.readCount = extent.firstTxid, 1
	if extent.isLayer() {
		err = v.searchLayerCommits(ctx, extent.step, found)
	} else if extent.isStored {
		group := stepGroup{step: extent.step, steps: []step{extent.step}}
		err = found.examineRecords(group.readRecords(ctx, v.store, query.Throttle))
	}
	// Damage that the manifest does not list yet may be a replaced object, or may be repaired.
	if !extent.isStored || failure.IsDamage(err) && v.isDamageListed(extent.step) {
		found.lost, err = []chain.Range{{FromTxid: found.nextTxid, ToTxid: extent.lastTxid}}, nil
	}
	if !found.isPartial {
		found.nextTxid = extent.lastTxid + 1
	}
	return found, err
}

func (v *view) isDamageListed(damaged step) bool {
	if damaged.segment != nil {
		return v.manifest.IsSegmentDamaged(*damaged.segment)
	}
	return v.manifest.IsKeyDamaged(damaged.piece.Key)
}

func (v *view) searchLayerCommits(ctx context.Context, holder step, found *findings) error {
	opened, err := v.loadLayer(ctx, holder)
	if err != nil {
		return err
	}
	var candidates []int
	for index, entry := range opened.Index.Table {
		if entry.Last.Txid >= holder.firstTxid && entry.Last.Time >= found.query.FromTime && found.query.Filter.MayMatch(entry.Bounds) {
			candidates = append(candidates, index)
		}
		if entry.Last.Txid >= holder.lastTxid || entry.Last.Time > found.query.ToTime {
			break
		}
	}
	for blockCount := 0; blockCount < len(candidates); {
		if found.isPartial = blockCount >= maxExtentBlockCount; found.isPartial {
			return nil
		}
		batch := candidates[blockCount:min(len(candidates), blockCount+min(blockCount+1, maxBlockBatchSize))]
		blockCount, found.readCount = blockCount+len(batch), found.readCount+len(batch)
		for transactions, err := range opened.ReadTableBlocks(ctx, v.store, batch, segmentstore.ReadOptions{Throttle: found.query.Throttle}) {
			if err != nil {
				return holder.wrapError(err)
			}
			for _, transaction := range transactions {
				if holder.containsTxid(transaction.Txid) &&
					!found.examineCommit(Commit{Txid: transaction.Txid, Time: transaction.Time, Summary: transaction.Summary}) {
					return nil
				}
			}
		}
	}
	return nil
}
