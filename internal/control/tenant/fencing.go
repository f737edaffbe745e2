package tenant

import (
	"context"

	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// A restart keeps the ownership, so a process that has been replaced can write a manifest until its successor has.
// Therefore every write of an owner names its incarnation. An incarnation writes before it serves a tenant that it
// found detached, and at its first change, even an empty one. A change is acknowledged only after confirmChange.

// swapAsOwner is catalog.SwapManifest for a tenant that is not loaded yet, and whose manifest next names this node's stream.
func (h *host) swapAsOwner(ctx context.Context, previous *catalog.Verified, next *manifest.Manifest) (*catalog.Verified, error) {
	streamEpoch := h.Stream.Epoch()
	if previous.Manifest.Owner.Stream == h.Stream.ID() && previous.Manifest.IsWrittenAfter(streamEpoch) {
		return nil, h.newNotOwnerError(next.Tenant)
	}
	writer := manifest.Incarnation{OwnershipEpoch: next.Owner.Epoch, StreamEpoch: streamEpoch}
	next.SetWriter(writer)
	return catalog.SwapManifest(ctx, h.Store, previous, next)
}

// confirmChange takes the result of a client's change of the manifest, and returns that of its request.
// If this incarnation is still current after the write, every later one loads the change.
func (t *Tenant) confirmChange(ctx context.Context, changeErr error) error {
	if changeErr != nil {
		return markOutcomeUnknown(changeErr)
	}
	return markPartialEffect(commitGate{t}.Confirm(ctx, 0, false))
}
