package tenant

import (
	"context"

	"bilberry.dev/bilberry/internal/control/action"
)

// A restart keeps the ownership, so a process that has been replaced can write a manifest until its successor has.
// Therefore every write of an owner names its incarnation. An incarnation writes before it serves a tenant that it
// found detached, and at its first change, even an empty one. A change is acknowledged only after confirmChange.

// confirmChange takes the result of a client's change of the manifest, and returns that of its request.
// If this incarnation is still current after the write, every later one loads the change.
func (t *Tenant) confirmChange(ctx context.Context, changeErr error) error {
	if changeErr != nil {
		return action.MarkOutcomeUnknown(changeErr)
	}
	return action.MarkPartialEffect(commitGate{t}.Confirm(ctx, 0, false))
}
