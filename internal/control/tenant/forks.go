package tenant

import (
	"cmp"
	"context"
	"time"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/ownercall"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// GetCreator returns the owner token that made this fork, or the zero value.
func (t *Tenant) GetCreator() manifest.Creator { return t.getBackup().Manifest().GetCreator() }

// GetShare returns the tenant against whose limits this one counts.
func (t *Tenant) GetShare() manifest.Share {
	return cmp.Or(t.GetCreator().Share, manifest.Share{Tenant: t.id, Name: t.name})
}

// ReadCreatorTokens returns the current revocation state of the creator's tenant, whose name is tenantName.
func (t *Tenant) ReadCreatorTokens(ctx context.Context, tenantName string) (manifest.Tokens, error) {
	id := t.GetCreator().Tenant
	return ownercall.Call(ctx, t.host.owners, ownercall.Reference{Name: tenantName, ID: id}, tokensMethod, id)
}

func (m *Manager) readTokens(ctx context.Context, id chain.TenantID) (manifest.Tokens, error) {
	tenant, err := m.Load(ctx, id)
	if err == nil {
		err = tenant.confirmServing(ctx)
	}
	switch {
	case err != nil:
		return manifest.Tokens{}, err
	case tenant.IsDeleted():
		return manifest.Tokens{}, failure.Errorf(failure.Unauthorized, "the token's tenant %q is deleted", tenant.name)
	}
	return tenant.GetTokens(), nil
}

// ListForks returns a page of the tenant's live forks. If tokenID is not empty, it has only those that this token made.
func (t *Tenant) ListForks(ctx context.Context, tokenID, cursor string, limit int) (adminapi.TenantList, error) {
	limits := t.host.history.GetLimits(t.share)
	endListing, err := limits.BeginListing(ctx, tokenID)
	if err != nil {
		return adminapi.TenantList{}, err
	}
	defer endListing()
	if err := t.confirmServing(ctx); err != nil {
		return adminapi.TenantList{}, err
	}
	forks, nextCursor, err := catalog.ListForks(ctx, limits.ListingStore, t.id, tokenID, cursor, limit)
	page := adminapi.TenantList{NextCursor: nextCursor}
	for _, fork := range forks {
		if tokenID == "" || fork.GetCreator().TokenID == tokenID {
			page.Tenants = append(page.Tenants, DescribeEntry(fork))
		}
	}
	return page, err
}

// DescribeEntry returns the entry of a listing for current.
func DescribeEntry(current *manifest.Manifest) adminapi.TenantEntry {
	return adminapi.TenantEntry{
		Name:       current.Name,
		ID:         current.Tenant,
		Owner:      current.Owner.Stream.Node,
		CreatedAt:  current.CreatedAt.AsTime(),
		DeletedAt:  adminapi.NewOptionalTime(current.DeletedAt),
		ForkStatus: describeFork(current),
	}
}

func describeFork(current *manifest.Manifest) adminapi.ForkStatus {
	status := adminapi.ForkStatus{ExpiresAt: adminapi.NewOptionalTime(current.ExpiresAt), Shared: current.IsShared()}
	if origin, isFork := current.FindOrigin(); isFork {
		status.ForkedFrom = &adminapi.ForkOrigin{Tenant: origin.TenantName, TenantID: origin.Tenant, Txid: origin.Txid}
	}
	return status
}

// Reset is Restore for a point of the fork's source. It never undeletes the fork.
func (t *Tenant) Reset(ctx context.Context, parameters adminapi.RestoreParameters) (outcome adminapi.RestoreResult, _ error) {
	point := parameters.Point
	origin, isFork := t.getBackup().Manifest().FindOrigin()
	if !isFork {
		return outcome, failure.Errorf(failure.InvalidRequest, "tenant %q is not a fork, so it has no source", t.name)
	}
	if err := t.host.checkMarksSupported(); err != nil && point.Mark != "" {
		return outcome, err
	}
	source := ownercall.Reference{Name: origin.TenantName, ID: origin.Tenant}
	return t.restoreFrom(ctx, parameters, t.refuseUndeletion(func(ctx context.Context) (*restore.Reader, chain.Position, error) {
		resolved, err := t.host.forks.ResolveBase(ctx, source, point)
		if err == nil && resolved.Manifest.IsDeleted() && !parameters.MayUseDeleted {
			err = failure.Errorf(failure.Conflict, "the source %q of fork %q is deleted", source.Name, t.name)
		}
		if err != nil {
			return nil, chain.Position{}, err
		}
		return resolved.NewReader(t.host.Store), resolved.Position, nil
	}))
}

// mayDeletionBeDue reports whether the tenant is a fork whose lifetime may have ended, and no other task runs.
func (t *Tenant) mayDeletionBeDue() bool {
	return t.getBackup().MayDeletionBeDue() && t.executor.GetState().Task == lifecycle.NoTask
}

func (t *Tenant) deleteIfDue(ctx context.Context) error {
	if !t.mayDeletionBeDue() {
		return nil
	}
	if isDue, err := t.getBackup().ConfirmDeletionDue(ctx); !isDue {
		return err
	}
	return action.IgnoreRefusal(t.runDeletion(ctx)) // Delete would wait for an undeletion, which makes the fork permanent.
}

// checkLifetime refuses a task for a fork that is due for deletion, which a series of tasks would postpone.
func (t *Tenant) checkLifetime(ctx context.Context) error {
	if !t.getBackup().MayDeletionBeDue() {
		return nil
	}
	if isDue, err := t.getBackup().ConfirmDeletionDue(ctx); !isDue {
		return action.MarkTransient(err)
	}
	return failure.Errorf(failure.Conflict, "fork %q is past its expires_at, %s, and is being deleted",
		t.name, t.getBackup().Manifest().ExpiresAt)
}

// readSourceRetention returns the argument of MakePermanent. It does I/O only if
// pending undeletes an expiring fork that has not recorded the retention that it inherited.
func (t *Tenant) readSourceRetention(ctx context.Context, pending manifest.PendingName) (time.Duration, error) {
	current := t.getBackup().Manifest()
	origin, isFork := current.FindOrigin()
	if !isFork || pending.DeletedAt == 0 || current.ExpiresAt == 0 || origin.PermanentRetention.Period != 0 {
		return 0, nil
	}
	switch source, err := catalog.ReadManifest(ctx, t.host.Store, origin.Tenant); {
	case failure.IsDamage(err):
		return retention.DefaultPeriod, nil
	case err != nil:
		return 0, err
	default:
		return source.Manifest.Retention.Period, nil
	}
}

// restoreShare gives a fork that has changed its node the share that its manifest records.
func (c *localCopy) restoreShare(current *manifest.Manifest) error {
	share := current.GetCreator().Share.Tenant
	if owner := resource.Owner(share.String()); share != (chain.TenantID{}) && c.ReadShare() != owner {
		return c.WriteShare(owner)
	}
	return nil
}

// reportReadDamage is a restore.DamageHandler for a read of t's own backup. Such a read can outlast a move,
// and so can the confirmation of its report. The report then goes to the current owner.
func (t *Tenant) reportReadDamage(err error, bypassed ...manifest.Damage) {
	forwardIfClosed := func(ctx context.Context) bool {
		isClosed := t.requests.getClosedError() != nil
		if isClosed && ctx.Err() == nil {
			t.host.forks.ReportDamage(ctx, t.id, err, bypassed...)
		}
		return isClosed
	}
	if forwardIfClosed(t.host.tasks.Context()) {
		return
	}
	t.getBackup().ReportRestoreDamage(err, bypassed...)
	t.host.tasks.Go(func(ctx context.Context) {
		if t.getBackup().HandleDamageReport(ctx, nil) != nil && t.requests.waitUntilOpen(ctx) != nil {
			forwardIfClosed(ctx)
		}
	})
}

// forkParty implements fork.Tenant.
type forkParty struct{ *Tenant }

func (p forkParty) GetBackup() *backup.Tenant        { return p.getBackup() }
func (p forkParty) GetTail() stream.Tail             { return p.host.Stream.Tail(p.id) }
func (p forkParty) GetResourceOwner() resource.Owner { return p.share }

func (p forkParty) ResolvePoint(ctx context.Context, point chain.Point) (chain.Position, error) {
	return p.resolveWritablePoint(ctx, point)
}
