package adminapi

import (
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Node is a registered node.
type Node struct {
	ID            string `json:"id"`
	URL           string `json:"url"`
	FailureDomain string `json:"failure_domain"`
	Draining      bool   `json:"draining"`
}

// NodeList is one page of nodes, in id order.
type NodeList struct {
	Nodes      List[Node] `json:"nodes"`
	NextCursor string     `json:"next_cursor,omitempty"`
}

// NodeStatus is what a node reports about itself.
type NodeStatus struct {
	Node
	Health        Health       `json:"health"`
	Version       string       `json:"version"`
	StartedAt     time.Time    `json:"started_at"`
	TenantCount   int          `json:"tenant_count"`
	Replicas      List[string] `json:"replicas"`
	LogBytes      int64        `json:"log_bytes"`
	MaxLogBytes   int64        `json:"max_log_bytes"`
	DiskFreeBytes int64        `json:"disk_free_bytes"`
}

// Health is the body of /healthz and /readyz.
type Health struct {
	// Ready is true once the node has recovered and serves requests.
	Ready          bool `json:"ready"`
	StoreAvailable bool `json:"store_available"`
	// LacksReplica is true while no log replica answers, so that every request for the node's tenants fails.
	LacksReplica bool `json:"lacks_replica,omitempty"`
	// Problems describes each condition that needs attention, without tenant names.
	Problems List[string] `json:"problems"`
	// WaitingTenants names the tenants that the node cannot give an owner, because a log cannot be
	// recovered or their backups are damaged. Only an administrator gets it.
	WaitingTenants []string `json:"waiting_tenants,omitempty"`
}

// DrainResult is the outcome of moving every tenant off a node.
type DrainResult struct {
	Node       string `json:"node"`
	MovedCount int    `json:"moved_count"`
}

// RemoveNodeRequest must repeat the node's id in Confirm.
type RemoveNodeRequest struct {
	Confirm string `json:"confirm"`
}

// RemoveNodeResult names the node whose machine is declared gone.
type RemoveNodeResult struct {
	Node string `json:"node"`
}

// AcceptLossRequest must set DryRun, or repeat the node's id in Confirm.
type AcceptLossRequest struct {
	DryRun  bool   `json:"dry_run,omitempty"`
	Confirm string `json:"confirm,omitempty"`
}

// AcceptLossResult states what is at risk when the disk of Node is given up.
type AcceptLossResult struct {
	Node   string `json:"node"`
	DryRun bool   `json:"dry_run"`
	// SafeUntil is the time at or before which every commit is in the store.
	// It is zero if the log is safe, or if the store proves no such time.
	SafeUntil      time.Time           `json:"safe_until,omitzero"`
	Tenants        List[TenantAtRisk]  `json:"tenants"`
	DamagedTenants List[DamagedTenant] `json:"damaged_tenants"`
}

// DamagedTenant is a tenant without an owner, because its latest point cannot be restored.
type DamagedTenant struct {
	Name string         `json:"name"`
	ID   chain.TenantID `json:"id"`
	// Message is the error of that restore.
	Message string `json:"message"`
}

// TenantAtRisk is a tenant whose transactions after BackupTxid may be lost.
type TenantAtRisk struct {
	Name       string         `json:"name"`
	ID         chain.TenantID `json:"id"`
	BackupTxid chain.Txid     `json:"backup_txid"`
}

// Fleet summarises the backups of the tenants of Nodes.
type Fleet struct {
	TenantCount      int   `json:"tenant_count"`
	UnprotectedCount int   `json:"unprotected_count"`
	SizeBytes        int64 `json:"size_bytes"`
	// Lag is a histogram whose counts are not cumulative.
	Lag   List[LagBucket] `json:"lag"`
	Nodes List[FleetNode] `json:"nodes"`
	// Worst and Unprotected are truncated lists, highest lag first.
	Worst       List[TenantStatus] `json:"worst"`
	Unprotected List[TenantStatus] `json:"unprotected"`
	// IncompleteCount counts the tenants with a retained txid that does not restore. Incomplete has the first of their names.
	IncompleteCount int          `json:"incomplete_count"`
	Incomplete      List[string] `json:"incomplete"`
	// DownCount counts the tenants of the nodes with Health.LacksReplica. Down has the first of their names.
	DownCount int      `json:"down_count,omitempty"`
	Down      []string `json:"down,omitempty"`
	// Mirrors is empty in the summary of one node.
	Mirrors []FleetMirror `json:"mirrors,omitempty"`
}

// ListWaitingTenants returns the sorted union of the nodes' Health.WaitingTenants.
func (f Fleet) ListWaitingTenants() (names []string) {
	for _, node := range f.Nodes {
		names = append(names, node.Health.WaitingTenants...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// LagBucket counts the tenants whose lag exceeds the previous bucket's bound and
// is at most MaxSeconds, which is nil in the last bucket.
type LagBucket struct {
	MaxSeconds  *float64 `json:"max_seconds"`
	TenantCount int      `json:"tenant_count"`
}

// FleetNode is one node of a Fleet. If Error is set, the node did not answer: only
// its Node fields are valid and its tenants are not counted.
type FleetNode struct {
	NodeStatus
	// Time is the node's clock when it answered.
	Time  time.Time `json:"time"`
	Error string    `json:"error,omitempty"`
	// MayOwnTenants is set for a draining node that did not answer, unless the store shows that it has no tenant left.
	MayOwnTenants bool `json:"may_own_tenants,omitempty"`
}

// IsDrainedAndStopped reports whether the node's silence is expected, and hides no tenant.
func (n FleetNode) IsDrainedAndStopped() bool { return n.Draining && n.Error != "" && !n.MayOwnTenants }
