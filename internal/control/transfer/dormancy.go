package transfer

import (
	"context"
	"log/slog"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/dormantqueue"
)

// MakeDormant is a move of the deleted tenant to no node, after which the files are retired as after any move.
// The caller has just read the backup of proved. confirmUnused is called once the tenant's requests are paused.
func (s *Service) MakeDormant(
	ctx context.Context, tenant Tenant, proved *manifest.Manifest, confirmUnused func() error,
) error {
	entry := dormantqueue.NewEntry(proved, 0)
	if err := dormantqueue.Write(ctx, s.Store, entry); err != nil {
		return err
	}
	task := &handoff{Detachment: s.NewDetachment(tenant), tenant: tenant}
	checkUnchanged := func(current *manifest.Manifest) error {
		if current.NeedsOwner() || current.Compacted != proved.Compacted || current.Compacted != task.GetEnd() ||
			dormantqueue.NewEntry(current, 0) != entry {
			return failure.Errorf(failure.Conflict, "tenant %q has changed since its backup was read", current.Name)
		}
		return nil
	}
	err := tenant.RunMove(ctx, action.Handlers{
		// A task refuses a restore, so the reads precede it. They destroy nothing: retired files have their own proof.
		lifecycle.VerifyBackup: func(context.Context) (lifecycle.Event, error) {
			return action.ClassifyVerification(nil, action.GetProtection(proved))
		},
		lifecycle.CopyToTarget: action.ReportOutcome(func(context.Context) error { return confirmUnused() }),
		lifecycle.Detach:       action.ReportOutcome(task.Detach),
		lifecycle.AttachTarget: action.ReportOutcome(func(context.Context) error {
			if len(task.newJoinRequest().Unchecked) > 0 { // No next owner inherits them.
				return failure.Errorf(failure.Conflict, "tenant %q has unchecked commit times", tenant.GetName())
			}
			if err := confirmUnused(); err != nil {
				return err
			}
			return checkUnchanged(tenant.GetBackup().Manifest())
		}),
		lifecycle.CommitHandoff: func(context.Context) (lifecycle.Event, error) {
			result, err := task.CommitChange(func(next *manifest.Manifest) error {
				err := checkUnchanged(next)
				if err == nil {
					next.MarkDormant(task.GetClosedTime())
				}
				return err
			})
			if tenant.GetBackup().Manifest().IsDormant() {
				return action.ClassifyError(nil) // An attempt without a response may have taken effect.
			}
			return result, err
		},
		lifecycle.Reattach: action.ReportOutcome(task.Reattach),
	})
	if err == nil {
		s.Host.RecordHandoff(tenant.ID(), task.end.Epoch+1)
		slog.Info("a deleted tenant has become dormant", "tenant", tenant.GetName(), "tenant_id", tenant.ID())
	}
	return err
}

// PrepareDormantClaim is PrepareClaim for a dormant tenant, whose manifest alone has the end of its chain.
func (t *Target) PrepareDormantClaim(previous *catalog.Verified) (*Claim, error) {
	owner := previous.Manifest.Owner
	owner.Stream, owner.Epoch = t.service.Stream.ID(), owner.Epoch+1
	reader := restore.NewReader(t.service.Store, previous.Manifest, &stream.Tail{})
	prepared := &Claim{target: t, previous: previous, reader: reader, ownerChange: ownerChange{owner: owner}}
	return prepared, previous.Manifest.CheckNoUnknownFields()
}

// HasJoinedAfter reports whether this node's stream has the tenant attached in a later ownership epoch than owner's.
// A claim may then be on its way to the store, and only another claim makes its outcome certain.
func (t *Target) HasJoinedAfter(owner manifest.Ownership) bool {
	tail := t.service.Stream.Tail(t.id)
	return tail.Attached && tail.OwnershipEpoch > owner.Epoch || t.getLog().IsAttached(owner.Epoch+1)
}
