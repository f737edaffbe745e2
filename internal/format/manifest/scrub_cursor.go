package manifest

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// GenerationTimeLayout formats the UTC creation time with which a generation's id starts.
const GenerationTimeLayout = "20060102-150405"

// HistoryPosition divides the generations, for a reader that goes from the newest to the oldest.
// Those whose base is at or below Txid remain, except Generation and its successors if that is set.
type HistoryPosition struct {
	Txid       chain.Txid `json:"txid"`
	Generation string     `json:"generation,omitempty"`
}

// ScrubCursor is the progress of a scrub that has read the latest path. It is zero while there is none.
type ScrubCursor struct {
	HistoryPosition
	// StartedAt is when the latest path was last read.
	StartedAt chain.Time `json:"started_at"`
	// IsRepeated is set if another scrub became due meanwhile. It follows this one, which therefore always ends.
	IsRepeated bool `json:"repeated,omitempty"`
}

// FindLatestPathIndex returns the index of the first of Generations that new commits restore from:
// that of the newest usable snapshot, or of a repair's pending one. The earlier generations are the history.
func (m *Manifest) FindLatestPathIndex() int {
	index := m.FindLatestSnapshotIndex()
	if repair := m.RepairGeneration(); repair != nil {
		return max(index, slices.IndexFunc(m.Generations, func(other Generation) bool { return other.ID == repair.ID }))
	}
	return index
}

// FindHistoryEnd returns the position between the history and the latest path. It is zero for a tombstone.
func (m *Manifest) FindHistoryEnd() HistoryPosition {
	if len(m.Generations) == 0 {
		return HistoryPosition{}
	}
	first := m.Generations[m.FindLatestPathIndex()]
	return HistoryPosition{Txid: first.Base.Txid, Generation: first.ID}
}
