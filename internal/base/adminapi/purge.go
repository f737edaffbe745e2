package adminapi

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// PurgeRequest is the body of POST /v1/tenants/{name}/purge.
type PurgeRequest struct {
	// Confirm is the tenant's name, or the id:ID in the path. A dry run needs none.
	Confirm  string `json:"confirm,omitempty"`
	IsDryRun bool   `json:"dry_run,omitempty"`
	// KeepsForks leaves the forks that no longer read the tenant's backup, with their copies of its data.
	KeepsForks   bool `json:"keep_forks,omitempty"`
	DeletesMarks bool `json:"delete_marks,omitempty"`
}

// PurgeResult is the receipt of a purge, or the result of its dry run.
type PurgeResult struct {
	Name      string         `json:"name"`
	ID        chain.TenantID `json:"id"`
	IsDryRun  bool           `json:"dry_run"`
	DeletedAt time.Time      `json:"deleted_at"`
	// PurgedAt is when the tenant became unrestorable, and CheckedAt the end of this call's search for its data.
	PurgedAt  *time.Time `json:"purged_at,omitempty"`
	CheckedAt *time.Time `json:"checked_at,omitempty"`
	// IsComplete is set if neither the store nor a registered node holds the tenant's data.
	IsComplete bool `json:"complete"`
	// Forks are those that remain, and Marks those that the tenant had before the call.
	Forks []PurgeFork `json:"forks"`
	Marks []string    `json:"marks"`
	// Refusal, in a dry run, is why the purge would fail with conflict.
	Refusal string `json:"refusal,omitempty"`
	// Nodes have confirmed that they hold none of the data. The others erase theirs if they return.
	Nodes        []string      `json:"nodes"`
	PendingNodes []PendingNode `json:"pending_nodes"`
	RemovedNodes []string      `json:"removed_nodes,omitempty"`
}

// PurgeFork is a fork, which has its own copy of its source's data.
type PurgeFork struct {
	Name      string         `json:"name"`
	ID        chain.TenantID `json:"id"`
	IsDeleted bool           `json:"deleted"`
	// IsDependent is set while the fork reads the backup of its source.
	IsDependent bool `json:"dependent"`
}

// PendingNode is a node that may still hold data of a purged tenant.
type PendingNode struct {
	Node   string `json:"node"`
	Reason string `json:"reason"`
}

// NewPurgeResult returns a result whose lists are empty, and not null.
func NewPurgeResult(name string, id chain.TenantID, isDryRun bool) PurgeResult {
	return PurgeResult{Name: name, ID: id, IsDryRun: isDryRun, Forks: []PurgeFork{}, Marks: []string{}, Nodes: []string{}, PendingNodes: []PendingNode{}}
}
