package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const loadConcurrency = 64

// loadAll reconciles every tenant that the stream, the log or the disk mentions.
func (m *Manager) loadAll(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for id := range m.listCandidates() {
		group.Go(func() error {
			if m.reconcile(ctx, id) != nil {
				m.startReconciling(id)
			}
			return nil
		})
	}
	_ = group.Wait()
	m.loaded.Store(true)
}

func (m *Manager) listCandidates() map[chain.TenantID]bool {
	candidates := map[chain.TenantID]bool{}
	for id := range m.Stream.Index().Tenants {
		candidates[id] = true
	}
	for _, id := range m.Log.ListTenants() {
		candidates[id] = true
	}
	directories, err := m.FS.ReadDir(filepath.Join(m.Config.DataDir, TenantsDirectory))
	if err != nil {
		slog.Warn("listing the tenant directories failed", "error", err)
	}
	for _, directory := range directories {
		var id chain.TenantID
		if id.UnmarshalText([]byte(directory.Name())) == nil {
			candidates[id] = true
		}
	}
	return candidates
}

// startReconciling repeats reconcile in the background until it succeeds.
func (m *Manager) startReconciling(id chain.TenantID) {
	m.startTask(func(ctx context.Context) {
		delays := backoff.NewExponentialBackOff()
		for err := m.reconcile(ctx, id); err != nil && contextutil.Sleep(ctx, delays.NextBackOff()); err = m.reconcile(ctx, id) {
			slog.Warn("loading a tenant failed and is retried", "tenant_id", id, "error", err)
		}
	})
}

// Load returns the tenant id, or failure.NotOwner if its manifest names another node.
func (m *Manager) Load(ctx context.Context, id chain.TenantID) (*Tenant, error) {
	if m.findByID(id) == nil {
		if err := m.reconcile(ctx, id); failure.CodeOf(err) == failure.Internal {
			return nil, failure.Errorf(failure.Unavailable, "load tenant %s: %w", id, err)
		} else if err != nil {
			return nil, err
		}
	}
	if tenant := m.findByID(id); tenant != nil {
		return tenant, nil
	}
	return nil, failure.Errorf(failure.NotOwner, "node %s does not own tenant %s", m.Config.NodeID, id)
}

// reconcile makes this node agree with the manifest of id: it serves the tenant,
// claims it from an abandoned stream, or removes what it holds of it.
func (m *Manager) reconcile(ctx context.Context, id chain.TenantID) error {
	return m.reconcileWithConsent(ctx, id, false)
}

// reconcileWithConsent is reconcile with cluster.ClaimRequest.AcceptsLoss.
func (m *Manager) reconcileWithConsent(ctx context.Context, id chain.TenantID, acceptsLoss bool) error {
	return m.withTenantLock(ctx, id, func(ctx context.Context) error {
		if m.findByID(id) != nil {
			return nil
		}
		current, err := catalog.HealManifest(ctx, m.Store, id)
		if errors.Is(err, objectstore.ErrNotFound) {
			return m.resolveMissingManifest(ctx, id, err)
		}
		if err == nil && current.Manifest.Owner.Stream != m.Stream.ID() {
			current, err = m.claimIfAbandoned(ctx, current, acceptsLoss)
		}
		if err != nil {
			return err
		}
		if current.Manifest.Owner.Stream != m.Stream.ID() {
			return m.removeUnlessOnlyCopy(ctx, current.Manifest)
		}
		if current, err = m.fenceIfDetached(ctx, current); err == nil {
			current, err = m.renewOwnershipIfAhead(ctx, current)
		}
		if err != nil {
			return err
		}
		return m.serveTenant(ctx, current)
	})
}

