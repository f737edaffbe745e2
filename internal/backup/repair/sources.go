package repair

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// recordSource is a stored copy of the transactions firstTxid to lastTxid, any part of which may be damaged.
type recordSource struct {
	firstTxid, lastTxid chain.Txid
	read                func(after, through chain.Txid) chain.Records
}

// joinRuns returns the consecutive transactions above after, up to limit, that the log
// and sources have intact between them, and the txid at which they end.
func (r *Repairer) joinRuns(sources []recordSource, after, limit chain.Txid) (chain.Records, chain.Txid, error) {
	var runs []chain.Records
	for after < limit {
		run, through, err := r.findLongestRun(sources, after, limit)
		if err != nil {
			return nil, after, err
		}
		if through == after {
			break
		}
		runs, after = append(runs, run), through
	}
	return compaction.ConcatRecords(runs), after, nil
}

// findLongestRun is joinRuns for the one source that reaches furthest.
func (r *Repairer) findLongestRun(sources []recordSource, after, limit chain.Txid) (chain.Records, chain.Txid, error) {
	through := compaction.FindLogEnd(r.Compactor.Log, after, limit)
	run, ok := r.Compactor.Log.ReadRecords(after, through)
	if !ok {
		through = after
	}
	for _, source := range sources {
		end := min(source.lastTxid, limit)
		if source.firstTxid > after+1 || end <= through {
			continue
		}
		last, err := verify.ReadToEnd(source.read(after, end))
		if err != nil && !failure.IsDamage(err) {
			return nil, after, err
		}
		if last.Txid > through {
			run, through = source.read(after, last.Txid), last.Txid
		}
	}
	return run, through, nil
}

func (r *Repairer) listSegmentSources(ctx context.Context, segments []segment.Ref) (sources []recordSource) {
	for _, ref := range segments {
		readSegment := r.readBlocks
		if ref.IsLayer() {
			readSegment = r.readLayer
		}
		read := func(after, through chain.Txid) chain.Records { return readSegment(ctx, ref, after, through) }
		sources = append(sources, recordSource{firstTxid: ref.FirstTxid, lastTxid: ref.Last.Txid, read: read})
	}
	return sources
}

func (r *Repairer) readLayer(ctx context.Context, ref segment.Ref, after, through chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		if opened, err := segmentstore.OpenReplacedLayer(ctx, r.Tenant.DataStore, ref); err != nil {
			yield(chain.Record{}, err)
		} else {
			opened.ReadRecords(ctx, r.Tenant.DataStore, after, through)(yield)
		}
	}
}

// readBlocks yields the transactions of ref above after, up to through. It reads
// each block by itself, so that damage to one does not hide its neighbours.
func (r *Repairer) readBlocks(ctx context.Context, ref segment.Ref, after, through chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		spans, err := segmentstore.ListSpans(ctx, r.Tenant.DataStore, r.Tenant.ID, ref, block.History)
		if err != nil {
			yield(chain.Record{}, err)
			return
		}
		spans = slices.DeleteFunc(spans, func(span segmentstore.Span) bool {
			return span.LastTxid <= after || span.FirstTxid > through
		})
		batches := segmentstore.ReadSpans(ctx, r.Tenant.DataStore, parallel.FromSlice(spans), segmentstore.ReadOptions{})
		for batch, err := range batches {
			if err != nil {
				yield(chain.Record{}, err)
				return
			}
			for _, record := range batch.Records {
				if after < record.Txid && record.Txid <= through && !yield(record, nil) {
					return
				}
			}
		}
	}
}
