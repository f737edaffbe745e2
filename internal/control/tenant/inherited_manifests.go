package tenant

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// inheritedManifests keeps the manifests of the process's earlier epochs until their tenants are loaded
// again or have another owner, because the store may lose them in between.
type inheritedManifests struct {
	mutex   sync.Mutex
	entries map[chain.TenantID]inheritedManifest
}

type inheritedManifest struct {
	last        *catalog.Verified
	hasHeldName bool
}

// collectManifests returns the entries for the successor of previous, which is closed or nil.
func collectManifests(previous *Manager) map[chain.TenantID]inheritedManifest {
	entries := map[chain.TenantID]inheritedManifest{}
	if previous == nil {
		return entries
	}
	previous.host.inherited.mutex.Lock()
	maps.Copy(entries, previous.host.inherited.entries)
	previous.host.inherited.mutex.Unlock()
	for _, executor := range previous.host.registry.listExecutors() {
		if tenant := executor.getTenant(); tenant != nil && tenant.getBackup() != nil {
			entries[tenant.id] = inheritedManifest{tenant.getBackup().GetStoredManifest(), tenant.hasHeldName.Load()}
		}
	}
	return entries
}

// keepManifestOfFailedMove follows the unloading of tenant. A fence fails a move before the next epoch collects the manifests.
func (e *executor) keepManifestOfFailedMove(tenant *Tenant) {
	state := e.GetState()
	if state.Ownership != lifecycle.OwnerUnknown || state.Task != lifecycle.Move && state.Task != lifecycle.VerifiedMove {
		return
	}
	entry := inheritedManifest{tenant.getBackup().GetStoredManifest(), tenant.hasHeldName.Load()}
	e.host.inherited.mutex.Lock()
	defer e.host.inherited.mutex.Unlock()
	e.host.inherited.entries[e.id] = entry
}

func (i *inheritedManifests) findManifest(id chain.TenantID) *catalog.Verified {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.entries[id].last
}

// removeEntry returns the entry of id, or the zero value.
func (i *inheritedManifests) removeEntry(id chain.TenantID) inheritedManifest {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	entry := i.entries[id]
	delete(i.entries, id)
	return entry
}

// healOrRecreateManifest is catalog.ReadVerifiedForSwap, but replaces a lost manifest with the inherited one.
func (h *host) healOrRecreateManifest(ctx context.Context, id chain.TenantID) (*catalog.Verified, error) {
	current, err := catalog.ReadVerifiedForSwap(ctx, h.Store, id)
	switch last := h.inherited.findManifest(id); {
	case last == nil:
	case err == nil && current.Manifest.Owner.Stream.Node != h.Config.NodeID:
		h.inherited.removeEntry(id)
	case failure.IsDamage(err):
		return h.replaceLostManifest(ctx, last, err)
	}
	return current, err
}

// replaceLostManifest writes last again after a read has failed with damage, unless a later version is known.
func (h *host) replaceLostManifest(ctx context.Context, last *catalog.Verified, damage error) (*catalog.Verified, error) {
	if h.checkKnownVersion(last) != nil {
		return nil, damage
	}
	if err := h.RecreateManifest(ctx, last); err != nil {
		return nil, fmt.Errorf("%w; it is not rewritten from memory: %s", damage, err.Error())
	}
	return catalog.ReadVerifiedForSwap(ctx, h.Store, last.Manifest.Tenant)
}