// renewOwnershipIfAhead starts an ownership epoch if the tenant's segments or
// snapshots end after its stream does, which lost packs and an accepted loss can
// cause. Within one ownership epoch that gap would make the whole node's log invalid.
func (m *Manager) renewOwnershipIfAhead(ctx context.Context, current *catalog.Versioned) (*catalog.Versioned, error) {
	owner, head, tail := current.Manifest.Owner, current.Manifest.Compacted, m.Stream.Tail(current.Manifest.Tenant)
	for _, generation := range current.Manifest.Generations {
		if generation.Snapshot != nil && generation.Base.Txid > head.Txid {
			head = generation.Base
		}
	}
	if tail.OwnershipEpoch != owner.Epoch {
		tail = stream.Tail{}
	}
	if head.Txid <= max(tail.Head.Txid, owner.Start.Txid) {
		return current, nil
	}
	next := current.Manifest.Clone()
	setOwner(next, manifest.Ownership{Stream: owner.Stream, Epoch: owner.Epoch + 1, Start: head, ClosedTime: max(owner.ClosedTime, tail.ClosedTime, head.Time)})
	return catalog.SwapManifest(ctx, m.Store, current, next)
}

// serveTenant starts to serve a tenant whose manifest names this node's stream.
func (m *Manager) serveTenant(ctx context.Context, current *catalog.Versioned) error {
	tenant := m.newTenant(current.Manifest.Tenant, current.Manifest.Name)
	if err := m.attachAtHead(ctx, tenant, current.Manifest); err != nil {
		return err
	}
	if err := errors.Join(vfs.CreateDirectory(m.FS, m.getDirectory(tenant.id)), m.removeCreationMarker(tenant.id)); err != nil {
		return err
	}
	upToDate := m.inspectFiles(current.Manifest, tenant.log.Head())
	tenant.backup.Store(m.Backups.Adopt(current, source{tenant}))
	if err := tenant.pinInterruptedFork(ctx); err != nil {
		tenant.close(errStopped)
		return err
	}
	if err := tenant.bindName(ctx, catalog.BindName); failure.IsDamage(err) || failure.CodeOf(err) == failure.TenantExists {
		slog.Warn("the name of a loaded tenant is not bound to it", "tenant_id", tenant.id, "error", err)
	} else if err != nil {
		tenant.close(errStopped)
		return err
	}
	m.indexTenant(tenant, true)
	if !upToDate && !tenant.Deleted() {
		m.startTask(tenant.openInBackground)
	}
	return nil
}

// attachAtHead continues the tenant's chain in this epoch. Every earlier epoch
// is sealed, so the store's metadata gives its end.
func (m *Manager) attachAtHead(ctx context.Context, tenant *Tenant, current *manifest.Manifest) error {
	tail := m.Stream.Tail(tenant.id)
	if tail.OwnershipEpoch != current.Owner.Epoch {
		tail = stream.Tail{}
	}
	head := current.Owner.Start
	for _, position := range []chain.Position{current.Compacted, tail.Head} {
		if position.Txid > head.Txid {
			head = position
		}
	}
	m.dropVoidRecords(ctx, restore.NewReader(m.Store, current, &tail), head)
	if err := tenant.log.Attach(ctx, current.Owner.Epoch, head, max(current.Owner.ClosedTime, tail.ClosedTime)); err != nil {
		return fmt.Errorf("attach tenant %q at txid %d: %w", tenant.name, head.Txid, err)
	}
	return nil
}

// inspectFiles removes the snapshot views that a crash left behind, and reports whether the files are at head.
func (m *Manager) inspectFiles(current *manifest.Manifest, head chain.Position) (upToDate bool) {
	pages, err := pagestore.Open(m.getDirectory(current.Tenant), pagestore.Options{FS: m.FS})
	if err != nil {
		return false
	}
	for _, name := range pages.SnapshotViewNames() {
		if !current.IsSnapshotPending(name) {
			err = errors.Join(err, pages.RemoveSnapshotView(name))
		}
	}
	upToDate = pages.Position() == head
	if err := errors.Join(err, pages.Close()); err != nil {
		slog.Warn("removing an obsolete snapshot view failed", "tenant", current.Name, "error", err)
	}
	return upToDate
}

// bindName binds the name of a tenant that is not deleted. If another tenant
// has the name, it marks this one as deleted and returns failure.TenantExists.
func (t *Tenant) bindName(ctx context.Context, bind func(context.Context, objectstore.Store, string, chain.TenantID) error) error {
	if t.Deleted() {
		return nil
	}
	err := bind(ctx, t.manager.Store, t.name, t.id)
	if failure.CodeOf(err) == failure.TenantExists {
		return cmp.Or(t.commitChange(t.markDeleted), err)
	}
	return err
}
