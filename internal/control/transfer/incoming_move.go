package transfer

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/format/manifest"
)

type attachRequest struct {
	Tenant chain.TenantID
	Owner  manifest.Ownership
}

// incomingMove is the target's side of one step of a move.
type incomingMove struct {
	target *Target
	// owner is nil for a step that only catches up.
	owner *manifest.Ownership
	// needsEveryPage is set for a tenant in use, whose requests would otherwise wait for absent pages.
	needsEveryPage bool
}

// copyForMove brings the local files of id to its published position.
func (s *Service) copyForMove(ctx context.Context, id chain.TenantID) (chain.StreamID, error) {
	return s.Stream.ID(), s.runIncomingMove(ctx, id, lifecycle.CopyRequested, incomingMove{needsEveryPage: true})
}

// prepareForMove is copyForMove with files that may be sparse.
func (s *Service) prepareForMove(ctx context.Context, id chain.TenantID) (chain.StreamID, error) {
	return s.Stream.ID(), s.runIncomingMove(ctx, id, lifecycle.CopyRequested, incomingMove{})
}

// attachForMove completes the local files, and records the tenant in this node's
// stream before its manifest names that stream.
func (s *Service) attachForMove(ctx context.Context, request attachRequest) (struct{}, error) {
	if id := s.Stream.ID(); request.Owner.Stream != id {
		return struct{}{}, failure.Errorf(failure.Unavailable, "node %s now writes stream %s, expected %s",
			id.Node, id, request.Owner.Stream)
	}
	task := incomingMove{owner: &request.Owner}
	return struct{}{}, s.runIncomingMove(ctx, request.Tenant, lifecycle.AttachRequested, task)
}

func (s *Service) openAfterMove(ctx context.Context, id chain.TenantID) (struct{}, error) {
	return struct{}{}, s.Host.OpenTenant(ctx, id)
}

func (s *Service) runIncomingMove(
	ctx context.Context, id chain.TenantID, request lifecycle.EventKind, task incomingMove,
) error {
	return s.Host.WithExecutor(id, func(executor Executor) error {
		owner, target := task.owner, executor.GetTarget()
		task.target = target
		return executor.RunTask(ctx, request, action.Handlers{
			lifecycle.CopyDatabase: task.copyDatabase,
			lifecycle.JoinStream: action.ReportOutcome(func(ctx context.Context) error {
				target.arrival.Store(nil)
				err := target.joinStream(ctx, *owner)
				if err == nil {
					target.arrival.Store(&arrival{owner: *owner})
				}
				return err
			}),
		})
	})
}

func (i incomingMove) copyDatabase(ctx context.Context) (lifecycle.Event, error) {
	reader, err := restore.Open(ctx, i.target.service.Store, i.target.id)
	if err == nil {
		err = i.checkMove(reader.Manifest())
	}
	if err != nil || reader.Manifest().IsTombstone() || reader.Manifest().IsDeleted() && i.target.getLog().Size() == 0 {
		return action.ClassifyError(err)
	}
	var head chain.Position
	if i.owner != nil {
		head = i.owner.Start
	} else if head, _, err = reader.Head(ctx); err != nil {
		return action.ClassifyError(err)
	}
	if reader.Manifest().IsDeleted() {
		// It gets no files, but checkMove would take a void record for a later attachment.
		return action.ClassifyError(i.target.dropVoidRecordsIfDetached(ctx, reader, head))
	}
	role := localcopy.NewRole(reader)
	role.NeedsEveryPage = i.needsEveryPage && !reader.Manifest().IsShared()
	defer i.target.hydration.AddPeer(reader.Manifest().Owner.Stream.Node)
	return classifyCopy(i.target.advanceInRole(ctx, reader, head, role), reader.Manifest(), head)
}

func (i incomingMove) checkMove(current *manifest.Manifest) error {
	// The index and the log forget a tenant that has left, so only the manifest shows every later move.
	if i.owner != nil && current.Owner.Epoch >= i.owner.Epoch {
		return failure.Errorf(failure.Conflict, "tenant %s is in ownership epoch %d, expected less than %d",
			current.Tenant, current.Owner.Epoch, i.owner.Epoch)
	}
	service, log := i.target.service, i.target.getLog()
	// A draining node takes back a tenant that only its files can repair, and moves it on afterwards.
	isReturning := current.Protection() == manifest.Unrepairable && i.target.files.HasData()
	if service.isDraining() && !isReturning {
		return action.NewDrainingError(failure.Conflict, service.Config.NodeID)
	}
	if i.owner == nil {
		return current.CheckNoUnknownFields()
	}
	// A delayed request must not follow the attachment of a later attempt or move.
	tail, owner := service.Stream.Tail(i.target.id), i.owner
	if max(tail.OwnershipEpoch, log.OwnershipEpoch()) > owner.Epoch ||
		max(tail.Head.Txid, log.Head().Txid) > owner.Start.Txid {
		return failure.Errorf(failure.Conflict, "tenant %s has advanced beyond ownership epoch %d at txid %d",
			i.target.id, owner.Epoch, owner.Start.Txid)
	}
	return current.CheckNoUnknownFields()
}
