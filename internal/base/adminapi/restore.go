package adminapi

import (
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

const maxIdempotencyKeyBytes = 64

// RestoreRequest is the body of an in-place restore or a reset.
type RestoreRequest struct {
	Point
	DryRun bool `json:"dry_run,omitempty"`
	// IdempotencyKey makes a repetition return the first result instead of restoring again.
	IdempotencyKey string `json:"idempotency_key,omitempty"`
}

// RestoreParameters is a valid RestoreRequest, with what the caller may do.
type RestoreParameters struct {
	Point          chain.Point
	IsDryRun       bool
	IdempotencyKey string
	// MayUseDeleted lets a restore undelete the tenant, and a reset read a deleted source.
	MayUseDeleted bool
}

// ToParameters validates r.
func (r RestoreRequest) ToParameters() (RestoreParameters, error) {
	if len(r.IdempotencyKey) > maxIdempotencyKeyBytes {
		return RestoreParameters{}, failure.Errorf(failure.InvalidRequest,
			"idempotency_key has %d bytes, expected at most %d", len(r.IdempotencyKey), maxIdempotencyKeyBytes)
	}
	point, err := r.ToChain()
	return RestoreParameters{Point: point, IsDryRun: r.DryRun, IdempotencyKey: r.IdempotencyKey}, err
}

// DiscardedCommits counts the commits that led to the state before a restore, but not to the restored point.
type DiscardedCommits struct {
	// DiscardedCommitCount is exact, or else nil.
	DiscardedCommitCount *uint64 `json:"discarded_commit_count"`
	// UnknownCountReason explains a nil count. It is empty if the owner runs release 0.4, which does not count.
	UnknownCountReason string `json:"unknown_count_reason,omitempty"`
}

// RestoreResult is what an in-place restore did or would do, and the status afterwards.
type RestoreResult struct {
	TenantStatus
	// UndoTxid is the last txid before the restore.
	UndoTxid chain.Txid `json:"undo_txid"`
	// Receipt identifies the restored point.
	Receipt Receipt `json:"receipt"`
	DiscardedCommits
	DryRun bool `json:"dry_run,omitempty"`
	// Repeated is set if an earlier call with the same idempotency key had this outcome.
	Repeated bool `json:"repeated,omitempty"`
}
