package bench

import (
	"maps"
	"os"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

// Transfer is one import, or one restore from the store alone, of a fleet run.
type Transfer struct {
	Kind      string `json:"kind"`
	Shard     int    `json:"shard"`
	SizeBytes int64  `json:"size_bytes"`
	// Start is by the generator's clock.
	Start           time.Time `json:"start"`
	DurationSeconds float64   `json:"duration_seconds"`
}

// timeTransfer runs transfer, which reads or writes the file at path, and records it if this is a fleet run.
func (t *trial) timeTransfer(kind, path string, transfer func() error) error {
	start := time.Now()
	if err := transfer(); err != nil || !t.recordsTransfers {
		return err
	}
	duration := time.Since(start)
	file, err := os.Stat(path)
	if err != nil {
		return err
	}
	t.transferMutex.Lock()
	defer t.transferMutex.Unlock()
	t.result.Transfers = append(t.result.Transfers, Transfer{kind, t.Shard.Number, file.Size(), start.UTC(), duration.Seconds()})
	return nil
}

// addTransfers adds, for each kind, the durations of single transfers, and when half, 90% and all of the shards had finished.
func (m *Metrics) addTransfers(transfers []Transfer) {
	byKind := map[string][]Transfer{}
	for _, transfer := range transfers {
		byKind[transfer.Kind] = append(byKind[transfer.Kind], transfer)
	}
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		origin := slices.MinFunc(byKind[kind], func(a, b Transfer) int { return a.Start.Compare(b.Start) }).Start
		var durations []measure.Number
		var byteCount int64
		shardEnds := map[int]measure.Number{}
		for _, transfer := range byKind[kind] {
			durations = append(durations, measure.Number(transfer.DurationSeconds))
			byteCount += transfer.SizeBytes
			end := measure.Number(transfer.Start.Sub(origin).Seconds() + transfer.DurationSeconds)
			shardEnds[transfer.Shard] = max(shardEnds[transfer.Shard], end)
		}
		m.add(kind+"_count", float64(len(durations)))
		m.add(kind+"_total_gb", float64(byteCount)/1e9)
		m.addDistribution(kind, durations)
		ends := slices.Collect(maps.Values(shardEnds))
		m.add(kind+"_shard_end_p50_s", float64(measure.ComputePercentile(ends, 50)))
		m.add(kind+"_shard_end_p90_s", float64(measure.ComputePercentile(ends, 90)))
		m.add(kind+"_shard_end_max_s", float64(slices.Max(ends)))
	}
}
