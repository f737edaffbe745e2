package tenant

import (
	"context"
	"errors"
	"log/slog"
	"syscall"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

var errStopped = failure.Errorf(failure.Unavailable, "the node is stopping or recovering its log")

// markOutcomeUnknown makes the error of a step that may have had an effect non-retryable.
func markOutcomeUnknown(err error) error {
	if code := failure.CodeOf(err); code == failure.Unavailable || code == failure.Internal {
		return failure.Errorf(failure.OutcomeUnknown, "the change may or may not have been applied: %w", err)
	}
	return err
}

// markPartialEffect is markOutcomeUnknown for the result of a whole request. It also replaces
// the codes after which the entry node or the client would repeat that request.
func markPartialEffect(err error) error {
	if code := failure.CodeOf(err); code == failure.NotOwner || code == failure.BacklogFull {
		err = failure.Errorf(failure.Unavailable, "%w", err)
	}
	return markOutcomeUnknown(err)
}

// markTransient gives a code to an uncoded error of repeatable work that a full
// disk, a damaged local file or the end of the incarnation interrupted.
func markTransient(err error) error {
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
