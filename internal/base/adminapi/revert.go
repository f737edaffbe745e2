package adminapi

import (
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// The values of RevertRequest.OnConflict.
const (
	OnConflictFail = "fail"
	OnConflictSkip = "skip"
)

// RevertRequest selects the commit Txid, or the commits from FromTxid to ToTxid inclusive.
type RevertRequest struct {
	Txid     *chain.Txid `json:"txid,omitempty"`
	FromTxid *chain.Txid `json:"from_txid,omitempty"`
	ToTxid   *chain.Txid `json:"to_txid,omitempty"`
	// Table, if not empty, is the only table whose rows are reverted.
	Table      string `json:"table,omitempty"`
	DryRun     bool   `json:"dry_run,omitempty"`
	OnConflict string `json:"on_conflict,omitempty"`
	// MaxConflictCount, if not nil, is the number of conflicts above which OnConflictSkip fails too.
	MaxConflictCount *int64 `json:"max_conflict_count,omitempty"`
	// MergeColumns reverts an update although a later commit has changed other columns of its row.
	MergeColumns bool `json:"merge_columns,omitempty"`
	// ValuesOnly compares rows with their current values, without reading the later commits.
	ValuesOnly bool `json:"values_only,omitempty"`
}

// GetRange validates r and returns the first and the last txid that it selects.
func (r RevertRequest) GetRange() (first, last chain.Txid, err error) {
	switch {
	case r.OnConflict != "" && r.OnConflict != OnConflictFail && r.OnConflict != OnConflictSkip:
		return 0, 0, failure.Errorf(failure.InvalidRequest, "on_conflict is %.100q, expected fail or skip", r.OnConflict)
	case r.MaxConflictCount != nil && (*r.MaxConflictCount < 0 || r.OnConflict != OnConflictSkip):
		return 0, 0, failure.Errorf(failure.InvalidRequest, "max_conflict_count is %d, expected at least 0, and on_conflict skip", *r.MaxConflictCount)
	case r.Txid != nil && r.FromTxid == nil && r.ToTxid == nil:
		first, last = *r.Txid, *r.Txid
	case r.Txid == nil && r.FromTxid != nil && r.ToTxid != nil:
		first, last = *r.FromTxid, *r.ToTxid
	default:
		return 0, 0, failure.Errorf(failure.InvalidRequest, "a revert needs either txid, or both from_txid and to_txid")
	}
	switch {
	case first == 0:
		return 0, 0, failure.Errorf(failure.InvalidRequest, "txid 0 is the creation of a tenant, expected a commit from txid 1")
	case first > last:
		return 0, 0, failure.Errorf(failure.InvalidRequest, "from_txid %d is greater than to_txid %d", first, last)
	}
	return first, last, nil
}

// AcceptsConflicts reports whether r, unless it is a dry run, skips count conflicts instead of failing.
func (r RevertRequest) AcceptsConflicts(count int64) bool {
	return count == 0 || r.OnConflict == OnConflictSkip && (r.MaxConflictCount == nil || count <= *r.MaxConflictCount)
}

// ConflictReason says why a row cannot be reverted.
type ConflictReason = failure.ConflictReason

// The values of RevertConflict.Reason.
const (
	// ConflictChanged means that a later commit has written the row, or another row with its key.
	ConflictChanged ConflictReason = "changed"
	// ConflictRewritten means that a later transaction has written the row, and has left it as it was.
	ConflictRewritten ConflictReason = "rewritten"
	// ConflictUnverified means that a later commit does not record whether it has rewritten the row.
	ConflictUnverified ConflictReason = "unverified"
	// ConflictDeleted means that the row no longer exists.
	ConflictDeleted ConflictReason = "deleted"
	// ConflictKeyReused means that a row has the key of the deleted row.
	ConflictKeyReused ConflictReason = "key_reused"
	// ConflictConstraint means that the former row violates a UNIQUE, CHECK or NOT NULL constraint.
	ConflictConstraint ConflictReason = "constraint"
	// ConflictForeignKey means that the former row lacks its parent, that another row has the key of that, or that other rows refer to the current one.
	ConflictForeignKey ConflictReason = "foreign_key"
)

// RevertConflict is a row that a revert leaves as it is.
type RevertConflict = failure.RowConflict

// RevertCounts counts the rows that a revert writes. Inserted is therefore the number of deletions that it undoes.
type RevertCounts struct {
	Inserted int64 `json:"inserted"`
	Updated  int64 `json:"updated"`
	Deleted  int64 `json:"deleted"`
}

// RevertedTable holds the RevertCounts of one table.
type RevertedTable struct {
	Name string `json:"name"`
	RevertCounts
}

// RevertReport says what a revert has done, or for a dry run what it would do if it skipped its conflicts.
type RevertReport struct {
	RevertCounts
	Tables        []RevertedTable `json:"tables"`
	ConflictCount int64           `json:"conflict_count"`
	// Conflicts holds the first conflicts.
	Conflicts []RevertConflict `json:"conflicts"`
}

// UndoOutcome locates the transaction of a revert or a table restore.
type UndoOutcome struct {
	DryRun bool `json:"dry_run,omitempty"`
	// UndoTxid is the last txid before the transaction.
	UndoTxid chain.Txid `json:"undo_txid"`
	// Txid is that of the transaction, or 0 if nothing was committed.
	Txid chain.Txid `json:"txid,omitempty"`
}

// RevertResult is the response to a RevertRequest.
type RevertResult struct {
	TenantStatus
	RevertReport
	UndoOutcome
}

// RestoreTableRequest selects a table at a point.
type RestoreTableRequest struct {
	Point
	Table string `json:"table"`
	// NewName, if not empty, is the name of the restored table.
	NewName string `json:"new_name,omitempty"`
	// Replace allows the restore to drop the live table. It does not apply to NewName.
	Replace bool `json:"replace,omitempty"`
	// AllowOrphans allows the restore to leave rows whose foreign keys have no parent or may have another one, and broken triggers.
	AllowOrphans bool `json:"allow_orphans,omitempty"`
	DryRun       bool `json:"dry_run,omitempty"`
}

// Validate checks what ToChain does not.
func (r RestoreTableRequest) Validate() error {
	switch {
	case r.Table == "":
		return failure.Errorf(failure.InvalidRequest, "table is missing, expected the name that the table had at the point")
	case r.Replace && r.NewName == "" && r.Point == Point{}:
		return failure.Errorf(failure.InvalidRequest, "replace needs a txid, timestamp or mark: the table would be replaced with itself")
	case strings.ContainsRune(r.NewName, 0) || strings.HasPrefix(strings.ToLower(r.NewName), "sqlite_"):
		return failure.Errorf(failure.InvalidRequest, "new_name is %.100q, expected a name without a NUL character or the prefix sqlite_", r.NewName)
	}
	return nil
}

// RestoreTableReport says what a table restore has done, or would do.
type RestoreTableReport struct {
	// Table is the name of the restored table.
	Table    string `json:"table"`
	RowCount int64  `json:"row_count"`
	// ReplacedRowCount is nil unless a table was replaced.
	ReplacedRowCount *int64   `json:"replaced_row_count,omitempty"`
	Indexes          []string `json:"indexes"`
	Triggers         []string `json:"triggers"`
	// BrokenTriggers has the triggers, also of other tables, that refer to a missing table or column, and so fail the writes that fire them.
	BrokenTriggers []string `json:"broken_triggers,omitempty"`
	// SearchIndexes has the virtual tables that were restored or rebuilt to match the table.
	SearchIndexes []string `json:"search_indexes"`
	// OrphanCount is the number of rows that RestoreTableRequest.AllowOrphans has allowed.
	OrphanCount int64 `json:"orphan_count,omitempty"`
}

// RestoreTableResult is the response to a RestoreTableRequest.
type RestoreTableResult struct {
	TenantStatus
	RestoreTableReport
	UndoOutcome
	Receipt Receipt `json:"receipt"`
}
