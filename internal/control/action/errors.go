package action

import (
	"context"
	"errors"
	"log/slog"
	"syscall"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// ErrStopped is the error of work that the end of the node's epoch has refused or interrupted.
var ErrStopped = failure.Errorf(failure.Unavailable, "the node is stopping or recovering its log")

// MarkOutcomeUnknown makes the error of a step that may have had an effect non-retryable.
func MarkOutcomeUnknown(err error) error {
	if code := failure.CodeOf(err); code == failure.Unavailable || code == failure.Internal {
		return failure.Errorf(failure.OutcomeUnknown, "the change may or may not have been applied: %w", err)
	}
	return err
}

// MarkPartialEffect is MarkOutcomeUnknown for the result of a whole request. It also replaces
// the codes after which the entry node or the client would repeat that request.
func MarkPartialEffect(err error) error {
	if code := failure.CodeOf(err); code == failure.NotOwner || code == failure.BacklogFull {
		err = failure.Errorf(failure.Unavailable, "%w", err)
	}
	return MarkOutcomeUnknown(err)
}

// MarkTransient gives a code to an uncoded error of repeatable work that a full
// disk, a damaged local file or the end of the incarnation interrupted.
func MarkTransient(err error) error {
	switch {
	case failure.CodeOf(err) != failure.Internal:
		return err
	case errors.Is(err, syscall.ENOSPC):
		return failure.Errorf(failure.BacklogFull, "the node's disk is full: %w", err)
	case errors.Is(err, pagestore.ErrDamaged):
		slog.Warn("a request met damaged local files", "error", err) // Its paths are not for clients.
		return failure.Errorf(failure.Unavailable, "the node's files of the database are damaged; repeat the request after their rebuild")
	case errors.Is(err, context.Canceled), errors.Is(err, stream.ErrFenced), errors.Is(err, stream.ErrStopped),
		errors.Is(err, replication.ErrClosed):
		return failure.Errorf(failure.Unavailable, "the work was interrupted: %w", err)
	}
	return err
}

// NewNotOwnerError returns the failure.NotOwner of node for the tenant id.
func NewNotOwnerError(node string, id chain.TenantID) error {
	return failure.Errorf(failure.NotOwner, "node %s does not own tenant %s", node, id)
}

// NewDrainingError returns the refusal of a tenant by node, which is draining.
func NewDrainingError(code failure.Code, node string) error {
	return failure.Errorf(code, "node %s is draining and accepts no tenant until it restarts", node)
}

// IsDiskRefusal reports whether err refuses a reservation of disk space.
func IsDiskRefusal(err error) bool {
	return errors.Is(err, resource.ErrExhausted) && failure.CodeOf(err) == resource.Disk.Code
}

// IsStoreFailure reports whether err is an outage of the store, and not an answer.
func IsStoreFailure(err error) bool {
	return failure.CodeOf(MarkOutcomeUnknown(err)) == failure.OutcomeUnknown
}
