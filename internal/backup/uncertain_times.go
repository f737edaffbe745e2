package backup

import (
	"context"

	"bilberry.dev/bilberry/internal/base/clock"
)

// AddUncertainTimes returns nil once the manifest has those of ranges that affect a retained point.
func (t *Tenant) AddUncertainTimes(ctx context.Context, ranges []clock.UncertainRange) error {
	return t.runExplicit(ctx, nil, func(ctx context.Context) error { return t.committer.AddUncertainTimes(ctx, ranges) })
}
