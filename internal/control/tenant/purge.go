package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
)

// MarkPurged is backup.Tenant.MarkPurged on the owner of id.
func (m *Manager) MarkPurged(ctx context.Context, id chain.TenantID, check func(*manifest.Manifest) error) error {
	tenant, err := m.Load(ctx, id)
	if err != nil {
		return err
	}
	defer tenant.excludeRestores(ctx)()
	return tenant.getBackup().MarkPurged(ctx, func(current *manifest.Manifest) error {
		// The target of a move that is under way has not seen the tombstone.
		if state := tenant.executor.GetState(); state.Task != lifecycle.NoTask {
			return failure.Errorf(failure.Unavailable, "the %s of tenant %q is running", state.Task, tenant.name)
		}
		return check(current)
	})
}

// CompactTail compacts the published commits of id, a tenant that this node serves.
func (m *Manager) CompactTail(ctx context.Context, id chain.TenantID) error {
	tenant := m.host.registry.findByID(id)
	if tenant == nil {
		return m.host.newNotOwnerError(id)
	}
	if err := tenant.getBackup().CompactTail(ctx); err != nil {
		return fmt.Errorf("compact tenant %q: %w", tenant.name, err)
	}
	return nil
}

// EraseCopies makes one attempt to delete the files and cached data of a purged tenant, and to release its log records.
func (m *Manager) EraseCopies(ctx context.Context, tombstone *catalog.Verified) error {
	shared, id := m.host, tombstone.Manifest.Tenant
	if tenant := shared.registry.findByID(id); tenant != nil {
		err := tenant.getBackup().FinishPurge(ctx)
		if tenant.executor.waitUntilUnloaded(ctx, tenant); shared.registry.findByID(id) != nil {
			return fmt.Errorf("the tenant is still loaded: %w", cmp.Or(err, ctx.Err(), errors.New("its unload is pending")))
		}
	}
	err := shared.withExecutor(id, func(current *executor) error {
		if !current.local.IsAbsent() || current.local.HasDirectory() || current.GetState() != (lifecycle.State{}) {
			shared.CleanUpTenant(ctx, id)
		}
		return current.local.ErasePurged(tombstone)
	})
	err = errors.Join(err, shared.following.RemoveCopyOf(tombstone.Manifest), shared.downloads.endDownloadsOf(ctx, id))
	shared.pastPoints.ClosePointsOf(id)
	shared.BlockCache.RemoveIf(func(key blockcache.Key) bool {
		return strings.Contains(key.Object, id.String()) || strings.Contains(key.Object, string(id[:])) ||
			strings.HasPrefix(key.Object, layout.Pack.FormatKey())
	})
	return err
}

// waitUntilUnloaded waits for the task that follows the end of the backup of tenant, for at most unloadTimeout.
func (e *executor) waitUntilUnloaded(ctx context.Context, tenant *Tenant) {
	const unloadTimeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, unloadTimeout)
	defer cancel()
	for {
		e.mutex.Lock()
		isUnloaded, ended := e.tenant != tenant && e.state.Task == lifecycle.NoTask, e.taskEnded.GetChannel()
		e.mutex.Unlock()
		if isUnloaded || !contextutil.WaitForEvent(ctx, ended) {
			return
		}
	}
}
