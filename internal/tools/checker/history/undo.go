package history

// Undo is a revert of the commits FromTxid to ToTxid, or a table restore to ToTxid. Both affect one table.
// The events with the same Attempt are repetitions of one call.
type Undo struct {
	Attempt    int64  `json:"attempt"`
	FromTxid   int64  `json:"from_txid,omitempty"`
	ToTxid     int64  `json:"to_txid"`
	OnConflict string `json:"on_conflict,omitempty"`
}

// The values of Undo.OnConflict.
const (
	OnConflictFail = "fail"
	OnConflictSkip = "skip"
)

// UndoCounts is what a revert or a table restore has reported.
type UndoCounts struct {
	Inserted      int64 `json:"inserted,omitempty"`
	Updated       int64 `json:"updated,omitempty"`
	Deleted       int64 `json:"deleted,omitempty"`
	ConflictCount int64 `json:"conflict_count,omitempty"`
	// RowCount is that of a restored table.
	RowCount int64 `json:"row_count,omitempty"`
}

// Mark is an element of a tenant's list of marks.
type Mark struct {
	Name    string  `json:"name"`
	Receipt Receipt `json:"receipt"`
}
