package tenant

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// A manifest write can take effect after its sender has restarted. So a write
// that decides who serves a tenant (a handoff, deletion or undeletion) is sent
// only while the tenant is detached from its stream, and a detached tenant is
// served again only once that write is committed or fenced.

// detach pauses requests, ends the tenant's transactions in this stream and
// publishes them. The result's Start and ClosedTime are where they end. After
// an error, requests are resumed.
func (t *Tenant) detach(ctx context.Context) (detached manifest.Ownership, err error) {
	t.pauseRequests()
	detached = t.getBackup().Manifest().Owner
	if detached.ClosedTime, err = t.log.Detach(detached.Epoch, t.log.Head()); err != nil {
		t.resumeRequests()
		return detached, err
	}
	detached.Start = t.log.Head()
	if err := t.publishTail(ctx); err != nil {
		return detached, errors.Join(err, t.reattach(detached))
	}
	return detached, nil
}

// reattach undoes detach. It waits out a full disk, since the tenant cannot write until then.
func (t *Tenant) reattach(detached manifest.Ownership) error {
	defer t.resumeRequests()
	ctx := t.manager.lifetime
	for {
		if err := t.log.Attach(ctx, detached.Epoch, detached.Start, detached.ClosedTime); err == nil || !contextutil.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

// changeDeletion runs commit, which deletes or undeletes the tenant, while it is detached.
func (t *Tenant) changeDeletion(ctx context.Context, commit func() error) error {
	detached, err := t.detach(ctx)
	if err != nil {
		return err
	}
	if err = commit(); err != nil && failure.CodeOf(err) != failure.TenantExists {
		t.unload(err)
		return markPartialEffect(err)
	}
	t.manager.indexTenant(t, true)
	_ = t.reattach(detached) // It fails only if the node stops, and the next incarnation then attaches the tenant.
	return err
}

// unload stops serving a detached tenant whose manifest write ended with commitErr.
// A nil commitErr is a committed handoff.
func (t *Tenant) unload(commitErr error) {
	if commitErr == nil || failure.CodeOf(commitErr) == failure.NotOwner {
		t.manager.startTask(func(context.Context) { t.manager.removeTenant(t) })
		return
	}
	// The outcome is unknown, so only a fresh read of the manifest may serve the tenant again.
	t.close(t.newNotOwnerError())
	t.manager.indexTenant(t, false)
	t.manager.startReconciling(t.id)
}

// fenceIfDetached rewrites current, which names this node's stream, unless its
// tenant is attached. Every write that is based on current then fails.
func (m *Manager) fenceIfDetached(ctx context.Context, current *catalog.Versioned) (*catalog.Versioned, error) {
	id, epoch := current.Manifest.Tenant, current.Manifest.Owner.Epoch
	if tail := m.Stream.Tail(id); tail.Attached && tail.OwnershipEpoch == epoch || m.Log.OpenTenant(id).IsAttached(epoch) {
		return current, nil
	}
	return catalog.SwapManifest(ctx, m.Store, current, current.Manifest)
}
