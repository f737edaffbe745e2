package tenant

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// offerRequest describes what a node that is not the owner has of a tenant whose backup is damaged.
type offerRequest struct {
	Tenant chain.TenantID
	Node   string
	// History, if not nil, is an unreferenced segment with the node's log records.
	History *segment.Ref
	// Database, if not nil, is the position of the node's files, which it has just hashed.
	Database *chain.Position
	// Txids are those of the states in the node's retired files, and the pinned ones in its retired log.
	Txids []chain.Txid
	// Checkpoints are the positions of Txids.
	Checkpoints []chain.Position
}

// sendOffer returns nil once the owner has used what it can. It fails if the owner is moving the tenant here.
func (h *host) sendOffer(ctx context.Context, offer localcopy.Offer) error {
	current := offer.Manifest
	request := offerRequest{
		Tenant: current.Tenant, Node: h.Config.NodeID, Database: offer.Database, Checkpoints: offer.Checkpoints,
		Txids: offer.HeldTxids,
	}
	for _, checkpoint := range offer.Checkpoints {
		request.Txids = append(request.Txids, checkpoint.Txid)
	}
	current, err := h.Membership.EnsureOwner(ctx, current)
	if err != nil {
		return ignoreDamage(err)
	}
	// The damage may be why no other node has claimed the tenant.
	if tenant, err := h.loadTenant(ctx, current.Tenant); err == nil {
		return ignoreDamage(tenant.repairWithCopy(ctx, request))
	} else if failure.CodeOf(err) != failure.NotOwner {
		return ignoreDamage(err)
	}
	if offer.Records != nil {
		// The owner's orphan sweep deletes the segment later.
		writer := compaction.Writer{Store: h.Store, Tenant: current.Tenant}
		uploaded, err := writer.WriteHistory(ctx, 1, offer.Records, offer.LastTxid)
		if err != nil {
			return err
		}
		request.History = &uploaded
	}
	slog.Warn("the backup of another node's tenant is damaged, so the local copy is offered for its repair",
		"tenant", current.Name)
	isMoving, err := cluster.Call(ctx, h.Membership, current.Owner.Stream.Node, offerMethod, request)
	if err == nil && isMoving {
		err = failure.Errorf(failure.NotBackedUp, "tenant %q is moving to node %s for its repair", current.Name, request.Node)
	}
	return err
}

func ignoreDamage(err error) error {
	if failure.IsDamage(err) {
		return nil
	}
	return err
}

// acceptOffer repairs the backup with a former owner's records. If the tenant then still has no database,
// it starts a move to the offering node, which repairs the backup from its files.
func (m *Manager) acceptOffer(ctx context.Context, request offerRequest) (isMoving bool, err error) {
	tenant, err := m.Load(ctx, request.Tenant)
	if err != nil {
		return false, err
	}
	tenant.executor.hydration.AddPeer(request.Node)
	if history := request.History; history != nil {
		read := func(after, through chain.Txid) chain.Records {
			return selectRecords(segmentstore.ReadRecords(ctx, m.host.Store, tenant.id, *history), after, through)
		}
		err := tenant.getBackup().RepairHistory(ctx, history.FirstTxid-1, history.Last.Txid, read)
		if err != nil && !failure.IsDamage(err) {
			return false, action.MarkTransient(err)
		}
	}
	if err := tenant.repairWithCopy(ctx, request); !failure.IsDamage(err) {
		return false, action.MarkTransient(err)
	}
	if isMoving, err = leadsToHead(ctx, tenant, request.Database); isMoving {
		// The move preempts the caller's cleanup, so it cannot run within this call.
		m.host.tasks.Go(func(ctx context.Context) {
			if err := m.host.transfers.Move(ctx, transferSource{tenant}, request.Node); err != nil {
				slog.Warn("moving a tenant to the node that has its database failed", "tenant", tenant.name, "error", err)
			}
		})
	}
	return isMoving, err
}

// repairWithCopy repairs the latest state, and takes the points of forks, undo points and lost points from the
// retired files that offer describes. It returns damage only if the latest state stays unrestorable.
func (t *Tenant) repairWithCopy(ctx context.Context, offer offerRequest) error {
	openSource := func(position chain.Position) chain.PageSource {
		return t.executor.local.NewPeerSource(offer.Node, position, t.getBackup().Manifest().PageSize)
	}
	err := ignoreDamage(t.getBackup().RecoverHeldPoints(ctx, offer.Txids, openSource))
	if err != nil || t.getBackup().Manifest().IsTombstone() {
		return err
	}
	t.getBackup().RequestVerification()
	if _, err := t.verifyBackup(ctx); failure.IsDamage(err) {
		// If a switch has a damaged target, the state that it replaced is the only one to go back to.
		replacedTxids := slices.DeleteFunc(slices.Clone(offer.Txids), func(txid chain.Txid) bool {
			_, isReplaced := t.getBackup().Manifest().FindRewind(txid, math.MaxUint64)
			return !isReplaced
		})
		return cmp.Or(ignoreDamage(t.getBackup().RecoverLostPoints(ctx, replacedTxids, openSource)), err)
	} else if err != nil {
		return err
	}
	if err := ignoreDamage(t.getBackup().RecoverUndoPoints(ctx, openSource)); err != nil {
		return err
	}
	if err := ignoreDamage(t.getBackup().RecoverLostPoints(ctx, offer.Txids, openSource)); err != nil {
		return err
	}
	return ignoreDamage(t.getBackup().RecoverCheckpoints(ctx, offer.Checkpoints, openSource))
}

// leadsToHead reports whether start is on the tenant's chain, and the store has every later transaction.
func leadsToHead(ctx context.Context, tenant *Tenant, start *chain.Position) (bool, error) {
	head := tenant.log.Head()
	if start == nil || start.Txid >= head.Txid {
		return start != nil && *start == head, nil
	}
	reader := tenant.getBackup().NewReader()
	stored, err := reader.Resolve(ctx, chain.AtTxid(start.Txid))
	if err == nil && stored == *start {
		for _, err = range reader.ReadSurvivingRecords(ctx, start.Txid, head.Txid) {
			if err != nil {
				break
			}
		}
	}
	if failure.IsDamage(err) || failure.CodeOf(err) == failure.PointExpired {
		return false, nil
	}
	return err == nil && stored == *start, err
}

// selectRecords yields the records above after and up to through.
func selectRecords(records chain.Records, after, through chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		for record, err := range records {
			if err == nil && record.Txid > through {
				return
			}
			if (err != nil || record.Txid > after) && !yield(record, err) {
				return
			}
		}
	}
}
