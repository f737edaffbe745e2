package manifest

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
)

// SkippedData locates transactions that have no path, because a pack before them is damaged. They
// restore again if that pack becomes readable, or if a former owner supplies its transactions.
type SkippedData struct {
	// Owners, oldest first, are those that compaction passed. Each one's transactions end at the next one's Start.
	Owners []Ownership `json:"owners,omitempty"`
	// Segments hold what the local log had of the skipped transactions.
	Segments []segment.Ref `json:"segments,omitempty"`
}

// AddOwners adds those of owners that follow the recorded ones.
func (r *SkippedData) AddOwners(owners ...Ownership) {
	for _, owner := range owners {
		if len(r.Owners) == 0 || owner.Epoch > r.Owners[len(r.Owners)-1].Epoch {
			r.Owners = append(r.Owners, owner)
		}
	}
}

// ListSkippedRanges returns the marks of the packs after which compaction continued at the next generation.
func (m *Manifest) ListSkippedRanges() []Damage {
	return slices.DeleteFunc(slices.Clone(m.Damaged), func(mark Damage) bool {
		return mark.Kind != KindPack || mark.Range.FromTxid > m.Compacted.Txid
	})
}

// PruneSkippedData removes the data of the ranges that have been filled or have expired.
func (m *Manifest) PruneSkippedData() {
	skipped := m.ListSkippedRanges()
	m.SkippedData.Segments = slices.DeleteFunc(m.SkippedData.Segments, func(ref segment.Ref) bool {
		return !slices.ContainsFunc(skipped, func(mark Damage) bool { return mark.Range.ToTxid == ref.Last.Txid })
	})
	if len(skipped) == 0 {
		m.SkippedData = SkippedData{}
	}
}

// ListRangesKeptInPacks returns the txids that compaction has passed and no segment holds, so that their packs may be
// the last copy: the skipped ranges, and those that a gap has retired although a stream had published them.
func (m *Manifest) ListRangesKeptInPacks() (ranges []chain.Range) {
	for _, mark := range m.ListSkippedRanges() {
		ranges = append(ranges, mark.Range)
	}
	for _, gap := range m.Gaps {
		if unrecovered, exists := gap.FindUnrecoveredRange(); exists {
			ranges = append(ranges, unrecovered)
		}
	}
	return ranges
}

// FindFormerStreamReleaseTxid returns the txid through which the streams of former owners need to keep no pack.
func (m *Manifest) FindFormerStreamReleaseTxid() chain.Txid {
	txid := m.Compacted.Txid
	for _, kept := range m.ListRangesKeptInPacks() {
		txid = min(txid, kept.FromTxid-1)
	}
	return txid
}
