package transfer

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Detachment ends a tenant's transactions in this stream, for a manifest write that decides who serves it.
type Detachment struct {
	service *Service
	tenant  Detachable
	// end is nil until the log has the detach entry. Its Start and ClosedTime are where the transactions end.
	end     *manifest.Ownership
	endedAt time.Time
}

// NewDetachment returns the Detachment of one task of tenant.
func (s *Service) NewDetachment(tenant Detachable) *Detachment {
	return &Detachment{service: s, tenant: tenant}
}

// GetEnd returns the position at which a successful Detach has ended the transactions.
func (d *Detachment) GetEnd() chain.Position { return d.end.Start }

// GetClosedTime returns the time through which a successful Detach has ended the commits.
func (d *Detachment) GetClosedTime() chain.Time { return d.end.ClosedTime }

// HasUncheckedCommits follows a successful Detach. It reports whether no other clock has checked the closed time.
func (d *Detachment) HasUncheckedCommits() bool {
	uncheckedAfter := d.service.Stream.GetUncheckedAfter()
	return uncheckedAfter != 0 && uncheckedAfter < d.end.ClosedTime
}

// CommitChange applies the idempotent change to the manifest of the detached tenant.
// It reports Refused if the change has had no effect and never will have one.
func (d *Detachment) CommitChange(change func(*manifest.Manifest) error) (lifecycle.Event, error) {
	return (&detachedChange{Detachment: d, change: change}).commit()
}

// Detach pauses requests, and publishes the tenant's transactions and their end.
func (d *Detachment) Detach(ctx context.Context) (err error) {
	tenant := d.tenant
	tenant.PauseRequests()
	end := tenant.GetBackup().Manifest().Owner
	if end.ClosedTime, err = tenant.GetLog().Detach(end.Epoch, tenant.GetLog().Head()); err != nil {
		return err
	}
	end.Start, d.end, d.endedAt = tenant.GetLog().Head(), &end, time.Now()
	return tenant.PublishTail(ctx)
}

// Reattach undoes Detach. It waits out a full disk, since the tenant cannot write until then.
func (d *Detachment) Reattach(context.Context) error {
	if d.end != nil {
		err := action.RetryUntilDefinite(d.service.Tasks.Context(), func(ctx context.Context) error {
			return action.MarkPartialEffect(d.tenant.GetLog().Attach(ctx, d.end.Epoch, d.end.Start, d.end.ClosedTime))
		})
		if err != nil {
			return err
		}
	}
	d.tenant.ResumeRequests()
	return nil
}
