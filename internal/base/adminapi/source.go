package adminapi

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// SourceState is what the agent of a followed tenant is doing.
type SourceState string

// The states of a source.
const (
	SourceCopying   SourceState = "copying"
	SourceFollowing SourceState = "following"
	SourceResyncing SourceState = "resyncing"
	SourceSilent    SourceState = "silent"
)

// SourceStatus is the part of a TenantStatus that concerns a followed file.
type SourceStatus struct {
	// Source is nil unless the tenant follows a file, and so is read-only.
	Source *Source `json:"source,omitempty"`
	// Uncaptured lists the periods whose commits the agent missed. FromTxid precedes each, and ToTxid follows it.
	// It is absent for a tenant that never had a source.
	Uncaptured List[Range] `json:"uncaptured,omitzero"`
	// Uncertain lists the periods whose commits all have a txid, but no exact time.
	Uncertain List[Range] `json:"uncertain,omitzero"`
}

// Source describes a followed file.
type Source struct {
	State SourceState `json:"state"`
	Host  string      `json:"host"`
	Path  string      `json:"path"`
	// LastContactAt is the time of the agent's last call, as far as the owner knows it.
	LastContactAt time.Time `json:"last_contact_at"`
	// FileRemoved is set if the agent has told this owner that the file no longer exists.
	FileRemoved bool `json:"file_removed,omitzero"`
	// CopiedBytes is the size of the pages that a copy or resync has staged.
	CopiedBytes int64 `json:"copied_bytes,omitzero"`
	// Cutover is the step of a cutover that is under way: verify or fence, or aborted until the agent has seen an abort.
	Cutover string `json:"cutover,omitzero"`
}

// CutoverRequest asks for a cutover, its checks alone, or its end.
type CutoverRequest struct {
	DryRun bool `json:"dry_run,omitzero"`
	Abort  bool `json:"abort,omitzero"`
}

// CutoverResult is the status after a cutover.
type CutoverResult struct {
	TenantStatus
	// Txid and Checksum are the state at which file and tenant were proved equal. They are zero after an abort.
	Txid     chain.Txid     `json:"txid"`
	Checksum chain.Checksum `json:"checksum"`
	// PauseSeconds is how long neither side accepted writes, or zero if this call did not observe that.
	PauseSeconds float64 `json:"pause_seconds"`
	// Report has the results of an import's checks, if this call ran them.
	Report ImportReport `json:"import,omitzero"`
}
