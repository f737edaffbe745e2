package history

import (
	"slices"
	"time"
)

// Reply holds what a request returned. Which fields are set depends on the Kind.
type Reply struct {
	// Receipt is the state that was read, committed or selected.
	Receipt
	// UndoTxid is the last txid before an in-place restore, a revert or a table restore.
	UndoTxid int64 `json:"undo_txid,omitempty"`
	// Ledger holds the latest writes in the state, newest first.
	Ledger      []LedgerRow  `json:"ledger,omitempty"`
	File        *File        `json:"file,omitempty"`
	CommitLog   *CommitLog   `json:"commit_log,omitempty"`
	Diff        Diff         `json:"diff,omitzero"`
	UndoCounts  UndoCounts   `json:"undo_counts,omitzero"`
	Marks       []Mark       `json:"marks,omitempty"`
	Status      *Status      `json:"status,omitempty"`
	Generations []Generation `json:"generations,omitempty"`
	Damaged     []Error      `json:"damaged,omitempty"`
	Warnings    []string     `json:"warnings,omitempty"`
	// LeftoverFiles are the files, other than a successful output, that a restore left behind.
	LeftoverFiles []string `json:"leftover_files,omitempty"`
}

// Receipt identifies a state. SQL replies have only its Txid.
type Receipt struct {
	Txid      int64     `json:"txid,omitempty"`
	Timestamp time.Time `json:"timestamp,omitzero"`
	Checksum  string    `json:"checksum,omitempty"`
}

// LedgerRow states that the write OperationID was committed as Txid.
type LedgerRow struct {
	Txid        int64 `json:"txid"`
	OperationID int64 `json:"id"`
}

// Diff summarizes the changes of all pages of a diff.
type Diff struct {
	ChangeCount int    `json:"change_count"`
	Hash        string `json:"hash"`
}

// File describes a database file.
type File struct {
	// ByteHash covers the bytes, and ContentHash the schema and rows.
	ByteHash    string `json:"byte_hash"`
	ContentHash string `json:"content_hash"`
	// NoteHash covers the table that reverts change.
	NoteHash string `json:"note_hash"`
	// Problem is the reason why SQLite rejects the file.
	Problem string `json:"problem,omitempty"`
}

// Status is a tenant's status. An event of KindPosition has only the name and txids.
type Status struct {
	Name       string    `json:"name"`
	ID         string    `json:"id,omitempty"`
	Owner      string    `json:"owner,omitempty"`
	CommitTxid int64     `json:"commit_txid"`
	BackupTxid int64     `json:"backup_txid"`
	BackupTime time.Time `json:"backup_time,omitzero"`
	CreatedAt  time.Time `json:"created_at,omitzero"`
	Generation string    `json:"generation,omitempty"`
	Protected  bool      `json:"protected,omitempty"`
	Restorable Ranges    `json:"restorable,omitempty"`
	Lost       Ranges    `json:"lost,omitempty"`

	SnapshotPendingSince *time.Time `json:"snapshot_pending_since,omitempty"`
}

// HasExpired reports whether txid precedes every restorable and lost one.
func (s *Status) HasExpired(txid int64) bool {
	return len(s.Restorable) > 0 && txid < s.Restorable[0].FromTxid && !s.Lost.Contains(txid)
}

// Range is an inclusive range of txids.
type Range struct {
	FromTxid int64 `json:"from_txid"`
	ToTxid   int64 `json:"to_txid"`
}

// Ranges is a set of txids.
type Ranges []Range

// Contains reports whether txid is in the set.
func (r Ranges) Contains(txid int64) bool {
	return slices.ContainsFunc(r, func(item Range) bool { return item.FromTxid <= txid && txid <= item.ToTxid })
}

// Covers reports whether each range of other lies within one range of r.
func (r Ranges) Covers(other Ranges) bool {
	for _, inner := range other {
		if !slices.ContainsFunc(r, func(outer Range) bool { return outer.FromTxid <= inner.FromTxid && inner.ToTxid <= outer.ToTxid }) {
			return false
		}
	}
	return true
}

// Generation is an element of a tenant's generation list.
type Generation struct {
	ID           string    `json:"id"`
	Parent       Parent    `json:"parent,omitzero"`
	Reason       string    `json:"reason"`
	BaseTxid     int64     `json:"base_txid"`
	BaseTime     time.Time `json:"base_time"`
	BaseChecksum string    `json:"base_checksum"`
	// Superseded means that the generation's snapshot was cancelled in favour of a later generation's.
	Superseded bool `json:"superseded,omitempty"`
}

// Parent is a generation's parent link, or zero if it has none.
type Parent struct {
	Tenant     string `json:"tenant"`
	Generation string `json:"generation"`
	Txid       int64  `json:"txid"`
}
