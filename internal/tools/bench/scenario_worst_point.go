package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

func (t *trial) runWorstPoint(ctx context.Context) error {
	histories, err := t.runServerLoad(ctx)
	if err != nil {
		return err
	}
	busy := histories[0]
	snapshotAlone, err := t.runCheck(ctx, newEventCheck(busy, 0))
	if err != nil {
		return err
	}
	t.result.Metrics.add("snapshot_restore_s", snapshotAlone.Duration.Seconds())
	if err := t.measureWorstPoint(ctx, busy, "worst_point"); err != nil {
		return err
	}
	if _, err := t.service.Nodes[0].CompactTenant(ctx, busy.Tenant); err != nil {
		return err
	}
	return t.measureWorstPoint(ctx, busy, "compacted_worst_point")
}

func (t *trial) measureWorstPoint(ctx context.Context, history measure.History, prefix string) error {
	status, err := t.service.Nodes[0].GetStatus(ctx, history.Tenant)
	if err != nil {
		return err
	}
	generations, err := t.service.Nodes[0].ListGenerations(ctx, history.Tenant)
	if err != nil {
		return err
	}
	var worstDuration time.Duration
	var worstTxid chain.Txid
	var peakMemoryBytes uint64
	for _, txid := range listReplayMaxima(generations, status.BackupTxid) {
		usage, err := t.runCheck(ctx, newEventCheck(history, uint64(txid)))
		if err != nil {
			return err
		}
		if peakMemoryBytes = max(peakMemoryBytes, usage.PeakMemoryBytes); usage.Duration > worstDuration {
			worstDuration, worstTxid = usage.Duration, txid
		}
	}
	t.result.Metrics.add(prefix+"_restore_s", worstDuration.Seconds())
	t.result.Metrics.add(prefix+"_txid", float64(worstTxid))
	t.result.Metrics.add(prefix+"_peak_memory_mb", float64(peakMemoryBytes)/1e6)
	return nil
}

// listReplayMaxima returns the txids that need the most replay: the head, the txid before each snapshot, and
// the txid before the end of each generation's last and largest segment, where a merged section is of no use.
func listReplayMaxima(generations []adminapi.Generation, head chain.Txid) []chain.Txid {
	txids := []chain.Txid{head}
	for _, generation := range generations {
		if generation.BaseTxid > 0 {
			txids = append(txids, generation.BaseTxid-1)
		}
		if segments := generation.Segments; len(segments) > 0 {
			largest := slices.MaxFunc(segments, func(a, b adminapi.Segment) int { return cmp.Compare(a.SizeBytes, b.SizeBytes) })
			txids = append(txids, largest.ToTxid-1, segments[len(segments)-1].ToTxid-1)
		}
	}
	slices.Sort(txids)
	return slices.Compact(txids)
}
