package transfer

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/cluster"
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
	// NeedsCheckpoint asks for CheckpointedTxid.
	NeedsCheckpoint bool `json:",omitempty"`
}

type followResponse struct {
	// IsAtHead is false while the standby is hydrating.
	IsAtHead bool
	// AbsentCount is the number of pages that it has yet to hydrate.
	AbsentCount int
	// CheckpointedTxid, if not nil, is the state that the hydrated database file holds durably.
	CheckpointedTxid *chain.Txid `json:",omitempty"`
}

// HoldOnStandby returns nil once the tenant's standby has a published position, or a later one, in its database file.
func (s *Service) HoldOnStandby(ctx context.Context, tenant Tenant, position chain.Position) error {
	current := tenant.GetBackup().Manifest()
	response, err := cluster.Call(ctx, s.Membership, current.Standby, followMethod, followRequest{
		Tenant: tenant.ID(), Head: position, Tail: s.Stream.Tail(tenant.ID()), NeedsCheckpoint: true,
		SizeBytes: int64(position.PageCount) * int64(current.PageSize),
	})
	if held := response.CheckpointedTxid; err == nil && (held == nil || *held < position.Txid) {
		return fmt.Errorf("the standby on node %s does not hold txid %d", current.Standby, position.Txid)
	}
	return err
}

// followTenant is the first step of a move that may never come. Without another, the files stay for standbyPeriod,
// and then for as long as the manifest names this node.
func (s *Service) followTenant(ctx context.Context, request followRequest) (response followResponse, err error) {
	err = s.Host.WithExecutor(request.Tenant, func(executor Executor) error {
		standby := executor.GetTarget()
		// A refusal is no task, which would postpone the cleanup.
		if err := standby.checkMayFollow(executor.GetState(), request.SizeBytes); err != nil {
			return err
		}
		return executor.RunTask(ctx, lifecycle.CopyRequested, action.Handlers{
			lifecycle.CopyDatabase: action.ReportOutcome(func(ctx context.Context) (err error) {
				if err = standby.checkMayFollow(executor.GetState(), request.SizeBytes); err == nil {
					response.IsAtHead, err = standby.advanceStandby(ctx, request)
				}
				if err == nil && request.NeedsCheckpoint {
					response.CheckpointedTxid, err = standby.checkpointStandby(ctx)
				}
				if err == nil && !response.IsAtHead {
					if pages, openErr := standby.files.OpenStandby(); openErr == nil {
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
func (t *Target) mayKeepStandby() bool {
	return !t.service.isDraining() && !t.service.Writes.NeedsDiskSpace(func() (totalBytes int64) {
		for _, other := range t.service.Host.ListExecutors() {
			if other.GetTarget() == t || other.GetState().Copy == lifecycle.CopyStandby {
				totalBytes += 2 * other.GetTarget().standbyBytes.Load() // Its journal and undo images take space too.
			}
		}
		return totalBytes
	})
}

// IsStandbyOf reports whether this node keeps its files as the standby that current names.
func (t *Target) IsStandbyOf(current *manifest.Manifest) bool {
	return current.Standby == t.service.Config.NodeID && t.files.IsStandby() && t.mayKeepStandby()
}

func (t *Target) checkMayFollow(state lifecycle.State, sizeBytes int64) error {
	usage := t.service.Disk.GetUsage()
	isNew := state.Copy != lifecycle.CopyStandby
	t.standbyBytes.Store(sizeBytes)
	switch {
	case !t.mayKeepStandby(), isNew && usage.Reserved+sizeBytes > usage.Capacity/2:
		return failure.Errorf(failure.Conflict, "node %s is draining, or has no space for a standby of %d bytes",
			t.service.Config.NodeID, sizeBytes)
	case state.Ownership == lifecycle.Incoming, isNew && !t.files.IsAbsent():
		return failure.Errorf(failure.Unavailable, "node %s has not retired its earlier copy of tenant %s",
			t.service.Config.NodeID, t.id)
	}
	return nil
}

func (t *Target) advanceStandby(ctx context.Context, request followRequest) (isAtHead bool, err error) {
	local := t.files
	if request.IsIdle && local.IsStandby() && local.IsHydrated() && !local.HasOpenViews() {
		return true, local.CheckpointAndClose(ctx)
	}
	defer t.hydration.StartIfNeeded()
	// A replay would fetch its pages one at a time, so it waits for the hydration.
	// A step of a move may have passed request.Head, and going back would download the database again.
	pages, err := local.OpenStandby()
	if err == nil && (!pages.IsHydrated() || pages.Position().Txid > request.Head.Txid) {
		return false, t.hydration.GetDamage()
	}
	stored, err := catalog.ReadManifest(ctx, t.service.Store, t.id)
	if err != nil {
		return false, err
	}
	// A delayed request must not end an attachment that the manifest confirms.
	owner := stored.Manifest.Owner
	if owner.Stream.Node == t.service.Config.NodeID || owner.Epoch != request.Tail.OwnershipEpoch {
		return false, failure.Errorf(failure.Unavailable, "the owner of tenant %s has changed", t.id)
	}
	if err := t.leaveStream(ctx); err != nil {
		return false, err
	}
	local.RetireLog()
	reader := restore.NewReader(t.service.Store, stored.Manifest, &request.Tail)
	_, err = local.Advance(ctx, request.Head, localcopy.NewRole(reader))
	return local.IsHydrated(), err
}

// checkpointStandby returns nil for files that lack pages.
func (t *Target) checkpointStandby(ctx context.Context) (*chain.Txid, error) {
	pages, err := t.files.OpenStandby()
	if err != nil || !pages.IsHydrated() {
		return nil, err
	}
	err = pages.Checkpoint(ctx)
	return new(pages.CheckpointedTxid()), err
}
