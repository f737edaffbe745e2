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
func (c *Committer) healManifest(ctx context.Context) (*catalog.Verified, error) {
	store, key := c.tenant.Store, catalog.ManifestKey(c.tenant.ID)
	current, outdated, damage := catalog.Reread(ctx, store, c.Current())
	if outdated != nil {
		damage = failure.NewMissing(register.CopyKeys(key)[0])
	}
	if !failure.IsDamage(damage) {
		return current, damage
	}
	c.observer.OnManifestLost()
	if isCurrent, err := c.isMemoryCurrent(ctx); err != nil {
		return nil, fmt.Errorf("confirm ownership before recreating the manifest: %w", err)
	} else if !isCurrent {
		return nil, damage
	}
	c.tenant.NewLogger().Error("both manifest copies are damaged and are rewritten from memory", "error", damage)
	if outdated != nil {
		return catalog.SupersedeManifest(ctx, store, outdated, c.Current())
	}
	return catalog.RecreateManifest(ctx, store, c.Current(), c.Manifest())
}

// isMemoryCurrent reports whether no other writer can have changed the manifest. Ownership
// changes only by this incarnation's own swap, or after its epoch of the stream is sealed.
func (c *Committer) isMemoryCurrent(ctx context.Context) (bool, error) {
	isOpen, err := c.isEpochOpen(ctx)
	unresolved := c.unresolved.Load()
	return isOpen && (unresolved == nil || c.IsOwnerOf(unresolved)), err
}

// ForgetUnsentHandoff states that no write of the last change of the owner has been sent, or ever will be.
// The swap stays unresolved, since an earlier change may have been sent.
func (c *Committer) ForgetUnsentHandoff() {
	if unresolved := c.unresolved.Load(); unresolved != nil && !c.IsOwnerOf(unresolved) {
		c.unresolved.CompareAndSwap(unresolved, c.Manifest())
	}
}

func (c *Committer) isEpochOpen(ctx context.Context) (bool, error) {
	index, err := stream.ReadIndex(ctx, c.tenant.Store, c.stream)
	return err == nil && index.State == pack.StateOpen && index.Epoch == c.incarnation.StreamEpoch, err
}

// CheckHasNoSuccessor returns nil only if no later incarnation had started before the call.
// The manifest cannot show that until such an incarnation has written it.
func (c *Committer) CheckHasNoSuccessor(ctx context.Context) error {
	isOpen, err := c.isEpochOpen(ctx)
	if err == nil && !isOpen {
		return c.NewNotOwnerError()
	}
	return err
}
