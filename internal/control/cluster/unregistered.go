package cluster

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
)

// After a cold start the directory is empty, and a node that does not serve registers nothing.
// Its stream index lists its tenants, and their manifests have their names.

// successorPollInterval is how often a node checks whether a successor still depends on its registrations.
const successorPollInterval = 10 * time.Second

// registerSuccessors registers the tenants of the nodes that follow this one in the ring and do not serve.
// It ends at the first node that answers, which covers the nodes after it. It must follow Join.
func (m *Membership) registerSuccessors(ctx context.Context) {
	for _, node := range m.getActiveRing()[1:] {
		status, err := m.Probe(ctx, node, probeTimeout)
		if ctx.Err() != nil || err == nil && status.Ready {
			return
		}
		if err == nil {
			// A node that answers has one interval in which to load and register its tenants itself.
			go m.keepRegistered(ctx, node, false)
			return
		}
		m.startRegistration(ctx, node)
	}
}

// startRegistration returns after the first attempt to register the tenants of node.
func (m *Membership) startRegistration(ctx context.Context, node string) {
	isRegistered := m.registerIndexedTenants(ctx, node)
	if _, isKept := m.keptNodes.LoadOrStore(node, struct{}{}); !isKept && node != m.nodeID {
		go m.keepRegistered(ctx, node, isRegistered)
	}
}

// keepRegistered registers the tenants of node until it serves or has failed over.
func (m *Membership) keepRegistered(ctx context.Context, node string, isRegistered bool) {
	defer m.keptNodes.Delete(node)
	defer m.Directory.ReleaseOwner(node)
	for contextutil.Sleep(ctx, successorPollInterval) {
		if status, err := m.Probe(ctx, node, probeTimeout); err == nil && status.Ready || !m.mayServeTenants(ctx, node) {
			return
		}
		isRegistered = isRegistered || m.registerIndexedTenants(ctx, node)
	}
}

// registerIndexedTenants reports whether it has read every manifest.
func (m *Membership) registerIndexedTenants(ctx context.Context, node string) bool {
	readCtx, cancel := progress.WithStallTimeout(ctx, indexedNameTimeout)
	defer cancel()
	manifests, err := m.readIndexedManifests(readCtx, node, func(chain.TenantID) bool { return false })
	if stream.IsIndexLost(err) || failure.CodeOf(err) == failure.NotFound {
		err = nil // The node has no stream yet, or it reports that loss when it starts.
	}
	for _, current := range manifests {
		if holdsName(current) && current.Owner.Stream.Node == node {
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

// readIndexedManifests reads the manifests of the tenants that the newest stream of node has published,
// unless isExcluded. With an error it returns those that it has read.
func (m *Membership) readIndexedManifests(
	ctx context.Context, node string, isExcluded func(chain.TenantID) bool,
) ([]*manifest.Manifest, error) {
	record, err := readOrRebuildRecord(ctx, m.store, node)
	if err != nil {
		return nil, err
	}
	index, err := stream.ReadPublishedIndex(ctx, m.store, record.Stream())
	if err != nil {
		return nil, err
	}
	return readManifests(ctx, m.store, slices.DeleteFunc(slices.Collect(maps.Keys(index.Tenants)), isExcluded),
		func(*manifest.Manifest) bool { return true })
}

// holdsName is false for an unfinished creation, which its client may repeat.
func holdsName(current *manifest.Manifest) bool {
	// A release that records no retention records no pending name either.
	mayBeUnfinished := current.PendingName != nil || current.Retention.Period == 0 && current.Compacted == current.OldestBase()
	return !current.IsDeleted() && !mayBeUnfinished
}
