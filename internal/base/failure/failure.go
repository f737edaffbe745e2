// Package failure defines the errors that reach clients, each with a stable code.
package failure

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Code is the machine-readable cause of an Error.
type Code string

// The codes of the public interface.
const (
	InvalidRequest Code = "invalid_request"
	Unauthorized   Code = "unauthorized"
	Forbidden      Code = "forbidden"
	NotFound       Code = "not_found"
	TenantNotFound Code = "tenant_not_found"
	TenantExists   Code = "tenant_exists"
	Conflict       Code = "conflict"
	NotBackedUp    Code = "not_backed_up"
	PointExpired   Code = "point_expired"
	ObjectMissing  Code = "object_missing"
	ObjectCorrupt  Code = "object_corrupt"
	TooLarge       Code = "too_large"
	RateLimited    Code = "rate_limited"
	BacklogFull    Code = "backlog_full"
	// QuotaExceeded means that a limit of the tenant has refused the request, which had no effect.
	QuotaExceeded Code = "quota_exceeded"
	// TimestampUncertain means that a clock fault leaves several txids that a timestamp may select.
	TimestampUncertain Code = "timestamp_uncertain"
	// NotCaptured means that a timestamp is in a period in which the agent of a followed tenant missed commits.
	NotCaptured Code = "not_captured"
	// SourceFenced means that an agent's session has ended, because of another registration or a cutover.
	SourceFenced Code = "source_fenced"
	// SourceDiverged means that a followed tenant is not in the state that its agent expects.
	SourceDiverged Code = "source_diverged"
	// Unavailable means that the request had no effect and may be repeated.
	Unavailable Code = "unavailable"
	// OutcomeUnknown means that a write may or may not have been committed.
	OutcomeUnknown Code = "outcome_unknown"
	// NotOwner means that the request had no effect because another node owns
	// the tenant. It passes only between nodes.
	NotOwner Code = "not_owner"
	Internal Code = "internal"
)

// Error is an error with a Code. Key names the object for ObjectMissing and ObjectCorrupt.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	Key     string `json:"key,omitempty"`
	// FromTxid and ToTxid bound the candidates of TimestampUncertain. ToTxid is nil if they may include
	// a commit that is not backed up yet, in which case no client receives the error as it is.
	FromTxid *chain.Txid `json:"from_txid,omitempty"`
	ToTxid   *chain.Txid `json:"to_txid,omitempty"`
	// ConflictCount and Conflicts are those of an adminapi.RevertReport, if its rows are the cause of a Conflict.
	ConflictCount int64         `json:"conflict_count,omitempty"`
	Conflicts     []RowConflict `json:"conflicts,omitempty"`
	cause         error
}

// RowConflict is a row that a revert leaves as it is.
type RowConflict struct {
	Table string `json:"table"`
	// Operation is what the reverted commits did to the row, and Key is its key, both as in a diff.
	Operation string          `json:"operation"`
	Key       json.RawMessage `json:"key"`
	Reason    ConflictReason  `json:"reason"`
	// Txid is the first later commit that wrote the row, or 0 if none is known.
	Txid chain.Txid `json:"txid,omitempty"`
}

// ConflictReason says why a row cannot be reverted. Package adminapi has the values.
type ConflictReason string

// Errorf returns an Error with code. The format may wrap a cause with %w.
func Errorf(code Code, format string, arguments ...any) *Error {
	cause := fmt.Errorf(format, arguments...)
	return &Error{Code: code, Message: cause.Error(), cause: cause}
}

// NewMissing reports that the referenced object at key does not exist.
func NewMissing(key string) *Error {
	return &Error{Code: ObjectMissing, Message: "object " + key + " is missing", Key: key}
}

// NewCorrupt reports that the object at key failed validation with cause. An intact object
// of another release gives Internal, because repair overwrites or abandons what is corrupt.
func NewCorrupt(key string, cause error) *Error {
	if errors.Is(cause, chain.ErrUnsupportedVersion) {
		return Errorf(Internal, "object %s: %w", key, cause).WithKey(key)
	}
	return Errorf(ObjectCorrupt, "object %s is corrupt: %w", key, cause).WithKey(key)
}

// WithKey returns a copy of e that names the object at key.
func (e *Error) WithKey(key string) *Error {
	keyed := *e
	keyed.Key = key
	return &keyed
}

// ReplaceKey returns message with key replaced by bucketKey, unless it already contains bucketKey.
func ReplaceKey(message, key, bucketKey string) string {
	if strings.Contains(message, bucketKey) {
		return message
	}
	return strings.ReplaceAll(message, key, bucketKey)
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error { return e.cause }

// CodeOf returns the code of the outermost Error in err: Internal if there is none, "" for nil.
func CodeOf(err error) Code {
	if err == nil {
		return ""
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return Internal
}

// IsDamage reports whether err names a missing or corrupt object.
func IsDamage(err error) bool {
	code := CodeOf(err)
	return code == ObjectMissing || code == ObjectCorrupt
}

// From returns err as a client sees it: its full message, with its code and other fields.
func From(err error) *Error {
	result := &Error{Code: Internal, Message: err.Error(), cause: err}
	if coded, ok := errors.AsType[*Error](err); ok {
		result.Code, result.Key = coded.Code, coded.Key
		result.FromTxid, result.ToTxid = coded.FromTxid, coded.ToTxid
		result.ConflictCount, result.Conflicts = coded.ConflictCount, coded.Conflicts
	}
	return result
}
