package admin

import (
	"cmp"
	"context"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// maxPlacementCount is the number of nodes that are asked to take a new tenant.
const maxPlacementCount = 4

// runOnPlacedNode calls create with the node that should own a new tenant. A node may stop or begin
// to drain after it was chosen, so another is tried for as long as the error proves that nothing happened.
// Placement does not know the tenant's size, so a call that isRepeatable also goes on after a lack of space,
// and after a refusal by a node that turns out to have a fault.
func (h *Handler) runOnPlacedNode(ctx context.Context, isRepeatable bool, create func(peer.Address) error) error {
	var excluded []string
	var refusal error
	for {
		target, err := h.backend.PlaceTenant(ctx, excluded)
		if err != nil {
			return cmp.Or(refusal, err)
		}
		err = create(target)
		if code := failure.CodeOf(err); isRepeatable && (code == failure.BacklogFull ||
			code == failure.Unavailable && !gateway.IsMisrouted(err) && h.detector.HasOwnFault(ctx, target.Node)) {
			refusal = err
		} else if !gateway.IsMisrouted(err) {
			return err
		}
		if excluded = append(excluded, target.Node); len(excluded) == maxPlacementCount {
			return cmp.Or[error](refusal, failure.Errorf(failure.Unavailable,
				"nodes %q refused the tenant; the request had no effect: %s", excluded, err.Error()))
		}
	}
}
