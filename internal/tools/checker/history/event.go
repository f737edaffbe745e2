// Package history defines the record of a check: every request with its reply, and every fault.
package history

import (
	"fmt"
	"slices"
	"time"
)

// Kind is the type of an Event.
type Kind string

// The kinds of request.
const (
	KindCreate         Kind = "create"
	KindWrite          Kind = "write"
	KindVacuum         Kind = "vacuum"
	KindRead           Kind = "read"
	KindPastRead       Kind = "past_read"
	KindCommits        Kind = "commits"
	KindDiff           Kind = "diff"
	KindExport         Kind = "export"
	KindStatus         Kind = "status"
	KindPosition       Kind = "position"
	KindRestore        Kind = "restore"
	KindDownload       Kind = "download"
	KindResolve        Kind = "resolve"
	KindFork           Kind = "fork"
	KindRestoreInPlace Kind = "restore_in_place"
	KindReset          Kind = "reset"
	KindSync           Kind = "sync"
	KindSnapshot       Kind = "snapshot"
	KindCompact        Kind = "compact"
	KindVerify         Kind = "verify"
	KindMove           Kind = "move"
	KindDelete         Kind = "delete"
	KindGenerations    Kind = "generations"
	KindRemoveNode     Kind = "remove_node"
	KindRevert         Kind = "revert"
	KindRestoreTable   Kind = "restore_table"
	KindMark           Kind = "mark"
	KindMarks          Kind = "marks"

	KindShortenRetention Kind = "shorten_retention"
)

// The kinds that are not requests.
const (
	// KindFault lasts from the injection of the fault Name to its removal.
	KindFault Kind = "fault"
	// KindDamage is the action Name applied to the object Key.
	KindDamage Kind = "damage"
	// KindExit is a process that exited without being told to.
	KindExit Kind = "exit"
	// KindLiveness is a wait for the condition Name. It has an Error if the wait timed out.
	KindLiveness Kind = "liveness"
	// KindAudit ends a complete history. It lasts for the final audit.
	KindAudit Kind = "audit"
)

// Outcome is what a client knows about the effect of its request.
type Outcome string

// The outcomes of a request.
const (
	Acknowledged Outcome = "acknowledged"
	Refused      Outcome = "refused"
	Unknown      Outcome = "unknown"
)

// FaultClass groups faults by what they affect.
type FaultClass string

// The fault classes. ClassExternal is a fault that another program injected.
const (
	ClassProcess  FaultClass = "process"
	ClassNetwork  FaultClass = "network"
	ClassDisk     FaultClass = "disk"
	ClassStore    FaultClass = "store"
	ClassExternal FaultClass = "external"
)

// The fault names that the judge interprets.
const (
	// FaultFullDisk is the only fault during which a node may refuse to start.
	FaultFullDisk = "full_disk"
	// FaultRefusedUploads affects no read, so it excuses no failed restore.
	FaultRefusedUploads = "store_refused_uploads"
	// FaultStorePartition is the only network fault that affects no link between nodes.
	FaultStorePartition = "partition_store"
	// FaultPartialUpload and FaultFalseSuccess are the only faults that store a truncated object.
	FaultPartialUpload = "store_partial"
	FaultFalseSuccess  = "store_false_success"
)

// Event is one line of a history. Start and End are on the checker's monotonic clock.
type Event struct {
	Kind   Kind          `json:"kind"`
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
	Tenant string        `json:"tenant,omitempty"`
	Node   string        `json:"node,omitempty"`
	// OperationID determines the SQL of a write, or the content of an import.
	OperationID int64 `json:"operation_id,omitempty"`
	Point       Point `json:"point,omitzero"`
	// FromTxid is the first point of a diff, and Point the second.
	FromTxid int64 `json:"from_txid,omitempty"`
	// SourceTxid is the txid of its source to which a fork is reset.
	SourceTxid int64 `json:"source_txid,omitempty"`
	Undo       Undo  `json:"undo,omitzero"`
	// Name is that of the fork, mark, destination or removed node, fault, damage action or liveness condition.
	Name       string     `json:"name,omitempty"`
	Key        string     `json:"key,omitempty"`
	FaultClass FaultClass `json:"fault_class,omitempty"`

	Outcome Outcome `json:"outcome,omitempty"`
	Error   *Error  `json:"error,omitempty"`
	Reply   Reply   `json:"reply,omitzero"`
}

// IsAcknowledged reports whether the request succeeded.
func (e *Event) IsAcknowledged() bool { return e.Outcome == Acknowledged }

// IsCountedFault reports whether the event counts towards Minimums.FaultCount.
func (e *Event) IsCountedFault() bool {
	return e.Kind == KindFault && e.FaultClass != ClassStore && e.FaultClass != ClassDisk
}

// CountOverlappingDamage returns the count that Minimums.OverlappingDamageCount applies to.
func CountOverlappingDamage(events []*Event) (count int) {
	for _, event := range events {
		if event.Kind == KindDamage && slices.ContainsFunc(events, func(other *Event) bool { return other.IsCountedFault() && other.Overlaps(event) }) {
			count++
		}
	}
	return count
}

// Overlaps reports whether the two events have an instant in common.
func (e *Event) Overlaps(other *Event) bool { return e.Start <= other.End && other.Start <= e.End }

// GetErrorCode returns the code of Error, or "".
func (e *Event) GetErrorCode() string {
	if e.Error == nil {
		return ""
	}
	return e.Error.Code
}

// String identifies the event. The start value can be searched for in the history file.
func (e *Event) String() string {
	return fmt.Sprintf("%s at %.3fs to %.3fs (start %d)", e.Kind, e.Start.Seconds(), e.End.Seconds(), int64(e.Start))
}

// Point selects a state by Txid or Timestamp. With neither it selects the latest one.
type Point struct {
	Txid      *int64     `json:"txid,omitempty"`
	Timestamp *time.Time `json:"timestamp,omitempty"`
	// Mark, if not empty, is sent in place of Txid, which the creation of that mark has returned.
	Mark string `json:"mark,omitempty"`
}

// The error codes that the checker interprets. CodeTransport is its own, for a request without a reply.
const (
	CodeTransport          = "transport"
	CodeInternal           = "internal"
	CodeOutcomeUnknown     = "outcome_unknown"
	CodeUnavailable        = "unavailable"
	CodeNotBackedUp        = "not_backed_up"
	CodePointExpired       = "point_expired"
	CodeTimestampUncertain = "timestamp_uncertain"
	CodeTenantNotFound     = "tenant_not_found"
	CodeNotFound           = "not_found"
	CodeObjectMissing      = "object_missing"
	CodeObjectCorrupt      = "object_corrupt"
)

// Error is the body of a failed request.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Key     string `json:"key,omitempty"`
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }
