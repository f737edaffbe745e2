package transfer

import (
	"context"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// Hydration fills the sparse files of a Target in the background.
type Hydration interface {
	// StartIfNeeded starts the hydration, or ends the delay before its next attempt.
	StartIfNeeded() (attemptEnded <-chan struct{})
	// GetDamage returns nil unless the files lack a page that neither the backup nor another copy provides.
	GetDamage() error
	// AddPeer names a node that keeps a copy of the tenant until the hydration ends.
	AddPeer(node string)
}

// Target is this node as the possible next owner of one tenant: its files and log, and the transfer that fills them.
type Target struct {
	service   *Service
	id        chain.TenantID
	files     *localcopy.Copy
	hydration Hydration
	// arrival is nil unless a handoff to this node is attached and not loaded yet.
	arrival atomic.Pointer[arrival]
	// standbyBytes is the database size in the last request to follow the tenant.
	standbyBytes atomic.Int64
}

// NewTarget returns the Target that the executor of the tenant id keeps.
func (s *Service) NewTarget(id chain.TenantID, files *localcopy.Copy, hydration Hydration) *Target {
	return &Target{service: s, id: id, files: files, hydration: hydration}
}

func (t *Target) getLog() *nodelog.TenantLog { return t.service.Log.OpenTenant(t.id) }

// joinStream records the tenant in this node's stream, before its manifest names owner.
func (t *Target) joinStream(ctx context.Context, owner manifest.Ownership) error {
	return t.getLog().Attach(ctx, owner.Epoch, owner.Start, owner.ClosedTime)
}

// AbandonArrival ends a handoff to this node that has not been committed, and detaches the tenant.
func (t *Target) AbandonArrival(ctx context.Context) error {
	t.arrival.Store(nil)
	return t.leaveStream(ctx)
}

// leaveStream detaches a tenant that is not loaded.
func (t *Target) leaveStream(ctx context.Context) error {
	if !t.service.Stream.Tail(t.id).Attached && !t.getLog().IsAttached(t.getLog().OwnershipEpoch()) {
		return nil
	}
	if err := t.service.Stream.Flush(ctx, t.id); err != nil {
		return err
	}
	tail := t.service.Stream.Tail(t.id)
	if !tail.Attached {
		return nil
	}
	_, err := t.getLog().Detach(tail.OwnershipEpoch, tail.Head)
	return err
}

// copyFromBackup brings the files of a tenant that this node does not own yet to head. They may be sparse.
func (t *Target) copyFromBackup(ctx context.Context, reader *restore.Reader, head chain.Position) error {
	return t.advanceInRole(ctx, reader, head, localcopy.NewRole(reader))
}

func (t *Target) advanceInRole(
	ctx context.Context, reader *restore.Reader, head chain.Position, role localcopy.Role,
) error {
	if err := t.dropVoidRecordsIfDetached(ctx, reader, head); err != nil {
		return err
	}
	_, err := t.files.Advance(ctx, head, role)
	return err
}

// dropVoidRecordsIfDetached skips an attached log: its records are
// confirmed, and its head must stay where the stream has it.
func (t *Target) dropVoidRecordsIfDetached(ctx context.Context, reader *restore.Reader, head chain.Position) error {
	if log := t.getLog(); log.IsAttached(log.OwnershipEpoch()) {
		return nil
	}
	return t.files.DropVoidRecords(ctx, reader, head)
}

// classifyCopy reports the result of copyFromBackup as an event.
func classifyCopy(err error, current *manifest.Manifest, head chain.Position) (lifecycle.Event, error) {
	if !failure.IsDamage(err) {
		return action.ClassifyError(err)
	}
	protection := action.GetProtection(current)
	if protection == lifecycle.Unrepairable && head.Txid > current.Hold.Txid {
		protection = lifecycle.Repairing // A commit after the frozen position shows that the owner has a database again.
	}
	return lifecycle.Event{Kind: lifecycle.BackupDamaged, Protection: protection}, err
}
