package tenant

import (
	"context"

	"bilberry.dev/bilberry/internal/format/manifest"
)

// detachment ends a tenant's transactions in this stream, for a manifest write that decides who serves it.
type detachment struct {
	tenant *Tenant
	// end is nil until the log has the detach entry. Its Start and ClosedTime are where the transactions end.
	end *manifest.Ownership
}

// detach pauses requests, and publishes the tenant's transactions and their end.
func (d *detachment) detach(ctx context.Context) (err error) {
	tenant := d.tenant
	tenant.requests.pause()
	tenant.database.endSessions()
	end := tenant.getBackup().Manifest().Owner
	if end.ClosedTime, err = tenant.log.Detach(end.Epoch, tenant.log.Head()); err != nil {
		return err
	}
	end.Start, d.end = tenant.log.Head(), &end
	return tenant.publishTail(ctx)
}

// reattach undoes detach. It waits out a full disk, since the tenant cannot write until then.
func (d *detachment) reattach(context.Context) error {
	if d.end != nil {
		err := d.tenant.host.retryUntilDefinite(func(ctx context.Context) error {
			return markPartialEffect(d.tenant.log.Attach(ctx, d.end.Epoch, d.end.Start, d.end.ClosedTime))
		})
		if err != nil {
			return err
		}
	}
	d.tenant.requests.resume()
	return nil
}
