// Package fleetjob marks or restores many tenants through the admin API, and undoes that.
// A journal makes a run resumable. The owners' idempotency keys, not the journal, keep a tenant from being restored twice.
package fleetjob

import (
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// Kind is what a job does to each tenant.
type Kind string

// The kinds of a job.
const (
	KindMark    Kind = "mark"
	KindRestore Kind = "restore"
)

// Request is what the operator asked for. A resumed run must repeat it, or omit it.
type Request struct {
	Kind      Kind      `json:"kind"`
	Selection Selection `json:"selection"`
	// PointText is the point as it was typed. A relative time has another value when the run is resumed.
	PointText string `json:"point_text,omitempty"`
	// MarkName and ExpiresIn describe the mark that KindMark creates.
	MarkName  string `json:"mark_name,omitempty"`
	ExpiresIn string `json:"expires_in,omitempty"`
}

// Job is a Request whose point and tenants are fixed.
type Job struct {
	// ID is random, and part of every idempotency key.
	ID string `json:"id"`
	Request
	Point   adminapi.Point `json:"point"`
	Tenants []Tenant       `json:"tenants"`
}

// Tenant is the holder of a name when the job began. Every call requires that the name still has this id.
type Tenant struct {
	Name string         `json:"name"`
	ID   chain.TenantID `json:"id"`
}

// State is the outcome of a run for one tenant.
type State string

// The states of a Result.
const (
	StateDone State = "done"
	// StateDoneEarlier is work of an earlier run.
	StateDoneEarlier State = "done_earlier"
	// StatePlanned is work that a dry run has left out.
	StatePlanned State = "planned"
	// StateUnchanged is a tenant that has nothing to undo.
	StateUnchanged State = "unchanged"
	// StateFailed includes a tenant that a stopped run has not reached.
	StateFailed State = "failed"
)

// Result is what a run did to one tenant.
type Result struct {
	Tenant
	State State `json:"state"`
	// Receipt identifies the point that was marked or restored.
	Receipt *adminapi.Receipt `json:"receipt,omitempty"`
	// UndoTxid is the last txid before a restore.
	UndoTxid *chain.Txid `json:"undo_txid,omitempty"`
	adminapi.DiscardedCommits
	Error *failure.Error `json:"error,omitempty"`
}

// Report has a Result for each tenant of a job, in the order of their names.
type Report struct {
	Kind    Kind   `json:"kind"`
	IsUndo  bool   `json:"undo,omitempty"`
	DryRun  bool   `json:"dry_run,omitempty"`
	Journal string `json:"journal,omitempty"`
	// StateCounts has the number of tenants in each state.
	StateCounts map[State]int `json:"state_counts"`
	// DiscardedCommitCount is the sum over the tenants, or nil if the count of one is unknown.
	DiscardedCommitCount *uint64  `json:"discarded_commit_count"`
	Tenants              []Result `json:"tenants"`
}
