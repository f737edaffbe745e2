package adminapi

import (
	"encoding/json"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
)

// The values of Operation.State.
const (
	OperationRunning   = "running"
	OperationSucceeded = "succeeded"
	OperationFailed    = "failed"
)

// Operation is a call made with "Prefer: respond-async". Result is the body that
// the call would have returned without that header.
type Operation struct {
	ID             string          `json:"id"`
	Kind           string          `json:"kind"`
	Tenant         string          `json:"tenant,omitempty"`
	State          string          `json:"state"`
	Phase          string          `json:"phase,omitempty"`
	CompletedBytes int64           `json:"completed_bytes"`
	TotalBytes     int64           `json:"total_bytes"`
	StartedAt      time.Time       `json:"started_at"`
	FinishedAt     *time.Time      `json:"finished_at,omitempty"`
	Result         json.RawMessage `json:"result,omitempty"`
	Error          *failure.Error  `json:"error,omitempty"`
}
