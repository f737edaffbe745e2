package commit

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
)

// healManifest returns the stored manifest. If both copies were rolled back, or destroyed and perhaps
// replaced by another node's fence since, it first writes them again from memory.
func (c *Committer) healManifest(ctx context.Context) (*catalog.Versioned, error) {
	store, key := c.tenant.Store, catalog.ManifestKey(c.tenant.ID)
	stored, damage := catalog.HealManifest(ctx, store, c.tenant.ID)
	if damage == nil && (stored.Manifest.IsFence() || c.isRolledBack(stored)) {
		damage = failure.NewMissing(register.CopyKeys(key)[0])
	}
	if !failure.IsDamage(damage) {
		return stored, damage
	}
	c.observer.OnManifestLost()
	if isCurrent, err := c.isMemoryCurrent(ctx); err != nil {
		return nil, fmt.Errorf("confirm ownership before recreating the manifest: %w", err)
	} else if !isCurrent {
		return nil, damage
	}
	c.tenant.NewLogger().Error("both manifest copies are damaged and are rewritten from memory", "error", damage)
	if stored != nil {
		return catalog.SwapManifest(ctx, store, stored, c.Manifest())
	}
	return catalog.RecreateManifest(ctx, store, c.Current(), c.Manifest())
}

// isRolledBack reports whether stored precedes the current manifest. A later writer that
// replaced a fence may also have a lower revision.
func (c *Committer) isRolledBack(stored *catalog.Versioned) bool {
	isOfThisOrEarlierWriter := stored.Manifest.Owner.Epoch < c.incarnation.OwnershipEpoch || c.IsOwnerOf(stored.Manifest)
	return stored.Revision < c.Current().Revision && isOfThisOrEarlierWriter
}

// isMemoryCurrent reports whether no other writer can have changed the manifest. Ownership
// changes only by this incarnation's own swap, or after its epoch of the stream is sealed.
func (c *Committer) isMemoryCurrent(ctx context.Context) (bool, error) {
	index, err := stream.ReadIndex(ctx, c.tenant.Store, c.stream)
	if err != nil {
		return false, err
	}
	if unresolved := c.unresolved.Load(); unresolved != nil && !c.IsOwnerOf(unresolved) {
		return false, nil
	}
	return index.State == pack.StateOpen && index.Epoch == c.incarnation.StreamEpoch, nil
}
