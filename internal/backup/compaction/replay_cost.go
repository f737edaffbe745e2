package compaction

import "bilberry.dev/bilberry/internal/format/manifest"

const (
	// fixedReplayBudget is the replay cost that a restore completes in under one
	// second. It keeps a small busy tenant from starting a generation every few seconds.
	fixedReplayBudget = 384 << 20

	// Layers replay on all cores, and only a full restore replays them. They get a further budget of
	// layerBudgetFactor times the database's size, which keeps snapshots under a fifth of the stored bytes.
	// maxLayerBudget limits that to about 30 s of CPU time. See journal/page-major-layers.md.
	layerBudgetFactor = 9
	maxLayerBudget    = 16 << 30
)

// computeReplayBudget returns the replay cost, in uncompressed snapshot bytes, above which a generation ends.
// In txid order the target is twice the snapshot's cost; the factor of 1.5 leaves room for the uncompacted tail.
func computeReplayBudget(m *manifest.Manifest) int64 {
	databaseBytes := int64(m.Compacted.PageCount) * int64(m.PageSize)
	budget := databaseBytes*3/2 + fixedReplayBudget
	if HasOnlyLayers(m.GetReplayedGeneration()) {
		budget += min(layerBudgetFactor*databaseBytes+fixedReplayBudget, maxLayerBudget)
	}
	return budget
}

// HasOnlyLayers reports whether the segments of generation are layers whose checksums join, as page reads need.
func HasOnlyLayers(generation manifest.Generation) bool {
	previous := generation.Base
	for _, ref := range generation.Segments {
		if !ref.IsLayer() || !ref.Layer.Continues(previous) {
			return false
		}
		previous = ref.Last
	}
	return true
}

// ExceedsReplayBudget reports whether the most expensive point of the current
// generation costs more to replay than the budget allows.
func ExceedsReplayBudget(m *manifest.Manifest) bool {
	budget := computeReplayBudget(m)
	for _, ref := range m.GetReplayedGeneration().Segments {
		// A point inside a segment cannot use its merged section.
		if max(ref.ReplayCost(), ref.History.ReplayCost()) > budget {
			return true
		}
		budget -= ref.ReplayCost()
	}
	return false
}
