package adminapi

// MirrorStatus is what a `store mirror` process reports of its shard. It names no tenant, so it needs no token.
type MirrorStatus struct {
	// LagSeconds is the age of the oldest published commit or manifest change that the mirror may lack.
	LagSeconds  float64 `json:"lag_seconds"`
	TenantCount int     `json:"tenant_count"`
	// WaitingCount, FailedCount and SourceBehindCount count the tenants by the result of their last attempt.
	WaitingCount      int `json:"waiting_count"`
	FailedCount       int `json:"failed_count"`
	SourceBehindCount int `json:"source_behind_count"`
	BranchCount       int `json:"branch_count"`
	// DamagedObjectCount counts the objects of which the last scrub found no intact copy in either store.
	DamagedObjectCount int `json:"damaged_object_count"`
	// ScrubDelaySeconds is for how long the most overdue scrub has been due.
	ScrubDelaySeconds float64 `json:"scrub_delay_seconds"`
	// CopiedBytes and RepairedObjectCount cover the life of the process.
	CopiedBytes         int64 `json:"copied_bytes"`
	RepairedObjectCount int64 `json:"repaired_object_count"`
}

// MirrorStatusPath is where a `store mirror` process serves its MirrorStatus.
const MirrorStatusPath = "/status"

// FleetMirror is the answer of one of a node's mirror_urls. It has Status or Error.
type FleetMirror struct {
	URL    string        `json:"url"`
	Status *MirrorStatus `json:"status,omitempty"`
	Error  string        `json:"error,omitempty"`
}
