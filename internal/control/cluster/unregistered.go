package cluster

import (
	"context"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/control/ownership"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
)

// After a cold start the directory is empty, and a node that does not serve registers nothing.
// Its stream index lists its tenants, and their manifests have their names.

// IndexReadTimeout bounds a stall of the reads of a silent node's tenant names.
const IndexReadTimeout = 2 * time.Second

// successorPollInterval is how often a node checks whether a successor still depends on its registrations.
const successorPollInterval = 10 * time.Second

// RegisterSuccessors registers the tenants of the nodes that follow this one in the ring and do not serve.
// It ends at the first node that answers, which covers the nodes after it. It must follow Join.
func (m *Membership) RegisterSuccessors(ctx context.Context) {
	r := m.registrar
	for _, node := range m.ListActiveNodes()[1:] {
		status, err := m.Probe(ctx, node, ProbeTimeout)
		if ctx.Err() != nil || err == nil && status.Ready {
			return
		}
		if err == nil {
			// A node that answers has one interval in which to load and register its tenants itself.
			go r.keepRegistered(ctx, node, false)
			return
		}
		r.RegisterIndexedTenants(ctx, node)
	}
}

// RegisterIndexedTenants returns after the first attempt to register the tenants of node.
func (r *registrar) RegisterIndexedTenants(ctx context.Context, node string) {
	m := r.membership
	isRegistered := r.tryRegistration(ctx, node)
	if _, isKept := r.keptNodes.LoadOrStore(node, struct{}{}); !isKept && node != m.nodeID {
		go r.keepRegistered(ctx, node, isRegistered)
	}
}

// keepRegistered registers the tenants of node until it serves or has failed over.
func (r *registrar) keepRegistered(ctx context.Context, node string, isRegistered bool) {
	m := r.membership
	defer r.keptNodes.Delete(node)
	defer m.Directory.ReleaseOwner(node)
	for contextutil.Sleep(ctx, successorPollInterval) {
		if status, err := m.Probe(ctx, node, ProbeTimeout); err == nil && status.Ready || !m.MayServeTenants(ctx, node) {
			return
		}
		isRegistered = isRegistered || r.tryRegistration(ctx, node)
	}
}

// tryRegistration reports whether it has read every manifest.
func (r *registrar) tryRegistration(ctx context.Context, node string) bool {
	m := r.membership
	readCtx, cancel := progress.WithStallTimeout(ctx, IndexReadTimeout)
	defer cancel()
	manifests, err := m.ReadIndexedManifests(readCtx, node, func(chain.TenantID) bool { return false })
	if stream.IsIndexLost(err) || failure.IsDamage(err) || failure.CodeOf(err) == failure.NotFound {
		err = nil // The node has no stream yet, or it reports that loss when it starts.
	}
	for _, current := range manifests {
		// A creation replies before it clears its pending name, so that is no sign of an unfinished one.
		isCreated := !current.IsDeleted() && current.PendingName != nil && current.PendingName.DeletedAt == 0
		if (isCreated || ownership.HoldsName(current)) && current.Owner.Stream.Node == node {
			m.Directory.RegisterForOwner(directory.Entry{
				Tenant: current.Tenant, Name: current.Name, State: directory.Named, OwnershipEpoch: current.Owner.Epoch, Owner: node,
			})
		}
	}
	if err != nil {
		slog.Debug("the tenant names of a node that does not serve are unreadable", "unreachable_node", node, "error", err)
		return false
	}
	m.Directory.MarkRegistered(ctx, node)
	return true
}

// ReadIndexedManifests reads the manifests of the tenants that the newest stream of node has published,
// unless isExcluded. With an error it returns those that it has read.
func (m *Membership) ReadIndexedManifests(
	ctx context.Context, node string, isExcluded func(chain.TenantID) bool,
) ([]*manifest.Manifest, error) {
	record, err := ReadOrRebuildRecord(ctx, m.store, node)
	if err != nil {
		return nil, err
	}
	return ownership.ReadPublishedManifests(ctx, m.store, record.Stream(), isExcluded)
}
