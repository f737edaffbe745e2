package compaction

import (
	"context"

	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// WriteRecoveredLayer stores a copy of damaged whose damaged blocks come from its parity, or returns the damage.
func (c *Compactor) WriteRecoveredLayer(ctx context.Context, damaged segment.Ref) (segment.Ref, error) {
	opened, err := segmentstore.OpenLayer(ctx, c.Tenant.DataStore, damaged)
	if err == nil {
		opened, err = opened.RecoverBlocks(ctx, c.Tenant.DataStore)
	}
	if err != nil {
		return segment.Ref{}, err
	}
	ref, err := c.newWriter().mergeLayers(ctx, damaged.Level, opened)
	if err == nil {
		c.countOutput(ref)
	}
	return ref, err
}
