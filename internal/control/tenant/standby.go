package tenant

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// followMethod has a standby replay up to a published position. failure.Conflict refuses the role.
const followMethod peer.Method[followRequest, followResponse] = "follow"

type followRequest struct {
	Tenant chain.TenantID
	Head   chain.Position
	// Tail ends at or after Head. It saves the standby from reading the owner's index and every later pack.
	Tail stream.Tail
	// IsIdle states that the standby has already reached Head.
	IsIdle    bool
	SizeBytes int64
}

type followResponse struct {
	// IsAtHead is false while the standby is hydrating.
	IsAtHead bool
	// AbsentCount is the number of pages that it has yet to hydrate.
	AbsentCount int
}

// followTenant is the first step of a move that may never come. Without another, the files stay for standbyPeriod,
// and then for as long as the manifest names this node.
func (m *Manager) followTenant(ctx context.Context, request followRequest) (response followResponse, err error) {
	err = m.host.withExecutor(request.Tenant, func(standby *executor) error {
		// A refusal is no task, which would postpone the cleanup.
		if err := standby.checkMayFollow(request.SizeBytes); err != nil {
			return err
		}
		return standby.runTask(ctx, lifecycle.Event{Kind: lifecycle.CopyRequested}, nil, handlers{
			lifecycle.CopyDatabase: reportOutcome(func(ctx context.Context) (err error) {
				if err = standby.checkMayFollow(request.SizeBytes); err == nil {
					response.IsAtHead, err = standby.advanceStandby(ctx, request)
				}
				if err == nil && !response.IsAtHead {
					if pages, openErr := standby.local.OpenStandby(); openErr == nil {
						response.AbsentCount = pages.GetHydration().AbsentCount
					}
				}
				return err
			}),
		})
	})
	return response, err
}

// mayKeepStandby is true in spite of refused work that would not fit without the standbys either, and may be retried forever.
func (e *executor) mayKeepStandby() bool {
	return !e.host.isDraining() && !e.host.writes.NeedsDiskSpace(func() (totalBytes int64) {
		for _, other := range e.host.registry.listExecutors() {
			if other == e || other.getState().Copy == lifecycle.CopyStandby {
				totalBytes += 2 * other.standbyBytes.Load() // Its journal and undo images take space too.
			}
		}
		return totalBytes
	})
}

// isStandbyOf reports whether this node keeps its files as the standby that current names.
func (e *executor) isStandbyOf(current *manifest.Manifest) bool {
	return current.Standby == e.host.Config.NodeID && e.local.IsStandby() && e.mayKeepStandby()
}

func (e *executor) checkMayFollow(sizeBytes int64) error {
	state, usage := e.getState(), e.host.Resources.Disk.GetUsage()
	isNew := state.Copy != lifecycle.CopyStandby
	e.standbyBytes.Store(sizeBytes)
	switch {
	case !e.mayKeepStandby(), isNew && usage.Reserved+sizeBytes > usage.Capacity/2:
		return failure.Errorf(failure.Conflict, "node %s is draining, or has no space for a standby of %d bytes",
			e.host.Config.NodeID, sizeBytes)
	case state.Ownership == lifecycle.Incoming, isNew && !e.local.IsAbsent():
		return failure.Errorf(failure.Unavailable, "node %s has not retired its earlier copy of tenant %s",
			e.host.Config.NodeID, e.id)
	}
	return nil
}

func (e *executor) advanceStandby(ctx context.Context, request followRequest) (isAtHead bool, err error) {
	local := e.local
	if request.IsIdle && local.IsStandby() && local.IsHydrated() && !local.HasOpenViews() {
		return true, local.CheckpointAndClose(ctx)
	}
	defer e.hydration.startIfNeeded()
	// A replay would fetch its pages one at a time, so it waits for the hydration.
	// A step of a move may have passed request.Head, and going back would download the database again.
	pages, err := local.OpenStandby()
	if err == nil && (!pages.IsHydrated() || pages.Position().Txid > request.Head.Txid) {
		return false, e.hydration.getDamage()
	}
	stored, err := catalog.ReadManifest(ctx, e.host.Store, e.id)
	if err != nil {
		return false, err
	}
	// A delayed request must not end an attachment that the manifest confirms.
	owner := stored.Manifest.Owner
	if owner.Stream.Node == e.host.Config.NodeID || owner.Epoch != request.Tail.OwnershipEpoch {
		return false, failure.Errorf(failure.Unavailable, "the owner of tenant %s has changed", e.id)
	}
	if err := local.leaveStream(ctx); err != nil {
		return false, err
	}
	local.RetireLog()
	reader := restore.NewReader(e.host.Store, stored.Manifest, &request.Tail)
	_, err = local.Advance(ctx, request.Head, localcopy.NewRole(reader))
	return local.IsHydrated(), err
}
