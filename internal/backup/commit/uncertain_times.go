package commit

import (
	"context"

	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// AddUncertainTimes adds ranges to the manifest. It writes nothing if that lacks none.
func (c *Committer) AddUncertainTimes(ctx context.Context, ranges []clock.UncertainRange) error {
	if !c.Manifest().LacksUncertainTimes(ranges) {
		return nil
	}
	return c.Update(ctx, func(m *manifest.Manifest) error {
		m.AddUncertainTimes(ranges)
		return nil
	})
}

// ReadUncertainTimes returns the tenant's ranges in the stream, the manifest and the time record of an earlier format.
func (c *Committer) ReadUncertainTimes(ctx context.Context) ([]clock.UncertainRange, error) {
	// The stream is first: it drops a range only after the manifest has it.
	pending := c.tenant.ListStreamRanges(c.tenant.ID)
	recorded, err := timerecord.ReadRanges(ctx, c.tenant.Store, c.tenant.ID)
	return timerecord.MergeRecorded(clock.MergeRanges(c.Manifest().UncertainTimes, pending), recorded), err
}
