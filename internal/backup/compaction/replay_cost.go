package compaction

import "bilberry.dev/bilberry/internal/format/manifest"

// fixedReplayBudget is the replay cost that a restore completes in under one
// second. It keeps a small busy tenant from starting a generation every few seconds.
const fixedReplayBudget = 384 << 20

// computeReplayBudget returns the replay cost, in uncompressed snapshot bytes,
// above which a generation ends. The target is twice the snapshot's cost; the
// factor of 1.5 leaves room for the uncompacted tail.
func computeReplayBudget(m *manifest.Manifest) int64 {
	return int64(m.Compacted.PageCount)*int64(m.PageSize)*3/2 + fixedReplayBudget
}

// ExceedsReplayBudget reports whether the most expensive point of the current
// generation costs more to replay than the budget allows.
func ExceedsReplayBudget(m *manifest.Manifest) bool {
	var precedingCost int64
	for _, ref := range m.CurrentGeneration().Segments {
		if precedingCost+ref.History.ReplayCost() > computeReplayBudget(m) {
			return true
		}
		precedingCost += ref.ReplayCost()
	}
	return false
}
