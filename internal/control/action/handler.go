// Package action has what the packages that perform the actions of package lifecycle share:
// the type of a handler, and the conversion of its error to an event or to a client's error code.
package action

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Handler performs one action of the lifecycle. Its error reaches the caller of the task only if Step says so.
type Handler func(context.Context) (lifecycle.Event, error)

// Handlers has the handlers of one task, or of one notification.
type Handlers map[lifecycle.ActionKind]Handler

// ReportOutcome returns a handler that reports the error of perform as Succeeded or Failed.
func ReportOutcome(perform func(context.Context) error) Handler {
	return func(ctx context.Context) (lifecycle.Event, error) { return ClassifyError(perform(ctx)) }
}

// ClassifyError reports err as Succeeded or Failed.
func ClassifyError(err error) (lifecycle.Event, error) {
	if err != nil {
		return lifecycle.Event{Kind: lifecycle.Failed}, err
	}
	return lifecycle.Event{Kind: lifecycle.Succeeded}, nil
}

// ClassifyVerification reports the result of a read of the backup, whose manifest records protection.
func ClassifyVerification(err error, protection lifecycle.Protection) (lifecycle.Event, error) {
	switch {
	case err == nil:
		return lifecycle.Event{Kind: lifecycle.BackupVerified, Protection: protection}, nil
	case failure.IsDamage(err):
		return lifecycle.Event{Kind: lifecycle.BackupDamaged, Protection: protection}, err
	default:
		return ClassifyError(err)
	}
}

// GetProtection returns the state of the backup that current records.
func GetProtection(current *manifest.Manifest) lifecycle.Protection {
	switch current.Protection() {
	case manifest.Protected:
		return lifecycle.Protected
	case manifest.Unrepairable:
		return lifecycle.Unrepairable
	default:
		return lifecycle.Repairing
	}
}

// RefusalError is a request that the lifecycle state does not allow.
type RefusalError lifecycle.Reason

func (r RefusalError) Error() string { return string(r) }

// IgnoreRefusal returns nil if err refuses a request that has become unnecessary.
func IgnoreRefusal(err error) error {
	if _, isRefusal := errors.AsType[RefusalError](err); isRefusal {
		return nil
	}
	return err
}
